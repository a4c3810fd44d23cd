package org.lattice.domain.passage;

import java.util.function.Consumer;
import org.lattice.domain.setup.Way;

/** A gateway's messages to a copy on its own node. */
public record InwardWay(Way way, Consumer<ToShard> shard) implements Outlet<ToShard> {
  private static final long FULL_BYTES = 8 << 20;

  @Override
  public void send(ToShard message) {
    way.pass(() -> shard.accept(message), message.bytes());
  }

  @Override
  public boolean isFull() {
    return way.waitingBytes() > FULL_BYTES;
  }
}
