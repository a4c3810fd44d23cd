package org.lattice.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.node.launch.Deployment;
import org.lattice.node.launch.Layout;
import org.lattice.trust.folder.Issuer;
import org.lattice.trust.folder.KeysFolder;

class NodeKeysTest {
  @TempDir Path dir;
  private Path file;

  @BeforeEach
  void deploy() throws Exception {
    var domain = new Layout.Domain("a.test", List.of(new Layout.Node("localhost", 1, 2)));
    var layout = new Layout(List.of(domain), List.of(new Layout.Shard("localhost", 3)), false);
    file = Deployment.write(layout, dir).nodeConfig("a.test", 0);
  }

  @Test
  void followsItsFilesAndOutlastsABadEdit() throws Exception {
    NodeConfig config = NodeConfig.read(file);
    NodeKeys keys = new NodeKeys(config);
    Path blocked = new KeysFolder(config.paths().keys()).blockedFile();

    Files.writeString(blocked, "b.test\n");
    keys.reload();
    assertThat(keys.keyring().blocked("b.test")).isTrue();
    assertThat(keys.problems(Instant.now())).isEmpty();

    Files.writeString(blocked, "Not a domain\n");
    keys.reload();
    keys.reload();
    assertThat(keys.keyring().blocked("b.test")).isTrue();
    assertThat(keys.problems(Instant.now())).singleElement().asString().contains("blocked.txt:1");
  }

  @Test
  void warnsBeforeAnythingExpires() throws Exception {
    NodeKeys keys = new NodeKeys(NodeConfig.read(file));
    Instant lastWeek = Instant.now().plus(Issuer.DEFAULT_LIFETIME).minus(Duration.ofDays(7));
    assertThat(keys.problems(lastWeek)).hasSize(2).allMatch(text -> text.contains("expires at"));
  }

  @Test
  void refusesAnotherDomainsKeys() throws Exception {
    Files.writeString(file, Files.readString(file).replace("\"a.test\"", "\"b.test\""));
    assertThatThrownBy(() -> new NodeKeys(NodeConfig.read(file)))
        .hasMessageEndingWith("holds the keys of a.test, not b.test");
  }
}
