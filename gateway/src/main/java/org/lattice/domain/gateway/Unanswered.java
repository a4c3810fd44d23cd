package org.lattice.domain.gateway;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeSet;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** The numbers of the deltas that a shard was given, and that the client still waits to hear of. */
final class Unanswered {
  record Writer(String conversation, long id) {}

  private final Map<Writer, TreeSet<Long>> numbers = new LinkedHashMap<>(2);

  void add(Writer writer, long number) {
    numbers.computeIfAbsent(writer, _ -> new TreeSet<>()).add(number);
  }

  int writers() {
    return numbers.size();
  }

  void answered(ServerMessage answer) {
    switch (answer.getKindCase()) {
      case SAVED -> {
        var saved = answer.getSaved();
        long number = saved.getNumber();
        remove(new Writer(saved.getConversation(), saved.getWriter()), number, number);
      }
      case REFUSED -> {
        var refused = answer.getRefused();
        Writer writer = new Writer(refused.getConversation(), refused.getWriter());
        remove(writer, refused.getNumber(), Long.MAX_VALUE);
      }
      case DEFERRED -> {
        var deferred = answer.getDeferred();
        Writer writer = new Writer(deferred.getConversation(), deferred.getWriter());
        remove(writer, deferred.getNumber(), Long.MAX_VALUE);
      }
      default -> {}
    }
  }

  /** Lowers each writer's number in {@code first} to its first one here. */
  void mergeInto(Map<Writer, Long> first) {
    numbers.forEach((writer, own) -> first.merge(writer, own.first(), Math::min));
  }

  private void remove(Writer writer, long first, long last) {
    TreeSet<Long> own = numbers.get(writer);
    if (own != null) {
      own.subSet(first, true, last, true).clear();
      if (own.isEmpty()) {
        numbers.remove(writer);
      }
    }
  }
}
