package org.lattice.domain.inbox;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.inbox.Portion.Entry;

/**
 * Joins the shards' portions into one page of an inbox, and keeps the walk's cursor.
 *
 * <p>That is {@code rank:conversation:indexes:page}, or empty. Earlier releases gave two parts. The
 * indexes are the root's, and then {@code _key.index} for each other shard, by its first key. A
 * shard that has split off since goes by its parent's, as it continues that log's numbering.
 */
public final class PageMaker {
  private static final String BAD_CURSOR = "after must be the next of an earlier page";

  private final int limit;
  private final Inboxes inboxes;
  private final Supplier<Predicate<String>> given;
  private final TreeMap<Long, Long> sinceIndexes = new TreeMap<>();
  private final boolean begun;
  private final Map<String, Entry> found = new LinkedHashMap<>();
  private long lastPage;
  private Point after = Point.TOP;
  private boolean over;
  private boolean partial;

  public PageMaker(InboxQuery query, Inboxes inboxes) {
    this.limit = query.limit();
    this.inboxes = inboxes;
    if (!query.after().isEmpty()) {
      List<String> parts = Splitter.on(':').splitToList(query.after());
      checkArgument(parts.size() == 2 || parts.size() == 4, BAD_CURSOR);
      after = new Point(number(parts.getFirst()), parts.get(1));
      if (parts.size() == 4) {
        Splitter.on('_').split("0." + parts.get(2)).forEach(this::readIndex);
        lastPage = number(parts.get(3));
      }
    }
    this.begun = !sinceIndexes.isEmpty();
    this.given = Suppliers.memoize(() -> inboxes.givenPages().upTo(lastPage));
  }

  /** What comes next, for the shard with this first key. */
  public Stretch stretch(long key, @Nullable Point through) {
    long since =
        begun
            ? requireNonNull(sinceIndexes.floorEntry(key)).getValue()
            : sinceIndexes.getOrDefault(key, Stretch.NOT_BEGUN);
    return new Stretch(after, through, since, this::isGiven);
  }

  /** Every shard must be heard before the page is made. */
  public void heard(long key, long sinceIndex, boolean isPartial) {
    if (!begun) {
      sinceIndexes.putIfAbsent(key, sinceIndex);
    }
    partial |= isPartial;
  }

  /** The id of the walk's page before this one, or 0. */
  public long lastPage() {
    return lastPage;
  }

  /** Whether the walk has yet to meet anything. */
  public boolean isAtTop() {
    return after.equals(Point.TOP);
  }

  /** How many more the page has room for. */
  public int room() {
    return over ? 0 : limit - found.size();
  }

  /** Takes what was found as far as every shard has come. The rest is left for later. */
  public void take(Collection<Portion> portions) {
    Point reached =
        portions.stream()
            .map(Portion::end)
            .filter(Objects::nonNull)
            .min(Point::compareTo)
            .orElse(null);
    List<Entry> met =
        portions.stream()
            .flatMap(portion -> portion.entries().stream())
            .filter(entry -> reached == null || entry.met().compareTo(reached) <= 0)
            .filter(entry -> !(entry.late() && isGiven(entry.summary().id())))
            .sorted(comparing(Entry::met))
            .toList();
    int room = room();
    met.stream().limit(room).forEach(entry -> found.put(entry.summary().id(), entry));
    if (met.size() > room) {
      after = met.get(room - 1).met();
    } else if (reached != null) {
      after = reached;
    } else {
      over = true;
    }
  }

  public InboxPage page() {
    List<Entry> entries = found.values().stream().sorted(comparing(Entry::shown)).toList();
    return InboxPage.of(entries, over ? null : cursor(), partial);
  }

  private String cursor() {
    String indexes =
        sinceIndexes.entrySet().stream()
            .map(one -> (one.getKey() == 0 ? "" : one.getKey() + ".") + one.getValue())
            .collect(joining("_"));
    long page = inboxes.give(lastPage, found.keySet());
    return after.rank() + ":" + after.conversation() + ":" + indexes + ":" + page;
  }

  private boolean isGiven(String conversation) {
    return found.containsKey(conversation) || given.get().test(conversation);
  }

  private void readIndex(String keyAndIndex) {
    List<String> parts = Splitter.on('.').splitToList(keyAndIndex);
    checkArgument(parts.size() == 2, BAD_CURSOR);
    sinceIndexes.put(number(parts.getFirst()), number(parts.getLast()));
  }

  private static long number(String part) {
    Long number = Longs.tryParse(part);
    checkArgument(number != null, BAD_CURSOR);
    return number;
  }
}
