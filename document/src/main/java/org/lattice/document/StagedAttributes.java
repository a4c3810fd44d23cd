package org.lattice.document;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A conversation's own attributes partway through a delta. They can weigh half a megabyte, and a
 * delta can have tens of thousands of operations, so none of those copies or searches them all.
 */
final class StagedAttributes {
  /** An index costs about as much as this many searches. */
  private static final int MOST_SEARCHES = 8;

  private final Attributes before;
  private int searches;

  // A keystroke needs neither.
  private @Nullable Set<String> keys;
  private @Nullable Map<String, String> changes;

  private int controls;

  StagedAttributes(Attributes before) {
    this.before = before;
  }

  boolean hasControls() {
    return keys == null ? before.hasControls() : controls > 0;
  }

  boolean has(String key) {
    if (keys == null && searches++ < MOST_SEARCHES) {
      return before.get(key) != null;
    }
    return keys().contains(key);
  }

  void set(Op.SetAttribute set) throws Refusal {
    Excess.checkKey(set);
    Set<String> all = keys();
    boolean removes = set.value().isEmpty();
    if ((removes ? all.remove(set.key()) : all.add(set.key())) && Controls.isKey(set.key())) {
      controls += removes ? -1 : 1;
    }
    Budget.check(controls, Limits.CONTROLS, "locks and restrictions in a conversation");
    Budget.check(all.size() - controls, Limits.ATTRIBUTES, "attributes of a conversation");
    if (changes == null) {
      changes = new HashMap<>();
    }
    changes.put(set.key(), set.value());
  }

  Attributes result() {
    return changes == null ? before : before.with(Attributes.of(changes));
  }

  private Set<String> keys() {
    if (keys == null) {
      keys = new HashSet<>(before.keys());
      controls = before.controls();
    }
    return keys;
  }
}
