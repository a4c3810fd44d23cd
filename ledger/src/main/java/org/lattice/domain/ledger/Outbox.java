package org.lattice.domain.ledger;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Collections2;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Controls;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.platform.Store;

/**
 * The deltas of one followed conversation that its host has not answered: for each writer, a run of
 * consecutive numbers. Most are answered long before the copy is flushed, and never reach the
 * store.
 *
 * <p>A delta leaves when it appears in the history, which may yet fail its check. So each writer's
 * last link is kept, by which {@link OwnDeltas} can tell the real ones there and put them back.
 */
public final class Outbox {
  private static final Comparator<Held> ORDER =
      Comparator.comparingLong(Held::place)
          .thenComparing(held -> held.delta.writer().author())
          .thenComparingLong(held -> held.delta.writer().id())
          .thenComparingLong(held -> held.delta.number());

  private final String conversation;
  private final String host;
  private final OutboxShares shares;
  private final SequencedMap<WriterId, HeldRun> runs = new LinkedHashMap<>();
  private final List<byte[]> answeredRows = new ArrayList<>();

  /** For {@link Keys#LINK}. Computed when the copy is flushed, not for each keystroke. */
  private final Map<WriterId, Supplier<ByteString>> links = new LinkedHashMap<>();

  private long bytes;

  /** Those that set or remove a participant, in the order of holding. */
  private final SortedSet<Held> changes = new TreeSet<>(ORDER);

  /** {@code place} grows in the order of holding, and is 0 if that is not known. */
  private record Held(Delta delta, long place, boolean storesPlace) {}

  private static final class HeldRun {
    /** By number. */
    final TreeMap<Long, Held> deltas = new TreeMap<>();

    long storedNumber;

    Held first() {
      return deltas.firstEntry().getValue();
    }
  }

  Outbox(String conversation, String host, OutboxShares shares) {
    this.conversation = conversation;
    this.host = host;
    this.shares = shares;
  }

  public boolean isEmpty() {
    return runs.isEmpty();
  }

  public long bytes() {
    return bytes;
  }

  public Set<WriterId> writers() {
    return runs.keySet();
  }

  /**
   * Every delta, in the order of holding. Where that is not known, changes of people come as early
   * as they can, so that text stays behind a removal.
   */
  public List<Delta> inOrder() {
    Map<WriterId, Long> lastChanges = new HashMap<>();
    changes.stream()
        .takeWhile(held -> held.place == 0)
        .forEach(held -> lastChanges.put(held.delta.writer(), held.delta.number()));
    return runs.values().stream()
        .flatMap(run -> run.deltas.values().stream())
        .sorted(
            Comparator.comparingLong(Held::place)
                .thenComparing(
                    held ->
                        held.delta.number() > lastChanges.getOrDefault(held.delta.writer(), 1L)))
        .map(Held::delta)
        .toList();
  }

  /** The deltas that set or remove a participant, in the order of holding. */
  public Collection<Delta> changes() {
    return Collections2.transform(changes, Held::delta);
  }

  public int count(WriterId writer) {
    HeldRun run = runs.get(writer);
    return run == null ? 0 : run.deltas.size();
  }

  /** The writer's deltas after a number, in order. */
  public Collection<Delta> after(WriterId writer, long number) {
    HeldRun run = runs.get(writer);
    return run == null
        ? List.of()
        : Collections2.transform(run.deltas.tailMap(number, false).values(), Held::delta);
  }

  /** 0 if the writer has nothing here. */
  public long lastNumber(WriterId writer) {
    HeldRun run = runs.get(writer);
    return run == null ? 0 : run.deltas.lastKey();
  }

  public @Nullable Delta find(WriterId writer, long number) {
    HeldRun run = runs.get(writer);
    Held held = run == null ? null : run.deltas.get(number);
    return held == null ? null : held.delta;
  }

  /** The authors of the removals of a participant that are held here. */
  public Set<String> removersOf(String address) {
    var removal = new Op.RemoveParticipant(address);
    return changes().stream()
        .filter(delta -> delta.ops().contains(removal))
        .map(delta -> delta.writer().author())
        .collect(toSet());
  }

  /** The last role for a participant that an author has held here, if there is one. */
  public @Nullable Role roleGiven(String author, String address) {
    Role given = null;
    for (Delta delta : changes()) {
      if (delta.writer().author().equals(author)) {
        for (Op op : delta.ops()) {
          if (op instanceof Op.SetParticipant set && set.address().equals(address)) {
            given = set.role();
          }
        }
      }
    }
    return given;
  }

  /** Whether the author's deltas here weigh less than this. */
  boolean holdsLess(String author, long weight) {
    long left = weight;
    for (var run : runs.entrySet()) {
      if (run.getKey().author().equals(author)) {
        for (Held held : run.getValue().deltas.values()) {
          left -= OutboxShares.weight(held.delta);
          if (left <= 0) {
            return false;
          }
        }
      }
    }
    return left > 0;
  }

