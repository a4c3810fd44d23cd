package org.lattice.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.platform.StorageException;
import org.lattice.platform.local.DataFolder;

/** Three nodes on the real disk and RocksDB. Each opening checks the store against the history. */
@Timeout(120)
class LocalFolderTest {
  private final Map<Integer, LocalNode> nodes = new ConcurrentHashMap<>();
  private final History history = new History();
  private final Path root;

  LocalFolderTest(@TempDir Path root) {
    this.root = root;
  }

  @BeforeEach
  void startDomain() throws Exception {
    for (int node = 0; node < 3; node++) {
      start(node);
    }
    commit(300);
  }

  @AfterEach
  void stopAll() throws IOException {
    for (int node : List.copyOf(nodes.keySet())) {
      stop(node);
    }
  }

  @Test
  void aWholeDomainRestarts() throws Exception {
    stopAll();
    startDomain();
    assertThat(history.size()).isGreaterThanOrEqualTo(600);
  }

  @Test
  void anEmptiedNodeIsRebuilt() throws Exception {
    stop(2);
    empty(2);
    start(2);
    commit(10);
    assertThat(node(2).call(() -> node(2).machine.openings)).isGreaterThan(1);
  }

  @Test
  void damagedTablesAreReplaced() throws Exception {
    stop(1);
    damageEvery(folder(1).resolve("store"), ".*\\.sst", 10);
    start(1);
    commit(10);
    assertThat(node(1).call(() -> node(1).log.status().serving())).isTrue();
  }

  @Test
  void aManifestRecordOfAnotherTypeIsDamage() throws Exception {
    stop(1);
    Path manifest = files(folder(1).resolve("store"), "MANIFEST-.*").getFirst();
    byte[] bytes = Files.readAllBytes(manifest);
    int second = 7 + ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getChar(4);
    // Downwards, so that it is left with 5, on which RocksDB alone would never return.
    for (int type = 255; type >= 5; type--) {
      bytes[second + 6] = (byte) type;
      Files.write(manifest, bytes);
      try (DataFolder folder = DataFolder.open(folder(1), Runnable::run)) {
        assertThatExceptionOfType(StorageException.class)
            .isThrownBy(folder.storage().store()::open)
            .matches(failure -> failure.kind() == StorageException.Kind.DAMAGED);
      }
    }
    start(1);
    commit(10);
  }

  @Test
  void missingTablesAreReplaced() throws Exception {
    stop(1);
    for (Path table : files(folder(1).resolve("store"), ".*\\.sst")) {
      Files.delete(table);
    }
    start(1);
    commit(10);
    assertThat(node(1).call(() -> node(1).log.status().serving())).isTrue();
  }

  @Test
  void damagedLengthsInTheLogAreRepaired() throws Exception {
    stop(0);
    damageEvery(folder(0).resolve("log"), "segment-.*", 44 + 9);
    start(0);
    commit(10);
    assertThat(node(0).call(() -> node(0).log.status().serving())).isTrue();
  }

  @Test
  void aBackupRestoresTheDomain() throws Exception {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    Backup.Summary summary;
    try (Backup backup =
        node(0)
            .call(
                () -> {
                  node(0).machine.writeAll();
                  return node(0).log.backup();
                })) {
      commit(50);
      summary = backup.writeTo(file);
    }
    stopAll();
    history.rollBackTo(summary.index());
    for (int node = 0; node < 3; node++) {
      empty(node);
      try (DataFolder folder = DataFolder.open(folder(node), Runnable::run)) {
        var in = new ByteArrayInputStream(file.toByteArray());
        assertThat(Backup.restore(in, folder.storage(), _ -> {})).isEqualTo(summary);
      }
    }
    startDomain();
    assertThat(history.lastIndex()).isGreaterThan(1L << 40);
  }

  /** Commits at least so many entries, and waits until every node serves them. */
  private void commit(int count) throws Exception {
    int wanted = history.size() + count;
    while (history.size() < wanted) {
      for (LocalNode node : nodes.values()) {
        node.call(() -> node.machine.propose(300));
      }
      Thread.sleep(1);
    }
    for (LocalNode node : nodes.values()) {
      while (!node.call(
          () -> node.machine.isServing() && node.machine.applied() >= history.lastIndex())) {
        Thread.sleep(5);
      }
    }
  }

  private LocalNode node(int number) {
    return requireNonNull(nodes.get(number));
  }

  private Path folder(int node) {
    return root.resolve("node-" + node);
  }

  private void start(int node) throws IOException {
    nodes.put(node, new LocalNode(node, folder(node), nodes, history));
  }

  private void stop(int node) throws IOException {
    requireNonNull(nodes.remove(node)).close();
  }

  private void empty(int node) throws IOException {
    MoreFiles.deleteRecursively(folder(node), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private static List<Path> files(Path folder, String pattern) throws IOException {
    try (Stream<Path> all = Files.list(folder)) {
      List<Path> found =
          all.filter(file -> file.getFileName().toString().matches(pattern)).toList();
      assertThat(found).isNotEmpty();
      return found;
    }
  }

  private static void damageEvery(Path folder, String pattern, int position) throws IOException {
    for (Path file : files(folder, pattern)) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[position] = (byte) ~bytes[position];
      Files.write(file, bytes);
    }
  }
}
