package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;

/** A domain returns on a thin link, and is behind in much, of which its users have half open. */
class OpenBehindBacklogTest extends CallStory {
  @Test
  void whatIsOpenedMeanwhileDoesNotWaitForTheRest() {
    setRelay(35, 1);
    String text = Base64.getEncoder().encodeToString(Sharing.noise(30_000).toByteArray());
    User writer = federation.user(ALICE);
    User reader = federation.user(BOB);
    List<OpenConversation> written =
        IntStream.range(0, 120).mapToObj(n -> writer.create("p" + n, text, List.of(BOB))).toList();
    List<OpenConversation> read =
        written.stream().limit(60).map(pad -> reader.open(pad.id())).toList();
    federation.runFor(ofMinutes(2));
    federation.linkDown(B);
    federation.runFor(ofSeconds(20));
    written.forEach(pad -> User.type(pad, text));
    federation.runFor(ofSeconds(60));
    User.type(alice, "news");
    federation.runFor(ofSeconds(1));
    federation.heal(B);
    federation.await("some has come", () -> read.stream().anyMatch(pad -> pad.version() > 1));

    OpenConversation bob = reader.open(PAD);

    federation.await("it is current", () -> bob.version() == alice.version());
    assertThat(read.stream().filter(pad -> pad.version() > 1).count()).isLessThan(15);
    federation.await("so is the rest", () -> read.stream().allMatch(pad -> pad.version() > 1));
  }

  @Test
  void whatLacksLittleComesBeforeLongBacklogs() {
    setRelay(35, 1);
    User writer = federation.user(ALICE);
    List<OpenConversation> written =
        IntStream.range(0, 40).mapToObj(n -> writer.create("p" + n, ">", List.of(BOB))).toList();
    List<OpenConversation> read =
        written.stream().map(pad -> federation.user(BOB).open(pad.id())).toList();
    federation.runFor(ofSeconds(10));
    federation.linkDown(B);
    federation.runFor(ofSeconds(20));
    String noise = Base64.getEncoder().encodeToString(Sharing.noise(15_000).toByteArray());
    for (int n = 0; n < written.size(); n++) {
      for (int version = n % 2 == 0 ? 2 : 40; version > 0; version--) {
        User.type(written.get(n), noise.substring(400 * version, 400 * (version + 1)));
        written.get(n).endDelta();
      }
    }
    federation.runFor(ofSeconds(30));

    federation.heal(B);

    federation.await("the short ones have come", () -> current(written, read, 0) == 20);
    assertThat(current(written, read, 1)).isLessThan(5);
    federation.await("so have the long ones", () -> current(written, read, 1) == 20);
  }

  /** Of the even or the odd ones. */
  private static long current(
      List<OpenConversation> written, List<OpenConversation> read, int remainder) {
    return IntStream.range(0, read.size())
        .filter(n -> n % 2 == remainder && read.get(n).version() == written.get(n).version())
        .count();
  }
}
