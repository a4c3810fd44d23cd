package org.lattice.cli.operate;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.function.Supplier;

/** Says how long work is going, every two seconds if that has changed. Quick work stays silent. */
final class Progress {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(2);

  private final PrintWriter err;
  private long dueNanos = System.nanoTime() + INTERVAL_NANOS;
  private String shown = "";
  private long bytes;

  Progress(PrintWriter err) {
    this.err = err;
  }

  static String megabytes(long bytes) {
    return String.format(Locale.ROOT, "%,.1f MB", bytes / 1e6);
  }

  void show(Supplier<String> line) {
    if (System.nanoTime() - dueNanos < 0) {
      return;
    }
    dueNanos = System.nanoTime() + INTERVAL_NANOS;
    String next = line.get();
    if (!next.equals(shown)) {
      err.println(next);
      shown = next;
    }
  }

  OutputStream writing(OutputStream target) {
    return new FilterOutputStream(target) {
      @Override
      public void write(byte[] buffer, int offset, int length) throws IOException {
        target.write(buffer, offset, length);
        bytes += length;
        show(() -> megabytes(bytes) + " written");
      }
    };
  }

  InputStream reading(InputStream source, long totalBytes) {
    return new FilterInputStream(source) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = source.read(buffer, offset, length);
        bytes += Math.max(0, count);
        show(() -> megabytes(bytes) + " of " + megabytes(totalBytes) + " read");
        return count;
      }
    };
  }
}
