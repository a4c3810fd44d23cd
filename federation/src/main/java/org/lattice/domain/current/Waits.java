package org.lattice.domain.current;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/** Those who wait for news of some copies. */
public final class Waits {
  private final SetMultimap<String, Wait> waiting = LinkedHashMultimap.create();

  /** Runs its task once for each {@link #atMost}, in a turn of its own. */
  public final class Wait {
    private final List<String> conversations;
    private final Alarm alarm;

    Wait(Loop loop, List<String> conversations, Runnable task) {
      this.conversations = conversations;
      this.alarm =
          new Alarm(
              loop,
              () -> {
                conversations.forEach(id -> waiting.remove(id, this));
                task.run();
              });
    }

    /** Until the next news, or for this long. */
    public void atMost(long nanos) {
      conversations.forEach(id -> waiting.put(id, this));
      alarm.within(nanos);
    }

    void wake() {
      alarm.within(0);
    }
  }

  /**
   * Runs {@code done} once no copy has any patience left. Each look begins with {@code prepare}.
   */
  void until(
      Loop loop,
      List<String> ids,
      ToLongFunction<String> patienceNanos,
      Consumer<Runnable> prepare,
      Runnable done) {
    prepare.accept(
        () -> {
          long nanos = ids.stream().mapToLong(patienceNanos).max().orElse(0);
          if (nanos > 0) {
            new Wait(loop, ids, () -> until(loop, ids, patienceNanos, prepare, done)).atMost(nanos);
          } else {
            done.run();
          }
        });
  }

  void wake(String conversation) {
    if (!waiting.isEmpty()) {
      waiting.get(conversation).forEach(Wait::wake);
    }
  }

  void wakeAll(Predicate<String> concerned) {
    waiting.keySet().stream().filter(concerned).forEach(this::wake);
  }
}
