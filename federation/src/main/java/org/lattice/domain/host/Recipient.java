package org.lattice.domain.host;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Members;

/**
 * One member of a conversation that keeps changing, with what its feed last looked up about that
 * conversation. Each look-up waits for memory several times, and every keystroke would repeat them
 * for every member.
 */
final class Recipient {
  static final int WEIGHT = 64;

  final String member;

  /** The last version that it may read. */
  final long readable;

  /** Null or closed until it is looked up. */
  @Nullable HistoryFeed feed;

  /** Without a feed, the publisher's moment at which it had none. */
  long absentAt = Long.MIN_VALUE;

  /** The feed's revision at which the fields below were looked up. */
  long revision;

  boolean watched;

  /** Unless it is finished. */
  @Nullable Unsent unsent;

  private Recipient(String member, long readable) {
    this.member = member;
    this.readable = readable;
  }

  static List<Recipient> of(Members members, String host) {
    List<Recipient> all = new ArrayList<>(members.count());
    members.forEach(
        (member, readable) -> {
          if (!member.equals(host)) {
            all.add(new Recipient(member, readable));
          }
        });
    return all;
  }

  void use(@Nullable HistoryFeed next) {
    feed = next;
    revision = -1;
  }
}
