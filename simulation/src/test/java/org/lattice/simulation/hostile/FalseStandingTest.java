package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Standing;
import org.lattice.protocol.testing.ScriptedHistory;

class FalseStandingTest extends HostileStory {
  private final ScriptedHistory pad = evesPad("pad");

  @Test
  @ExpectedToFail("followers believe that an owner whose domain never wrote is undelivered")
  void aHostCannotDeposeAnOwnerWhoseDomainHasTheConversation() {
    order(EVE, new Op.SetParticipant(BOB, Role.OWNER));
    order(EVE, new Op.RemoveParticipant(EVE));
    order(Names.serverOf(EVIL), new Op.SetStanding(BOB, Standing.UNDELIVERED));
    order(CAROL, new Op.SetParticipant(CAROL, Role.OWNER));
    evil.publish(B, pad, 0);
    var _ = user(BOB, 0).open(pad.id());
    pause(5);

    Map<String, Role> roles =
        federation
            .domain(B)
            .call(node -> node.inspector().read(pad.id(), it -> Map.copyOf(it.participants())));
    assertThat(roles).doesNotContainEntry(CAROL, Role.OWNER);
  }

  private void order(String author, Op op) {
    pad.order(pad.draft(author, pad.version(), List.of(op)));
  }
}
