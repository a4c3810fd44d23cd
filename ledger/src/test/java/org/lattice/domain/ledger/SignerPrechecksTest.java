package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.trust.Keyring;
import org.lattice.trust.Signer;
import org.lattice.trust.Trust;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.pki.Roots;
import org.lattice.trust.testing.TestFederation;

class SignerPrechecksTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final TestFederation federation = new TestFederation(1);
  private final Keyring keyring = federation.keyring("a.test");
  private final List<Signer> admitted = new ArrayList<>();

  private final class WatchedTrust implements Trust {
    @Override
    public Roots roots() {
      return keyring.roots();
    }

    @Override
    public Signer admit(ByteString info) throws UntrustedException {
      admitted.add(keyring.admit(info));
      return admitted.getLast();
    }

    @Override
    public X509Certificate rootOf(Signer signer) throws UntrustedException {
      return keyring.rootOf(signer);
    }

    @Override
    public boolean vouches(Signer signer, long atMillis) {
      return keyring.vouches(signer, atMillis);
    }
  }

  @Test
  void storedAndNewlyLoggedSignersAreCheckedBeforeAnyoneAsks() {
    Signer stored = federation.keyring("b.test").own();
    Signer logged = federation.keyring("c.test").own();
    MemoryStore store = MemoryStore.opened();
    new Signers(store, keyring, () -> 0).keep(stored);
    var prechecks =
        new SignerPrechecks(scheduler.newProcess("node"), store, new WatchedTrust(), _ -> {});

    for (Signer signer : List.of(federation.untrusted("d.test").own(), logged)) {
      prechecks.applied(Stored.write(Stored.put(Keys.SIGNER.of(signer.id()), signer.info())));
    }
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(admitted).containsExactlyInAnyOrder(stored, logged);
  }
}
