package org.lattice.load.measure;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Samples of a wait, some of which may never have ended. One thread at a time. */
public final class Latencies {
  /** Samples are kept to 10 microseconds, or to the histogram's digits if that is coarser. */
  private static final int UNIT_MICROS = 10;

  /** The form in result files. */
  @SuppressWarnings("ArrayRecordComponent")
  record Stored(byte[] histogram, long missing) {}

  private final Histogram histogram;
  private long missing;

  public Latencies() {
    this(new Histogram(3), 0);
  }

  private Latencies(Histogram histogram, long missing) {
    this.histogram = histogram;
    this.missing = missing;
    histogram.setAutoResize(true);
  }

  /** Good to 1%, and an eighth of the size. */
  public static Latencies coarse() {
    return new Latencies(new Histogram(2), 0);
  }

  public void record(long micros) {
    histogram.recordValue(Math.max(0, micros) / UNIT_MICROS);
  }

  public void recordMissing() {
    missing++;
  }

  public Latencies add(Latencies other) {
    histogram.add(other.histogram);
    missing += other.missing;
    return this;
  }

  /** The missing ones included. */
  public long samples() {
    return histogram.getTotalCount() + missing;
  }

  public long missing() {
    return missing;
  }

  /** A missing sample counts as an infinite wait. 0 without samples. */
  public double percentileMs(double percent) {
    long arrived = histogram.getTotalCount();
    double rank = percent / 100 * samples();
    if (rank > arrived) {
      return Double.POSITIVE_INFINITY;
    }
    return arrived == 0
        ? 0
        : histogram.getValueAtPercentile(100 * rank / arrived) * UNIT_MICROS / 1000.0;
  }

  @JsonValue
  Stored store() {
    var buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return new Stored(Arrays.copyOf(buffer.array(), length), missing);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Latencies load(Stored stored) throws DataFormatException {
    return new Latencies(
        Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(stored.histogram()), 0),
        stored.missing());
  }
}
