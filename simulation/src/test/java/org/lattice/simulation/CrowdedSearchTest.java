package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Inboxes;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.program.Inbox;

/** Bob searches a large inbox for its oldest conversation, on a slow node. Bea has a small one. */
class CrowdedSearchTest extends Story {
  private static final String BEA = "bea@b.test";

  private SimulatedNode node;

  @BeforeEach
  void fillTheInboxes() {
    startPad(BOB, BEA);
    User alice = federation.user(ALICE);
    for (int i = 0; i < 400; i++) {
      var open = alice.create("n" + i, "word" + i, List.of(BOB));
      User.type(open, "."); // Typing is stored late, so the loop must search it.
      awaitSaved(open);
      open.close();
      federation.runFor(ofMillis(5));
    }
    converge();
    node = federation.domain(B).leader();
  }

  @Test
  void anotherListingDoesNotWaitForEachSearch() {
    federation.user(BEA).open(PAD);
    nanosForBeasListing();
    long alone = nanosForBeasListing();
    for (int i = 0; i < 200; i++) {
      var _ = search("", false);
    }
    federation.runFor(ofMillis(2));

    assertThat(nanosForBeasListing()).isLessThan(3 * alone);
  }

  private long nanosForBeasListing() {
    long start = node.process().nanos();
    federation
        .domain(B)
        .call(domain -> new Inbox(domain, BEA).list(new InboxQuery("", null, "", 9)));
    return node.process().nanos() - start;
  }

  @Test
  void aSmallInboxTakesLessMemoryToList() {
    Inboxes inboxes = requireNonNull(node.domain().services()).inboxes();

    assertThat(inboxes.listingBytes(BEA)).isLessThan(inboxes.listingBytes(BOB));
    assertThat(inboxes.listingBytes(BOB)).isLessThan(1 << 20);
  }

  @Test
  void aSearchWhoseMemoryIsNeededEndsItsPageAndMissesNothing() {
    var firsts = Stream.generate(() -> search("", true)).limit(41).toList();
    node.process().setTaskCost(ofMillis(5));
    federation.await(
        "every page ends", ofSeconds(4), () -> firsts.stream().allMatch(Future::isDone));
    node.process().setTaskCost(Duration.ZERO);

    assertThat(firsts).anyMatch(first -> first.join().conversations().isEmpty());
    for (var first : firsts) {
      InboxPage page = first.join();
      var last = page.conversations().isEmpty() ? search(requireNonNull(page.next()), true) : first;
      federation.await("the next ends", last::isDone);
      assertThat(last.join().conversations()).extracting(Summary::id).containsExactly(A + "/n0");
    }
  }

  @Test
  void aSearchThatHasWaitedInACrowdStillFillsItsPage() {
    federation.runFor(ofSeconds(100));
    InboxQuery query = new InboxQuery("word", null, "", 50);
    var pages =
        Stream.generate(() -> new Inbox(node.domain(), BOB).list(query)).limit(160).toList();
    node.process().setTaskCost(ofMillis(2));

    Duration took =
        timed(() -> federation.await("all end", () -> pages.stream().allMatch(Future::isDone)));
    node.process().setTaskCost(Duration.ZERO);

    assertThat(took).isGreaterThan(ofSeconds(1));
    assertThat(pages).extracting(page -> page.join().conversations().size()).containsOnly(50);
  }

  private CompletableFuture<InboxPage> search(String after, boolean crowded) {
    return new Inbox(node.domain(), BOB)
        .list(new InboxQuery("word0.", null, false, after, 50, () -> crowded));
  }
}
