package org.lattice.domain.ledger;

import com.google.common.collect.ImmutableMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.lattice.platform.Loop;

/**
 * Lets a leader judge something on the very state that it will change. No delta of a reserved
 * conversation is logged, so once the earlier ones are applied its document stands still.
 */
public final class Reservations {
  private final Loop loop;
  private final Rounds rounds;
  private final Map<String, BooleanSupplier> wanted = new LinkedHashMap<>();
  private final Set<String> reserved = new HashSet<>();

  Reservations(Loop loop, Rounds rounds) {
    this.loop = loop;
    this.rounds = rounds;
  }

  /**
   * Runs the task once the conversation stands still. If the task returns true, it goes on doing so
   * until it is {@linkplain #release released}. This does nothing if the conversation {@link
   * #isTaken}.
   */
  public void reserve(String conversation, BooleanSupplier task) {
    if (!isTaken(conversation)) {
      wanted.put(conversation, task);
      rounds.request();
    }
  }

  public void release(String conversation) {
    reserved.remove(conversation);
    rounds.request();
  }

  /** Whether it is reserved, or about to be. */
  public boolean isTaken(String conversation) {
    return has(conversation) || wanted.containsKey(conversation);
  }

  /** Whether its deltas must wait. */
  public boolean has(String conversation) {
    return !reserved.isEmpty() && reserved.contains(conversation);
  }

  /** Only after a round has taken its deltas, so that no run of reservations can starve them. */
  void begin() {
    if (!wanted.isEmpty()) {
      reserved.addAll(wanted.keySet());
      Map<String, BooleanSupplier> tasks = ImmutableMap.copyOf(wanted);
      wanted.clear();
      rounds.addUnhurried(Stored.write(List.of()), () -> tasks.forEach(this::run));
    }
  }

  private void run(String conversation, BooleanSupplier task) {
    AtomicBoolean kept = new AtomicBoolean();
    if (!loop.attempt(() -> kept.set(task.getAsBoolean())) || !kept.get()) {
      release(conversation);
    }
  }
}
