package org.lattice.platform.local;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.platform.Store;

class RocksOptionsTest {
  @Test
  void oneOfManyStoresWritesItsBufferOutBeforeThatIsFull(@TempDir Path folder)
      throws IOException, InterruptedException {
    List<RocksStore> stores = new ArrayList<>();
    try {
      do {
        stores.add(new RocksStore(Files.createDirectory(folder.resolve("s" + stores.size()))));
        stores.getLast().open();
      } while (!RocksOptions.isOverShare(16 << 20));

      for (int row = 0; row < 200; row++) {
        Store.Batch batch = new Store.Batch();
        batch.put(Ints.toByteArray(row), new byte[100 << 10]);
        stores.getFirst().write(batch);
      }

      // Nothing else writes a table, since the buffer is far from full and nobody flushes it.
      long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
      while (tables(folder.resolve("s0")).length == 0 && System.nanoTime() < deadline) {
        Thread.sleep(10);
      }
      assertThat(tables(folder.resolve("s0"))).isNotEmpty();
    } finally {
      stores.forEach(RocksStore::close);
    }
  }

  private static String[] tables(Path store) {
    return requireNonNull(store.toFile().list((_, name) -> name.endsWith(".sst")));
  }
}
