package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.simulation.User.type;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.Client;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;
import org.lattice.document.Mentions;
import org.lattice.document.Role;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.news.Notice;
import org.lattice.domain.program.DeniedException;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.program.OwnersErasure;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.InboxNews;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;

/** Bob's page takes news that says what has happened, and sets its pace. */
class InboxNewsTest extends CallStory {
  private static final InboxNews CHANGED = new Notice(PAD, Notice.CHANGED).toNews();

  private final List<InboxNews> heard = new ArrayList<>();
  private final Client page =
      federation
          .user(
              BOB,
              1,
              new ClientListener() {
                @Override
                public void inboxNews(InboxNews news) {
                  heard.add(news);
                }
              })
          .client();

  @BeforeEach
  void watch() {
    page.disconnect();
    page.watchInboxNews();
    page.connect();
    federation.runFor(ofSeconds(3));
    heard.clear();
  }

  @Test
  void typingIsToldOnceUntilThePageAsksAndNoneIsMissed() {
    typeFor(alice, 10);
    assertThat(heard).containsExactly(CHANGED);

    hearAgain();
    assertThat(heard).containsExactly(CHANGED, CHANGED);
    hearAgain();
    assertThat(heard).hasSize(2);

    typeFor(alice, 1);
    assertThat(heard).containsExactly(CHANGED, CHANGED, CHANGED);
  }

  @Test
  void aMentionOfTheAccountOrOfEveryoneIsToldAllTheSame() {
    typeFor(alice, 1);
    for (String whom : List.of(ANN, BOB, Mentions.EVERYONE)) {
      MentionsTest.mention(alice, whom);
      federation.runFor(ofSeconds(4));
    }

    assertThat(heard).extracting(InboxNews::getPersonal).containsExactly(false, true, true);
  }

  @Test
  void anErasureIsToldAllTheSame() {
    typeFor(alice, 1);
    MessageChoice choice = MessageChoice.newBuilder().addIds(User.FIRST_MESSAGE).build();
    var _ = await(new OwnersErasure(nodeOf(ALICE).domain(), ALICE, PAD).messages(choice, true));
    federation.runFor(ofSeconds(4));

    assertThat(heard).filteredOn(InboxNews::getPersonal).hasSize(1);
  }

  @Test
  void aPageThatComesBackSoonIsToldWhatItMissedAndNothingElse() {
    federation.runFor(ofSeconds(20));
    page.disconnect();
    page.connect();
    federation.runFor(ofSeconds(10));
    assertThat(page.resumesNews()).isTrue();
    assertThat(heard).isEmpty();

    page.disconnect();
    typeFor(alice, 5);
    page.connect();
    federation.runFor(ofSeconds(3));
    assertThat(page.resumesNews()).isTrue();
    assertThat(heard).containsExactly(CHANGED);
  }

  @Test
  void aPageThatWasAwayForLongIsToldToLoadItsLists() {
    page.disconnect();
    federation.runFor(ofSeconds(60));
    page.connect();
    federation.runFor(ofSeconds(3));
    assertThat(page.isConnected()).isTrue();
    assertThat(page.resumesNews()).isFalse();
  }

  @Test
  void aRemovalIsToldAndThenTheReturn() {
    typeFor(alice, 1);
    alice.edit(edit -> edit.removeParticipant(BOB));
    federation.runFor(ofSeconds(4));
    assertThat(heard.getLast().getPersonal()).isTrue();
    assertThatThrownBy(this::entry).hasRootCauseInstanceOf(DeniedException.class);

    heard.clear();
    alice.edit(edit -> edit.setParticipant(BOB, Role.EDITOR));
    federation.runFor(ofSeconds(4));
    assertThat(heard).isNotEmpty();
  }

  @Test
  void onlyEditsThatStayHeldAreToldAsHeld() {
    OpenConversation bob = federation.user(BOB).open(PAD);
    typeFor(bob, 5);
    assertThat(heard).containsExactly(CHANGED);

    federation.linkDown(A);
    typeFor(bob, 1);
    assertThat(heard.getLast()).isEqualTo(new Notice(PAD, Notice.HELD).toNews());
    federation.heal(A);
  }

  @Test
  void aCursorCarriesAReadMarkThatNobodyElseSees() {
    List<Cursor> shown = new ArrayList<>();
    ClientListener ann =
        new ClientListener() {
          @Override
          public void received(ServerMessage message) {
            shown.addAll(message.getCursors().getCursorsList());
          }
        };
    federation.user(ANN, 0, ann).open(PAD);
    OpenConversation bob = federation.user(BOB).open(PAD);
    typeFor(alice, 1);

    bob.showCursor(0, 0, 0);
    bob.markRead();
    federation.runFor(ofSeconds(3));

    assertThat(entry().conversations().getFirst().readVersion()).isEqualTo(alice.version());
    assertThat(heard.getLast()).isEqualTo(new Notice(PAD, Notice.READ).toNews());
    assertThat(shown).isNotEmpty().allMatch(cursor -> cursor.getRead() == 0);
  }

  @Test
  void oneEntryIsAsTheListHasIt() {
    federation.user(ALICE).create("later", "Hello", List.of(BOB));
    federation.runFor(ofSeconds(3));
    InboxPage list = await(inbox().list(new InboxQuery("", null, "", 10)));
    assertThat(entry().conversations()).containsExactly(list.conversations().getLast());
    assertThat(entry().recencies()).containsExactly(list.recencies().getLast());

    typeFor(alice, 1);
    assertThat(entry().recencies().getFirst()).isGreaterThan(list.recencies().getFirst());
  }

  private InboxPage entry() {
    return await(inbox().entry(PAD));
  }

  private Inbox inbox() {
    return new Inbox(nodeOf(BOB).domain(), BOB);
  }

  private void hearAgain() {
    page.hearAgain(PAD);
    federation.runFor(ofSeconds(1));
  }

  private void typeFor(OpenConversation conversation, int seconds) {
    for (int key = 0; key < 5 * seconds; key++) {
      type(conversation, "x");
      federation.runFor(ofMillis(200));
    }
    federation.runFor(ofSeconds(4));
  }
}
