package org.lattice.document;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Text that calls for someone's attention. See journal/mentions.md. */
public final class Mentions {
  /** Its value is an address, or {@link #EVERYONE}. */
  public static final String KEY = "mention";

  public static final String EVERYONE = "everyone";

  private static final String SILENT = "silent";
  private static final String RESTORED = "restored";

  /** A delta's mention of someone, by inserting text or else by formatting it. */
  public record Made(String whom, long message, boolean inserted) {}

  private Mentions() {}

  /** Whether it may make one, or name a file. For plain text it looks at no attribute. */
  public static boolean mayMake(Op op) {
    if (op instanceof Op.Edit edit) {
      for (int i = 0; i < edit.steps().size(); i++) {
        Attributes attributes = attributesOf(edit.steps().get(i));
        if (!attributes.isEmpty()
            && (attributes.get(KEY) != null || attributes.get(Attachment.KEY) != null)) {
          return true;
        }
      }
    }
    return false;
  }

  /** For a copy of an item, which is to alert nobody. */
  public static Attributes silenced(Attributes attributes) {
    return attributes.get(KEY) == null ? attributes : attributes.with(Attributes.of(SILENT, "1"));
  }

  /** Those that one delta makes. Silent ones do not count, nor do the copies that undo makes. */
  public static Set<Made> madeBy(List<Op> ops) {
    Set<Made> made = new LinkedHashSet<>();
    Map<Long, Long> copiesDue = new HashMap<>();
    for (Op op : ops) {
      if (!(op instanceof Op.Edit(long message, List<Step> steps))) {
        continue;
      }
      for (Step step : steps) {
        Attributes attributes = attributesOf(step);
        String whom = attributes.get(KEY);
        long due = copiesDue.getOrDefault(message, 0L);
        if (step instanceof Step.Format && attributes.get(RESTORED) != null) {
          copiesDue.put(message, due + step.count());
        } else if (step instanceof Step.Insert && due > 0) {
          copiesDue.put(message, Math.max(0, due - step.count()));
        } else if (whom != null && !"1".equals(attributes.get(SILENT))) {
          made.add(new Made(whom, message, step instanceof Step.Insert));
        }
      }
    }
    return made;
  }

  /** False for a document of plain text, which needs no search for one. */
  public static boolean mayBeIn(Conversation document) {
    return document.totals.attributeWeight() != 0;
  }

  /** Whether a delta puts one into a message, be it silent or a copy. */
  public static boolean inserts(List<Op> ops, long message, String whom) {
    return stepsIn(ops, message)
        .anyMatch(step -> step instanceof Step.Insert && whom.equals(attributesOf(step).get(KEY)));
  }

  /** Whether a delta undoes a deletion in a message. */
  public static boolean restores(List<Op> ops, long message) {
    return stepsIn(ops, message)
        .anyMatch(step -> step instanceof Step.Format && attributesOf(step).get(RESTORED) != null);
  }

  /**
   * A message's mentions of someone, among the text that was inserted after a version: by the
   * version that inserted it, the visible position of the first.
   */
  public static NavigableMap<Long, Integer> find(
      Conversation document, long message, String whom, long after) {
    NavigableMap<Long, Integer> found = new TreeMap<>();
    int before = 0;
    for (Leaf leaf : leaves(document, message)) {
      for (int i = 0; leaf.hasAttributes() && leaf.newest > after && i < leaf.size; i++) {
        if (leaf.item(i) >= 0
            && leaf.version(i) > after
            && !leaf.attributes(i).isEmpty()
            && whom.equals(leaf.attributes(i).get(KEY))
            && !found.containsKey((long) leaf.version(i))) {
          found.put((long) leaf.version(i), before + leaf.liveBefore(i));
        }
      }
      before += leaf.live;
    }
    return found;
  }

  /** The messages with visible text, into which some was inserted after a version. */
  public static List<Long> messagesAfter(Conversation document, long version) {
    List<Long> ids = new ArrayList<>();
    for (Message message : document.inOrder()) {
      if (message.items.live() > 0 && message.items.newest() > version) {
        ids.add(message.info.id());
      }
    }
    return ids;
  }

  /** For each version that inserted text into a message, those that deleted some of it. */
  public static SetMultimap<Long, Long> deletions(Conversation document, long message) {
    SetMultimap<Long, Long> deletions = TreeMultimap.create();
    for (Leaf leaf : leaves(document, message)) {
      for (int i = 0; i < leaf.size; i++) {
        if (leaf.item(i) < 0
            && (i == 0
                || leaf.item(i) != leaf.item(i - 1)
                || leaf.version(i) != leaf.version(i - 1))) {
          deletions.put((long) leaf.version(i), (long) ~leaf.item(i));
        }
      }
    }
    return deletions;
  }

  static Iterable<Leaf> leaves(Conversation document, long message) {
    Message found = document.find(message);
    return found == null ? List.of() : found.items.leaves();
  }

  private static Stream<Step> stepsIn(List<Op> ops, long message) {
    return ops.stream()
        .flatMap(
            op ->
                op instanceof Op.Edit edit && edit.message() == message
                    ? edit.steps().stream()
                    : Stream.empty());
  }

  static Attributes attributesOf(Step step) {
    if (step instanceof Step.Insert insert) {
      return insert.attributes();
    }
    return step instanceof Step.Format format ? format.attributes() : Attributes.NONE;
  }
}
