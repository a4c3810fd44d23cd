package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.Op;
import org.lattice.domain.inbox.Filter;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.program.Inbox;

class RestoredInboxTest extends CallStory {
  RestoredInboxTest() {
    super("c.test");
  }

  @Test
  void historyThatComesBackKeepsItsOrderInInboxes() {
    ByteString backup = backUp(A);
    for (String name : List.of("c", "a", "e", "b", "d")) {
      var _ = federation.user(ALICE).create(name, ">", List.of(BOB));
      federation.runFor(ofSeconds(5));
    }
    List<String> before = inbox();

    federation.domain(A).restore(backup, 3);
    federation.runFor(ofSeconds(30));

    assertThat(inbox()).hasSize(6).isEqualTo(before);
  }

  @Test
  void soDoesHistoryThatIsBorrowedWhileItsHostIsDown() {
    List<OpenConversation> pads =
        Stream.of("c", "a", "e", "b", "d")
            .map(name -> federation.user("cy@c.test").create(name, ">", List.of(ALICE, BOB)))
            .toList();
    federation.runFor(ofSeconds(5));
    ByteString backup = backUp(A);
    for (OpenConversation pad : pads) {
      type(pad, "x");
      federation.runFor(ofSeconds(5));
    }
    save(new Op.SetAttribute("title", "Latest"));
    federation.runFor(ofSeconds(5));
    List<String> before = inbox();

    federation.domain("c.test").nodes().forEach(SimulatedNode::kill);
    federation.domain(A).restore(backup, 3);
    for (OpenConversation pad : pads) {
      var ledger = ShardStory.services(nodeOf(ALICE), 0).ledger();
      federation.await(
          "it is borrowed", () -> ledger.conversation(pad.id()).version() == pad.version());
    }
    federation.runFor(ofSeconds(30));

    assertThat(inbox()).hasSize(6).isEqualTo(before);
  }

  private List<String> inbox() {
    var query = new InboxQuery("", null, new Filter(false, false, true, true), "", 10, () -> false);
    return federation
        .domain(A)
        .call(domain -> new Inbox(domain, ALICE).list(query))
        .conversations()
        .stream()
        .map(Summary::id)
        .toList();
  }
}
