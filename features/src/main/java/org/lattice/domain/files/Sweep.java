package org.lattice.domain.files;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.FilesProto.DueRow;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/**
 * Goes through the files that are due, again and again. A census finds where the rows of each
 * <i>debtor</i> lie: the host, or for a hosted file its author's domain. The debtors then take
 * turns, so one that owes many files and gives none holds up no other's.
 */
final class Sweep {
  private static final long CENSUS_GAP_NANOS = 60 * SECOND;
  private static final long TURN_GAP_NANOS = 5 * SECOND;
  private static final long STEP_NANOS = 100 * MILLI;
  private static final int ROWS_PER_STEP = 512;
  private static final int FILES_PER_TURN = 64;

  private final Loop loop;
  private final Ledger ledger;
  private final Owner owner;
  private final Alarm censusStep;
  private final Alarm turn;

  /** By debtor, what this census has found so far. */
  private final Map<String, Pass> found = new LinkedHashMap<>();

  /** By debtor, in the order of their turns. */
  private final SequencedMap<String, Pass> passes = new LinkedHashMap<>();

  private byte[] censusFrom = Keys.FILE_DUE.of();

  /** A file has been left without a search since this census began. */
  private boolean passedOver;

  /** This census is for such files, so its passes go as fast as there is room. */
  private boolean hurried;

  interface Owner {
    /** Whether so many more searches may begin. If not, it is asked again soon. */
    boolean findsRoom(int count);

    /** Returns whether anybody is asked for it. */
    boolean seek(FileId id, DueRow row);
  }

  private record Due(FileId id, DueRow row, String debtor) {
    byte[] key() {
      return Keys.FILE_DUE.of(id.conversation(), id.digest());
    }
  }

  /** Once through the keys among which one debtor's rows lie. */
  private static final class Pass {
    byte[] from;
    byte[] end;
    boolean hurried;
    long turnNanos;
    @Nullable Pass next;

    Pass(byte[] from, long nowNanos) {
      this.from = from;
      this.end = from;
      this.turnNanos = nowNanos;
    }
  }

  Sweep(Loop loop, Ledger ledger, Owner owner) {
    this.loop = loop;
    this.ledger = ledger;
    this.owner = owner;
    this.censusStep = new Alarm(loop, this::count);
    this.turn = new Alarm(loop, this::giveTurn);
  }

  void start() {
    count();
  }

  /** Some file that is due may have no search. */
  void hurry() {
    passedOver = true;
    censusStep.within(STEP_NANOS);
  }

  private void count() {
    if (found.isEmpty()) {
      hurried = passedOver;
      passedOver = false;
    }
    List<Due> rows = read(censusFrom, Keys.end(Keys.FILE_DUE.of()));
    for (Due due : rows) {
      censusFrom = after(due);
      found.computeIfAbsent(due.debtor(), _ -> new Pass(due.key(), loop.nanos())).end = censusFrom;
    }
    boolean ended = rows.size() < ROWS_PER_STEP;
    if (ended) {
      found.forEach(this::queue);
      found.clear();
      censusFrom = Keys.FILE_DUE.of();
    }
    censusStep.after(ended && !passedOver ? CENSUS_GAP_NANOS : STEP_NANOS);
  }

  /** Another host's rows lie together, so the census need not read them all. */
  private byte[] after(Due due) {
    if (Names.isHostedBy(due.id().conversation(), ledger.domain())) {
      return Keys.next(due.key());
    }
    byte[] terminated = Keys.FILE_DUE.of(due.debtor());
    return Keys.end(Arrays.copyOf(terminated, terminated.length - 1));
  }

  private void queue(String debtor, Pass pass) {
    pass.hurried = hurried;
    Pass running = passes.putIfAbsent(debtor, pass);
    if (running != null) {
      pass.hurried |= running.next != null && running.next.hurried;
      running.hurried |= hurried;
      running.next = pass;
    }
    turn.within(0);
  }

  private void giveTurn() {
    if (owner.findsRoom(FILES_PER_TURN)) {
      passes.entrySet().stream()
          .filter(one -> one.getValue().hurried || loop.nanos() - one.getValue().turnNanos >= 0)
          .findFirst()
          .ifPresent(one -> advance(one.getKey(), one.getValue()));
    }
    if (!passes.isEmpty()) {
      turn.after(STEP_NANOS);
    }
  }

  private void advance(String debtor, Pass pass) {
    List<Due> rows = read(pass.from, pass.end);
    List<Due> own =
        rows.stream().filter(due -> due.debtor().equals(debtor)).limit(FILES_PER_TURN).toList();
    for (Due due : own) {
      if (owner.seek(due.id(), due.row())) {
        pass.turnNanos = loop.nanos() + TURN_GAP_NANOS;
      }
    }
    passes.remove(debtor);
    if (own.size() == FILES_PER_TURN || rows.size() == ROWS_PER_STEP) {
      pass.from = Keys.next((own.size() == FILES_PER_TURN ? own : rows).getLast().key());
      passes.put(debtor, pass);
    } else if (pass.next != null) {
      passes.put(debtor, pass.next);
    }
  }

  private List<Due> read(byte[] from, byte[] end) {
    List<Due> rows = new ArrayList<>();
    ledger
        .store()
        .scan(from, end, (key, row) -> rows.add(parse(key, row)) && rows.size() < ROWS_PER_STEP);
    return rows;
  }

  /** As a host, a debtor goes by the start of its conversations' ids. */
  private Due parse(byte[] key, byte[] value) {
    String conversation = Keys.name(key, 1);
    String digest = Keys.name(key, Keys.FILE_DUE.of(conversation).length);
    DueRow row = Stored.parse(DueRow.parser(), value);
    String host = Names.hostOf(conversation);
    String authors = Names.isAddress(row.getAuthor()) ? Names.domainOf(row.getAuthor()) : host;
    return new Due(
        new FileId(conversation, digest), row, host.equals(ledger.domain()) ? authors : host + "/");
  }
}
