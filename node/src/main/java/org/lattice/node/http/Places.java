package org.lattice.node.http;

import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.lattice.network.Strangers;

/**
 * Who may stay connected. A connection needs one of the places only for what outlasts an answer: a
 * socket, a stream, or the wait for its next request. Asking takes none, and there is spare room
 * for it, so a full node still answers its operator. Thread safe.
 */
final class Places {
  private final AcceptLimits limits;
  private final LongAdder shed;
  private final AtomicInteger open = new AtomicInteger();

  /** New, or waiting for an answer. They have no place, and give way only to each other. */
  private final Strangers asking = new Strangers();

  /** These have places, but no account or no use for them now, and give way to anyone. */
  private final Strangers yielding = new Strangers();

  Places(AcceptLimits limits, LongAdder shed) {
    this.limits = limits;
    this.shed = shed;
  }

  void arrive(Channel channel) {
    ask(channel);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              open.decrementAndGet();
              keep(channel);
            });
    if (open.incrementAndGet() > limits.places() + limits.spare() && asking.dropOne()) {
      shed.increment();
    }
  }

  void ask(Channel channel) {
    yielding.remove(channel);
    asking.move(channel, Strangers.networkOf(channel));
  }

  /**
   * Gives a place to one that is asking, unless all are in use.
   *
   * @param group with whom it yields
   * @param kept whether it gives way to nobody, until its place is offered
   */
  synchronized boolean take(Channel channel, String group, boolean kept) {
    asking.remove(channel);
    if (open.get() - asking.count() > limits.places()) {
      shed.increment();
      if (!yielding.dropOne()) {
        ask(channel);
        return false;
      }
    }
    if (!kept) {
      offer(channel, group);
    }
    return true;
  }

  /** For one that has a place, and can do without it. */
  void offer(Channel channel, String group) {
    yielding.move(channel, group);
  }

  /** From now on it gives way to nobody. */
  void keep(Channel channel) {
    asking.remove(channel);
    yielding.remove(channel);
  }

  int open() {
    return open.get();
  }

  /** Whether an eighth of the places are still free. */
  boolean haveRoom() {
    return open() <= limits.places() - limits.places() / 8;
  }
}
