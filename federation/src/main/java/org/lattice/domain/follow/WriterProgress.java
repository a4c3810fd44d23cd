package org.lattice.domain.follow;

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

  /** By that receipt the host has lost a delta before those that are held, and can save none. */
  boolean behindGap;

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
