package org.lattice.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Loop;

/**
 * Keeps newcomers in the kernel's backlog while a {@link Porch} is full, so that a crowd of peers
 * takes turns. Strangers could keep everyone out that way, so it has only so much time to stay
 * shut, and earns more by the peers that get in. Used only on the loop.
 */
final class Gate {
  /** Enough for a crowd's first handshake to end, and half the time that a hello may take. */
  private static final long MOST_NANOS = SECONDS.toNanos(5);

  private static final long NANOS_PER_PEER = MILLISECONDS.toNanos(50);

  /** The time also comes back once the porch has not been full for this long. */
  private static final long FORGET_NANOS = SECONDS.toNanos(60);

  private final Loop loop;
  private long leftNanos = MOST_NANOS;
  private long changedNanos;
  private @Nullable Shut shut;

  private record Shut(Channel port, Loop.Timer timer) {}

  Gate(Loop loop) {
    this.loop = loop;
    this.changedNanos = loop.nanos();
  }

  /** Has the port accept nothing more, if there is time left. */
  void shut(Channel port) {
    if (shut != null) {
      return;
    }
    if (loop.nanos() - changedNanos > FORGET_NANOS) {
      leftNanos = MOST_NANOS;
    }
    changedNanos = loop.nanos();
    if (leftNanos > 0) {
      port.config().setAutoRead(false);
      shut = new Shut(port, loop.schedule(leftNanos, this::open));
    }
  }

  void open() {
    if (shut != null) {
      leftNanos = Math.max(0, leftNanos - (loop.nanos() - changedNanos));
      shut.timer().cancel();
      shut.port().config().setAutoRead(true);
      shut = null;
    }
  }

  void admitted() {
    open();
    leftNanos = Math.min(MOST_NANOS, leftNanos + NANOS_PER_PEER);
  }
}
