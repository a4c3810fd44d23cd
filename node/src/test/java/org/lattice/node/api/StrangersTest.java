package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.node.api.Program.Answer;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;
import org.lattice.protocol.export.ExportAudit;
import org.lattice.trust.RootTrust;
import org.lattice.trust.folder.FederationFolders;
import org.lattice.trust.folder.KeysFolder;
import org.lattice.trust.folder.TrustEditor;
import org.lattice.trust.folder.TrustedRoot;
import org.lattice.trust.pki.Certificates;

/** Three domains of real processes. B has a root for A alone, and follows what C writes there. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StrangersTest {
  private static final String PAD = "conversations/a.test/pad";

  @Test
  void everyReadSaysWhoVouchedAndThenThatTheCopyIsStopped(@TempDir Path dir) throws Exception {
    var options =
        LocalFederation.Options.of(dir, List.of("a.test", "b.test", "c.test")).withNodes(1);
    try (LocalFederation federation = LocalFederation.start(options)) {
      LocalNode b = federation.domain("b.test").nodes().getFirst();
      KeysFolder keys = new KeysFolder(b.config().paths().keys());
      TrustedRoot real =
          keys.trusted().stream()
              .filter(root -> root.name().equals("c.test"))
              .findAny()
              .orElseThrow();
      b.process().kill();
      Files.writeString(
          keys.trustedFile(),
          Files.readString(keys.trustedFile()).replace("Domain: c.test", "Domain: d.test"));
      b.process().start();
      b.awaitReady();
      Program alice = Program.signUp(federation.domain("a.test"), "alice");
      Program bob = Program.signUp(federation.domain("b.test"), "bob");
      Program carol = Program.signUp(federation.domain("c.test"), "carol");
      alice
          .call(
              "POST conversations",
              """
          {'name':'pad','text':'Hello','participants':[
            {'address':'bob@b.test','role':'editor'},{'address':'carol@c.test','role':'editor'}]}""")
          .ok();
      carol.await(PAD, 1);
      Answer posted = carol.call("POST " + PAD + "/messages?wait=60", "{'text':'From C'}").ok();
      bob.await(PAD, Long.parseLong(posted.at("/version")));

      Answer read = bob.call("GET " + PAD);
      assertThat(read.all("text")).contains("From C");
      assertThat(read.at("/copy/vouched/0/domain")).isEqualTo("c.test");
      assertThat(read.at("/copy/vouched/0/by")).isEqualTo("a.test");
      byte[] export = bob.call("GET " + PAD + "/export?format=history").response().body();
      ExportAudit audit =
          ExportAudit.of(
              new ByteArrayInputStream(export),
              new RootTrust(keys.roots()),
              System.currentTimeMillis());
      assertThat(audit.vouchedRoots().get("c.test"))
          .containsExactly(Certificates.fingerprint(real.certificate()));

      FederationFolders.generate(dir.resolve("other"), List.of("c.test"), List.of());
      var other = new KeysFolder(FederationFolders.domain(dir.resolve("other"), "c.test")).root();
      new TrustEditor(keys)
          .trust(List.of(new TrustedRoot(TrustedRoot.Kind.DOMAIN, "c.test", other)));
      awaitState(bob, "stopped");

      assertThat(bob.call("GET " + PAD).all("text")).contains("From C");
      for (String path :
          List.of("", "?version=1", "/changes", "/messages/" + posted.at("/message"))) {
        assertThat(bob.call("GET " + PAD + path).at("/copy/reason")).contains("a.test vouched");
      }
      for (String format : List.of("markdown", "html", "history")) {
        var headers = bob.call("GET " + PAD + "/export?format=" + format).response().headers();
        assertThat(headers.firstValue("Lattice-Status")).contains("stopped");
      }
      assertThat(bob.call("GET " + PAD + "/export").text()).contains("This copy is stopped");
      assertThat(bob.call("GET conversations").at("/conversations/0/copy/state"))
          .isEqualTo("stopped");
      try (Program.Events events = bob.follow(PAD + "/events")) {
        assertThat(events.next() + events.next()).contains("'state':'stopped'");
      }

      new TrustEditor(keys).trust(List.of(real));
      awaitState(bob, "live");
      assertThat(bob.call("GET " + PAD).json().get("copy").has("vouched")).isFalse();
    }
  }

  private static void awaitState(Program reader, String state) throws Exception {
    while (!reader.call("GET " + PAD).at("/copy/state").equals(state)) {
      Thread.sleep(100);
    }
  }
}
