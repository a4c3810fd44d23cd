package org.lattice.domain.inbox;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Names;
import org.lattice.domain.Domain;
import org.lattice.domain.Live;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.Reads;
import org.lattice.platform.Store;

/** One account's conversations. Bad arguments throw {@link IllegalArgumentException}. */
public final class Inbox {
  private static final int MOST_COUNTED = 1000;

  private final Domain domain;
  private final String address;

  /**
   * Which conversations to list.
   *
   * @param text words that each must hold; empty for all
   * @param parent the conversation that they must be private replies to
   * @param unread whether to list only those with unread messages, and new invitations
   * @param after {@link Page#next} of the page before; empty for the first
   */
  public record Query(
      String text, @Nullable String parent, boolean unread, String after, int limit) {
    public Query(String text, @Nullable String parent, String after, int limit) {
      this(text, parent, false, after, limit);
    }

    public Query {
      checkArgument(
          parent == null || Names.isConversation(parent), "parent must be host-domain/name");
      checkArgument(limit > 0, "the limit must be at least 1");
    }
  }

  /** A page may be short, even empty. Only one without {@code next} is the last. */
  public record Page(List<Summary> conversations, @Nullable String next) {}

  /** {@code more} says that the counting stopped early. */
  public record Unread(int conversations, long messages, boolean more) {}

  public Inbox(Domain domain, String address) {
    this.domain = domain;
    this.address = address;
  }

  /** The most recently changed first. */
  public CompletableFuture<Page> list(Query query) {
    return domain.call(live -> new Listing(live, address, query).start());
  }

  public CompletableFuture<Unread> unread() {
    return list(new Query("", null, true, "", MOST_COUNTED))
        .thenApply(
            page ->
                new Unread(
                    page.conversations().size(),
                    page.conversations().stream().mapToLong(Summary::unread).sum(),
                    page.next() != null));
  }

  /** Marking an earlier version than before changes nothing. */
  public CompletableFuture<Void> markRead(String conversation, long version) {
    return new Reads(domain, address)
        .document(conversation, Conversation::version)
        .thenCompose(
            head -> {
              checkArgument(version >= 0 && version <= head, "version must be 0 to %s", head);
              return domain.call(live -> raiseMark(live, conversation, version));
            });
  }

  static long readVersion(Store store, String address, String conversation) {
    byte[] row = store.get(Keys.READ.of(address, conversation));
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  private CompletableFuture<Void> raiseMark(Live live, String conversation, long version) {
    if (version <= readVersion(live.ledger().store(), address, conversation)) {
      return completedFuture(null);
    }
    byte[] key = Keys.READ.of(address, conversation);
    return live.leadership()
        .request(Stored.write(Stored.put(key, Stored.wrap(Longs.toByteArray(version)))));
  }
}
