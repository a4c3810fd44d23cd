import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.lattice.platform.DurableStore;
import org.lattice.platform.Store;
import org.lattice.platform.local.DataFolder;

/** How long the store holds up a loop that leaves it no idle time. See README.md. */
final class FullCoreWrites {
  private static final int SECONDS = 600;
  private static final int ROW_BYTES = 200;
  private static final long ROW_NANOS = 50_000;
  private static final int ROWS_PER_FLUSH = 60_000;

  public static void main(String[] arguments) throws Exception {
    DataFolder data = DataFolder.open(Path.of(arguments[0]), Runnable::run);
    DurableStore store = data.storage().store();
    store.open();
    SplittableRandom random = new SplittableRandom(0);
    long rows = 0;
    for (int period = 0; period < SECONDS / 15; period++) {
      long longest = 0;
      long before = rows;
      for (long end = System.nanoTime() + 15_000_000_000L; System.nanoTime() < end; ) {
        byte[] key = new byte[16];
        byte[] value = new byte[ROW_BYTES];
        random.nextBytes(key);
        random.nextBytes(value);
        long start = System.nanoTime();
        store.write(new Store.Batch().put(key, value));
        longest = Math.max(longest, System.nanoTime() - start);
        if (++rows % ROWS_PER_FLUSH == 0) {
          data.storage().background().submit(store::flush, () -> {}, Throwable::printStackTrace);
        }
        while (System.nanoTime() - start < ROW_NANOS) {
          Thread.onSpinWait();
        }
      }
      try (var files = Files.list(Path.of(arguments[0], "store"))) {
        System.out.printf(
            "%d rows/s, longest write %d ms, %d tables%n",
            (rows - before) / 15,
            longest / 1_000_000,
            files.filter(file -> file.toString().endsWith(".sst")).count());
      }
    }
    System.exit(0);
  }
}
