package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.domain.inbox.Filter;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.program.Inbox;

class RestoredInboxTest extends CallStory {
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
