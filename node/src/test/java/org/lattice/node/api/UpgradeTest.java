package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.node.BackupFile;
import org.lattice.node.api.Program.Answer;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;
import org.lattice.protocol.export.ExportAudit;
import org.lattice.trust.RootTrust;
import org.lattice.trust.folder.KeysFolder;

/**
 * Runs today's nodes on what two domains of three nodes left under each release, in the second of
 * two outages. Each holds an edit for the other, and lacks the other's latest history. If this
 * fails, an upgrade would fail too: change the code, never the archive or what is expected of it.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@ParameterizedClass
@CsvSource({
  "0.1.0, a.test/f90d086064d4b8754982ed1a, b.test/20c480a62461f89820657413,"
      + " b.test/96c0b0a5d8566253ca3bd0ff,"
      + " 167e6ba7969ce0be32865138a2f9710cc2dbda60ce1c8ecbbb439ee791b75c37",
  "0.2.0, a.test/cc84fad89af19f801c1aba58, b.test/d3146e27e90d032f46420715,"
      + " b.test/98ca08ee40ff06fd6a2d6bde,"
      + " aca6f2a3c2fe47b20672af245098b5a9b53e21601f535210b4cd57afc58f15e5"
})
class UpgradeTest {
  private final String release;
  private final String alices;
  private final String bobs;
  private final String unheardOf;
  private final String alicesHash;

  @TempDir Path dir;

  UpgradeTest(String release, String alices, String bobs, String unheardOf, String alicesHash) {
    this.release = release;
    this.alices = alices;
    this.bobs = bobs;
    this.unheardOf = unheardOf;
    this.alicesHash = alicesHash;
  }

  @BeforeEach
  void unpack() throws Exception {
    OldData.unpack(release + "-federation.zip", dir);
  }

  @Test
  void domainsThatUpgradeInTurnKeepHeldEditsAndCatchUp() throws Exception {
    try (LocalFederation first = start("a.test")) {
      for (LocalNode node : first.nodes()) {
        assertThat(read(node, alices, 5).at("/hash")).isEqualTo(alicesHash);
        assertThat(texts(read(node, bobs, 4))).endsWith("alice held, first");
      }
    }

    try (LocalFederation both = start("a.test", "b.test")) {
      everyNodeHolds(
          both,
          alices,
          "Now: db is down",
          "alice at home, first",
          "bob held, first",
          "alice at home, second",
          "bob held, second");
      everyNodeHolds(
          both,
          bobs,
          "Now: ship it",
          "bob at home, first",
          "alice held, first",
          "bob at home, second",
          "alice held, second");
      for (LocalNode node : both.nodes()) {
        assertThat(texts(read(node, unheardOf, 1))).containsExactly("unheard of");
      }
    }
  }

  /**
   * The backup is from the first outage. The edit that it holds was saved afterwards, and only
   * b.test has that of bob's. What a.test alone saved in the second comes from its old data.
   */
  @Test
  void anEarlierBackupRecoversLaterHistoryAndRepeatsNoHeldEdit() throws Exception {
    List<LocalNode> stopped;
    try (LocalFederation first = start("a.test")) {
      stopped = first.nodes();
    }
    for (LocalNode node : stopped) {
      try (InputStream backup = Files.newInputStream(dir.resolve("a.backup"))) {
        assertThat(BackupFile.restore(node.config(), backup, true).aside()).isPresent();
      }
    }

    try (LocalFederation both = start("a.test", "b.test")) {
      everyNodeHolds(
          both,
          alices,
          "Now: db is down",
          "alice at home, first",
          "bob held, first",
          "alice at home, second",
          "bob held, second");
      String more = "POST conversations/" + bobs + "/messages?wait=60";
      LocalNode node = both.nodes().getFirst();
      read(node, bobs, 5);
      userOf(node).call(more, "{'text':'restored'}").ok();
      everyNodeHolds(
          both,
          bobs,
          "Now: ship it",
          "bob at home, first",
          "alice held, first",
          "bob at home, second",
          "restored");
    }
  }

  @Test
  void anExportOfThatReleaseVerifies() throws Exception {
    RootTrust trust = new RootTrust(new KeysFolder(dir.resolve("keys/a.test")).roots());
    try (InputStream export = OldData.open(release + ".export")) {
      ExportAudit audit = ExportAudit.of(export, trust, System.currentTimeMillis());

      assertThat(Bodies.hex(audit.document().hash())).isEqualTo(alicesHash);
    }
  }

  private LocalFederation start(String... domains) throws Exception {
    return LocalFederation.start(LocalFederation.Options.of(dir, List.of(domains)));
  }

  /** Each message took one version, and an edit of the first took another. */
  private static void everyNodeHolds(LocalFederation federation, String id, String... texts)
      throws Exception {
    int version = texts.length + 1;
    String hash = read(federation.nodes().getFirst(), id, version).at("/hash");
    for (LocalNode node : federation.nodes()) {
      assertThat(texts(read(node, id, version))).containsExactly(texts);
      ExportAudit audit = OldData.audit(node, id);
      assertThat(Bodies.hex(audit.document().hash())).isEqualTo(hash);
      assertThat(node.admin().content(id)).isEqualTo(audit.document().content());
    }
  }

  private static Answer read(LocalNode node, String id, long leastVersion) throws Exception {
    Program user = userOf(node);
    user.await("conversations/" + id, leastVersion);
    return user.call("GET conversations/" + id).ok();
  }

  private static List<String> texts(Answer conversation) {
    return conversation
        .json()
        .get("messages")
        .valueStream()
        .map(m -> m.get("text").asString())
        .toList();
  }

  private static Program userOf(LocalNode node) {
    String domain = node.config().domain();
    String name = domain.equals("a.test") ? "alice" : "bob";
    return new Program(node.url(), name + "@" + domain, name + ".a-secret-for-the-tests");
  }
}
