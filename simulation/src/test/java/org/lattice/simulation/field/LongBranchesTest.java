package org.lattice.simulation.field;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.protocol.Segment;
import org.lattice.simulation.Audits;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.User;

/**
 * Three branches part from a history of several blocks, in which many foreign writers come and go,
 * and their domains change keys. A last restore meets the branches in any order.
 */
class LongBranchesTest {
  private static final String A = "a.test";
  private static final List<String> FOLLOWERS = List.of("b.test", "c.test", "d.test");
  private static final String PAD = "a.test/pad";

  private final int seed = Integer.getInteger("branches.seed", 0);
  private final Federation federation = Federation.of(seed, A, "b.test", "c.test", "d.test");
  private final SimulatedDomain host = federation.domain(A);
  private final Random random = new Random(seed * 7919L);

  @Test
  void theLastBranchIsKeptAndVerifiesOnEveryNode() throws Exception {
    User alice = federation.user("alice@a.test");
    alice.create("pad", ">", FOLLOWERS.stream().map(domain -> "user@" + domain).toList());
    federation.runFor(ofSeconds(3));
    alice.client().disconnect();
    ByteString backup = host.call(_ -> host.backUp(host.leader()));
    write(FOLLOWERS, Segment.MOST_ENTRIES + random.nextInt(seed == 0 ? 300 : Segment.MOST_ENTRIES));

    // Each follower is left at a version of its own, and then continues from there.
    for (int left = FOLLOWERS.size() - 1; left > 0; left--) {
      federation.linkDown(FOLLOWERS.get(left));
      write(FOLLOWERS.subList(0, left), 1 + random.nextInt(300));
    }
    ByteString latest = backup;
    for (String follower : FOLLOWERS.subList(1, FOLLOWERS.size())) {
      restore(latest);
      latest = host.call(_ -> host.backUp(host.leader())); // Descent puts the branches in order.
      hear(follower);
      host.call(domain -> domain.operator().overrideRecovery());
      write(List.of(follower), 1 + random.nextInt(300));
    }
    ByteString last = copy(host.leader()).hash();

    List<String> order = new ArrayList<>(FOLLOWERS);
    Collections.shuffle(order, random);
    restore(backup);
    (seed == 0 ? FOLLOWERS : order).forEach(this::hear);
    federation.runFor(ofSeconds(5));

    host.nodes().forEach(SimulatedNode::restart);
    for (SimulatedNode node : host.nodes()) {
      var audit = Audits.of(federation, node, PAD, federation.trust().keyring(A));
      assertThat(audit.document().hash()).isEqualTo(last);
    }
  }

  private void restore(ByteString backup) {
    FOLLOWERS.forEach(federation::linkDown);
    host.restore(backup, 3);
    federation.await("it serves", () -> host.nodes().stream().allMatch(SimulatedNode::isServing));
  }

  private void hear(String witness) {
    federation.heal(witness);
    federation.await(
        witness + " has reported",
        ofSeconds(40),
        () -> !host.leader().domain().inspector().status().unreported().contains(witness));
    federation.runFor(ofSeconds(1));
    store(A);
  }

  /** Each writer types for a while, and never again. */
  private void write(List<String> domains, int versions) {
    long goal = copy(host.leader()).version() + versions;
    while (copy(host.leader()).version() < goal) {
      List<User> users = domains.stream().map(one -> federation.user("user@" + one)).toList();
      List<OpenConversation> pads = users.stream().map(user -> user.open(PAD)).toList();
      int keys = 1 + random.nextInt(80);
      for (int key = 0; key < keys; key++) {
        type(pads.get(random.nextInt(pads.size())), "k");
        if (random.nextInt(1000) == 0) {
          federation.trust().rotate(domains.get(random.nextInt(domains.size())));
        }
        federation.runFor(ofMillis(30));
      }
      federation.await(
          "all is saved",
          ofSeconds(10),
          () -> pads.stream().allMatch(pad -> pad.saveState() == SaveState.SAVED));
      long head = copy(host.leader()).version();
      federation.await("all have it", () -> pads.stream().allMatch(pad -> pad.version() >= head));
      users.forEach(user -> user.client().disconnect());
      if (random.nextInt(20) == 0) {
        store(domains.get(random.nextInt(domains.size())));
      }
    }
  }

  /** Ends a block on each node. */
  private void store(String domain) {
    for (SimulatedNode node : federation.domain(domain).nodes()) {
      federation.await("it is stored", node.domain().operator().flush()::isDone);
    }
  }

  private static ConversationCopy copy(SimulatedNode node) {
    return requireNonNull(node.domain().services()).ledger().conversation(PAD);
  }
}
