package org.lattice.domain.gateway;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.ShardMap;

/** The domain's nodes, as a gateway's clients are told them. */
record NodeList(List<Integer> numbers, List<String> urls) {
  /** Until the map has members, they are the founders. */
  static NodeList of(Settings settings, List<Member> members) {
    return members.isEmpty()
        ? new NodeList(
            IntStream.range(0, settings.nodeUrls().size()).boxed().toList(), settings.nodeUrls())
        : new NodeList(
            members.stream().map(Member::getNode).toList(),
            members.stream().map(Member::getUrl).toList());
  }

  /** -1 for a node that has left, or has yet to hear that it has joined. */
  int placeOf(int node) {
    return numbers.indexOf(node);
  }

  String urlOf(int node) {
    return urls.get(placeOf(node));
  }

  /**
   * For one client of that node, which keeps its place. A client goes to the next when its own
   * fails, so in a {@code crowd}, or among many nodes, each is given another order.
   */
  List<String> dealt(int node, boolean crowd, RandomGenerator random) {
    if ((!crowd && urls.size() <= ShardMap.SEATS) || placeOf(node) < 0) {
      return urls;
    }
    List<String> mixed = new ArrayList<>(urls);
    String own = mixed.remove(placeOf(node));
    Collections.shuffle(mixed, new SplittableRandom(random.nextLong()));
    mixed.add(placeOf(node), own);
    return mixed;
  }
}
