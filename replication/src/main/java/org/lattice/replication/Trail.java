package org.lattice.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.replication.copy.Need;
import org.lattice.replication.log.DiskLog;
import org.lattice.replication.log.Entry;
import org.lattice.replication.log.EraNames;
import org.lattice.replication.log.NodeState;
import org.lattice.replication.proto.ReplicationProto.Append;
import org.lattice.replication.proto.ReplicationProto.Envelope;
import org.lattice.replication.proto.ReplicationProto.Tail;
import org.lattice.replication.proto.ReplicationProto.TailRequest;
import org.lattice.replication.scope.Scope;

/**
 * A guest's log, which trails the seats'. It keeps asking all three how far they are, and takes
 * committed entries from the best, which is a follower if one serves.
 */
final class Trail {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(100);

  /** For how long a seat's word counts, and how far behind a guest that is ready may be. */
  private static final long FRESH_NANOS = SECONDS.toNanos(1);

  /** A guest has been ready for so long before it takes time off to renew its store. */
  private static final long CHANCE_NANOS = SECONDS.toNanos(30);

  private record Word(int seat, Tail tail, long nanos) {}

  /** What was committed at some time. */
  private record Goal(long index, long nanos) {}

  private record Asked(int seat, long number) {}

  private final Scope scope;
  private final NodeState state;
  private final DiskLog log;
  private final long settled;
  private final long mostReplayBytes;
  private final Consumer<Need> copy;
  private final int donor;
  private final long nonce;
  private final Map<Integer, Word> words = new TreeMap<>();
  private final Comparator<Word> merit =
      Comparator.<Word>comparingInt(word -> word.tail.getEra())
          .thenComparing(word -> word.tail.getServing())
          .thenComparing(word -> continues(word.tail))
          .thenComparing(word -> !word.tail.getLeading())
          .thenComparingLong(word -> word.tail.getCommitIndex());

  /** The last entry that is known to be committed. A folder that was a seat's may hold more. */
  private long held;

  private long requests;
  private long unheardNanos;
  private @Nullable Asked asked;
  private @Nullable Goal goal;
  private @Nullable Goal reached;
  private long readyPolls;

  /**
   * @param donor is preferred for another copy, since most of its files are here
   * @param copy runs after the scope has ended
   */
  Trail(Scope scope, Running.Recovered disk, long mostReplayBytes, int donor, Consumer<Need> copy) {
    this.donor = donor;
    this.scope = scope;
    this.mostReplayBytes = mostReplayBytes;
    this.copy = copy;
    state = disk.state();
    log = disk.log();
    settled = disk.settled().index();
    held = log.recoveredCommitIndex();
    nonce = scope.random().nextLong();
    unheardNanos = scope.nanos();
  }

  boolean isReady() {
    return reached != null && scope.nanos() - reached.nanos < FRESH_NANOS;
  }

  boolean hearsASeat() {
    return !words.isEmpty();
  }

  long entriesBehind() {
    return Math.max(0, committed() - durable());
  }

  private long durable() {
    return Math.min(held, log.durable());
  }

  private long committed() {
    return words.values().stream()
        .map(Word::tail)
        .filter(this::isAlike)
        .mapToLong(Tail::getCommitIndex)
        .max()
        .orElse(0);
  }

  void poll() {
    long now = scope.nanos();
    words.values().removeIf(word -> now - word.nanos > FRESH_NANOS);
    if (goal != null && durable() >= goal.index) {
      reached = goal;
      goal = null;
    }
    if (words.isEmpty()) {
      unheardNanos = now;
    } else if (goal == null && isAlike(best().tail)) {
      goal = new Goal(committed(), now);
    }
    readyPolls += isReady() ? 1 : 0;
    scope.peers().forEach(seat -> ask(seat, false));
    scope.schedule(POLL_NANOS, this::poll);
  }

  private Word best() {
    return words.values().stream().max(merit).orElseThrow();
  }

  private void ask(int seat, boolean forEntries) {
    TailRequest.Builder request = TailRequest.newBuilder().setNonce(nonce).setNumber(++requests);
    request.setAfterIndex(held).setWantsEntries(forEntries);
    scope.send(seat, Envelope.newBuilder().setTailRequest(request));
  }

  void onTail(int seat, Tail tail) {
    TailRequest request = tail.getRequest();
    if (request.getNonce() != nonce) {
      return;
    }
    words.put(seat, new Word(seat, tail, scope.nanos()));
    if (request.getAfterIndex() == held && isAlike(tail)) {
      for (Append.Entry entry : tail.getEntriesList()) {
        held++;
        log.append(
            new Entry(held, entry.getTerm(), entry.hasPayload() ? entry.getPayload() : null), held);
      }
      log.write();
    }
    // Answers keep their order, so a later one shows that the entries have come or were lost.
    if (asked != null
        && (asked.seat == seat
            ? request.getNumber() >= asked.number
            : !words.containsKey(asked.seat))) {
      asked = null;
    }
    follow(best());
  }

  private void follow(Word best) {
    Tail tail = best.tail;
    if (continues(tail)) {
      if (readyPolls * POLL_NANOS > CHANCE_NANOS
          && log.bytesBetween(settled, tail.getSettledIndex()) > mostReplayBytes) {
        copyFrom(best, "its start would take long");
      } else if (asked == null && tail.getCommitIndex() > held && !log.isFull()) {
        ask(best.seat, true);
        asked = new Asked(best.seat, requests);
      }
    } else if ((tail.getServing() || tail.getEra() >= state.era())
        && (words.size() == scope.peers().size() || scope.nanos() - unheardNanos > FRESH_NANOS)) {
      copyFrom(best, "the seats' logs do not continue what it has");
    }
  }

  private void copyFrom(Word best, String reason) {
    Word last = words.getOrDefault(donor, best);
    int seat = last.tail.getOrigin() == best.tail.getOrigin() ? last.seat : best.seat;
    Need need = Need.obsolete(reason, seat, best.tail.getFirstIndex(), best.tail.getEra());
    scope.end(() -> copy.accept(need));
  }

  /** Across an override or a restore, even committed entries may differ. */
  private boolean isAlike(Tail tail) {
    return tail.getEra() == state.era()
        && tail.getOrigin() == state.origin()
        && !state.names().differsFrom(new EraNames(tail.getEraNamesMap()), state.era());
  }

  private boolean continues(Tail tail) {
    return isAlike(tail) && tail.getFirstIndex() <= held;
  }
}
