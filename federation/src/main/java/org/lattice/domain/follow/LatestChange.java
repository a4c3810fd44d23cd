package org.lattice.domain.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.Link;
import org.lattice.domain.proto.LedgerProto.Row;

/**
 * Which of one host's conversations changed last, by this domain's copies. A host whose disks were
 * all rolled back keeps its epoch, and its log soon has its old length. But if it lost any version
 * that we hold then it lost the last, so one comparison on each connection shows that.
 */
final class LatestChange {

  private final Ledger ledger;
  private final Link link;
  private final Fetcher fetcher;
  private final byte[] key;

  /** Or nothing. */
  private String conversation;

  private long timeMillis;

  /** What was the latest when the connection began, while it is in doubt. */
  private String doubted = "";

  private @Nullable Fetch comparison;

  LatestChange(Ledger ledger, Link link, Fetcher fetcher) {
    this.ledger = ledger;
    this.link = link;
    this.fetcher = fetcher;
    this.key = Keys.CURSOR.of(link.peer(), "latest");
    this.conversation = stored();
  }

  /** A history that the host has continued needs no comparison. */
  void appended(ConversationCopy copy) {
    if (doubted.equals(copy.id())) {
      doubted = "";
    }
    note(copy);
  }

  private void note(ConversationCopy copy) {
    if (copy.timeMillis() >= timeMillis && !copy.isBorrowed()) {
      conversation = copy.id();
      timeMillis = copy.timeMillis();
    }
  }

  void connected() {
    if (!isInDoubt()) {
      doubted = conversation;
      comparison = null;
    }
  }

  /**
   * For when the host has listed changes, since it may be fetched as one of those. {@code stopped}
   * runs if it already is, and so can show nothing.
   */
  void compare(Runnable stopped) {
    if (isInDoubt() && comparison == null) {
      ledger.readAhead().with(Need.row(doubted), link.whileConnected(() -> ask(stopped)));
    }
  }

  private void ask(Runnable stopped) {
    if (isInDoubt()) {
      ConversationCopy copy = ledger.conversation(doubted);
      note(copy);
      if (copy.stop() != null) {
        stopped.run();
      } else {
        comparison =
            fetcher.isFetching(doubted) ? fetcher.find(doubted) : fetcher.check(copy, false);
      }
    }
  }

  boolean isInDoubt() {
    return !doubted.isEmpty() && (comparison == null || comparison.state != Fetch.State.DONE);
  }

  boolean isInDoubt(String id) {
    return doubted.equals(id) && isInDoubt();
  }

  /** Every conversation is being compared. */
  void forget() {
    conversation = "";
    timeMillis = 0;
    doubted = "";
  }

  /** What must be stored with the next position. */
  Optional<Row> row() {
    return conversation.equals(stored())
        ? Optional.empty()
        : Optional.of(Stored.put(key, ByteString.copyFromUtf8(conversation)));
  }

  private String stored() {
    byte[] row = ledger.store().get(key);
    return row == null ? "" : new String(row, UTF_8);
  }
}
