package org.lattice.domain.follow;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.domain.follow.Fetch.State;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.proto.FederationProto.Want;

/** A fetch's way through its states. */
class WantsTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final List<Want> sent = new ArrayList<>();
  private final Wants wants = new Wants(scheduler.newProcess("node"), new Host(), _ -> 7);
  private final Fetch fetch = new Fetch("a.test/pad", 0, 0);
  private boolean connected = true;

  private final class Host implements Wants.Peer {
    @Override
    public boolean canBeAsked() {
      return connected;
    }

    @Override
    public void send(Want.Builder want) {
      sent.add(want.build());
    }

    @Override
    public long timeoutNanos() {
      return 100 * MILLI;
    }
  }

  @Test
  void itIsAskedOnceHoweverLongTheAnswerTakes() {
    ask(fetch);
    scheduler.runFor(ofSeconds(50));
    ask(fetch);

    assertThat(sent).singleElement().extracting(Want::getAfter).isEqualTo(7L);
    assertThat(wants.answered(fetch, sent.getFirst().getId())).isNotNull();
    assertThat(fetch.state).isEqualTo(State.EXPECTING);
  }

  @Test
  void aReaderTakesOverABackfillsWantWithoutStartingItAgain() {
    ask(fetch);
    fetch.urgent = true;
    ask(fetch);

    assertThat(sent).extracting(Want::getUrgent).containsExactly(false, true);
    assertThat(sent.getLast().getContinues()).isTrue();
    assertThat(wants.answered(fetch, sent.getFirst().getId())).isNull();
    assertThat(fetch.state).isEqualTo(State.ASKED);
  }

  @Test
  void anInquiryIsNotAnsweredByAWantFromBeforeIt() {
    fetch.check = true;
    ask(fetch);
    fetch.inquiry = true;
    ask(fetch);

    assertThat(sent).hasSize(2);
  }

  @Test
  void aFailureRestsWhoeverAsks() {
    fetch.failures = 3;
    wants.rest(fetch);
    ask(fetch);
    scheduler.runFor(ofMillis(700));
    assertThat(fetch.state).isEqualTo(State.RESTING);

    scheduler.runFor(ofMillis(200));
    assertThat(sent).singleElement().extracting(Want::getContinues).isEqualTo(false);
  }

  @Test
  void aBackfillLeavesRoomForReaders() {
    IntStream.range(0, 5000).forEach(i -> ask(new Fetch("a.test/" + i, 0, 0)));
    int open = sent.size();
    fetch.urgent = true;
    ask(fetch);

    assertThat(open).isBetween(256, 1024);
    assertThat(sent.getLast().getConversation()).isEqualTo(fetch.conversation);
  }

  @Test
  void aWantThatIsGivenUpKeepsItsPlaceUntilThePeerHasAnsweredIt() {
    List<Fetch> all =
        IntStream.range(0, 5000).mapToObj(i -> new Fetch("a.test/" + i, 0, 0)).toList();
    all.forEach(this::ask);
    List<Want> open = List.copyOf(sent);
    all.subList(0, open.size()).forEach(wants::end);
    scheduler.runFor(ofSeconds(1));
    assertThat(sent).isEqualTo(open);

    open.forEach(want -> wants.closed(want.getConversation(), want.getId()));
    scheduler.runFor(ofSeconds(1));
    assertThat(sent).hasSizeGreaterThanOrEqualTo(2 * open.size());
  }

  @Test
  void itWaitsForAConnectionAndNeverOutlivesItsEnd() {
    connected = false;
    ask(fetch);
    assertThat(fetch.state).isEqualTo(State.QUEUED);

    wants.end(fetch);
    connected = true;
    wants.queue(fetch);
    scheduler.runFor(ofSeconds(1));
    assertThat(sent).isEmpty();
    assertThat(fetch.state).isEqualTo(State.DONE);
  }

  private void ask(Fetch asked) {
    wants.ask(asked);
    scheduler.runFor(ofMillis(1));
  }
}
