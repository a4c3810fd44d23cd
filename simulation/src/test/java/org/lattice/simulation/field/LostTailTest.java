package org.lattice.simulation.field;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.relay.fault.Parcel;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;

/**
 * Field case 6 where a saved version is really gone: only the host had it. That is beyond the
 * promises, so no checker runs, but the loss must be reported and must not split the servers.
 */
class LostTailTest {
  private final Federation federation = Federation.of(1, "a.test", "b.test");

  @Test
  void aPushFromBeforeTheRestoreIsNotTakenAfterIt() {
    OpenConversation alice =
        federation.user("alice@a.test").create("pad", ">", List.of("bob@b.test"));
    OpenConversation bob = federation.user("bob@b.test").open(alice.id());
    SimulatedDomain host = federation.domain("a.test");
    ByteString backup = host.call(_ -> host.backUp(host.leader()));
    List<Parcel> delayed = new ArrayList<>();
    federation
        .relay()
        .intercept(parcel -> !(parcel.from().equals("a.test") && delayed.add(parcel)));
    type(alice, "lost");
    federation.await("it is saved", () -> alice.version() == 2);

    host.restore(backup, 3);
    federation.relay().intercept(_ -> true);
    federation.runFor(Duration.ofSeconds(10));
    delayed.forEach(federation.relay()::inject);
    federation.runFor(Duration.ofSeconds(1));
    type(bob, "kept");

    federation.await("alice is told that her copy differs", alice::isClosed);
    federation.await("bob's edit is saved", () -> bob.version() == 2);
    assertThat(text(alice)).isEqualTo(">lost");
    assertThat(text(bob)).isEqualTo(">kept");
    assertThat(federation.user("alice@a.test").open(alice.id()).hash()).isEqualTo(bob.hash());
  }
}
