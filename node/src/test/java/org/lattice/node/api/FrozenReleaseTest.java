package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.node.BackupFile;
import org.lattice.node.NodeConfig;
import org.lattice.node.api.Program.Answer;
import org.lattice.node.launch.Deployment;
import org.lattice.node.launch.Layout;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;
import org.lattice.protocol.export.ExportAudit;
import org.lattice.trust.RootTrust;
import org.lattice.trust.folder.KeysFolder;
import tools.jackson.databind.JsonNode;

/**
 * Runs today's nodes on the data folders, backups and exports that each release's own programs
 * wrote, and compares them with what that release answered. If this fails, an upgrade would fail
 * too: change the code, never the archive.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@ParameterizedClass
@CsvSource({"0.3.0, 1", "0.4.0, 4", "0.5.0, 4", "0.6.0, 4"})
class FrozenReleaseTest {
  private final String release;
  private final int shards;

  @TempDir Path dir;

  /** What the release answered, and what else is in its archive. */
  private record Expected(
      Map<String, JsonNode> conversations,
      List<String> held,
      List<String> files,
      List<String> backups) {}

  FrozenReleaseTest(String release, int shards) {
    this.release = release;
    this.shards = shards;
  }

  @Test
  void itsFoldersOpenWholeAndTheirHeldEditsAreSavedOnce() throws Exception {
    Expected expected = unpack();
    try (LocalFederation alone = start("a.test")) {
      readsAsBefore(alone, expected);
    }

    try (LocalFederation both = start("a.test", "b.test")) {
      for (String domain : List.of("a.test", "b.test")) {
        both.domain(domain).admin().finishUpgrade();
      }
      for (var conversation : expected.conversations().entrySet()) {
        String id = conversation.getKey();
        List<String> texts = new ArrayList<>(texts(conversation.getValue()));
        long version = conversation.getValue().get("version").asLong();
        LocalNode first = both.nodes().getFirst();
        if (expected.held().contains(id)) {
          texts.add("held");
          userOf(first).await("conversations/" + id, ++version);
        }
        String post = "POST conversations/" + id + "/messages?wait=60";
        userOf(first).steadily(post, "{'text':'today'}").ok();
        texts.add("today");
        for (LocalNode node : both.nodes()) {
          userOf(node).await("conversations/" + id, version + 1);
          JsonNode now = read(node, "conversations/" + id).json();
          assertThat(texts(now)).isEqualTo(texts);
          assertThat(auditedHash(node, id)).isEqualTo(now.get("hash").asString());
        }
      }
    }
  }

  /** The peer stays off, or it would make good whatever the restore had lost. */
  @Test
  void itsBackupsAreRestoredWhole() throws Exception {
    Expected expected = unpack();
    MoreFiles.deleteRecursively(dir.resolve("a.test"), RecursiveDeleteOption.ALLOW_INSECURE);
    Layout layout = Layout.loopback(List.of("a.test"), 3, 1, 0);
    Deployment deployment = Deployment.write(layout, dir);
    for (int node = 0; node < 3; node++) {
      try (Closer open = Closer.create()) {
        List<InputStream> chain = new ArrayList<>();
        for (String backup : expected.backups()) {
          chain.add(open.register(Files.newInputStream(dir.resolve(backup))));
        }
        NodeConfig config = NodeConfig.read(deployment.nodeConfig("a.test", node));
        var _ = BackupFile.restore(config, chain, new BackupFile.Choices(true, Set.of()), _ -> {});
      }
    }

    try (LocalFederation restored = LocalFederation.start(layout, deployment)) {
      readsAsBefore(restored, expected);
    }
  }

  @Test
  void itsExportsVerify() throws Exception {
    Expected expected = unpack();
    RootTrust trust = new RootTrust(new KeysFolder(dir.resolve("keys/b.test")).roots());
    int number = 0;
    for (JsonNode answer : expected.conversations().values()) {
      try (InputStream export = Files.newInputStream(dir.resolve(number++ + ".export"))) {
        ExportAudit audit = ExportAudit.of(export, trust, System.currentTimeMillis());

        assertThat(Bodies.hex(audit.document().hash())).isEqualTo(answer.get("hash").asString());
      }
    }
    assertThat(number).isEqualTo(6);
  }

  private Expected unpack() throws Exception {
    OldData.unpack(release + "-federation.zip", dir);
    return Bodies.JSON.readValue(dir.resolve("expected.json"), Expected.class);
  }

  private LocalFederation start(String... domains) throws Exception {
    return LocalFederation.start(LocalFederation.Options.of(dir, List.of(domains)));
  }

  private void readsAsBefore(LocalFederation federation, Expected expected) throws Exception {
    for (LocalNode node : federation.nodes()) {
      assertThat(node.admin().placement().shards()).hasSize(shards);
      for (var conversation : expected.conversations().entrySet()) {
        JsonNode now = read(node, "conversations/" + conversation.getKey()).json();
        assertHasAllOf(conversation.getValue(), now);
        assertThat(auditedHash(node, conversation.getKey())).isEqualTo(now.get("hash").asString());
      }
      assertThat(read(node, "conversations").all("id"))
          .containsExactlyInAnyOrderElementsOf(expected.conversations().keySet());
      for (String file : expected.files()) {
        byte[] bytes = read(node, file).response().body();
        assertThat(file).endsWith("/" + Hashing.sha256().hashBytes(bytes));
      }
      userOf(node).steadily("POST sign-in", "{'name':'dan','password':'the old password'}").ok();
      // Carol was removed from this one.
      Program carol = new Program(node.url(), "carol@a.test", "carol.a-secret-for-the-tests");
      assertThat(carol.steadily("GET conversations", "").ok().all("id"))
          .hasSize(5)
          .doesNotContain("a.test/plan");
    }
  }

  /** Later releases may add fields. */
  private static void assertHasAllOf(JsonNode before, JsonNode now) {
    if (before.isObject()) {
      before.forEachEntry((name, value) -> assertHasAllOf(value, now.required(name)));
    } else if (before.isArray()) {
      assertThat(now.size()).as("%s against %s", now, before).isEqualTo(before.size());
      for (int i = 0; i < before.size(); i++) {
        assertHasAllOf(before.get(i), now.get(i));
      }
    } else {
      assertThat(now.toString()).isEqualTo(before.toString());
    }
  }

  private static String auditedHash(LocalNode node, String id) throws Exception {
    ExportAudit audit = OldData.audit(node, id);
    assertThat(node.admin().content(id)).isEqualTo(audit.document().content());
    return Bodies.hex(audit.document().hash());
  }

  private static Answer read(LocalNode node, String path) throws Exception {
    return userOf(node).steadily("GET " + path, "").ok();
  }

  private static List<String> texts(JsonNode conversation) {
    return conversation.get("messages").valueStream().map(m -> m.get("text").asString()).toList();
  }

  private static Program userOf(LocalNode node) {
    String domain = node.config().domain();
    String name = domain.equals("a.test") ? "alice" : "bob";
    return new Program(node.url(), name + "@" + domain, name + ".a-secret-for-the-tests");
  }
}
