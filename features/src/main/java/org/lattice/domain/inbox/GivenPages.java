package org.lattice.domain.inbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.LedgerProto.GivenPage;

/**
 * What the latest pages of inboxes held, on whichever node they were made, so that a walk gives
 * each conversation once. A page that is forgotten can only cause a repeat, never an omission.
 *
 * <p>A node has one, for all of its shards' threads. So it outlasts their splits and moves, and any
 * of them may make a walk's next page.
 */
public final class GivenPages {
  /** About 8 MiB: five walks through the largest inbox. */
  private static final int MOST_HASHES = 1 << 20;

  /** What a page weighs beside its hashes. */
  private static final int OVERHEAD_HASHES = 24;

  /** Oldest first. */
  private final LinkedHashMap<Long, GivenPage> pages = new LinkedHashMap<>();

  private int hashes;

  static GivenPage of(long id, long before, Collection<String> conversations) {
    GivenPage.Builder page = GivenPage.newBuilder().setId(id).setBefore(before);
    conversations.forEach(conversation -> page.addConversations(hash(conversation)));
    return page.build();
  }

  /** A page of this node's or another's. */
  public synchronized void keep(GivenPage page) {
    if (pages.putIfAbsent(page.getId(), page) == null) {
      hashes += weight(page);
    }
    while (hashes > MOST_HASHES) {
      hashes -= weight(pages.pollFirstEntry().getValue());
    }
  }

  /** Whether a conversation was on this page or one before it. */
  Predicate<String> upTo(long last) {
    LongSet given = new LongOpenHashSet();
    chain(last).forEach(page -> given.addAll(page.getConversationsList()));
    return conversation -> given.contains(hash(conversation));
  }

  /** The newest of a walk's pages that this node lacks, or 0. */
  public long lacking(long last) {
    List<GivenPage> chain = chain(last);
    return chain.isEmpty() ? last : chain.getLast().getBefore();
  }

  /** That page and those before it as one, as far back as they are here. Null if it is not. */
  public @Nullable GivenPage joined(long last) {
    GivenPage.Builder all = GivenPage.newBuilder().setId(last).setBefore(last);
    for (GivenPage page : chain(last)) {
      all.addAllConversations(page.getConversationsList()).setBefore(page.getBefore());
    }
    return all.getBefore() == last ? null : all.build();
  }

  /** The newest first. */
  private synchronized List<GivenPage> chain(long last) {
    List<GivenPage> chain = new ArrayList<>();
    for (GivenPage page = pages.get(last); page != null; page = pages.get(page.getBefore())) {
      chain.add(page);
    }
    return chain;
  }

  private static int weight(GivenPage page) {
    return page.getConversationsCount() + OVERHEAD_HASHES;
  }

  /** Others choose the names, so they must not be able to make two alike. */
  private static long hash(String conversation) {
    return Hashing.sha256().hashString(conversation, UTF_8).asLong();
  }
}
