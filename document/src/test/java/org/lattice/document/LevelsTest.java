package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.lattice.document.Host.ALICE;
import static org.lattice.document.Host.BOB;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LevelsTest {
  private static final String HOST = Names.serverOf("a.example");
  private static final String FOLLOWER = Names.serverOf("b.example");
  private static final String CAROL = "carol@c.example";
  private static final Op[] RAISE = Levels.raiseOps(Levels.SECOND).toArray(Op[]::new);

  private final Host host = Host.withText("hello");

  LevelsTest() throws Exception {}

  @Test
  void aRaiseTakesThePlaceOfItsWishAndOutlastsARestart() throws Exception {
    host.submit(ALICE, new LevelWish(Levels.SECOND, false).op());
    assertThat(host.conversation.level()).isEqualTo(Levels.FIRST);

    host.order(Levels.raise(host.conversation));
    host.restart();

    assertThat(host.conversation.level()).isEqualTo(Levels.SECOND);
    assertThat(host.follower.level()).isEqualTo(Levels.SECOND);
    assertThat(host.conversation.attributes()).isEqualTo(Map.of("rules", "2"));
    assertThat(host.conversation.freeze().document().content()).isEqualTo(host.follower.content());
  }

  @Test
  void anEditorsAttributeNeitherRaisesNorLowersIt() throws Exception {
    LocalConversation client = LocalConversation.load(BOB, host.conversation.content());
    host.submit(ALICE, RAISE);
    client.applyRemote(ALICE, 0, List.of(RAISE));
    assertThat(host.follower.level()).isEqualTo(Levels.FIRST);
    assertThat(client.level()).isEqualTo(Levels.FIRST);

    host.submit(HOST, RAISE);
    host.submit(ALICE, new Op.SetAttribute("rules", "1"));

    assertThat(host.follower.level()).isEqualTo(Levels.SECOND);
  }

  @Test
  void aClientLearnsItFromAnUpdateASnapshotOrALeap() throws Exception {
    LocalConversation updated = LocalConversation.load(BOB, host.conversation.content());
    LocalConversation leaping = LocalConversation.load(BOB, host.conversation.content());
    host.submit(HOST, RAISE);
    ByteString content = host.conversation.content();

    updated.applyRemote(HOST, 0, List.of(RAISE));
    leaping.leap(content, List.of(), 0);

    for (Document client : List.of(updated, leaping, LocalConversation.load(BOB, content))) {
      assertThat(client.level()).isEqualTo(Levels.SECOND);
      assertThat(client.content()).isEqualTo(content);
    }
  }

  @Test
  void onlyTheHostRaisesAndOnlyToTheNextKnownLevel() throws Exception {
    assertForbidden(FOLLOWER, RAISE);
    assertForbidden(HOST, RAISE[1]);
    assertForbidden(HOST, Levels.raiseOps(3).toArray(Op[]::new));

    host.submit(HOST, RAISE);

    assertForbidden(HOST, RAISE);
    assertForbidden(HOST, Levels.raiseOps(3).toArray(Op[]::new));
  }

  @Test
  void theHostOfARaisedConversationCallsOutdatedOnlyADomainThatHasNeverWritten() throws Exception {
    host.submit(ALICE, new Op.SetParticipant(CAROL, Role.OWNER));
    host.submit(BOB, new Op.SetAttribute("title", "written"));
    assertForbidden(HOST, outdated(CAROL));
    host.submit(HOST, RAISE);
    assertForbidden(FOLLOWER, outdated(CAROL));
    assertForbidden(HOST, outdated(BOB));

    host.submit(HOST, outdated(CAROL));
    host.restart();

    assertThat(host.conversation.absent()).isEqualTo(Map.of(CAROL, Standing.OUTDATED));
  }

  /** Or one user could make an older host drop all that their domain submits. */
  @Test
  void aUsersDeltaCannotHoldWhatTheReleaseBeforeCannotParse() {
    assertThatIllegalArgumentException().isThrownBy(() -> host.delta(BOB, outdated(CAROL)));
  }

  @Test
  void theFirstLevelIsSavedAsTheReleaseBeforeReadsIt() {
    assertThat(host.conversation.save().byteAt(0)).isEqualTo((byte) 5);
  }

  @Test
  void onlyADeltasLastWordOnTheAttributeIsItsWish() {
    Op wish = new LevelWish(Levels.SECOND, true).op();

    assertThat(LevelWish.in(host.delta(BOB, wish))).isEqualTo(new LevelWish(2, true));
    for (String other : List.of("", "1", "2 soon", "22", "٢")) {
      assertThat(LevelWish.in(host.delta(BOB, wish, new Op.SetAttribute(LevelWish.KEY, other))))
          .isNull();
    }
  }

  private void assertForbidden(String author, Op... ops) {
    Delta delta = host.delta(author, ops);
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> host.order(delta))
        .returns(Refusal.FORBIDDEN, Refusal::code);
  }

  private static Op outdated(String address) {
    return new Op.SetStanding(address, Standing.OUTDATED);
  }
}
