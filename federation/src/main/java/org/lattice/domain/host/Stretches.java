package org.lattice.domain.host;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Members;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.ledger.ReadAhead;
import org.lattice.domain.link.PeerChannel;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.meter.Counter;
import org.lattice.protocol.proto.FederationProto.Head;

/**
 * Sorts stretches of the log's changes by member, once for all the peers that are being listed.
 * After a failover that is all of them. See journal/a-thousand-peers.md.
 *
 * <p>A stretch stays true: a conversation that changes again is also in a later one.
 */
final class Stretches {
  private static final int ROWS_PER_STRETCH = 256;
  private static final int SORTED_PER_STEP = 1024;
  private static final int MOST_WEIGHT = 1 << 17;
  private static final long UNUSED_NANOS = 30 * SECOND;

  private final Ledger ledger;
  private final Counter sorted;
  private final Alarm forgetting;

  /** By the index after which each begins. They do not overlap. */
  private final TreeMap<Long, Stretch> known = new TreeMap<>();

  private final SequencedSet<Stretch> byUse = new LinkedHashSet<>();
  private long weight;

  private record Change(Head head, long index) {}

  Stretches(Loop loop, Ledger ledger) {
    this.ledger = ledger;
    this.sorted = loop.meters().counter("changes_sorted", "Conversations read for listings.");
    this.forgetting = new Alarm(loop, () -> forgetBeyond(0));
  }

  /** The one that goes on from this index, if it is at hand. */
  @Nullable Stretch known(long index) {
    Map.Entry<Long, Stretch> before = known.floorEntry(index);
    if (before == null || before.getValue().through <= index) {
      return null;
    }
    byUse.addLast(before.getValue());
    return before.getValue();
  }

  /** For an index that has none, and is not the last. */
  Stretch begin(long index) {
    forgetBeyond(MOST_WEIGHT);
    forgetting.after(UNUSED_NANOS);
    Stretch stretch =
        new Stretch(index, requireNonNullElse(known.higherKey(index), ledger.appliedIndex()));
    known.put(index, stretch);
    byUse.add(stretch);
    weight += stretch.weight();
    return stretch;
  }

  private void forgetBeyond(long most) {
    while (weight > most) {
      Stretch oldest = byUse.removeFirst();
      known.remove(oldest.after);
      weight -= oldest.weight();
    }
  }

  /** The conversations whose last change came after one index, and no later than another. */
  final class Stretch {
    private final long after;
    private long through;
    private final SequencedSet<String> unsorted = new LinkedHashSet<>();
    private final Map<Members, List<Change>> byMembers = HashMap.newHashMap(0);
    private final ListMultimap<String, Members> byMember = ArrayListMultimap.create(0, 1);
    private int changes;
    private final List<Runnable> waiting = new ArrayList<>(0);
    private boolean read;

    private Stretch(long after, long furthest) {
      this.after = after;
      this.through = furthest;
      ledger.store().scan(Keys.CHANGE.of(after + 1), Keys.end(Keys.CHANGE.of()), this::addStored);
      for (ConversationCopy copy : ledger.cache().dirty()) {
        if (copy.firstDirtyIndex() > through) {
          break;
        }
        if (copy.hosted() && copy.changedIndex() > after && copy.changedIndex() <= through) {
          unsorted.add(copy.id());
        }
      }
    }

    private boolean addStored(byte[] key, byte[] unused) {
      long at = Keys.number(key, 1);
      if (at > through) {
        return false;
      }
      unsorted.add(Keys.name(key, 1 + Long.BYTES));
      if (unsorted.size() == ROWS_PER_STRETCH) {
        through = at; // The stretch ends with the rest of this log entry.
      }
      return true;
    }

    long through() {
      return through;
    }

    boolean isSorted() {
      return unsorted.isEmpty();
    }

    /** Once it is sorted: what has changed since an index, as far as the member may read. */
    void list(PeerChannel member, long afterIndex, Collection<Head> heads) {
      for (Members members : byMember.get(member.peer())) {
        long readable = members.readable(member.peer(), member.level(), Long.MAX_VALUE);
        for (Change change : requireNonNull(byMembers.get(members))) {
          Head head = change.head();
          if (readable > 0 && change.index() > afterIndex) {
            heads.add(
                head.getVersion() <= readable
                    ? head
                    : head.toBuilder().setVersion(readable).build());
          }
        }
      }
    }

    /** Sorts some more, or else returns false, and runs {@code later} once it can. */
    boolean sort(Runnable later) {
      if (!waiting.isEmpty()
          || !(read
              || ledger
                  .readAhead()
                  .hasAll(
                      () -> unsorted.stream().limit(SORTED_PER_STEP).map(Need::row),
                      ReadAhead.Haste.BULK,
                      this::rowsWereRead))) {
        waiting.add(later);
        return false;
      }
      read = false;
      long before = weight();
      for (int i = 0; i < SORTED_PER_STEP && !isSorted(); i++) {
        add(ledger.conversation(unsorted.getFirst()));
        unsorted.removeFirst();
        sorted.add(1);
      }
      byMember.removeAll(ledger.domain());
      weight += byUse.contains(this) ? weight() - before : 0;
      return true;
    }

    /** Conversations with the same members share one list of them, and are sorted together. */
    private void add(ConversationCopy copy) {
      if (copy.version() == 0) {
        return;
      }
      Members members = copy.members();
      List<Change> alike = byMembers.computeIfAbsent(members, _ -> new ArrayList<>(1));
      if (alike.isEmpty()) {
        members.domains().forEach(member -> byMember.put(member, members));
      }
      Head head = Head.newBuilder().setConversation(copy.id()).setVersion(copy.version()).build();
      alike.add(new Change(head, copy.changedIndex()));
      changes++;
    }

    private void rowsWereRead() {
      read = true;
      List<Runnable> tasks = List.copyOf(waiting);
      waiting.clear();
      tasks.forEach(Runnable::run);
    }

    private long weight() {
      return ROWS_PER_STRETCH / 4L + changes + byMember.size();
    }
  }
}
