package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.lead.PeerStatus;
import org.lattice.domain.setup.Settings;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.testing.Forgery;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.relay.fault.Impairment;
import org.lattice.relay.fault.LinkDelays;
import org.lattice.replication.ReplicaSettings;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.User;
import org.lattice.trust.testing.TestFederation;

/**
 * Honest domains and a scripted one. Whatever happens in a story, no client is ever sent {@link
 * Forgery#TEXT}, every node stays up, and an honest conversation carries on.
 */
abstract class HostileStory {
  static final String A = "a.test";
  static final String B = "b.test";
  static final String C = "c.test";
  static final String EVIL = "evil.test";
  static final String ALICE = "alice@a.test";
  static final String BOB = "bob@b.test";
  static final String CAROL = "carol@c.test";
  static final String EVE = "eve@evil.test";

  /** A few round trips, in simulated time. */
  static final Duration PROMPTLY = Duration.ofMillis(600);

  final Federation federation = federation();
  final TestFederation trust = federation.trust();
  final ScriptedDomain evil = new ScriptedDomain(federation, EVIL);

  private final List<ServerMessage> forgeriesShown = new ArrayList<>();
  private final OpenConversation calmAtA = user(ALICE, 0).create("calm", ">", List.of(BOB));
  private final OpenConversation calmAtB = user(BOB, 0).open(calmAtA.id());

  /** Log files are small, since zeroing production's would take most of each test's time. */
  private Federation federation() {
    var options =
        new Federation.Options(
            this::adjust,
            node -> new ReplicaSettings(node, 3, 128 << 10, 1 << 20, 1L << 30, 512 << 10, false));
    Federation federation = new Federation(1, options, List.of(A, B, C));
    LinkDelays delays = LinkDelays.of(List.of(A, B, C, EVIL), (_, _) -> 35);
    var jittery =
        new Impairment(
            delays, 10, new Impairment.Loss(0, 0), 0.01, new Impairment.Reorder(0, 0), 1000);
    federation.relay().change(faults -> faults.impair(jittery));
    return federation;
  }

  /** It is called before a subclass's fields are set. */
  Settings adjust(Settings settings) {
    return settings;
  }

  @BeforeEach
  final void meet() {
    List.of(A, B, C).forEach(evil::meet);
    pause(1);
  }

  @AfterEach
  final void nobodyElseIsHarmed() {
    assertOthersCarryOn();
    assertThat(forgeriesShown).isEmpty();
    federation
        .domains()
        .forEach(domain -> assertThat(domain.nodes()).allMatch(SimulatedNode::isServing));
  }

  /** A keystroke from B is saved on A and comes back, at the usual speed. */
  final void assertOthersCarryOn() {
    long version = calmAtA.version() + 1;
    type(calmAtB, "x");
    federation.await("an honest keystroke is saved", PROMPTLY, () -> calmAtB.version() == version);
    federation.await("and shown", PROMPTLY, () -> text(calmAtA).equals(text(calmAtB)));
  }

  final User user(String address, int node) {
    ByteString forged = ByteString.copyFromUtf8(Forgery.TEXT);
    return federation.user(
        address,
        node,
        new ClientListener() {
          @Override
          public void received(ServerMessage message) {
            if (contains(message.toByteString(), forged)) {
              forgeriesShown.add(message);
            }
          }
        });
  }

  /** A client of the domain's leader, or of a node that does not lead. */
  final User user(String address, String domain, boolean onLeader) {
    int leader = federation.domain(domain).leader().number();
    return user(address, onLeader ? leader : (leader + 1) % 3);
  }

  final ScriptedHistory script(String id) {
    return new ScriptedHistory(id, trust::keyring, evil::wallMillis);
  }

  /** Eve's conversation, at version 2 with the text "hi>". Carol wrote last. */
  final ScriptedHistory evesPad(String name) {
    return script(EVIL + "/" + name).create(EVE, ">", List.of(ALICE, BOB, CAROL)).type(CAROL, "hi");
  }

  final void pause(int seconds) {
    federation.runFor(Duration.ofSeconds(seconds));
  }

  final Inspector.Status status(String domain) {
    return federation.domain(domain).leader().domain().inspector().status();
  }

  final PeerStatus peer(String domain, String peer) {
    return status(domain).peers().stream()
        .filter(status -> status.domain().equals(peer))
        .findFirst()
        .orElseThrow();
  }

  /** Runs until the domain's operator can see that the peer did this. */
  final void awaitBlame(String domain, String peer, String complaint) {
    var _ =
        federation
            .scheduler()
            .runUntil(
                () -> peer(domain, peer).lastError().contains(complaint), Duration.ofSeconds(20));
    assertThat(peer(domain, peer).lastError()).contains(complaint);
  }

  final Optional<Inspector.Stopped> stopped(String domain, String conversation) {
    return federation.domain(domain).leader().shards().copies().stream()
        .flatMap(copy -> copy.domain().inspector().status().stopped().stream())
        .filter(stopped -> stopped.conversation().equals(conversation))
        .findFirst();
  }

  final Inspector.Stopped awaitStop(String domain, String conversation) {
    federation.await(conversation + " stops", () -> stopped(domain, conversation).isPresent());
    return stopped(domain, conversation).orElseThrow();
  }

  final Inspector.Head head(String domain, String conversation) {
    return federation.domain(domain).call(node -> node.inspector().head(conversation));
  }

  final void awaitText(OpenConversation open, String expected) {
    var _ =
        federation
            .scheduler()
            .runUntil(
                () -> open.isEditable() && text(open).equals(expected), Duration.ofSeconds(60));
    assertThat(text(open)).isEqualTo(expected);
  }

  static boolean contains(ByteString bytes, ByteString part) {
    return Bytes.indexOf(bytes.toByteArray(), part.toByteArray()) >= 0;
  }
}
