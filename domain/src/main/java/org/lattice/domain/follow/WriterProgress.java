package org.lattice.domain.follow;

import org.jspecify.annotations.Nullable;
import org.lattice.document.WriterId;

/** How far one writer's deltas have got towards the host. They themselves are in the outbox. */
final class WriterProgress {
  final Key key;
  final Lines.Place place = new Lines.Place();
  long sent;
  long mostSent;

  /** In a stopped copy: the number up to which nothing need wait for its deltas. */
  long passed;

  /** The number in the host's last receipt on this connection. */
  long receipted;

  /** Since when its receipts have left out the same delta, or null. */
  @Nullable Long stuckSinceNanos;

  /** The number that was hurried when nothing was known of the writer's earlier ones, or 0. */
  long hurriedFirst;

  long waitingSinceNanos;
  int attempts;
  boolean refusalLogged;

  /** It has sent a delta that is too large to go live. */
  boolean large;

  record Key(String conversation, WriterId writer) {}

  WriterProgress(Key key, long now) {
    this.key = key;
    this.waitingSinceNanos = now;
  }
}
