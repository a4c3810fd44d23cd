package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.simulation.Sharing.noise;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Write;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuccessorThatARestoreBringsBackGetsThemFromItsOrigin(boolean authorLeavesIt) {
    Sharing plans = create(ALICE, "plans", BOB);
    String digest = plans.share(ALICE, noise(4 << 20));
    SimulatedDomain host = federation.domain("a.test");
    ByteString backup = host.call(_ -> host.backUp(host.leader()));
    federation.relay().intercept(parcel -> parcel.frame().length < 3000);
    Sharing next = plans.succeed(ALICE, "next");
    federation.await("b.test has its text", () -> next.rows(BOB, Keys.FILE_DUE) == 1);
    if (authorLeavesIt) {
      leave(plans);
    }

    host.restore(backup, 3);

    federation.runFor(ofSeconds(30));
    assertThat(next.rows(BOB, Keys.FILE)).isZero();
    assertThat(next.rows(ALICE, Keys.FILE)).isOne();
    assertThat(next.download(ALICE, digest)).isEqualTo(digest);
  }

  @Test
  void whoeverClaimsAnOriginAfterLeavingItGetsNone() {
    Sharing plans = create(ALICE, "plans", BOB);
    String digest = plans.share(ALICE, noise(100));
    Sharing pretender = claim(plans);
    leave(plans);

    pretender.name(ALICE, digest);

    assertThatThrownBy(() -> pretender.download(ALICE, digest)).hasMessageContaining("No server");
  }

  @Test
  void norDoesOneWhoHasLearntTheHashOfALaterVersion() {
    Sharing plans = create(ALICE, "plans", BOB);
    leave(plans);
    String digest = plans.share(BOB, noise(100));
    federation.runFor(ofSeconds(5));
    Sharing pretender = claim(plans);
    federation.runFor(ofSeconds(2));
    pretender.name(ALICE, digest);

    plans.share(BOB, noise(200));
    federation.runFor(ofSeconds(60));

    assertThatThrownBy(() -> pretender.download(ALICE, digest)).hasMessageContaining("No server");
  }

  private Sharing claim(Sharing plans) {
    var copy =
        ShardStory.services(federation.domain("a.test").leader(), 0)
            .ledger()
            .conversation(plans.conversation());
    String origin =
        copy.id()
            + "#"
            + copy.version()
            + "#"
            + HexFormat.of().formatHex(copy.hash().toByteArray());
    OpenConversation claim =
        federation
            .user(ALICE)
            .client()
            .create(
                "a.test/false",
                new ConversationListener() {},
                editor -> editor.setAttribute("origin", origin).addMessage(User.FIRST_MESSAGE, 0));
    return new Sharing(federation, claim.id());
  }

  private void leave(Sharing origin) {
    SimulatedNode node = origin.nodeOf(ALICE);
    var caller = new Write.Caller(ALICE, federation.account(ALICE).token(), "leave", 0);
    var change =
        new Change.Plain(
            List.of(new Op.SetParticipant(BOB, Role.OWNER), new Op.RemoveParticipant(ALICE)));
    var write = new Write(node.domain(), node.process(), caller);
    assertThat(origin.await(write.apply(origin.conversation(), change)))
        .isInstanceOf(Outcome.Saved.class);
    federation.runFor(ofSeconds(2));
  }

  private Sharing create(String creator, String name, String other) {
    OpenConversation open = federation.user(creator).create(name, ">", List.of(other));
    federation.enrol(other);
    federation.runFor(ofSeconds(20));
    return new Sharing(federation, open.id());
  }
}
