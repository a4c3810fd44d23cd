package org.lattice.domain.erasure;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Retention;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.WrongClocks;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.RecordsProto.ErasureStage;
import org.lattice.domain.proto.RecordsProto.ErasureStep;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.Alarm;
import org.lattice.platform.Store;
import org.lattice.platform.Worker;

/**
 * Erases the hosted conversations that have not changed for as long as their owners or the operator
 * keep them.
 */
public final class Expiry implements Ledger.Listener {
  /** In place of a conversation. */
  public static final String ALL = "";

  private static final long FIRST_GAP_NANOS = 60 * SECOND;
  private static final long GAP_NANOS = TimeUnit.HOURS.toNanos(6);
  private static final long STEP_GAP_NANOS = 50 * MILLI;
  private static final int ROWS_PER_STEP = 1024;
  private static final int EXPIRED_PER_STEP = 32;

  private final ErasureTerm term;
  private final Ledger ledger;
  private final Worker aside;
  private final BackgroundWork background;
  private final Alarm pass;

  /** When each period was set, until it counts. The wait lets an operator take back a slip. */
  private final Map<String, Long> freshNanos = new HashMap<>();

  private boolean passing;

  Expiry(ErasureTerm term, Worker aside) {
    this.term = term;
    this.ledger = term.ledger();
    this.aside = term.loop().guard(aside);
    this.background = new BackgroundWork(term.loop());
    this.pass = new Alarm(term.loop(), this::begin);
    pass.after(FIRST_GAP_NANOS);
  }

  /** By conversation, or for {@link #ALL}, in days. */
  public static Map<String, Integer> periods(Store store) {
    Map<String, Integer> periods = new LinkedHashMap<>();
    store.scan(
        Keys.RETENTION.of(),
        Keys.end(Keys.RETENTION.of()),
        (key, days) -> {
          periods.put(Keys.name(key, 1), Ints.fromByteArray(days));
          return true;
        });
    return periods;
  }

  public static Row row(String subject, int days) {
    return Stored.put(Keys.RETENTION.of(subject), Stored.wrap(Ints.toByteArray(days)));
  }

  @Override
  public void applied(Command command) {
    for (Row row : command.getRows().getRowsList()) {
      if (Keys.RETENTION.has(row.getKey())) {
        freshNanos.put(Keys.name(row.getKey().toByteArray(), 1), term.loop().nanos());
        pass.within(FIRST_GAP_NANOS);
      }
    }
  }

  private void begin() {
    freshNanos.values().removeIf(set -> term.loop().nanos() - set >= FIRST_GAP_NANOS);
    pass.after(
        passing || ledger.isRecovering() || !freshNanos.isEmpty() ? FIRST_GAP_NANOS : GAP_NANOS);
    term.time().wrongClocks().settle();
    Map<String, Integer> periods = periods(ledger.store());
    boolean any = !periods.isEmpty() || !term.erasures().after(Keys.OWN_RETENTION, "", 1).isEmpty();
    if (!passing && !ledger.isRecovering() && any) {
      passing = true;
      find(periods, Keys.CONVERSATION.of(ledger.domain() + "/"));
    }
  }

  private void find(Map<String, Integer> periods, byte[] from) {
    long now = term.provenMillis();
    Queue<String> old = new ArrayDeque<>();
    List<byte[]> read = new ArrayList<>();
    aside.submit(
        () ->
            ledger
                .store()
                .scan(
                    from,
                    Keys.CONVERSATION.of(ledger.domain() + (char) ('/' + 1)),
                    (key, value) -> {
                      ConversationRow row = Stored.parse(ConversationRow.parser(), value);
                      String id = Keys.name(key, 1);
                      long changed =
                          row.getTimeMs() <= now
                              ? row.getTimeMs()
                              : WrongClocks.latestAt(ledger.store(), row.getTimeMs(), now);
                      if (row.getErasure() == ErasureStage.UNERASED
                          && (isOver(periods::get, id, changed, now)
                              || isOver(days(Keys.OWN_RETENTION, id), changed, now))) {
                        old.add(id);
                      }
                      return read.add(key)
                          && read.size() < ROWS_PER_STEP
                          && old.size() < EXPIRED_PER_STEP;
                    }),
        () -> background.add(() -> step(periods, old, read)),
        _ -> passing = false);
  }

  private boolean step(Map<String, Integer> periods, Queue<String> old, List<byte[]> read) {
    if (!old.isEmpty()) {
      expire(ledger.conversation(old.remove()));
      return true;
    }
    passing = !read.isEmpty();
    if (passing) {
      Runnable next = () -> find(periods, Keys.next(read.getLast()));
      term.rounds().afterApplied(() -> term.loop().schedule(STEP_GAP_NANOS, next));
    }
    return false;
  }

  private void expire(ConversationCopy copy) {
    if (copy.version() == 0 || copy.isErased()) {
      return;
    }
    var last = ledger.histories().after(copy, copy.version() - 1).entries().getLast();
    long changedMillis = Math.max(term.latestAt(last.timeMillis()), last.keyTimeMillis());
    if (isOver(
            subject -> freshNanos.containsKey(subject) ? null : days(Keys.RETENTION, subject),
            copy.id(),
            changedMillis,
            term.provenMillis())
        || isOverForOwners(copy, changedMillis)) {
      ErasureStep.Close.Builder close = term.decide(copy, Erasures.RETENTION).setIfUnchanged(true);
      if (ledger.documents().canLoad(copy) && ledger.cache().hasRoomFor(copy)) {
        close.addAllOwners(term.owners(ledger.documents().of(copy), Erasures.RETENTION));
      }
      term.close(copy.id(), close, null);
    }
  }

  /** A restore may have lost later changes, and the lifting of the period, so it begins anew. */
  private boolean isOverForOwners(ConversationCopy copy, long changedMillis) {
    long sinceMillis = Math.max(changedMillis, ledger.invitations().beganMillis());
    Integer days = days(Keys.OWN_RETENTION, copy.id());
    return isOver(days, sinceMillis, term.provenMillis())
        && ledger.documents().canLoad(copy)
        && ledger.cache().hasRoomFor(copy)
        && Objects.equals(days, Retention.days(ledger.documents().of(copy)));
  }

  private static boolean isOver(@Nullable Integer days, long changedMillis, long now) {
    return days != null && changedMillis + TimeUnit.DAYS.toMillis(days) <= now;
  }

  /** For any thread. */
  private @Nullable Integer days(Keys table, String subject) {
    byte[] days = ledger.store().get(table.of(subject));
    return days == null ? null : Ints.fromByteArray(days);
  }

  private static boolean isOver(
      Function<String, @Nullable Integer> periods,
      String conversation,
      long changedMillis,
      long now) {
    return Stream.of(ALL, conversation)
        .anyMatch(subject -> isOver(periods.apply(subject), changedMillis, now));
  }
}
