package org.lattice.domain.lead;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.link.Interest;
import org.lattice.domain.proto.LedgerProto.Watched;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/** The followed conversations that are open on this node. It keeps reminding their hosts. */
public final class Watches {
  /** Thousands are taken over together, and share a repeat. */
  private static final long TAKEN_OVER_NANOS = 2 * SECOND;

  private final Consumer<String> opened;
  private final Consumer<Watched> repeated;
  private final Alarm repeat;

  /** By host, the hashes, each with how many conversations have it. */
  private final Map<String, Map<Integer, Integer>> hosts = new LinkedHashMap<>();

  /** Both consumers pass what they get to the leader. */
  Watches(Loop loop, Consumer<String> opened, Consumer<Watched> repeated) {
    this.opened = opened;
    this.repeated = repeated;
    this.repeat = new Alarm(loop, this::repeat);
  }

  /** One that {@code wasWatched} at another node a moment ago needs only a reminder. */
  public void add(ConversationCopy copy, boolean wasWatched) {
    if (copy.hosted()) {
      return;
    }
    int hash = Interest.hash(copy.id());
    hosts.computeIfAbsent(copy.host(), _ -> new LinkedHashMap<>()).merge(hash, 1, Integer::sum);
    repeat.roughlyWithin(Interest.REPEAT_NANOS);
    if (wasWatched) {
      repeat.within(TAKEN_OVER_NANOS);
    } else {
      glance(copy);
    }
  }

  public void remove(ConversationCopy copy) {
    Map<Integer, Integer> hashes = hosts.get(copy.host());
    if (hashes != null) {
      hashes.computeIfPresent(Interest.hash(copy.id()), (_, n) -> n == 1 ? null : n - 1);
      if (hashes.isEmpty()) {
        hosts.remove(copy.host());
      }
    }
  }

  /** It was read once, so it is brought up to date, and watched for about half a minute. */
  public void glance(ConversationCopy copy) {
    if (!copy.hosted() && copy.version() > 0) {
      opened.accept(copy.id());
    }
  }

  /** Tells the leader all of them. */
  void repeat() {
    hosts.forEach(
        (host, hashes) ->
            repeated.accept(
                Watched.newBuilder().setHost(host).addAllHashes(hashes.keySet()).build()));
    if (!hosts.isEmpty()) {
      repeat.roughlyWithin(Interest.REPEAT_NANOS);
    }
  }
}
