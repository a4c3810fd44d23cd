package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;
import static org.lattice.simulation.User.type;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;
import org.lattice.document.Attachment;
import org.lattice.document.Attributes;
import org.lattice.document.Role;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.program.RefusedTexts;
import org.lattice.domain.proto.GatherProto.Told;

class InboxTest extends Story {
  private final User alicesClient = federation.user(ALICE);
  private final OpenConversation alice = startPad(BOB, "bea@b.test");

  @Test
  void pagesRunByRecencyFollowChangesAndSurviveARestart() {
    List<String> expected = new ArrayList<>(List.of(PAD));
    for (int i = 0; i < 300; i++) {
      expected.addFirst(A + "/n" + i);
      alicesClient
          .client()
          .create(A + "/n" + i, new Told(), e -> e.setParticipant(BOB, Role.READER));
      federation.runFor(ofMillis(10));
    }
    assertThat(ids("")).isEqualTo(expected);

    type(alice, "news");
    expected.addFirst(expected.removeLast());
    assertThat(ids("")).isEqualTo(expected);

    powerCycle(B, ofSeconds(1));
    assertThat(ids("")).isEqualTo(expected);

    alice.edit(edit -> edit.removeParticipant(BOB));
    assertThat(ids("")).isEqualTo(expected.subList(1, expected.size()));
  }

  @Test
  void unreadCountsMessagesThatOthersTypedIn() {
    OpenConversation bob = federation.user(BOB).open(PAD);
    markRead(1);
    type(bob, " mine");
    assertThat(first("").unread()).isZero();

    "many keystrokes".chars().forEach(key -> type(alice, Character.toString(key)));
    alice.edit(edit -> edit.addMessage(2, 0).insert(2, 0, "oops"));
    alice.endDelta();
    alice.edit(edit -> edit.addMessage(3, 0).insert(3, 0, "\nthe  latest\n"));
    assertThat(first("").unread()).isEqualTo(3);
    assertThat(first("").snippet()).isEqualTo("the latest");

    alice.edit(edit -> edit.deleteMessage(2));
    assertThat(first("").unread()).isEqualTo(2);

    markRead(alice.version());
    markRead(1);
    assertThat(first("").unread()).isZero();
  }

  @Test
  void searchFindsTheNamesOfPresentFiles() {
    alice.edit(edit -> edit.addMessage(2, 0).insert(2, 0, "see"));
    for (String name : List.of("Plan Über.txt", "invoice-4711.pdf")) {
      var file = Attributes.of(new Attachment("a".repeat(64), name, 1, "text/plain").attributes());
      alice.edit(edit -> edit.insert(2, 3, Attachment.ITEM, file));
    }
    assertThat(first("invoice").snippet()).isEqualTo("see invoice-4711.pdf Plan Über.txt");

    awaitIndex();
    assertThat(first("4711.pdf uber").match()).isEqualTo(2);
    assertThat(ids("seeinvoice")).isEmpty();

    alice.edit(edit -> edit.delete(2, 3, 1));
    assertThat(ids("invoice")).isEmpty();
  }

  @Test
  void searchNeedsEveryWordAndSeesOnlyTodaysText() {
    alicesClient.create("theirs", "Postgres secret", List.of("bea@b.test"));
    alice.edit(
        edit ->
            edit.setAttribute("title", "Übung")
                .insert(FIRST_MESSAGE, 1, "and so on ".repeat(20) + "PostgreSQL failed"));

    assertThat(ids("postgres ÜBUNG bea@")).containsExactly(PAD);
    assertThat(first("postgres").snippet()).isEqualTo("…on and so on and so on PostgreSQL failed");
    assertThat(ids("postgres secret")).isEmpty();
    awaitIndex();
    assertThat(ids("postgres ÜBUNG bea@ so")).containsExactly(PAD);

    alice.edit(edit -> edit.delete(FIRST_MESSAGE, 201, 10).insert(FIRST_MESSAGE, 201, "secret"));
    assertThat(ids("postgres")).isEmpty();
    assertThat(ids("secret")).containsExactly(PAD);
  }