  void add(Delta delta, long place, boolean storesPlace) {
    var held = new Held(delta, place, storesPlace);
    runs.computeIfAbsent(delta.writer(), _ -> new HeldRun()).deltas.put(delta.number(), held);
    for (Op op : delta.ops()) {
      if (Controls.changesAccess(op)) {
        changes.add(held);
        break;
      }
    }
    bytes += delta.bytes().size();
    shares.added(host, delta);
  }

  /** Returns a delta that has left, as its writer's first. */
  void putBack(Delta delta) {
    runs.computeIfAbsent(delta.writer(), _ -> new HeldRun()).storedNumber = 0;
    add(delta, 0, false);
  }

  /**
   * The history now holds this delta. If it takes the place of another that is held, the writer's
   * run no longer fits, and is removed and returned.
   */
  List<Delta> saved(Delta entered) {
    HeldRun run = runs.get(entered.writer());
    if (run == null || entered.number() < run.deltas.firstKey()) {
      return List.of();
    }
    Delta first = run.first().delta;
    if (!Blanks.isOf(entered, first)) {
      return refused(entered.writer(), first.number());
    }
    remove(entered.writer(), true, delta -> delta.number() == first.number());
    return List.of();
  }

  /** Whether this is the delta that comes just before its writer's run, or that ended it. */
  boolean leftLast(Store store, Delta delta) {
    HeldRun run = runs.get(delta.writer());
    if (run != null) {
      return OwnDeltas.follows(run.first().delta, delta);
    }
    Supplier<ByteString> link = links.get(delta.writer());
    return Arrays.equals(
        delta.link().toByteArray(),
        link != null
            ? link.get().toByteArray()
            : store.get(Keys.LINK.of(conversation, delta.writer())));
  }

  /** Removes and returns the writer's deltas from this number on. */
  List<Delta> refused(WriterId writer, long number) {
    return remove(writer, false, delta -> delta.number() >= number);
  }

  void load(Store store) {
    byte[] prefix = Keys.OUTBOX.of(conversation);
    store.scan(
        prefix,
        Keys.end(prefix),
        (_, value) -> {
          Delta delta = Stored.delta(Stored.wrap(value));
          byte[] place = store.get(placeKey(delta));
          add(delta, place == null ? 0 : Longs.fromByteArray(place), place != null);
          return true;
        });
    runs.entrySet().stream()
        .map(Map.Entry::copyOf)
        .sorted(Comparator.comparingLong(run -> run.getValue().first().place))
        .toList()
        .forEach(run -> runs.putLast(run.getKey(), run.getValue()));
    runs.values().forEach(run -> run.storedNumber = run.deltas.lastKey());
  }

  void flush(Store.Batch batch) {
    answeredRows.forEach(batch::delete);
    answeredRows.clear();
    links.forEach(
        (writer, link) -> batch.put(Keys.LINK.of(conversation, writer), link.get().toByteArray()));
    links.clear();
    for (HeldRun run : runs.values()) {
      for (Held held : run.deltas.tailMap(run.storedNumber, false).values()) {
        batch.put(key(held.delta), held.delta.bytes().toByteArray());
        if (held.storesPlace) {
          batch.put(placeKey(held.delta), Longs.toByteArray(held.place));
        }
      }
      run.storedNumber = run.deltas.lastKey();
    }
  }

  private List<Delta> remove(WriterId writer, boolean fromFront, Predicate<Delta> answered) {
    HeldRun run = runs.get(writer);
    if (run == null) {
      return List.of();
    }
    List<Delta> removed = new ArrayList<>();
    var deltas = (fromFront ? run.deltas : run.deltas.reversed()).sequencedValues();
    while (!deltas.isEmpty() && answered.test(deltas.getFirst().delta)) {
      Held held = deltas.removeFirst();
      Delta delta = held.delta;
      changes.remove(held);
      removed.add(delta);
      bytes -= delta.bytes().size();
      shares.removed(host, delta);
      if (delta.number() <= run.storedNumber) {
        answeredRows.add(key(delta));
        if (held.storesPlace) {
          answeredRows.add(placeKey(delta));
        }
      }
    }
    if (deltas.isEmpty()) {
      runs.remove(writer);
      Delta last = removed.getLast();
      links.put(writer, fromFront ? last::link : last::previous);
    }
    return removed;
  }

  private byte[] placeKey(Delta delta) {
    return Keys.HELD_AT.of(conversation, delta.writer(), delta.number());
  }

  private byte[] key(Delta delta) {
    return Keys.OUTBOX.of(conversation, delta.writer(), delta.number());
  }
}
