package org.lattice.domain.budget;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lattice.domain.proto.PeopleProto.CountedInvitations;
import org.lattice.domain.proto.PeopleProto.CountedInvitations.Counted;
import org.lattice.platform.LruMap;

/**
 * Whom accounts have invited in the last day, as far as this node knows, and which of those are no
 * strangers. All of a node's shards share it. See journal/inviting-strangers.md.
 */
public final class InvitationCounts {
  public static final int MOST_FOR_ONE = 20;
  public static final int MOST_IN_ALL = 2000;
  public static final Duration PERIOD = Duration.ofDays(1);

  /** As a guest, all the people whom one successor inherits. There is room for one a day. */
  public static final String CROWD = "a crowd";

  private static final long DAY_NANOS = PERIOD.toNanos();

  /** Past so many, which take about 10 MB, the oldest are forgotten early. */
  private static final int MOST_KEPT = 50_000;

  private static final int MOST_ACQUAINTED = 20_000;

  /** With their times, oldest first. */
  private final LinkedHashMap<Invitation, Long> made = new LinkedHashMap<>();

  /** By account and by pair. */
  private final Multiset<Long> counts = HashMultiset.create();

  private final Map<Long, Boolean> acquainted = new LruMap<>(MOST_ACQUAINTED);

  /** Hashes of the account, of it and its guest, and of the delta. */
  private record Invitation(long account, long pair, long occasion) {}

  /**
   * Counts all of the invitations, or none. Those of one occasion count once, however often it is
   * repeated. Returns the guests for whom there is no room.
   */
  public synchronized List<String> take(
      String account, String occasion, Collection<String> guests, long nowNanos) {
    Map<String, Invitation> fresh = uncounted(account, occasion, guests, nowNanos);
    boolean full = counts.count(hash(account)) + fresh.size() > MOST_IN_ALL;
    List<String> over =
        List.copyOf(
            Maps.filterEntries(fresh, one -> isOver(one.getKey(), one.getValue(), full)).keySet());
    if (over.isEmpty()) {
      fresh.values().forEach(invitation -> count(invitation, nowNanos));
    }
    return over;
  }

  private boolean isOver(String guest, Invitation invitation, boolean full) {
    int before = counts.count(invitation.pair());
    return guest.equals(CROWD) ? before > 0 : full || before >= MOST_FOR_ONE;
  }

  /** Counts invitations for which another node has found room. */
  public synchronized void add(
      String account, String occasion, Collection<String> guests, long nowNanos) {
    uncounted(account, occasion, guests, nowNanos).values().forEach(one -> count(one, nowNanos));
  }

  /** Whether they need no more room. */
  public synchronized boolean has(
      String account, String occasion, Collection<String> guests, long nowNanos) {
    return uncounted(account, occasion, guests, nowNanos).isEmpty();
  }

  public synchronized CountedInvitations all(long nowNanos) {
    CountedInvitations.Builder all = CountedInvitations.newBuilder();
    made.forEach(
        (one, nanos) ->
            all.addCounted(
                Counted.newBuilder()
                    .setAccount(one.account())
                    .setPair(one.pair())
                    .setOccasion(one.occasion())
                    .setAgeNanos(nowNanos - nanos)));
    return all.build();
  }

  /** Takes in {@link #all} of another node's. */
  public synchronized void addAll(CountedInvitations others, long nowNanos) {
    for (Counted one : others.getCountedList()) {
      var invitation = new Invitation(one.getAccount(), one.getPair(), one.getOccasion());
      count(invitation, nowNanos - one.getAgeNanos());
    }
    made.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .toList()
        .forEach(entry -> made.putLast(entry.getKey(), entry.getValue()));
  }

  /** These people are no strangers to the account, so its invitations to them do not count. */
  public synchronized void acquaint(String account, Collection<String> people) {
    Set<Long> counted = new HashSet<>();
    for (String person : people) {
      long pair = pair(account, person);
      acquainted.put(pair, true);
      if (counts.contains(pair)) {
        counted.add(pair);
      }
    }
    if (!counted.isEmpty()) {
      List<Invitation> free =
          made.keySet().stream().filter(one -> counted.contains(one.pair())).toList();
      free.forEach(made::remove);
      free.forEach(this::uncount);
    }
  }

  private Map<String, Invitation> uncounted(
      String account, String occasion, Collection<String> guests, long nowNanos) {
    while (!made.isEmpty()
        && (made.size() > MOST_KEPT || nowNanos - made.firstEntry().getValue() > DAY_NANOS)) {
      uncount(made.pollFirstEntry().getKey());
    }
    long who = hash(account);
    long when = hash(occasion);
    Map<String, Invitation> fresh = new LinkedHashMap<>();
    for (String guest : guests) {
      var invitation = new Invitation(who, pair(account, guest), when);
      if (acquainted.get(invitation.pair()) == null && !made.containsKey(invitation)) {
        fresh.put(guest, invitation);
      }
    }
    return fresh;
  }

  private void count(Invitation invitation, long nanos) {
    if (made.putIfAbsent(invitation, nanos) == null) {
      counts.add(invitation.account());
      counts.add(invitation.pair());
    }
  }

  private void uncount(Invitation invitation) {
    counts.remove(invitation.account());
    counts.remove(invitation.pair());
  }

  private static long pair(String account, String guest) {
    return hash(account + " " + guest);
  }

  private static long hash(String text) {
    return Hashing.sipHash24().hashUnencodedChars(text).asLong();
  }
}
