package org.lattice.platform;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.platform.local.DataFolder;
import org.lattice.platform.simulated.MemoryStore;

/** The simulated store is only useful while it behaves as RocksDB does. */
class StoreContractTest {
  private final DataFolder folder;

  StoreContractTest(@TempDir Path path) throws IOException {
    folder = DataFolder.open(path, Runnable::run);
  }

  @AfterEach
  void closeFolder() throws IOException {
    folder.close();
  }

  private DurableStore open(String kind) {
    DurableStore store = kind.equals("rocks") ? folder.storage().store() : new MemoryStore();
    store.open();
    store.write(
        new Store.Batch()
            .put(bytes("ÿ"), bytes("high"))
            .put(bytes("a"), bytes("1"))
            .put(bytes("b"), bytes("gone"))
            .delete(bytes("b"))
            .put(bytes("c"), bytes("")));
    return store;
  }

  @ParameterizedTest
  @ValueSource(strings = {"rocks", "memory"})
  void scansInUnsignedOrderUpToItsBound(String kind) {
    DurableStore store = open(kind);
    assertThat(scan(store, "", "ÿÿ")).containsExactly("a=1", "c=", "ÿ=high");
    assertThat(scan(store, "a", "c")).containsExactly("a=1");
    assertThat(scan(store, "c", "a")).isEmpty();
    assertThat(store.get(bytes("b"))).isNull();
    assertThat(store.get(bytes("c"))).isEmpty();
  }

  @Test
  void rocksDbGivesRowsSizesWithoutCopyingThem() {
    DurableStore store = open("rocks");
    int large = 16 << 20;
    store.write(new Store.Batch().put(bytes("d"), new byte[large]));
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    List<Integer> sizes = new ArrayList<>();
    long before = threads.getCurrentThreadAllocatedBytes();

    store.scanSizes(bytes(""), bytes("ÿ"), (_, size) -> sizes.add(size));

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(large);
    assertThat(sizes).containsExactly(1, 0, large);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rocks", "memory"})
  void aViewIsFrozenAndEndsWithTheStore(String kind) {
    DurableStore store = open(kind);
    try (DurableStore.View view = store.view()) {
      store.write(new Store.Batch().delete(bytes("c")).put(bytes("d"), bytes("new")));
      store.flush();
      List<String> rows = new ArrayList<>();
      view.scan(bytes("b"), (key, value) -> rows.add(row(key, value)));
      assertThat(rows).containsExactly("c=", "ÿ=high");

      store.close();
      store.open();
      assertThatThrownBy(() -> view.scan(bytes(""), (_, _) -> true))
          .isInstanceOf(StorageException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rocks", "memory"})
  void keepsItsRowsUntilErased(String kind) {
    DurableStore store = open(kind);
    store.close();
    assertThatThrownBy(() -> store.get(bytes("a"))).isInstanceOf(StorageException.class);
    store.open();
    assertThat(store.get(bytes("a"))).isEqualTo(bytes("1"));
    store.erase();
    store.open();
    assertThat(scan(store, "", "ÿÿ")).isEmpty();
  }

  private static List<String> scan(Store store, String from, String to) {
    List<String> rows = new ArrayList<>();
    store.scan(bytes(from), bytes(to), (key, value) -> rows.add(row(key, value)));
    return rows;
  }

  private static String row(byte[] key, byte[] value) {
    return new String(key, ISO_8859_1) + "=" + new String(value, ISO_8859_1);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
