package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.relay.fault.Impairment;

/** One conversation on 30 domains. */
final class HotConversationTest {
  private static final List<String> DOMAINS =
      IntStream.range(0, 30).mapToObj(i -> "d" + i + ".test").toList();

  private final Federation federation = Federation.of(1, DOMAINS.toArray(String[]::new));
  private final OpenConversation pad =
      federation
          .user("owner@d0.test")
          .create("pad", "", DOMAINS.stream().map(domain -> "user@" + domain).toList());

  /** When each of the reader's updates came. */
  private final List<Long> updates = new ArrayList<>();

  private final OpenConversation reader =
      federation
          .user("user@d1.test")
          .open(
              pad.id(),
              new ConversationListener() {
                @Override
                public void updated(OpenConversation conversation) {
                  updates.add(federation.scheduler().nanos());
                }
              });

  @Test
  void itsHostGathersKeystrokesIntoFewerRounds() {
    openEverywhere();
    typeForASecond();

    // With a round every 5 ms there would be about 150.
    assertThat(updates).hasSizeBetween(40, 90);
  }

  @Test
  void aCrowdsKeystrokesDoNotWaitBehindAPasteElsewhere() {
    List<Integer> behind = keysBehindAfterAPaste(HotConversationTest::lossless);

    // Seventy keystrokes are typed in the 140 ms that two hops and their rounds may take.
    assertThat(Collections.max(behind)).isLessThan(70);
  }

  @Test
  void norDoTheyWhenTheRelayLosesFrames() {
    List<Integer> behind = keysBehindAfterAPaste(usual -> usual);

    // A hundred keystrokes are typed in the 200 ms that two hops and a repair may take.
    assertThat(Collections.max(behind)).isLessThan(100);
  }

  /** How far the reader is behind the crowd, at each keystroke of the two seconds that follow. */
  private List<Integer> keysBehindAfterAPaste(UnaryOperator<Impairment> link) {
    List<String> members = DOMAINS.stream().map(domain -> "user@" + domain).toList();
    OpenConversation log = federation.user("owner@d0.test").create("log", "", members);
    members.forEach(member -> federation.user(member).open(log.id()));
    List<OpenConversation> crowd =
        members.stream().skip(2).map(member -> federation.user(member).open(pad.id())).toList();
    federation.runFor(Duration.ofSeconds(5));

    federation.relay().change(faults -> faults.impair(link.apply(faults.impairment())));
    List<Integer> behind = new ArrayList<>();
    for (int key = 0; key < 1800; key++) {
      if (key == 800) {
        type(log, new String(new Random(1).ints(200_000, '!', '~').toArray(), 0, 200_000));
      }
      type(crowd.get(key % crowd.size()), "x");
      federation.runFor(Duration.ofMillis(2));
      if (key >= 800) {
        behind.add(key - text(reader).length());
      }
    }
    return behind;
  }

  private static Impairment lossless(Impairment usual) {
    return new Impairment(
        usual.delays(),
        usual.jitterMs(),
        new Impairment.Loss(0, 0),
        usual.duplicate(),
        usual.reorder(),
        usual.mbitS());
  }

  @Test
  void membersThatDoNotWatchHoldUpNoKeystroke() {
    typeForASecond();

    assertThat(updates).hasSizeGreaterThan(130);
  }

  @Test
  void aWriterWithABacklogGainsOnItsTypingHoweverWideTheConversation() {
    openEverywhere();
    OpenConversation writer = federation.user("user@d0.test").open(pad.id());
    federation.runFor(Duration.ofSeconds(5));
    // One large paste uses up the pace of bulk traffic for some seconds.
    type(writer, "p".repeat(200_000));
    for (int key = 0; key < 40; key++) {
      type(writer, "x");
    }
    for (int key = 0; key < 60; key++) {
      type(writer, "y");
      federation.runFor(Duration.ofMillis(10));
    }

    assertThat(text(pad).length()).isGreaterThan(200_000 + 90);
  }

  private void openEverywhere() {
    DOMAINS.stream().skip(2).forEach(domain -> federation.user("user@" + domain).open(pad.id()));
  }

  private void typeForASecond() {
    federation.runFor(Duration.ofSeconds(5));
    for (int key = 0; key < 1000; key++) {
      type(pad, "x");
      federation.runFor(Duration.ofMillis(1));
    }
    federation.await("all is read", Duration.ofMillis(300), () -> text(reader).length() == 1000);
  }
}