  @Test
  void wordsInQuotationMarksAreFoundAsAPhrase() {
    alicesClient.create("apart", "over and over they fail", List.of(BOB));
    alice.edit(
        edit -> edit.insert(FIRST_MESSAGE, 1, "fail, " + "so ".repeat(20) + "Fail \nover 5\""));

    awaitIndex();
    assertThat(ids("fail over")).hasSize(2);
    for (String query : List.of("\"fail over\"", "so “FAIL  över”", "„fail ov", "5\"")) {
      assertThat(ids(query)).as(query).containsExactly(PAD);
    }
    assertThat(first("\"fail over\"").snippet()).startsWith("…").endsWith("so Fail over 5\"");
    assertThat(ids("\"over fail\"")).isEmpty();
    assertThat(ids("\"\"")).isEmpty();
  }

  @Test
  void aWordIsFoundWhereverALongMessageIsCut() {
    String filler = ".".repeat(39_995);
    alice.edit(edit -> edit.addMessage(2, 0).insert(2, 0, filler + "straddling" + filler + "last"));

    assertThat(ids("straddling")).containsExactly(PAD);
    awaitIndex();
    assertThat(ids("absent")).isEmpty();
    assertThat(ids("straddling")).containsExactly(PAD);
    assertThat(ids("last")).containsExactly(PAD);
  }

  @Test
  void privateRepliesAreListedOnlyForThoseInThem() {
    for (String name : List.of("ours", "theirs", "moved")) {
      OpenConversation reply =
          alicesClient.create(name, "psst", List.of(name.equals("theirs") ? "bea@b.test" : BOB));
      reply.edit(edit -> edit.setAttribute("parent", PAD + "#1"));
      reply.endDelta();
      if (name.equals("moved")) {
        reply.edit(edit -> edit.setAttribute("parent", PAD + "2#1"));
      }
    }

    assertThat(list(new InboxQuery("", PAD, "", 10)).conversations())
        .extracting(Summary::id)
        .containsExactly("a.test/ours");
  }

  @Test
  void aWatcherHearsOnceASecondOfItsOwnConversations() {
    List<String> heard = new ArrayList<>();
    ClientListener listener =
        new ClientListener() {
          @Override
          public void inboxChanged(String conversation) {
            heard.add(conversation);
          }
        };
    converge();
    User watcher = federation.user(BOB, 1, listener);
    watcher.client().watchInbox();
    OpenConversation open = watcher.open(PAD);
    alicesClient.create("theirs", "x", List.of("bea@b.test"));
    for (int i = 0; i < 100; i++) {
      type(alice, "x");
      federation.runFor(ofMillis(30));
    }
    federation.runFor(ofSeconds(3));
    assertThat(heard).containsOnly(PAD).hasSizeBetween(3, 5);
    open.close();

    for (Runnable news :
        List.<Runnable>of(() -> markRead(5), () -> alice.edit(e -> e.removeParticipant(BOB)))) {
      heard.clear();
      news.run();
      federation.runFor(ofSeconds(3));
      assertThat(heard).containsExactly(PAD);
    }
  }

  @Test
  void aWritersRefusedKeystrokesComeBackAsOneText() {
    OpenConversation bob = federation.user(BOB).open(PAD);
    federation.linkDown(A);
    alice.edit(edit -> edit.setParticipant(BOB, Role.READER));
    String typed = "0123456789".repeat(120);
    typed.chars().forEach(key -> type(bob, Character.toString(key)));
    federation.runFor(ofSeconds(2));
    federation.heal(A);
    converge();

    assertThat(refused()).extracting(RefusedTexts.Text::text).containsExactly(typed);

    String id = refused().getFirst().id();
    federation.domain(B).call(domain -> new RefusedTexts(domain, BOB).discard(id));
    assertThat(refused()).isEmpty();
  }

  private List<RefusedTexts.Text> refused() {
    return federation.domain(B).call(domain -> new RefusedTexts(domain, BOB).list()).texts();
  }

  private void awaitIndex() {
    federation.runFor(ofSeconds(60));
  }

  private void markRead(long version) {
    federation.domain(B).call(domain -> new Inbox(domain, BOB).markRead(PAD, version));
  }

  private Summary first(String words) {
    return list(new InboxQuery(words, null, "", 1)).conversations().getFirst();
  }

  private List<String> ids(String words) {
    List<String> ids = new ArrayList<>();
    for (String after = ""; after != null; ) {
      InboxPage page = list(new InboxQuery(words, null, after, 70));
      page.conversations().forEach(summary -> ids.add(summary.id()));
      after = page.next();
    }
    return ids;
  }

  private InboxPage list(InboxQuery query) {
    federation.runFor(ofSeconds(3)); // What nobody has open is gathered for 2 s.
    return federation.domain(B).call(domain -> new Inbox(domain, BOB).list(query));
  }
}
