package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.gather.Gathering;
import org.lattice.domain.gather.Questions;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.PageMaker;
import org.lattice.domain.inbox.Point;
import org.lattice.domain.inbox.Portion;
import org.lattice.domain.proto.GatherProto.InboxPlaces;
import org.lattice.domain.proto.GatherProto.InboxPortion;
import org.lattice.domain.proto.GatherProto.InboxQuestion;
import org.lattice.domain.service.Services;
import org.lattice.domain.shard.ShardMap.Shard;
import org.lattice.platform.Loop;

/**
 * One page of an inbox that lies in several shards. For a plain page or a search they first name
 * their next places, and only those with the best are asked what is there. For one that selects,
 * each shard fills a page by itself, since no place says whether it will be on it.
 */
final class GatheredPage {
  /** After these, a page is given although it has room. */
  private static final long SEARCH_NANOS = 500 * MILLI;

  private static final long LISTING_NANOS = 10 * SECOND;

  private final Loop loop;
  private final Gathering gathering;
  private final List<Shard> shards;
  private final String address;
  private final InboxQuery query;
  private final boolean counting;
  private final PageMaker maker;
  private final long deadlineNanos;

  GatheredPage(Services services, String address, InboxQuery query, boolean counting) {
    this.loop = services.loop();
    this.gathering = services.gathering();
    this.shards = gathering.shards();
    this.address = address;
    this.query = query;
    this.counting = counting;
    this.maker = new PageMaker(query, services.inboxes());
    this.deadlineNanos = loop.nanos() + (query.text().isEmpty() ? LISTING_NANOS : SEARCH_NANOS);
  }

  CompletableFuture<InboxPage> make() {
    boolean plain = query.parent() == null && !query.filter().isNarrow();
    CompletableFuture<Void> round =
        plain
            ? gathering
                .askEach(shards, Questions.PLACES, shard -> question(shard, null))
                .thenCompose(this::askWinners)
            : ask(shards, null);
    return round.thenCompose(
        _ ->
            maker.room() > 0 && loop.nanos() - deadlineNanos < 0
                ? make()
                : completedFuture(maker.page()));
  }

  /** Whatever moves into a loser's stretch meanwhile has changed, and so comes at the end. */
  private CompletableFuture<Void> askWinners(List<InboxPlaces> answers) {
    TreeMap<Point, Shard> next = new TreeMap<>();
    for (int i = 0; i < shards.size(); i++) {
      Shard shard = shards.get(i);
      InboxPlaces places = answers.get(i);
      maker.heard(shard.keys().from(), places.getSinceIndex(), places.getPartial());
      places.getNextList().forEach(point -> next.put(InboxMessages.decode(point), shard));
    }
    if (next.size() <= maker.room()) {
      // A shard with no place at all has none that could have moved past the walk.
      return ask(maker.isAtTop() ? next.values().stream().distinct().toList() : shards, null);
    }
    Point last = next.keySet().stream().skip(maker.room() - 1).findFirst().orElseThrow();
    return ask(next.headMap(last, true).values().stream().distinct().toList(), last);
  }

  private CompletableFuture<Void> ask(List<Shard> whom, @Nullable Point through) {
    return gathering
        .askEach(whom, Questions.PORTION, shard -> question(shard, through))
        .thenAccept(answers -> take(whom, answers));
  }

  private void take(List<Shard> whom, List<InboxPortion> answers) {
    List<Portion> portions = new ArrayList<>();
    for (int i = 0; i < whom.size(); i++) {
      Portion portion = InboxMessages.decode(answers.get(i));
      maker.heard(whom.get(i).keys().from(), portion.sinceIndex(), portion.partial());
      portions.add(portion);
    }
    maker.take(portions);
  }

  private InboxQuestion question(Shard shard, @Nullable Point through) {
    return InboxMessages.question(address, query, maker.stretch(shard.keys().from(), through))
        .setLimit(maker.room())
        .setCounting(counting)
        .build();
  }
}
