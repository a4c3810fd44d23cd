package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.Sharing.noise;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.domain.ledger.Keys;

/** A new leader gets the files that can be had, whatever else it lacks. */
class OwedFilesTest {
  private static final String ALICE = "alice@a.test";
  private static final String BOB = "bob@b.test";
  private static final String CAROL = "carol@c.test";
  private static final int OWED = 2000;

  private final Federation federation = Federation.of(1, "a.test", "b.test", "c.test");

  @ParameterizedTest
  @ValueSource(strings = {ALICE, BOB})
  void thoseOfASilentHostOrAuthorHoldUpNoOthers(String creator) {
    String other = creator.equals(BOB) ? ALICE : BOB;
    Sharing album = create(creator, "album", other);
    OpenConversation alice = federation.user(ALICE).open(album.conversation());
    for (int n = 1; n <= OWED; n++) {
      Sharing.insert(alice, Sharing.digestOf(noise(n)));
    }
    federation.await("all are due", () -> album.rows(BOB, Keys.FILE_DUE) == OWED);
    federation.linkDown("a.test");
    Sharing plans = create(BOB, "plans", CAROL);
    plans.name(CAROL, Sharing.digestOf(noise(100)));
    federation.runFor(ofSeconds(30));
    federation.domain("b.test").nodes().forEach(SimulatedNode::kill);
    var _ = plans.upload(CAROL, noise(100));

    federation.domain("b.test").nodes().forEach(SimulatedNode::restart);

    federation.await("it has come", ofSeconds(15), () -> plans.rows(BOB, Keys.FILE) == 1);
  }

  @Test
  void aSuccessorThatARestoreBringsBackGetsThemFromItsOrigin() {
    Sharing plans = create(ALICE, "plans", BOB);
    String digest = plans.share(ALICE, noise(4 << 20));
    SimulatedDomain host = federation.domain("a.test");
    ByteString backup = host.call(_ -> host.backUp(host.leader()));
    federation.relay().intercept(parcel -> parcel.frame().length < 3000);
    Sharing next = plans.succeed(ALICE, "next");
    federation.await("b.test has its text", () -> next.rows(BOB, Keys.FILE_DUE) == 1);

    host.restore(backup, 3);

    federation.runFor(ofSeconds(30));
    assertThat(next.rows(BOB, Keys.FILE)).isZero();
    assertThat(next.rows(ALICE, Keys.FILE)).isOne();
    assertThat(next.download(ALICE, digest)).isEqualTo(digest);
  }

  private Sharing create(String creator, String name, String other) {
    OpenConversation open = federation.user(creator).create(name, ">", List.of(other));
    federation.enrol(other);
    federation.runFor(ofSeconds(20));
    return new Sharing(federation, open.id());
  }
}
