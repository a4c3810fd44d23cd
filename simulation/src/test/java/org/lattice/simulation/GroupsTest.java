package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.Client;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.client.Unsaved;
import org.lattice.document.Attributes;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Group;
import org.lattice.document.Mentions;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.Span;
import org.lattice.document.Standing;
import org.lattice.document.WriterId;
import org.lattice.domain.admin.BlockList;
import org.lattice.domain.admin.Groups;
import org.lattice.domain.admin.PublishedGroups;
import org.lattice.domain.inbox.Filter;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.program.Attentions;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Inbox;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.InboxNews;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Alice lets groups of her own domain and of Bob's take part. */
class GroupsTest extends CallStory {
  private static final String NOT_FOUND = "not_found";

  @ParameterizedTest
  @ValueSource(strings = {A, B})
  void aJoinerIsInAtOnceAndALeaverOutAtOnceAndNeitherAddsAVersion(String domain) {
    Staff staff = new Staff(federation, domain);
    String dan = staff.hire("dan");
    give(staff.publish("sre", A), Role.EDITOR);
    List<InboxNews> news = watch(dan);
    long version = alice.version();
    assertThat(read(dan)).isEqualTo(NOT_FOUND);
    assertThat(answer(post(dan, "early", "no"))).isEqualTo(NOT_FOUND);

    staff.set("sre", dan, true);
    assertThat(read(dan)).isEqualTo("ok");
    assertThat(ids(dan, false)).containsExactly(PAD);
    Story.Told told = new Story.Told();
    OpenConversation dans = federation.user(dan).open(PAD, told);
    assertThat(dans.role()).isEqualTo(Role.EDITOR);
    type(dans, "mine");
    federation.await("Alice sees it", () -> text(alice).equals(">mine"));
    federation.runFor(ofSeconds(2));
    assertThat(news).extracting(InboxNews::getConversation).contains(PAD);
    news.clear();

    staff.set("sre", dan, false);
    assertThat(read(dan)).isEqualTo(NOT_FOUND);
    federation.runFor(ofSeconds(2));
    assertThat(told.closings).containsExactly(Closed.Cause.REMOVED);
    assertThat(news).anyMatch(InboxNews::getPersonal);
    assertThat(ids(dan, false)).isEmpty();
    assertThat(alice.version()).isEqualTo(version + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {A, B})
  void eachMemberHasTheHighestRoleOfTheirOwnGroups(String domain) {
    Staff staff = new Staff(federation, domain);
    String dan = staff.hire("dan");
    give(staff.publish(Group.ALL, A), Role.CONTRIBUTOR);
    give(staff.publish("sre", A), Role.EDITOR);
    Story.Told told = new Story.Told();
    OpenConversation dans = federation.user(dan).open(PAD, told);
    assertThat(dans.role()).isEqualTo(Role.CONTRIBUTOR);
    assertThat(answer(post(dan, "own", "hello"))).isEqualTo("ok");

    type(dans, "not mine");
    federation.await("it is refused", () -> !told.refusals.isEmpty() && dans.isEditable());
    assertThat(told.refusals).containsExactly(Refusal.FORBIDDEN);
    assertThat(told.refusedText).hasToString("not mine");

    staff.set("sre", dan, true);
    federation.await("his client knows", () -> dans.role() == Role.EDITOR);
    type(dans, "ours");
    federation.await("Alice sees it", () -> text(alice).equals(">ours"));
  }

  @Test
  void whatWasHeldIsJudgedWhenItArrivesAndItsTextIsKept() {
    Staff staff = new Staff(federation, B);
    List<String> members = List.of(staff.hire("dan"), staff.hire("eve"), staff.hire("fay"));
    give(staff.publish("sre", A), Role.EDITOR);
    members.forEach(member -> staff.set("sre", member, true));
    List<String> typists = List.of(BOB, members.get(0), members.get(1), members.get(2));
    List<Story.Told> told = typists.stream().map(_ -> new Story.Told()).toList();
    List<OpenConversation> pads = new ArrayList<>();
    typists.forEach(one -> pads.add(federation.user(one).open(PAD, told.get(pads.size()))));
    federation.linkDown(B);
    for (int i = 0; i < pads.size(); i++) {
      OpenConversation pad = pads.get(i);
      type(pad, "<" + i + ">");
      federation.await("it is held", () -> pad.saveState() == SaveState.HELD);
    }

    save(new Op.RemoveParticipant(BOB));
    staff.set("sre", members.get(0), false);
    save(Controls.ban(members.get(1), true));
    federation.runFor(ofMinutes(2)); // The link gives up what it had on its way.
    federation.heal(B);
    federation.runFor(ofSeconds(60));

    assertThat(text(alice)).isEqualTo("><3>");
    for (int i = 0; i < 3; i++) {
      assertThat(told.get(i).refusals).containsExactly(Refusal.NOT_PARTICIPANT);
      assertThat(told.get(i).refusedText).hasToString("<" + i + ">");
      assertThat(told.get(i).closings).containsExactly(Closed.Cause.REMOVED);
    }
  }

  @Test
  void aGroupsOwnDomainSaysWhoMayAddIt() {
    Staff staff = new Staff(federation, B);
    String dan = staff.hire("dan");
    String all = Group.all(B);
    List<InboxNews> news = watch(dan);
    give(all, Role.EDITOR);

    assertThat(read(dan)).isEqualTo(NOT_FOUND);
    assertThat(answer(post(dan, "spam", "no"))).isEqualTo(NOT_FOUND);
    assertThat(ids(dan, false)).isEmpty();
    assertThat(news).isEmpty();
    assertThat(absent()).containsEntry(all, Standing.UNKNOWN);

    assertThat(answer(add(BOB, all))).isEqualTo("ok");
    federation.runFor(ofSeconds(3));
    assertThat(ids(dan, false)).containsExactly(PAD);
    assertThat(news).isNotEmpty();
    assertThat(absent()).isEmpty();

    assertThat(answer(add(BOB, Group.all(A)))).isEqualTo(Refusal.FORBIDDEN);
    assertThat(answer(add(ANN, Group.named("none", A)))).isEqualTo(Refusal.UNKNOWN_ACCOUNT);
    var _ = federation.domain(B).call(root -> new BlockList(root, dan).add(BOB, 0));
    assertThat(ids(dan, false)).isEmpty();
  }

  @Test
  void oneWhoTakesOverIsHeldToTheInvitersInThatVeryChange() {
    save(new Op.SetParticipant(BOB, Role.READER));
    save(new Op.RemoveParticipant(ANN));
    var _ = federation.domain(A).call(root -> root.accounts().disable("alice"));
    federation.runFor(ofSeconds(10));
    Op takeOver = new Op.SetParticipant(BOB, Role.OWNER);
    var both =
        new Change.Plain(List.of(takeOver, new Op.SetParticipant(Group.all(A), Role.READER)));

    assertThat(answer(write(BOB, "both").apply(PAD, both))).isEqualTo(Refusal.FORBIDDEN);
    assertThat(answer(write(BOB, "one").apply(PAD, new Change.Plain(List.of(takeOver)))))
        .isEqualTo("ok");
  }

  @Test
  void newsOfAGroupsConversationsReachesNobodyWhomItHasNotAdmitted() {
    Staff staff = new Staff(federation, A);
    String dan = staff.hire("dan");
    give(staff.publish("sre", A), Role.READER);
    var _ = federation.domain(A).call(root -> new PublishedGroups(root).withdraw("sre"));
    List<InboxNews> news = watch(dan);

    staff.set("sre", dan, true);
    federation.runFor(ofSeconds(3));

    assertThat(news).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {A, B})
  void deletingAGroupInTheDirectoryEndsItsMembersAccess(String domain) {
    Staff staff = new Staff(federation, domain);
    String dan = staff.hire("dan");
    give(staff.publish("sre", A), Role.READER);
    staff.set("sre", dan, true);
    Story.Told told = new Story.Told();
    var _ = federation.user(dan).open(PAD, told);

    assertThat(federation.domain(domain).<Boolean>call(root -> new Groups(root).remove("g-sre")))
        .isTrue();

    assertThat(read(dan)).isEqualTo(NOT_FOUND);
    federation.await("he is shut out", () -> told.closings.contains(Closed.Cause.REMOVED));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void anOpenConversationIsInTheInboxesOfThoseWhoJoin(int secondsToBeIndexed) {
    String dan = new Staff(federation, A).hire("dan");
    List<InboxNews> news = watch(dan);
    Attentions choices = new Attentions(nodeOf(dan).domain(), dan, PAD);
    assertThat(answer(choices.join(true))).isEqualTo(NOT_FOUND);
    give(Group.open(A), Role.READER);
    federation.runFor(ofSeconds(secondsToBeIndexed));
    assertThat(ids(dan, true)).containsExactly(PAD);
    assertThat(ids(dan, false)).isEmpty();
    assertThat(ids(BOB, true)).isEmpty();
    assertThat(news).isEmpty();

    await(choices.join(true));
    assertThat(list(dan, false)).singleElement().matches(one -> one.attention().joined());
    federation.runFor(ofSeconds(2));
    news.clear();
    type(alice, "more");
    federation.runFor(ofSeconds(2));
    assertThat(news).anyMatch(InboxNews::getChanged);

    await(choices.join(false));
    assertThat(ids(dan, false)).isEmpty();
    assertThat(ids(dan, true)).containsExactly(PAD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingAfterABanOrARemovalReachesAMemberWhoResumes(boolean bans) {
    String dan = new Staff(federation, A).hire("dan");
    give(Group.all(A), Role.READER);
    Story.Told told = new Story.Told();
    User user = federation.user(dan);
    OpenConversation dans = user.open(PAD, told);
    user.client().disconnect();
    federation.runFor(ofSeconds(1));
    user.client().connect();
    federation.runFor(ofSeconds(5));

    save(bans ? Controls.ban(dan, true) : new Op.RemoveParticipant(Group.all(A)));
    type(alice, "secret");
    federation.runFor(ofSeconds(3));

    assertThat(told.closings).containsExactly(Closed.Cause.REMOVED);
    assertThat(text(dans)).isEqualTo(">");
    assertThat(read(dan)).isEqualTo(NOT_FOUND);
  }

  @Test
  void membersCannotReadWhatWasDeletedBeforeTheirGroupCame() {
    String dan = new Staff(federation, A).hire("dan");
    alice.edit(editor -> editor.delete(FIRST_MESSAGE, 0, 1));
    federation.runFor(ofSeconds(1));
    give(Group.all(A), Role.READER);

    assertThat(await(reads(dan).history(PAD)).from()).isEqualTo(alice.version() - 1);
    assertThat(answer(reads(dan).changes(PAD, 0, 10))).isEqualTo("history_hidden");
    assertThat(answer(reads(ANN).changes(PAD, 0, 10))).isEqualTo("ok");
  }

  @Test
  void aMemberIsAlertedByNameAndByAnOwnersMentionOfEveryone() {
    String dan = new Staff(federation, A).hire("dan");
    give(Group.all(A), Role.READER);

    mention(ANN, Mentions.EVERYONE, 2);
    assertThat(list(dan, false).getFirst().attention().mention()).isNull();
    mention(ALICE, Mentions.EVERYONE, 3);
    assertThat(list(dan, false).getFirst().attention().mention()).matches(it -> it.everyone());
    mention(ANN, dan, 4);
    assertThat(list(dan, false).getFirst().attention().mention())
        .matches(it -> it.by().equals(ANN));
  }

  @ParameterizedTest
  @ValueSource(strings = {A, B})
  void aRestoreSuspendsTheDirectorysGroupsSinceItBringsBackLeavers(String domain) {
    Staff staff = new Staff(federation, domain);
    String dan = staff.hire("dan");
    give(staff.publish("sre", A), Role.READER);
    staff.set("sre", dan, true);
    ByteString backup = backUp(domain);

    federation.domain(domain).restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofSeconds(60));
    assertThat(read(dan)).isEqualTo(NOT_FOUND);

    var _ = staff.publish("sre", A);
    assertThat(read(dan)).isEqualTo("ok");
    var _ = federation.domain(domain).call(root -> new PublishedGroups(root).withdraw("sre"));
    assertThat(read(dan)).isEqualTo(NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(strings = {A, B})
  void whatAMemberHadSavedStaysSavedIfARestoreLosesTheMembership(String domain) {
    Staff staff = new Staff(federation, domain);
    String dan = staff.hire("dan");
    give(staff.publish("sre", A), Role.EDITOR);
    ByteString backup = backUp(domain);
    staff.set("sre", dan, true);
    User user = federation.user(dan);
    OpenConversation dans = user.open(PAD);
    type(dans, "mine");
    List<Unsaved> sent = user.client().unsaved();
    var posted = await(post(dan, "key", "hello"));
    federation.runFor(ofSeconds(3));
    federation.domain(domain).restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofSeconds(60));

    Story.Told told = new Story.Told();
    user.client().resend(sent.getFirst(), told);
    federation.await("it is answered", () -> told.saved + told.refusals.size() > 0);

    assertThat(told.refusals).isEmpty();
    assertThat(answer(post(dan, "key", "hello"))).isEqualTo(NOT_FOUND);
    staff.set("sre", dan, true);
    var _ = staff.publish("sre", A);
    assertThat(await(post(dan, "key", "hello"))).isEqualTo(posted);
  }

  @ParameterizedTest
  @ValueSource(strings = {A, B})
  void aMentionByNameJoinsAMemberOfAnOpenConversation(String domain) {
    Staff staff = new Staff(federation, domain);
    String dan = staff.hire("dan");
    String eve = staff.hire("eve");
    give(staff.publish(Group.OPEN, A), Role.CONTRIBUTOR);
    var _ = federation.domain(domain).call(root -> new BlockList(root, eve).add(ANN, 0));

    mention(ANN, dan, 7);
    mention(ANN, eve, 8);
    mention(ALICE, Mentions.EVERYONE, 9);
    federation.runFor(ofSeconds(3));

    assertThat(ids(dan, false)).containsExactly(PAD);
    assertThat(ids(eve, false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {A, B})
  void noNewsNamesWhatABlockedPersonHasAddedOnesGroupTo(String domain) {
    Staff staff = new Staff(federation, domain);
    String dan = staff.hire("dan");
    String eve = staff.hire("eve");
    String group = staff.publish("sre", A);
    staff.set("sre", dan, true);
    for (String one : List.of(dan, eve)) {
      var _ = federation.domain(domain).call(root -> new BlockList(root, one).add(ALICE, 0));
    }
    List<InboxNews> dans = watch(dan);
    List<InboxNews> eves = watch(eve);

    give(group, Role.EDITOR);
    mention(ALICE, Mentions.EVERYONE, 7);
    staff.set("sre", eve, true);
    federation.runFor(ofSeconds(3));
    save(new Op.RemoveParticipant(group));
    federation.runFor(ofSeconds(3));

    assertThat(dans).isEmpty();
    assertThat(eves).isEmpty();
  }

  @Test
  void aGroupThatItsDomainHasNotLetInGivesNobodyARole() {
    give(Group.all(B), Role.EDITOR);
    assertThat(absent()).containsEntry(Group.all(B), Standing.UNKNOWN);
    save(new Op.RemoveParticipant(BOB));
    federation.runFor(ofSeconds(3));

    RawClient device = new RawClient(federation, BOB);
    var writer = new WriterId(BOB, 1);
    device.submit(
        PAD,
        Delta.of(writer, 1, 0, Conversation.firstHash(PAD), ByteString.EMPTY, say(7, "intruder")));
    federation.runFor(ofSeconds(5));

    assertThat(device.received(ServerMessage::hasRefused))
        .extracting(message -> message.getRefused().getCode())
        .containsExactly(Refusal.NOT_PARTICIPANT);
  }

  @Test
  void onlyAnOwnerAddsSomeoneWhoIsBanned() {
    String dan = new Staff(federation, A).hire("dan");
    give(Group.all(A), Role.EDITOR);
    save(Controls.ban(dan, true));

    assertThat(answer(add(ANN, dan))).isEqualTo(Refusal.FORBIDDEN);
    assertThat(read(dan)).isEqualTo(NOT_FOUND);
    assertThat(answer(add(ALICE, dan))).isEqualTo("ok");
    assertThat(read(dan)).isEqualTo("ok");
  }

  private void give(String group, Role role) {
    save(new Op.SetParticipant(group, role));
    federation.runFor(ofSeconds(3));
  }

  private CompletableFuture<?> add(String inviter, String group) {
    var change = new Change.Plain(List.of(new Op.SetParticipant(group, Role.READER)));
    return write(inviter, group).apply(PAD, change);
  }

  private void mention(String author, String whom, long message) {
    var spans = List.of(new Span("@you", Attributes.of(Mentions.KEY, whom)));
    var change = new Change.Plain(Change.post(message, 0, spans));
    assertThat(answer(write(author, "m" + message).apply(PAD, change))).isEqualTo("ok");
  }

  private Map<String, Standing> absent() {
    return await(reads(ALICE).document(PAD, document -> Map.copyOf(document.absent())));
  }

  private String read(String address) {
    return answer(reads(address).document(PAD, _ -> true));
  }

  private List<String> ids(String address, boolean open) {
    return list(address, open).stream().map(Summary::id).toList();
  }

  private List<Summary> list(String address, boolean open) {
    Filter filter = new Filter(false, false, true, true, open);
    InboxQuery query = new InboxQuery("", null, filter, "", 50, () -> false);
    return await(new Inbox(nodeOf(address).domain(), address).list(query)).conversations();
  }

  private List<InboxNews> watch(String address) {
    List<InboxNews> heard = new ArrayList<>();
    var listener =
        new ClientListener() {
          @Override
          public void inboxNews(InboxNews news) {
            heard.add(news);
          }
        };
    Client page = federation.user(address, 1, listener).client();
    page.disconnect();
    page.watchInboxNews();
    page.connect();
    federation.runFor(ofSeconds(3));
    heard.clear();
    return heard;
  }
}
