package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.node.BackupFile;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;

/** What the data that a restore sets aside knows about access. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestoredAccessTest {
  private static final String PAD = "conversations/a.test/pad";

  @Test
  @ExpectedToFail("a restore undoes removals and disablings that no other domain holds")
  void nobodyRegainsAccess(@TempDir Path dir) throws Exception {
    try (var federation =
        LocalFederation.start(LocalFederation.Options.of(dir, List.of("a.test")))) {
      LocalDomain domain = federation.domain("a.test");
      Program alice = Program.signUp(domain, "alice");
      Program removed = Program.signUp(domain, "ann");
      Program disabled = Program.signUp(domain, "dave");
      alice.call("POST conversations", "{'name':'pad'}").ok();
      for (Program other : List.of(removed, disabled)) {
        alice.call("PUT " + PAD + "/participants/" + other.address(), "{'role':'editor'}").ok();
      }
      var backup = new ByteArrayOutputStream();
      domain.admin().backup(backup);
      alice.call("DELETE " + PAD + "/participants/" + removed.address()).ok();
      domain.admin().disable("dave");

      domain.nodes().forEach(node -> node.process().kill());
      for (LocalNode node : domain.nodes()) {
        BackupFile.restore(node.config(), new ByteArrayInputStream(backup.toByteArray()), true);
        node.process().start();
      }
      for (LocalNode node : domain.nodes()) {
        node.awaitReady();
      }

      assertThat(List.of(removed.call("GET " + PAD).status(), disabled.call("GET " + PAD).status()))
          .containsExactly(404, 401);
    }
  }
}
