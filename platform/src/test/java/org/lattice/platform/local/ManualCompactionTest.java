package org.lattice.platform.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.platform.Store;

class ManualCompactionTest {
  private static final byte[] DONE = {-1};

  @Test
  @Timeout(60)
  void deletedRowsLeaveTheFilesBeforeTheBatchIsWritten(@TempDir Path dir)
      throws InterruptedException {
    RocksStore store = new RocksStore(dir);
    store.open();
    try {
      fill(store);
      deleteHalf(store);

      // One that is abandoned must not fail the store.
      store.compact(new Store.Batch());
      store.close();
      store.open();
      store.compact(new Store.Batch());
      store.compact(new Store.Batch().put(DONE, DONE));
      awaitDone(store);

      assertThat(store.tableBytes()).isBetween(2_000_000L, 2_200_000L);
      assertThat(store.get(Ints.toByteArray(1))).hasSize(1000);
    } finally {
      store.close();
    }
  }

  @Test
  @Timeout(60)
  void aViewFromBeforeTheDeletionOnlyPutsItOff(@TempDir Path dir, @TempDir Path otherDir)
      throws InterruptedException {
    RocksStore store = new RocksStore(dir);
    RocksStore other = new RocksStore(otherDir);
    store.open();
    other.open();
    try {
      fill(store);
      var view = store.view();
      deleteHalf(store);

      store.compact(new Store.Batch().put(DONE, DONE));
      // They take turns, so the first has had its chance once this one is done.
      other.compact(new Store.Batch().put(DONE, DONE));
      awaitDone(other);
      view.close();

      awaitDone(store);
      assertThat(store.tableBytes()).isBetween(2_000_000L, 2_200_000L);
    } finally {
      store.close();
      other.close();
    }
  }

  @Test
  @Timeout(60)
  void noFileKeepsADeletedKeyOnceTheReplacedOnesAreGone(@TempDir Path dir) throws Exception {
    byte[] key = "a key with a digest".getBytes(UTF_8);
    RocksStore store = new RocksStore(dir);
    store.open();
    try {
      store.write(new Store.Batch().put(key, DONE));
      store.flush();
      var early = store.view();
      store.write(new Store.Batch().delete(key));
      store.flush();
      store.compact(new Store.Batch().put(DONE, DONE));
      var late = store.view();
      early.close();
      awaitDone(store);
      assertThat(store.files().keepsReplacedFiles()).isTrue();

      late.close();
      while (store.files().keepsReplacedFiles()) {
        Thread.sleep(5);
      }

      for (Path file : MoreFiles.listFiles(dir)) {
        assertThat(Bytes.indexOf(Files.readAllBytes(file), key)).as("%s", file).isNegative();
      }
    } finally {
      store.close();
    }
  }

  /** A compaction that is cancelled leaves one, which RocksDB looks for only every six hours. */
  @Test
  @Timeout(60)
  void aTableThatWasNeverFinishedGoesToo(@TempDir Path dir) throws Exception {
    RocksStore store = new RocksStore(dir);
    store.open();
    try {
      fill(store);
      Path orphan = Files.write(dir.resolve("000001.sst"), new byte[100]);

      store.compact(new Store.Batch().put(DONE, DONE));
      awaitDone(store);

      while (store.files().keepsReplacedFiles()) {
        Thread.sleep(5);
      }
      assertThat(orphan).doesNotExist();
    } finally {
      store.close();
    }
  }

  private static void fill(RocksStore store) {
    Random random = new Random(1);
    for (int row = 0; row < 4000; row++) {
      byte[] value = new byte[1000];
      random.nextBytes(value);
      store.write(new Store.Batch().put(Ints.toByteArray(row), value));
    }
    store.flush();
  }

  private static void deleteHalf(RocksStore store) {
    Store.Batch half = new Store.Batch();
    for (int row = 0; row < 4000; row += 2) {
      half.delete(Ints.toByteArray(row));
    }
    store.write(half);
    store.flush();
    assertThat(store.tableBytes()).isGreaterThan(4_000_000);
  }

  private static void awaitDone(RocksStore store) throws InterruptedException {
    while (store.get(DONE) == null) {
      Thread.sleep(5);
    }
  }
}
