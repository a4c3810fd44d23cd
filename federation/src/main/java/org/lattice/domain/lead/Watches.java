package org.lattice.domain.lead;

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

  public void add(ConversationCopy copy) {
    if (!copy.hosted()) {
      hosts
          .computeIfAbsent(copy.host(), _ -> new LinkedHashMap<>())
          .merge(Interest.hash(copy.id()), 1, Integer::sum);
      glance(copy);
      repeat.roughlyWithin(Interest.REPEAT_NANOS);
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
