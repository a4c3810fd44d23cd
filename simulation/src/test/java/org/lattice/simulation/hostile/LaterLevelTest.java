package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Standing;
import org.lattice.document.WriterId;
import org.lattice.domain.setup.Settings;
import org.lattice.protocol.testing.ScriptedHistory;

/** No upgrade is finished, so a sibling may run a release that stops at a log entry with this. */
class LaterLevelTest extends HostileStory {
  private static final String SERVER = Names.serverOf(EVIL);
  private static final List<Op> UNREADABLE = List.of(new Op.SetStanding(BOB, Standing.OUTDATED));

  @Override
  Settings adjust(Settings settings) {
    return settings.withFirstFormat(5);
  }

  @Test
  void aFollowerLogsNoHistoryOfALaterLevel() {
    ScriptedHistory pad = evesPad("pad");
    pad.order(
        pad.draft(
            SERVER,
            pad.version(),
            List.of(new Op.SetAttribute("rules-wanted", ""), new Op.SetAttribute("rules", "2"))));
    pad.order(pad.draft(SERVER, pad.version(), UNREADABLE));
    evil.publish(B, pad, 0);

    awaitBlame(B, EVIL, "later rule level");
    assertThat(head(B, pad.id()).version()).isLessThan(pad.version());
  }

  @Test
  void aHostLogsNoDeltaOfALaterLevel() {
    String id = user(ALICE, 0).create("pad", ">", List.of()).id();
    Delta delta =
        Delta.of(
            new WriterId(SERVER, 1),
            1,
            0,
            Conversation.firstHash(id),
            ByteString.EMPTY,
            UNREADABLE);

    evil.submit(id, List.of(delta));

    awaitBlame(A, EVIL, "later rule level");
  }
}
