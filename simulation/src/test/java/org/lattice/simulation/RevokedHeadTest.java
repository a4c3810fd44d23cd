package org.lattice.simulation;

import static com.google.common.base.Verify.verify;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.ByteArrayInputStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.domain.admin.Inspector;
import org.lattice.protocol.export.ExportAudit;
import org.lattice.protocol.export.ExportPages;
import org.lattice.trust.Signer;

/** A host revokes its key from before the last head that it sent. */
class RevokedHeadTest extends CallStory {
  @Test
  @ExpectedToFail(
      value = "a follower keeps the last head that it got, under a key revoked since before then",
      withExceptions = AssertionError.class)
  void aFollowersExportVerifiesOnceItsHostHasANewKey() throws Exception {
    typeUpTo(3);
    federation.runFor(ofSeconds(30));
    Signer old = federation.trust().keyring(A).own();
    federation.trust().rotate(A);
    federation.trust().revoke(old, now() - ofMinutes(10).toMillis());
    federation.runFor(ofMinutes(2));
    verify(audit(A).document().version() == 3);

    assertThatCode(() -> audit(B)).doesNotThrowAnyException();
  }

  private long now() {
    return federation.domain(B).leader().process().wallMillis();
  }

  private ExportAudit audit(String domain) throws Exception {
    Inspector.Export export =
        federation.domain(domain).call(node -> node.inspector().export(PAD, 0));
    byte[] file =
        ExportPages.encode(
            PAD, export.signers(), export.vouchings(), export.segments(), export.end(), true);
    return ExportAudit.of(new ByteArrayInputStream(file), federation.trust().keyring(B), now());
  }
}
