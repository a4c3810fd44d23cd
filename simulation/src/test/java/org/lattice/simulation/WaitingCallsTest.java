package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lattice.document.Conversation;

/** A call that waits for another host is woken by news, and costs nothing in between. */
class WaitingCallsTest extends CallStory {
  @Test
  void callsThatWaitForASilentHostDoNotPoll() {
    federation.linkDown(A);
    federation.runFor(ofSeconds(5));
    long idle = eventsInFourSeconds();

    var calls =
        Stream.generate(() -> reads(BOB).document("a.test/new", Conversation::version))
            .limit(200)
            .toList();

    long each = (eventsInFourSeconds() - idle) / calls.size();
    assertThat(each).isLessThan(20);
    assertThat(calls).extracting(this::answer).containsOnly("unavailable");
  }

  @Test
  void eachEndsAsSoonAsTheHostsWordOrTheHistoryIsHere() {
    setRelay(100, 1000);
    federation.runFor(ofSeconds(60));
    typeUpTo(2);

    for (var call :
        List.of(
            reads(BOB).prepare(PAD),
            reads(BOB).changes(PAD, 2, 1),
            reads(BOB).document("a.test/new", Conversation::version))) {
      federation.await("it is answered", ofMillis(300), call::isDone);
    }
  }

  private long eventsInFourSeconds() {
    long before = federation.scheduler().eventsRun();
    federation.runFor(ofSeconds(4));
    return federation.scheduler().eventsRun() - before;
  }
}
