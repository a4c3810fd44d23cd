package org.lattice.domain.host;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Histories;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Members;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.Protocols;
import org.lattice.protocol.Segment;

/**
 * Cuts a conversation's history into the segment that a peer needs next. The last seconds' changes
 * are kept as they were signed, so any run of them can be joined without the store or a signature.
 * Older history is sent in its stored blocks.
 */
final class RecentChanges {
  /** Longer than unwatched changes are usually gathered. */
  private static final long KEPT_NANOS = 3 * SECOND;

  /** A conversation that has been quiet for this long is news to its members' inboxes. */
  private static final long LULL_NANOS = 30 * SECOND;

  private static final long LEAST_ROOM_BYTES = 48 << 20;
  private static final int CACHE_BYTES_PER_BYTE = 6;
  private static final int MOST_CONVERSATIONS = 65_536;
  private static final int SEGMENT_WEIGHT = 1000;

  /** Several people typing stay below this. A crowd, a paste or an import does not. */
  private static final int LIGHT_BYTES_PER_SECOND = 8 << 10;

  /** As single entries with their proofs and copies, this much is ten times more on each link. */
  private static final int LIGHT_BURST_BYTES = 3 << 10;

  private final Loop loop;
  private final Histories histories;
  private final IntSupplier gatherMillis;
  private final Commons.Stake stake;
  private final BooleanSupplier linkIsThin;
  private final Alarm expiry;

  /** Longest unchanged first. */
  private final LinkedHashMap<String, Activity> activities = new LinkedHashMap<>();

  /** Oldest first. */
  private final ArrayDeque<Kept> kept = new ArrayDeque<>();

  private long bytes;

  /**
   * How a change should travel.
   *
   * @param news it is the first after a lull, or a change of participants
   * @param heavy its conversation sends much, and more than what a crowd types
   */
  record Kind(boolean news, boolean heavy) {}

  private static final class Activity {
    final ArrayDeque<Segment> segments = new ArrayDeque<>(2);

    /** The last that was joined. Peers that keep step need the same. */
    @Nullable Segment joined;

    long changedNanos;

    /** What it has sent above a light conversation's rate. */
    long excessBytes;

    @Nullable Typists typists;

    /** Whom {@link #recipients} stand for. Kept only while several segments are. */
    @Nullable Members members;

    List<Recipient> recipients = List.of();
  }

  private record Kept(Activity activity, Segment segment, long nanos) {}

  RecentChanges(Loop loop, Ledger ledger, IntSupplier gatherMillis, BooleanSupplier linkIsThin) {
    this.linkIsThin = linkIsThin;
    this.gatherMillis = gatherMillis;
    this.loop = loop;
    this.histories = ledger.histories();
    this.stake =
        ledger
            .cache()
            .commons()
            .join(
                "recent changes",
                Math.max(
                    ledger.cache().budget().buffer(LEAST_ROOM_BYTES),
                    ledger.cache().nodeBytes() / CACHE_BYTES_PER_BYTE),
                loop);
    this.expiry = new Alarm(loop, this::expire);
  }

  /** Takes a hosted conversation's newest segment, signed. */
  Kind add(Segment segment) {
    long now = loop.nanos();
    Activity activity = activities.remove(segment.conversation());
    boolean lull = activity == null;
    activity = activity != null ? activity : new Activity();
    activities.put(segment.conversation(), activity);
    long drained = lull ? 0 : (now - activity.changedNanos) * LIGHT_BYTES_PER_SECOND / SECOND;
    activity.excessBytes =
        Math.clamp(activity.excessBytes - drained, 0, 2 * LIGHT_BYTES_PER_SECOND)
            + segment.entryBytes();
    activity.changedNanos = now;
    Segment encoded = segment.encodedOnly();
    activity.segments.add(encoded);
    kept.add(new Kept(activity, encoded, now));
    bytes += weight(segment);
    if (stake.isExceededBy(bytes) || activities.size() > MOST_CONVERSATIONS) {
      expire();
    }
    expiry.roughlyWithin(SECOND);
    boolean heavy = false;
    if (activity.excessBytes > LIGHT_BURST_BYTES) {
      if (activity.typists == null) {
        activity.typists = new Typists(segment.after(), now);
      }
      activity.typists.add(segment, now);
      // On a thin link even typing is paced, so that a crowd does not hold up everyone else.
      heavy = !activity.typists.areOnlyTyping(now) || linkIsThin.getAsBoolean();
    } else {
      activity.typists = null;
    }
    return new Kind(lull || !segment.outline().messagesOnly(), heavy);
  }

