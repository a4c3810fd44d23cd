package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.domain.program.People;
import org.lattice.relay.fault.Parcel;

class BlockedDomainTest extends Story {
  @Test
  void itsAddressesAreCalledUndelivered() {
    federation.trust().block(A, B);

    People.Status status = federation.domain(A).call(root -> People.lookUp(root, BOB));

    assertThat(status).isEqualTo(People.Status.UNDELIVERED);
  }

  @Test
  void anUnknownDomainsAreNotCalledSoBeforeTheDirectoryIsRead() {
    federation.trust().forgetDirectory(A);

    People.Status before = federation.domain(A).call(root -> People.lookUp(root, BOB));
    federation.trust().readDirectory(A);
    People.Status unlisted = federation.domain(A).call(root -> People.lookUp(root, "x@x.test"));

    assertThat(before).isEqualTo(People.Status.ELSEWHERE);
    assertThat(unlisted).isEqualTo(People.Status.UNDELIVERED);
  }

  @Test
  void itIsSentNothingUntilItIsUnblocked() {
    OpenConversation alice = startPad(BOB);
    OpenConversation bob = federation.user(BOB).open(PAD);
    federation.trust().block(A, B);
    federation.runFor(ofSeconds(1));
    List<Parcel> sent = new ArrayList<>();
    federation.relay().intercept(sent::add);
    type(alice, "hi");
    federation.runFor(ofMinutes(1));
    federation.relay().reconnect(A);
    federation.runFor(ofSeconds(1));
    assertThat(sent).isNotEmpty().noneMatch(parcel -> parcel.from().equals(A));

    federation.trust().unblock(A, B);
    awaitText(bob, ">hi");
    assertThat(federation.domain(A).leader().domain().inspector().status().peers())
        .singleElement()
        .satisfies(peer -> assertThat(peer.lastError()).isEmpty());
  }
}
