package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;
import static org.lattice.simulation.User.type;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.HeldTexts;

/** Bob writes while the host is away, and asks another node what his domain holds. */
class HeldTextTest extends CallStory {
  private static final String BEA = "bea@b.test";

  private final OpenConversation bob = federation.user(BOB).open(PAD);

  @BeforeEach
  void loseTheHost() {
    federation.account(BEA);
    save(new Op.SetParticipant(BEA, Role.OWNER));
    federation.runFor(ofSeconds(3));
    federation.linkDown(A);
  }

  @Test
  void itIsListedForItsAuthorAloneUntilItIsSaved() {
    "wordz".chars().forEach(key -> type(bob, Character.toString(key)));
    bob.edit(edit -> edit.delete(FIRST_MESSAGE, 5, 1));
    federation.runFor(ofSeconds(2));

    assertThat(texts(BOB)).containsExactly("word");
    assertThat(texts(BEA)).isEmpty();

    federation.domain(B).nodes().forEach(SimulatedNode::losePower);
    federation.domain(B).nodes().forEach(SimulatedNode::restart);
    federation.runFor(ofSeconds(10));
    assertThat(texts(BOB)).containsExactly("word");

    federation.heal(A);
    federation.runFor(ofSeconds(30));
    assertThat(texts(BOB)).isEmpty();
  }

  @Test
  void aChangeWithoutTextIsListedButADepartureIsNot() {
    var _ = write(BEA, "role").apply(PAD, change(new Op.SetParticipant(ANN, Role.READER)));
    type(bob, "last words");
    federation.runFor(ofSeconds(2));
    var _ = write(BOB, "leave").apply(PAD, change(new Op.RemoveParticipant(BOB)));
    federation.runFor(ofSeconds(2));

    assertThat(texts(BEA)).containsExactly("");
    assertThat(texts(BOB)).containsExactly("last words");
  }

  @Test
  void pagesGiveEachOfManyWritesOnce() {
    List<String> posts = IntStream.range(0, 450).mapToObj(i -> "post " + i).toList();
    for (String text : posts) {
      var _ = post(BOB, text, text);
    }
    federation.runFor(ofSeconds(5));

    assertThat(page(BOB, "").texts()).hasSize(200);
    assertThat(texts(BOB)).containsExactlyInAnyOrderElementsOf(posts);
  }

  @Test
  void aTextOfMoreThanAPageComesInParts() {
    StringBuilder all = new StringBuilder();
    for (int i = 0; i < 24; i++) {
      long message = 100L + i;
      String text = Character.toString('a' + i).repeat(200_000);
      all.append(text);
      bob.edit(edit -> edit.addMessage(message, 0).insert(message, 0, text));
      bob.endDelta();
    }
    federation.runFor(ofSeconds(40));

    List<String> parts = texts(BOB);

    assertThat(parts).hasSize(2);
    assertThat(String.join("", parts).replace("\n", "").contentEquals(all)).isTrue();
  }

  @Test
  void theAuthorsOtherDevicesHearOfIt() {
    List<String> heard = new ArrayList<>();
    for (String address : List.of(BOB, BEA)) {
      ClientListener listener =
          new ClientListener() {
            @Override
            public void inboxChanged(String conversation) {
              heard.add(address + " " + conversation);
            }
          };
      federation.user(address, 1, listener).client().watchInbox();
    }
    federation.runFor(ofSeconds(3));

    type(bob, "x");
    federation.runFor(ofSeconds(3));

    assertThat(heard).containsExactly(BOB + " " + PAD);
  }

  private static Change change(Op op) {
    return new Change.Plain(List.of(op));
  }

  private List<String> texts(String address) {
    List<String> texts = new ArrayList<>();
    for (String after = ""; after != null; ) {
      HeldTexts.Page page = page(address, after);
      page.texts().forEach(text -> texts.add(text.text()));
      after = page.next();
    }
    return texts;
  }

  private HeldTexts.Page page(String address, String after) {
    return await(new HeldTexts(nodeOf(address).domain(), address).list(after));
  }
}