  /** Of a conversation that has just been added to. */
  @SuppressWarnings("ReferenceEquality") // Members are replaced, never changed.
  List<Recipient> recipients(String conversation, Members members, String host) {
    Activity activity = activities.get(conversation);
    if (activity == null || activity.segments.size() < 2) {
      return Recipient.of(members, host); // A lone change may be one of a fill's many.
    }
    if (activity.members != members) {
      keepRecipients(activity, members, Recipient.of(members, host));
    }
    return activity.recipients;
  }

  private void keepRecipients(
      Activity activity, @Nullable Members members, List<Recipient> recipients) {
    bytes += (long) Recipient.WEIGHT * (recipients.size() - activity.recipients.size());
    activity.members = members;
    activity.recipients = recipients;
  }

  /** Whether the conversation is busy, and all that it has gained after a version was typed. */
  boolean isTypedAfter(String conversation, long version) {
    Activity activity = activities.get(conversation);
    return activity != null && activity.typists != null && activity.typists.typedAllAfter(version);
  }

  /** The segments that are still here of those added since a time, newest first. */
  List<Segment> since(long nanos) {
    return kept.reversed().stream()
        .takeWhile(next -> next.nanos() - nanos >= 0)
        .map(Kept::segment)
        .toList();
  }

  /** The segment that holds the entry after a version. It never runs past a removal. */
  Histories.Block after(ConversationCopy copy, long version) {
    Segment recent = recentAfter(copy.id(), version);
    return recent != null
        ? new Histories.Block(recent.end(), recent.bytes())
        : histories.blockAfter(copy, version);
  }

  /** As {@link #after}, or null if that is no longer in memory. */
  @Nullable Segment recentAfter(String conversation, long version) {
    Activity activity = activities.get(conversation);
    if (activity == null || activity.segments.isEmpty()) {
      return null;
    }
    Segment last = activity.segments.getLast();
    if (version >= last.end() || version < activity.segments.getFirst().after()) {
      return null;
    }
    if (version >= last.after()) {
      return last;
    }
    Segment joined = activity.joined;
    if (joined == null || joined.after() != version || joined.end() != last.end()) {
      joined = Segment.join(run(activity, version));
      activity.joined = joined;
    }
    return joined;
  }

  private static List<Segment> run(Activity activity, long version) {
    List<Segment> later = new ArrayList<>();
    for (Segment segment : activity.segments.reversed()) {
      if (segment.end() <= version) {
        break;
      }
      later.add(segment);
    }
    return Segment.firstBlock(later.reversed());
  }

  private void expire() {
    long now = loop.nanos();
    // Past capacity they are gathered for longer, and reading them from the store would cost most.
    long keptNanos =
        KEPT_NANOS + 2 * KEPT_NANOS * gatherMillis.getAsInt() / Protocols.LONGEST_GATHER_MILLIS;
    while (!kept.isEmpty()
        && (bytes > stake.mostBytes() || now - kept.getFirst().nanos() > keptNanos)) {
      Activity activity = kept.remove().activity();
      bytes -= weight(activity.segments.remove());
      activity.joined = null;
      if (activity.segments.size() < 2) {
        keepRecipients(activity, null, List.of());
      }
    }
    stake.holds(bytes);
    while (!activities.isEmpty()
        && (activities.size() > MOST_CONVERSATIONS
            || now - activities.firstEntry().getValue().changedNanos > LULL_NANOS)) {
      activities.pollFirstEntry();
    }
    if (!activities.isEmpty()) {
      expiry.roughlyWithin(SECOND);
    }
  }

  private static long weight(Segment segment) {
    return SEGMENT_WEIGHT + 3 * segment.entryBytes();
  }
}
