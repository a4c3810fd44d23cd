package org.lattice.domain.inbox;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.ConversationCache;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;

/**
 * The conversations that have changed since the {@link PlaceIndex} took them, with their present
 * places. A keystroke replaces one place, however many participants its conversation has.
 */
final class Recents implements Ledger.Listener {
  /** With more participants here than this, a conversation is filed under {@link #ANYONE}. */
  private static final int MOST_FILED = 64;

  private static final String ANYONE = "";
  private static final int ENTRY_BYTES = 256;
  private static final long FILED_BYTES = 160;

  /** Indexing reads a whole conversation, so it waits for the typing to end, */
  private static final long QUIET_NANOS = 15 * SECOND;

  /** and a second longer for so much of the document's weight. */
  private static final long WEIGHT_PER_SECOND = 16 << 10;

  private static final long WEIGHT_PER_UNCHECKED_VERSION = 64;
  private static final long LONGEST_EXTRA_SECONDS = 300;

  private final Loop loop;
  private final ConversationCache cache;
  private final Runnable added;

  /** In the order of their first changes. */
  private final LinkedHashMap<String, Recent> all = new LinkedHashMap<>();

  private final SetMultimap<String, Recent> filed = LinkedHashMultimap.create();
  private long bytes;
  private long forgottenIndex;

  /** It holds numbers and not a place, which the collector would have to move after each edit. */
  private static final class Recent {
    final String conversation;
    long rank;
    long stamp;
    long version;
    long changedIndex;
    Set<String> locals = Set.of();
    long dueNanos;
    boolean forgotten;

    Recent(String conversation) {
      this.conversation = conversation;
    }

    void moveTo(Place place) {
      rank = place.rank();
      stamp = place.stamp();
      version = place.version();
      changedIndex = place.changedIndex();
    }

    Place place() {
      return new Place(rank, conversation, stamp, version, changedIndex);
    }

    Set<String> files() {
      return locals.size() > MOST_FILED ? Set.of(ANYONE) : locals;
    }
  }

  Recents(Loop loop, ConversationCache cache, Runnable added) {
    this.cache = cache;
    this.loop = loop;
    this.added = added;
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    changed(copy);
  }

  @Override
  public void cut(ConversationCopy copy, Set<String> localsBefore) {
    changed(copy);
  }

  /** The places of those that the account seems to take part in, if changed after a log index. */
  List<Place> of(Reach reach, long afterIndex) {
    Set<Recent> found = new LinkedHashSet<>(filed.get(ANYONE));
    reach.participants().forEach(one -> found.addAll(filed.get(one)));
    reach.joined().stream().map(all::get).filter(Objects::nonNull).forEach(found::add);
    return found.stream()
        .filter(one -> one.changedIndex > afterIndex && reach.covers(one.conversation, one.locals))
        .map(Recent::place)
        .toList();
  }

  /** At least as many as {@link #of} gives. */
  int mostOf(Reach reach) {
    return reach.participants().stream().mapToInt(one -> filed.get(one).size()).sum()
        + reach.joined().size()
        + filed.get(ANYONE).size();
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  /** About what they take in memory. */
  long bytes() {
    return bytes;
  }

  /** No change after this log index has been forgotten. */
  long forgottenIndex() {
    return forgottenIndex;
  }

  /** The oldest stored ones in which the typing has ended. */
  List<Place> due(int most) {
    long now = loop.nanos();
    return stored(all.values().stream().filter(recent -> now - recent.dueNanos >= 0), most);
  }

  /**
   * The oldest stored ones, if all take too much memory. Otherwise those that are all that keeps a
   * long list of participants in memory.
   */
  List<Place> surplus(int most, boolean tooMany) {
    return stored(
        tooMany
            ? all.values().stream()
            : filed.get(ANYONE).stream()
                .filter(recent -> cache.cached(recent.conversation) == null),
        most);
  }

  private List<Place> stored(Stream<Recent> some, int most) {
    return some.map(Recent::place)
        .filter(place -> isStored(cache.cached(place.conversation())))
        .limit(most)
        .toList();
  }

  /** Unless its conversation has changed again. */
  void forget(Place place) {
    Recent recent = all.get(place.conversation());
    if (recent != null && recent.place().equals(place)) {
      recent.forgotten = true;
      all.remove(place.conversation());
      file(recent, Set.of());
      bytes -= ENTRY_BYTES;
      forgottenIndex = Math.max(forgottenIndex, place.changedIndex());
    }
  }

  private static boolean isStored(@Nullable ConversationCopy copy) {
    return copy == null || copy.firstDirtyIndex() == 0;
  }

  @SuppressWarnings("ReferenceEquality") // A copy keeps its set until that changes.
  private void changed(ConversationCopy copy) {
    Recent recent = copy.recent instanceof Recent known && !known.forgotten ? known : find(copy);
    recent.moveTo(Place.of(copy));
    long weight = copy.documentWeight() + WEIGHT_PER_UNCHECKED_VERSION * copy.unchecked();
    recent.dueNanos =
        loop.nanos()
            + QUIET_NANOS
            + SECOND * Math.min(LONGEST_EXTRA_SECONDS, weight / WEIGHT_PER_SECOND);
    if (recent.locals != copy.locals()) {
      file(recent, copy.locals());
    }
  }

  private Recent find(ConversationCopy copy) {
    Recent recent = all.get(copy.id());
    if (recent == null) {
      recent = new Recent(copy.id());
      all.put(copy.id(), recent);
      bytes += ENTRY_BYTES;
      added.run();
    }
    copy.recent = recent;
    return recent;
  }

  private void file(Recent recent, Set<String> locals) {
    recent.files().forEach(address -> filed.remove(address, recent));
    bytes -= FILED_BYTES * recent.files().size();
    recent.locals = locals;
    bytes += FILED_BYTES * recent.files().size();
    recent.files().forEach(address -> filed.put(address, recent));
  }
}
