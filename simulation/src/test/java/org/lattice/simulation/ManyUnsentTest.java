package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.document.Role;
import org.lattice.domain.lead.PeerStatus;
import org.lattice.replication.ReplicaSettings;

/**
 * Feeds that fill in step grow their tables in the same turn of the loop, which once stalled a
 * leader for a second. So the more peers a host has, the less it remembers for each.
 */
class ManyUnsentTest {
  private static final int PEERS = 64;
  private static final int SHARE = (1 << 18) / PEERS;
  private static final int CONVERSATIONS = 6000;
  private static final String SLOW = "d1.test";

  private final List<String> names =
      IntStream.rangeClosed(0, PEERS).mapToObj(d -> "d" + d + ".test").toList();
  private final Federation federation =
      Federation.of(
          1,
          new Federation.Options(
              settings -> settings,
              node -> new ReplicaSettings(node, 3, 128 << 10, 1 << 20, 1L << 30, 512 << 10, false)),
          names);
  private final User alice = federation.user("alice@d0.test");

  @Test
  void aFeedKeepsToItsShareAndItsPeerStillGetsEverything() {
    var _ = alice.create("all", ">", names.stream().skip(1).map(name -> "bob@" + name).toList());
    federation.runFor(ofSeconds(5));

    // The host soon runs out of credit, and has not yet given up on the connection.
    federation.relay().intercept(parcel -> !parcel.from().equals(SLOW));
    int most = 0;
    for (int first = 0; first < CONVERSATIONS; first += 100) {
      List<OpenConversation> batch =
          IntStream.range(first, first + 100).mapToObj(this::startWithSlowPeer).toList();
      federation.await("they are saved", () -> batch.getLast().version() > 0);
      batch.forEach(OpenConversation::close);
      most = Math.max(most, slowPeer().unsent());
    }
    assertThat(most).isEqualTo(SHARE);

    federation.relay().intercept(_ -> true);
    for (int seconds = 0; seconds < 30 && !slowPeer().settled(); seconds++) {
      federation.runFor(ofSeconds(1));
    }
    var last = federation.domain(SLOW).call(d -> d.inspector().head(id(CONVERSATIONS - 1)));
    assertThat(slowPeer().settled()).isTrue();
    assertThat(last.version()).isEqualTo(1);
  }

  private OpenConversation startWithSlowPeer(int number) {
    return alice
        .client()
        .create(
            id(number),
            new ConversationListener() {},
            edit -> edit.setParticipant("bob@" + SLOW, Role.EDITOR));
  }

  private static String id(int number) {
    return "d0.test/pad" + number;
  }

  private PeerStatus slowPeer() {
    return federation.domain("d0.test").leader().domain().inspector().status().peers().stream()
        .filter(peer -> peer.domain().equals(SLOW))
        .findAny()
        .orElseThrow();
  }
}
