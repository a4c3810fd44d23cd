package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.budget.InvitationCounts.MOST_FOR_ONE;
import static org.lattice.domain.budget.InvitationCounts.MOST_IN_ALL;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.document.Attributes;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Span;
import org.lattice.domain.program.Change;
import org.lattice.node.api.Program.Answer;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Alice's domain has three shards. She shares a conversation with Bob, who has not written yet. */
class InvitingStrangersTest extends ApiFixture {
  private static final String CODE = "too_many_invitations";

  @BeforeAll
  static void split() throws Exception {
    splitTwice(a);
  }

  @BeforeEach
  void makeTokensOfTheirOwn() throws Exception {
    alice = alice.bearing(alice.steadily("POST tokens", "{'label':'own'}").ok().at("/token"));
    bob = bob.bearing(bob.steadily("POST tokens", "{'label':'own'}").ok().at("/token"));
  }

  @Test
  void aFloodStopsWithItsTextKeptUntilTheStrangerWrites() throws Exception {
    useUpInvitationsToBob();

    Answer refused = create("one more");
    assertThat(refused.status()).isEqualTo(422);
    assertThat(refused.at("/error")).isEqualTo(CODE);
    assertThat(refused.at("/message")).contains(bob.address());
    assertThat(alice.steadily("GET refused", "").all("text")).containsExactly("one more");
    assertThat(create("1").status()).as("a repeat of a saved one").isEqualTo(201);
    alice.steadily("PUT " + pad + "/participants/other@b.test", "{'role':'editor'}").ok();

    bob.steadily("POST " + pad + "/messages?wait=60", "{'text':'Hello'}").ok();
    for (int i = 0; i <= MOST_FOR_ONE; i++) {
      create("welcome " + i).ok();
    }
    assertThat(create("one more").at("/error")).as("a repeat of the refused one").isEqualTo(CODE);
  }

  @Test
  void leavingIsNoAnswerAndTheOperatorCanExempt() throws Exception {
    String guest = pad + "/participants/" + bob.address();
    useUpInvitationsToBob();
    bob.steadily("DELETE " + guest + "?wait=60", "").ok();
    assertThat(alice.steadily("PUT " + guest, "{'role':'editor'}").at("/error")).isEqualTo(CODE);

    exempt(true);
    alice.steadily("PUT " + guest, "{'role':'editor'}").ok();
    exempt(false);
    assertThat(create("one more").at("/error")).isEqualTo(CODE);
  }

  @Test
  void atTheLimitOneCanStillLowerARoleAndHandAConversationBack() throws Exception {
    useUpInvitationsToBob();
    String guest = pad + "/participants/" + bob.address();
    alice.steadily("PUT " + guest, "{'role':'reader'}").ok();
    assertThat(alice.steadily("PUT " + guest, "{'role':'editor'}").at("/error")).isEqualTo(CODE);

    String gift =
        "{'title':'Yours','participants':[{'address':'%s','role':'owner'},{'address':'%s','role':'editor'}]}"
            .formatted(alice.address(), bob.address());
    String unwanted =
        "conversations/" + bob.steadily("POST conversations", gift).ok().at("/conversation");
    alice.await(unwanted, 1);
    alice.steadily("DELETE " + unwanted + "/participants/" + alice.address() + "?wait=60", "").ok();
  }

  @Test
  void aSocketAtAFollowerIsLimitedTooAndLosesNoTyping() throws Exception {
    List<Op> crowd =
        IntStream.rangeClosed(0, MOST_IN_ALL)
            .<Op>mapToObj(i -> new Op.SetParticipant(i + "@c.test", Role.READER))
            .toList();
    ServerMessage last;
    do {
      try (RawSocket socket = new RawSocket(bob)) {
        socket.submit(id, 1, List.of(post(1, "before"), crowd, post(2, "after")));
        last =
            socket.next(it -> it.hasRefused() || it.hasDeferred() || it.getSaved().getNumber() > 1);
      }
    } while (last.hasGoodbye() || last.hasDeferred());

    assertThat(last.getRefused().getCode()).isEqualTo(CODE);
    assertThat(last.getRefused().getNumber()).isEqualTo(2);
    assertThat(bob.steadily("GET refused", "").all("text")).containsExactly("after");
    Answer read = alice.steadily("GET " + pad, "");
    assertThat(read.all("text")).contains("before").doesNotContain("after");
    assertThat(read.all("address")).hasSize(2);
  }

  private void useUpInvitationsToBob() throws Exception {
    for (int i = 0; i < MOST_FOR_ONE; i++) {
      create(Integer.toString(i)).ok();
    }
  }

  /** The text is its key too. */
  private Answer create(String text) throws Exception {
    return alice.steadily(
        text,
        "POST conversations",
        "{'text':'%s','participants':[{'address':'%s','role':'editor'}]}"
            .formatted(text, bob.address()));
  }

  private void exempt(boolean exempt) throws Exception {
    var _ = a.nodes().getFirst().awaitAnswer(() -> alice.exempt(a, exempt));
  }

  private static List<Op> post(long message, String text) {
    return Change.post(message, 0, List.of(new Span(text, Attributes.NONE)));
  }
}
