package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.platform.Rank;
import org.lattice.protocol.testing.ScriptedHistory;

/** An honest host's history has a hole too, if the follower had no room for a part of it. */
class HoleBehindBulkTest extends HostileStory {
  /** A turn for each of them takes the simulated loop 15 s. */
  private static final int OTHER_JOBS = 300_000;

  private boolean starved = true;

  @Test
  void aHoleInAnOpenConversationIsFilledWhileBulkWaits() {
    ScriptedHistory pad = evesPad("pad");
    evil.publish(B, pad, 0);
    OpenConversation bob = user(BOB, B, true).open(pad.id());
    pause(5);
    for (int i = 0; i < OTHER_JOBS; i++) {
      federation.domain(B).leader().process().work(Rank.OWED, () -> starved);
    }
    evil.link(B).sendEmptyBulk();

    pad.type(EVE, "a").type(EVE, "b");
    evil.publish(B, pad, pad.version() - 1);
    pause(2);

    assertThat(bob.version()).isEqualTo(pad.version());
    starved = false;
  }
}
