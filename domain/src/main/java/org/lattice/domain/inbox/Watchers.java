package org.lattice.domain.inbox;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.lattice.domain.inbox.Inboxes.Watcher;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/** Who watches each account's inbox, or may be on the way back to it. */
final class Watchers {
  /** Twice as long as a gateway keeps a client waiting for a shard. */
  private static final long EXPECTED_NANOS = 10 * SECOND;

  private final Map<String, Set<Watcher>> present = new HashMap<>();

  /** While watchers are expected, all that each account has been told. */
  private final Map<String, Set<String>> told = new HashMap<>();

  private final Alarm giveUp;
  private boolean expecting;

  Watchers(Loop loop) {
    this.giveUp =
        new Alarm(
            loop,
            () -> {
              expecting = false;
              told.clear();
            });
  }

  void expect() {
    expecting = true;
    giveUp.after(EXPECTED_NANOS);
  }

  void add(String address, Watcher watcher) {
    if (present.computeIfAbsent(address, _ -> new LinkedHashSet<>(2)).add(watcher)) {
      told.getOrDefault(address, Set.of()).forEach(watcher::inboxChanged);
    }
  }

  void remove(String address, Watcher watcher) {
    Set<Watcher> own = present.get(address);
    if (own != null && own.remove(watcher) && own.isEmpty()) {
      present.remove(address);
    }
  }

  boolean isEmpty() {
    return !expecting && present.isEmpty();
  }

  boolean include(String address) {
    return expecting || present.containsKey(address);
  }

  void tell(String address, Set<String> conversations) {
    for (Watcher watcher : present.getOrDefault(address, Set.of())) {
      conversations.forEach(watcher::inboxChanged);
    }
    if (expecting) {
      told.computeIfAbsent(address, _ -> new LinkedHashSet<>(2)).addAll(conversations);
    }
  }
}
