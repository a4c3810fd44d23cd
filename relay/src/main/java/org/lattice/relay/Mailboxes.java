package org.lattice.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.lattice.platform.Loop;
import org.lattice.platform.Senders;
import org.lattice.relay.fault.Counters;
import org.lattice.relay.fault.Counters.Drop;
import org.lattice.relay.fault.Parcel;
import org.lattice.relay.fault.TickTimer;

/**
 * Hands each of a domain's frames to the node whose {@linkplain Claims claim} wins. While nobody
 * claims, as during an election, the newest frames are stored briefly.
 */
final class Mailboxes {
  static final long STORE_NANOS = SECONDS.toNanos(5);
  static final long MAX_STORED_BYTES_PER_DOMAIN = 8 << 20;
  private static final long SWEEP_NANOS = MILLISECONDS.toNanos(500);

  interface Claimant {
    /** Returns false if the node is too far behind to take it. */
    boolean take(Parcel parcel);
  }

  private record Stored(Parcel parcel, long expiryNanos) {}

  private final Loop loop;
  private final Counters counters;
  private final long maxStoredBytes;
  private final TickTimer sweep;
  private final Map<String, Mailbox> mailboxes = new HashMap<>();
  private long storedBytes;

  Mailboxes(Loop loop, Counters counters, long maxStoredBytes) {
    this.loop = loop;
    this.counters = counters;
    this.maxStoredBytes = maxStoredBytes;
    this.sweep = new TickTimer(loop, SWEEP_NANOS, this::sweep);
  }

  void deliver(Parcel parcel) {
    Mailbox mailbox = mailboxes.get(parcel.to());
    Claimant winner = mailbox == null ? null : mailbox.claims.winner(parcel.from());
    if (winner != null) {
      hand(parcel, winner);
    } else if (storedBytes + parcel.weight() > maxStoredBytes) {
      counters.dropped(Drop.UNCLAIMED);
    } else {
      mailbox(parcel.to()).store(parcel);
    }
  }

  /** Adds to its claims. */
  void claim(String domain, Claimant claimant, Senders senders, long term) {
    Mailbox mailbox = mailbox(domain);
    mailbox.claims.add(claimant, senders, term);
    mailbox.expire();
    // Frames are stored only while there is no claim on them, so this is the only one.
    for (int left = mailbox.stored.size(); left > 0; left--) {
      if (senders.includes(mailbox.stored.element().parcel().from())) {
        hand(mailbox.takeOldest(), claimant);
      } else {
        mailbox.stored.add(mailbox.stored.remove());
      }
    }
  }

  void release(String domain, Claimant claimant) {
    Mailbox mailbox = mailboxes.get(domain);
    if (mailbox != null) {
      mailbox.claims.release(claimant::equals);
      if (mailbox.isUnused()) {
        mailboxes.remove(domain);
      }
    }
  }

  List<Claims.Claim<Claimant>> claims(String domain) {
    Mailbox mailbox = mailboxes.get(domain);
    return mailbox == null ? List.of() : mailbox.claims.all();
  }

  private Mailbox mailbox(String domain) {
    return mailboxes.computeIfAbsent(domain, _ -> new Mailbox());
  }

  private void hand(Parcel parcel, Claimant claimant) {
    if (claimant.take(parcel)) {
      counters.delivered(parcel);
    } else {
      counters.dropped(Drop.SLOW_RECEIVER);
    }
  }

  private void sweep() {
    mailboxes.values().forEach(Mailbox::expire);
    mailboxes.values().removeIf(Mailbox::isUnused);
    if (storedBytes > 0) {
      sweep.ringAt(loop.nanos());
    }
  }

  private final class Mailbox {
    final Claims<Claimant> claims = new Claims<>();
    final Queue<Stored> stored = new ArrayDeque<>(1);
    long bytes;

    void store(Parcel parcel) {
      long expiryNanos = loop.nanos() + STORE_NANOS;
      stored.add(new Stored(parcel, expiryNanos));
      bytes += parcel.weight();
      storedBytes += parcel.weight();
      expire();
      sweep.ringAt(expiryNanos);
    }

    void expire() {
      long now = loop.nanos();
      while (!stored.isEmpty()
          && (bytes > MAX_STORED_BYTES_PER_DOMAIN || stored.element().expiryNanos() <= now)) {
        takeOldest();
        counters.dropped(Drop.UNCLAIMED);
      }
    }

    Parcel takeOldest() {
      Parcel parcel = stored.remove().parcel();
      bytes -= parcel.weight();
      storedBytes -= parcel.weight();
      return parcel;
    }

    boolean isUnused() {
      return claims.all().isEmpty() && stored.isEmpty();
    }
  }
}
