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
}
