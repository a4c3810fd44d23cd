package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;
import static org.lattice.simulation.User.type;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Attributes;
import org.lattice.document.Mentions;
import org.lattice.document.Names;
import org.lattice.document.Role;
import org.lattice.domain.Domain;
import org.lattice.domain.inbox.Choices;
import org.lattice.domain.inbox.Filter;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Mention;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.Attentions;
import org.lattice.domain.program.Inbox;

/** Ann reads at the host, from a shard that is not the root. Bob's domain follows. */
class MentionsTest extends ShardStory {
  private static final String ANN = "ann@a.test";
  private static final Filter INBOX = new Filter(false, false, false, true);
  private static final Filter UNREAD = new Filter(true, false, false, true);
  private static final Filter MENTIONED = new Filter(false, true, false, true);
  private static final Filter ARCHIVED = new Filter(false, false, true, false);

  private String id;
  private OpenConversation alice;

  @BeforeEach
  void startOne() {
    id = idIn(RIGHT, 0);
    alice = start(id, ANN, BOB, CAROL);
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void aMentionNamesWhoTypedItAndLastsUntilItIsRead(String reader) {
    OpenConversation carol = federation.user(CAROL).open(id);
    mention(carol, reader);
    converge();
    type(alice, " look");
    Mention mention = mentionOf(reader);
    assertThat(mention)
        .isEqualTo(new Mention(CAROL, 1, 2, mention.timeMillis(), false, ">@you look"));
    assertThat(list(ALICE, MENTIONED)).isEmpty();

    powerCycle(Names.domainOf(reader), ofSeconds(1));
    assertThat(mentionOf(reader)).isEqualTo(mention);
    markRead(reader, 1);
    assertThat(mentionOf(reader)).isEqualTo(mention);
    markRead(reader, 2);
    assertThat(list(reader, MENTIONED)).isEmpty();
  }

  @Test
  void formattingAnothersWordsIsAMentionByWhoeverFormatted() {
    markRead(BOB, 1);
    federation
        .user(CAROL)
        .open(id)
        .edit(edit -> edit.format(FIRST_MESSAGE, 0, 1, Attributes.of(Mentions.KEY, BOB)));
    assertThat(mentionOf(BOB).by()).isEqualTo(CAROL);
    assertThat(list(BOB, UNREAD)).hasSize(1);
  }

  @Test
  void oneThatWasMadeByFormattingGoesWithItsWords() {
    mention(alice, BOB);
    type(alice, "oops");
    awaitSaved(alice);
    markRead(BOB, alice.version());
    OpenConversation carol = federation.user(CAROL).open(id);
    carol.edit(
        edit ->
            edit.format(FIRST_MESSAGE, 5, 4, Attributes.of(Mentions.KEY, BOB))
                .insert(FIRST_MESSAGE, 5, " and ", Attributes.NONE));
    converge();
    alice.edit(edit -> edit.insert(FIRST_MESSAGE, 5, " first", Attributes.NONE));
    assertThat(mentionOf(BOB).by()).isEqualTo(CAROL);

    carol.edit(edit -> edit.delete(FIRST_MESSAGE, 16, 4));
    assertThat(list(BOB, MENTIONED)).isEmpty();
    Attributes silent = Mentions.silenced(Attributes.of(Mentions.KEY, BOB));
    rewrite(silent);
    assertThat(list(BOB, MENTIONED)).as("after a rewrite of the older one").isEmpty();
    carol.edit(edit -> edit.insert(FIRST_MESSAGE, 0, "oops", silent));
    assertThat(mentionOf(BOB).by()).as("once it is pasted").isEqualTo(CAROL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyThatOneDeltaMadeByFormattingGoWithTheirWords(boolean thenTypes) {
    mention(alice, BOB);
    type(alice, "x ".repeat(100));
    awaitSaved(alice);
    markRead(BOB, alice.version());
    OpenConversation carol = federation.user(CAROL).open(id);
    int first = thenTypes ? 10 : 5;
    carol.edit(
        edit -> {
          for (int i = 0; i < 100; i++) {
            edit.format(FIRST_MESSAGE, 5 + 2 * i, 1, Attributes.of(Mentions.KEY, BOB));
          }
          if (thenTypes) {
            edit.insert(FIRST_MESSAGE, 5, " and ", Attributes.NONE);
          }
        });
    assertThat(mentionOf(BOB).by()).isEqualTo(CAROL);

    carol.edit(edit -> edit.delete(FIRST_MESSAGE, first, 198));
    assertThat(list(BOB, MENTIONED)).as("while the last is there").hasSize(1);
    carol.edit(edit -> edit.delete(FIRST_MESSAGE, first, 1));
    assertThat(list(BOB, MENTIONED)).isEmpty();
  }

  @Test
  void aBacklogMentionsThoseWhoTookPartAtEachVersion() {
    converge();
    federation.linkDown(B);
    mention(alice, BOB);
    awaitSaved(alice);
    alice.edit(edit -> edit.removeParticipant(BOB));
    awaitSaved(alice);
    mention(alice, BOB);
    awaitSaved(alice);
    alice.edit(edit -> edit.setParticipant(BOB, Role.EDITOR));
    awaitSaved(alice);
    federation.heal(B);
    federation.runFor(ofSeconds(20));

    assertThat(mentionOf(BOB).version()).isEqualTo(2);
  }

  @Test
  void aDeletedMentionGivesWayToTheOneBefore() {
    mention(alice, BOB);
    converge();
    OpenConversation carol = federation.user(CAROL).open(id);
    mention(carol, BOB);
    assertThat(mentionOf(BOB).by()).isEqualTo(CAROL);
    carol.edit(edit -> edit.delete(FIRST_MESSAGE, 5, 4));
    assertThat(mentionOf(BOB).by()).isEqualTo(ALICE);
    carol.edit(edit -> edit.deleteMessage(FIRST_MESSAGE));
    assertThat(list(BOB, MENTIONED)).isEmpty();
  }

  @Test
  void noNumberOfDeletedMentionsHidesOneThatIsLeft() {
    mention(federation.user(CAROL).open(id), BOB);
    converge();
    for (int i = 0; i < 70; i++) {
      mention(alice, BOB);
      alice.edit(edit -> edit.delete(FIRST_MESSAGE, 5, 4));
      awaitSaved(alice);
    }
    assertThat(mentionOf(BOB).by()).isEqualTo(CAROL);
  }

  @Test
  void aSilentCopyKeepsAMentionThatItReplacesAndRevivesNone() {
    Attributes silent = Mentions.silenced(Attributes.of(Mentions.KEY, BOB));
    mention(alice, BOB);
    rewrite(silent);
    rewrite(silent);
    assertThat(mentionOf(BOB).version()).isEqualTo(2);

    rewrite(Attributes.NONE);
    awaitSaved(alice);
    alice = federation.user(ALICE).open(id);
    rewrite(silent);
    assertThat(list(BOB, MENTIONED)).isEmpty();
  }

  @Test
  void aMentionThatIsCutAndPastedStaysUnread() {
    Attributes silent = Mentions.silenced(Attributes.of(Mentions.KEY, BOB));
    mention(alice, BOB);
    awaitSaved(alice);

    for (OpenConversation mover : List.of(alice, federation.user(ANN).open(id), alice)) {
      mover.edit(edit -> edit.delete(FIRST_MESSAGE, 1, 4));
      assertThat(list(BOB, MENTIONED)).isEmpty();
      mover.edit(edit -> edit.insert(FIRST_MESSAGE, 1, "@you", silent));
      assertThat(mentionOf(BOB).version()).isEqualTo(2);
    }
  }

  @Test
  void aMentionLivesOnInACopyThatWasMadeBeforeItsDeletion() {
    Attributes silent = Mentions.silenced(Attributes.of(Mentions.KEY, BOB));
    mention(alice, BOB);
    awaitSaved(alice);
    OpenConversation ann = federation.user(ANN).open(id);
    ann.edit(edit -> edit.insert(FIRST_MESSAGE, 5, "@you", silent));
    assertThat(mentionOf(BOB).version()).isEqualTo(2);

    alice.edit(edit -> edit.delete(FIRST_MESSAGE, 1, 4));
    assertThat(mentionOf(BOB).version()).isEqualTo(2);
    alice.edit(edit -> edit.delete(FIRST_MESSAGE, 1, 4));
    assertThat(list(BOB, MENTIONED)).isEmpty();
  }

  @Test
  void whatHasEndedAnArchivingIsNotUndoneByDeletingOrMuting() {
    choose(BOB, new Choices(null, true, null, null));
    type(alice, "news");
    assertThat(list(BOB, INBOX)).hasSize(1);

    alice.edit(edit -> edit.delete(FIRST_MESSAGE, 1, 4));
    assertThat(list(BOB, INBOX)).hasSize(1);
    choose(BOB, new Choices(true, null, null, null));
    assertThat(list(BOB, INBOX)).hasSize(1);
  }

  @Test
  void aMentionIsNotGatheredWithUnwatchedTyping() {
    for (int round = 0; round < 5; round++) {
      type(alice, "typing ");
      federation.runFor(ofMillis(300));
      mention(alice, BOB);
      federation.runFor(ofMillis(300));
      assertThat(services(federation.domain(B).leader(), 0).ledger().conversation(id).version())
          .isEqualTo(alice.version());
    }
  }

  @Test
  void everyoneAmongTwentyThousandIsOneRow() {
    for (int i = 0; i < 20_000; i++) {
      String address = "guest" + i + "@b.test";
      alice.edit(edit -> edit.setParticipant(address, Role.READER));
    }
    mention(alice, Mentions.EVERYONE);
    assertThat(mentionOf(BOB).everyone()).isTrue();
    assertThat(list(ALICE, MENTIONED)).isEmpty();
    assertThat(Stored.names(federation.domain(B).leader().storage().store(), Keys.MENTION.of()))
        .containsExactly(Mentions.EVERYONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void onlyAMentionByNameGetsThroughAMute(String reader) {
    choose(reader, new Choices(true, null, null, null));
    mention(alice, Mentions.EVERYONE);
    assertThat(list(reader, UNREAD)).isEmpty();
    assertThat(list(reader, INBOX)).singleElement().extracting(Summary::unread).isEqualTo(1);

    choose(reader, new Choices(null, true, null, null));
    mention(alice, Mentions.EVERYONE);
    assertThat(list(reader, INBOX)).isEmpty();
    mention(alice, reader);
    mention(alice, Mentions.EVERYONE);
    assertThat(mentionOf(reader).everyone()).isFalse();
    assertThat(list(reader, UNREAD)).hasSize(1);
    markRead(reader, alice.version());
    assertThat(list(reader, INBOX)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void anArchivedConversationReturnsWhenOthersType(String reader) {
    choose(reader, new Choices(null, true, null, null));
    assertThat(list(reader, INBOX)).isEmpty();
    alice.edit(edit -> edit.removeParticipant(CAROL));
    assertThat(list(reader, UNREAD)).isEmpty();
    assertThat(list(reader, ARCHIVED)).hasSize(1);

    type(alice, "news");
    assertThat(list(reader, ARCHIVED)).isEmpty();
    choose(reader, new Choices(null, true, null, 2L)); // On a list that lacks the news.
    assertThat(list(reader, INBOX)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void aMarkAsUnreadLastsUntilTheNextReading(String reader) {
    markRead(reader, 1);
    choose(reader, new Choices(true, true, null, null));
    choose(reader, new Choices(null, null, true, null));
    assertThat(list(reader, UNREAD)).hasSize(1);
    markRead(reader, 1);
    assertThat(list(reader, UNREAD)).isEmpty();
    assertThat(list(reader, INBOX).getFirst().attention().muted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void beingAddedAgainIsNewsAndANewRoleIsNot(String reader) {
    markRead(reader, 1);
    alice.edit(edit -> edit.setParticipant(reader, Role.READER));
    assertThat(list(reader, UNREAD)).isEmpty();
    alice.edit(edit -> edit.removeParticipant(reader));
    converge();
    alice.edit(edit -> edit.setParticipant(reader, Role.READER));
    assertThat(list(reader, UNREAD)).hasSize(1);
    markRead(reader, alice.version());
    assertThat(list(reader, UNREAD)).isEmpty();
  }

  static void mention(OpenConversation open, String whom) {
    int end = open.document().length(FIRST_MESSAGE);
    open.edit(edit -> edit.insert(FIRST_MESSAGE, end, "@you", Attributes.of(Mentions.KEY, whom)));
    open.endDelta();
  }

  private void rewrite(Attributes attributes) {
    alice.edit(
        edit -> edit.delete(FIRST_MESSAGE, 1, 4).insert(FIRST_MESSAGE, 1, "@you", attributes));
    alice.endDelta();
  }

  private Mention mentionOf(String reader) {
    return requireNonNull(list(reader, MENTIONED).getFirst().attention().mention());
  }

  private void markRead(String reader, long version) {
    home(reader).call(_ -> new Inbox(holder(reader), reader).markRead(id, version));
  }

  private void choose(String reader, Choices choices) {
    home(reader).call(_ -> new Attentions(holder(reader), reader, id).choose(choices));
  }

  private List<Summary> list(String reader, Filter filter) {
    InboxQuery query = new InboxQuery("", null, filter, "", 10, () -> false);
    return home(reader).call(domain -> new Inbox(domain, reader).list(query)).conversations();
  }

  private Domain holder(String reader) {
    SimulatedNode node = federation.domain(Names.domainOf(reader)).leader();
    return copy(node, Names.isAt(reader, A) ? RIGHT : 0);
  }

  /** Once it has everything. */
  private SimulatedDomain home(String reader) {
    federation.runFor(ofSeconds(1));
    converge();
    return federation.domain(Names.domainOf(reader));
  }
}
