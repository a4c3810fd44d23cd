package org.lattice.domain.inbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.LedgerProto.GivenPage;

/**
 * What the latest pages of inboxes held, on whichever node they were made, so that a walk gives
 * each conversation once. A page that is forgotten can only cause a repeat, never an omission.
 */
public final class GivenPages {
  /** About 8 MiB: five walks through the largest inbox. */
  private static final int MOST_HASHES = 1 << 20;

  /** What a page weighs beside its hashes. */
  private static final int OVERHEAD_HASHES = 24;

  private final RandomGenerator random;
  private final Consumer<GivenPage> siblings;

  /** Oldest first. */
  private final LinkedHashMap<Long, GivenPage> pages = new LinkedHashMap<>();

  private int hashes;

  GivenPages(RandomGenerator random, Consumer<GivenPage> siblings) {
    this.random = random;
    this.siblings = siblings;
  }

  /** A page of this node's or a sibling's. */
  public void keep(GivenPage page) {
    if (pages.putIfAbsent(page.getId(), page) == null) {
      hashes += weight(page);
    }
    while (hashes > MOST_HASHES) {
      hashes -= weight(pages.pollFirstEntry().getValue());
    }
  }

  /** Returns the id of the page that follows {@code before}. A repeated call makes another. */
  long add(long before, List<String> conversations) {
    GivenPage.Builder builder =
        GivenPage.newBuilder().setId(random.nextLong(1, Long.MAX_VALUE)).setBefore(before);
    conversations.forEach(conversation -> builder.addConversations(hash(conversation)));
    GivenPage page = builder.build();
    keep(page);
    siblings.accept(page);
    return page.getId();
  }

  /** Whether a conversation was on this page or one before it. */
  Predicate<String> upTo(long last) {
    LongSet given = new LongOpenHashSet();
    for (GivenPage page = pages.get(last); page != null; page = pages.get(page.getBefore())) {
      given.addAll(page.getConversationsList());
    }
    return conversation -> given.contains(hash(conversation));
  }

  /** The newest of a walk's pages that this node lacks, or 0. */
  public long lacking(long last) {
    long id = last;
    for (GivenPage page = pages.get(id); page != null; page = pages.get(id)) {
      id = page.getBefore();
    }
    return id;
  }

  /** That page and those before it as one, for a sibling. Null unless all are here. */
  public @Nullable GivenPage joined(long last) {
    GivenPage.Builder all = GivenPage.newBuilder().setId(last).setBefore(last);
    for (GivenPage page = pages.get(last); page != null; page = pages.get(page.getBefore())) {
      all.addAllConversations(page.getConversationsList()).setBefore(page.getBefore());
    }
    return all.getBefore() == 0 ? all.build() : null;
  }

  private static int weight(GivenPage page) {
    return page.getConversationsCount() + OVERHEAD_HASHES;
  }

  /** Others choose the names, so they must not be able to make two alike. */
  private static long hash(String conversation) {
    return Hashing.sha256().hashString(conversation, UTF_8).asLong();
  }
}
