package org.lattice.domain.budget;

import java.util.LinkedHashSet;
import org.lattice.platform.Loop;

/**
 * The large things that a node's shards keep only because each was its shard's last in use. The
 * node's very last stays whatever its size, and earlier ones as far as they fit beside it.
 */
public final class LastUsed {
  private final long mostBytes;

  /** Longest unused first. */
  private final LinkedHashSet<Place> places = new LinkedHashSet<>();

  LastUsed(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** One shard's place. {@code displaced} runs on its loop when its thing may have to go. */
  public Place place(Loop loop, Runnable displaced) {
    Place place = new Place(() -> loop.execute(displaced));
    loop.whenClosed(() -> place.use(0));
    return place;
  }

  private synchronized void use(Place used, long bytes) {
    used.bytes = bytes;
    used.displaced = false;
    places.remove(used);
    if (bytes == 0) {
      return;
    }
    long total = bytes;
    int leaving = 0;
    for (Place earlier : places.reversed()) {
      total += earlier.bytes;
      leaving += earlier.displaced ? 1 : 0;
      if (total > mostBytes) {
        earlier.displace();
      }
    }
    places.add(used);
    // They come faster than they leave.
    if (leaving > 0 && total - bytes > 2 * mostBytes) {
      used.displace();
    }
  }

  /** Used on one loop. */
  public final class Place {
    private final Runnable tell;
    private long bytes;
    private volatile boolean displaced;

    private Place(Runnable tell) {
      this.tell = tell;
    }

    /** The shard has just used a thing of this size, or keeps none if that is 0. */
    public void use(long size) {
      if (size != 0 || bytes != 0) {
        LastUsed.this.use(this, size);
      }
    }

    public boolean isDisplaced() {
      return displaced;
    }

    private void displace() {
      if (!displaced) {
        displaced = true;
        tell.run();
      }
    }
  }
}
