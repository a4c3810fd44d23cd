package org.lattice.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class EarlierFolderSizeTest {
  @Test
  @ExpectedToFail(
      value = "a folder of 0.1.0 or 0.2.0 does not say how many nodes its domain has",
      withExceptions = AssertionError.class)
  void aFolderOfOneOfThreeNodesIsRefusedToANodeAlone(@TempDir Path dir) throws Exception {
    NodeConfig three = config(dir, 3);
    NodeData.open(three, Runnable::run).close();
    Files.writeString(
        three.paths().data().resolve(OwnerFile.NAME), "lattice data 1: node 0 of example.org\n");
    NodeConfig alone = config(dir, 1);

    assertThatThrownBy(() -> NodeData.open(alone, Runnable::run).close())
        .isInstanceOf(IOException.class);
  }

  private static NodeConfig config(Path dir, int nodes) throws Exception {
    StringBuilder settings =
        new StringBuilder(
            """
            domain = "example.org"
            node = 0
            data = "data"
            relay = "127.0.0.1:1"
            tls = false
            """);
    for (int node = 0; node < nodes; node++) {
      settings.append("[[nodes]]\nurl = \"http://127.0.0.1:" + (10 + node) + "\"\n");
      settings.append("address = \"127.0.0.1:" + (20 + node) + "\"\n");
    }
    return NodeConfig.read(Files.writeString(dir.resolve("node.toml"), settings));
  }
}
