package org.lattice.domain.ledger;

import java.util.concurrent.atomic.AtomicLong;
import org.lattice.platform.Store;

/** Has one history {@linkplain ReadAhead read ahead} of someone who goes through it. */
public final class HistoryCursor {
  private static final int STRETCH_BYTES = 256 << 10;

  private final ReadAhead readAhead;
  private long from;
  private long through;
  private boolean reading;
  private Runnable waiting = () -> {};

  public HistoryCursor(ReadAhead readAhead) {
    this.readAhead = readAhead;
  }

  /**
   * Whether the block after a version is at hand. If not, the last {@code later} is run once it is.
   */
  public boolean has(ConversationCopy copy, long version, Runnable later) {
    if (!readAhead.isOn()
        || version >= copy.storedVersion()
        || (from <= version && version < through)) {
      return true;
    }
    waiting = later;
    if (!reading) {
      reading = true;
      AtomicLong end = new AtomicLong();
      readAhead.read(
          store -> end.set(read(store, copy.id(), version)),
          ReadAhead.Haste.BULK,
          () -> {
            reading = false;
            from = version;
            through = Math.max(version + 1, end.get());
            waiting.run();
          });
    }
    return false;
  }

  /** For any thread. Reads one stretch, and returns its last version. */
  static long read(Store store, String conversation, long after) {
    long[] end = {after};
    long[] bytes = {0};
    store.scan(
        Keys.BLOCK.of(conversation, after + 1),
        Keys.end(Keys.BLOCK.of(conversation)),
        (key, row) -> {
          end[0] = StoredBlocks.endOf(key);
          bytes[0] += row.length;
          return bytes[0] < STRETCH_BYTES;
        });
    return end[0];
  }
}
