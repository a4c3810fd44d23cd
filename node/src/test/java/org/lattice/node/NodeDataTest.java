package org.lattice.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.platform.local.DataFolder;
import org.lattice.replication.log.LogFiles;
import org.lattice.replication.log.NodeState;
import org.lattice.replication.log.Position;

class NodeDataTest {
  private static final String EARLIER = "lattice data 1: node 0 of example.org";

  private final Path dir;
  private final Path owner;

  NodeDataTest(@TempDir Path dir) {
    this.dir = dir;
    owner = dir.resolve("data").resolve(OwnerFile.NAME);
  }

  /** As an earlier release leaves it. Terms count from the era's first. */
  private void writeFolder(int era, int savedTerm, int loggedTerm) throws Exception {
    int first = NodeState.firstTermOf(era);
    try (DataFolder data = NodeData.open(config(3), Runnable::run);
        NodeState state = new NodeState(data.storage().disk());
        LogFiles files = new LogFiles(data.storage().disk())) {
      if (first + savedTerm > 0) {
        state.setTerm(first + savedTerm, savedTerm > 0 ? 0 : NodeState.NO_VOTE);
        state.setEra(era, era);
        state.save();
      }
      files.create(new Position(era * Position.RESTORE_GAP + loggedTerm, first + loggedTerm), 1);
    }
    Files.writeString(owner, EARLIER + "\n");
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 1", "0, 3, 2", "1, 1, 1"})
  void anEarlierReleasesFolderOfOneOfThreeNodesIsRefusedToANodeAlone(int era, int saved, int logged)
      throws Exception {
    writeFolder(era, saved, logged);

    assertThatThrownBy(() -> NodeData.open(config(1), Runnable::run).close())
        .hasMessageContaining("one of three nodes");

    assertThat(owner).hasContent(EARLIER);
    NodeData.open(config(3), Runnable::run).close();
  }

  /** It was always alone, is fresh from a restore, has run since one, or once had siblings. */
  @ParameterizedTest
  @CsvSource({"0, 0, 2", "1, 0, 0", "1, 0, 2", "0, 3, 4"})
  void anEarlierReleasesLoneNodeStarts(int era, int saved, int logged) throws Exception {
    writeFolder(era, saved, logged);
    NodeData.open(config(1), Runnable::run).close();
    assertThat(Files.readString(owner)).contains("one of 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"lattice data 1: node 1 of example.org", "lattice data 1: node 0 of example.net"})
  void anotherNodesDataIsNeitherSetAsideNorRestoredOver(String line) throws Exception {
    writeFolder(0, 1, 1);
    Files.writeString(owner, line + "\n");
    var backup = new ByteArrayInputStream("lattice backup 1 of example.org\n".getBytes(US_ASCII));

    assertThatThrownBy(() -> NodeData.setAside(config(3))).hasMessageContaining(line);
    assertThatThrownBy(() -> BackupFile.restore(config(3), backup, false))
        .hasMessageContaining(line);

    assertThat(owner).hasContent(line);
    assertThat(owner.resolveSibling("log")).isNotEmptyDirectory();
  }

  @Test
  void itsOwnDataIsSetAsideWhateverItsFormatAndSize() throws Exception {
    writeFolder(0, 1, 1);
    Files.writeString(owner, "lattice data 3: node 0 of example.org, one of 1\n");
    assertThat(NodeData.setAside(config(3))).isPresent();
  }

  @Test
  void whatIsSetAsideStaysPrivateIfItIsMovedOutOfTheDataFolder() throws Exception {
    writeFolder(0, 1, 1);
    assertThat(Files.getPosixFilePermissions(NodeData.setAside(config(3)).orElseThrow()))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  private NodeConfig config(int nodes) throws Exception {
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
