package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Role;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.ledger.Keys;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.replication.ReplicaSettings;

/** One node decides a log entry otherwise than its siblings, as a bug would make it. */
class DivergenceTest {
  private static final String ALICE = "alice@a.test";
  private static final String ANNA = "anna@a.test";
  private static final String PAD = "a.test/pad";

  private Federation federation = Federation.of(1, "a.test");
  private SimulatedDomain domain = federation.domain("a.test");

  @Test
  void aFollowerThatDiffersStopsServingAndKeepsItsHistory() {
    SimulatedNode odd = next(domain.leader());

    refuseAnInvitationAt(odd);

    assertThat(serving()).hasSize(2).doesNotContain(odd);
    assertThat(odd.domain().logStatus().state()).contains(PAD);
    odd.storage().store().flush();
    odd.restart();
    federation.runFor(ofSeconds(10));
    assertThat(serving()).hasSize(2).doesNotContain(odd);
    assertThat(head(odd).version()).isEqualTo(1);
    assertThat(head(domain.leader()).version()).isEqualTo(2);
  }

  @Test
  void itHandsTheLeadOnAndServesAgainOnceReplaced() {
    SimulatedNode first = domain.leader();
    SimulatedNode odd = next(first);
    refuseAnInvitationAt(odd);

    first.kill();
    federation.runFor(ofSeconds(10));
    assertThat(serving()).containsExactly(next(odd)).containsExactly(domain.leader());
    assertSavesEdits();

    first.restart();
    odd.restart(new SimulatedStorage(federation.scheduler()));
    federation.await("all serve", () -> serving().size() == 3);
    assertThat(head(odd)).isEqualTo(head(first));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLeaderWithoutTheRelayMakesWayOnlyForANodeThatAgreesWithIt(int oddAfterLeader) {
    SimulatedNode first = domain.leader();
    SimulatedNode odd = oddAfterLeader == 1 ? next(first) : next(next(first));
    SimulatedNode fit = oddAfterLeader == 1 ? next(odd) : next(first);
    refuseAnInvitationAt(odd);
    long term = first.replica().status().term();

    federation.relay().disconnect(fit.process());
    federation.relay().disconnect(first.process());
    federation.runFor(ofSeconds(30));
    assertThat(first.replica().status().term()).isEqualTo(term);

    federation.relay().connect(fit.process());
    federation.runFor(ofSeconds(10));
    long laterTerm = fit.replica().status().term();
    federation.runFor(ofSeconds(30));
    assertThat(domain.leader()).isEqualTo(fit);
    assertThat(fit.replica().status().term()).isEqualTo(laterTerm);
    assertThat(serving()).containsExactlyInAnyOrder(first, fit);
    assertSavesEdits();
  }

  @Test
  void aLeaderThatDiffersServesAloneUntilTheOperatorChoosesTheOtherHistory() {
    SimulatedNode odd = domain.leader();
    refuseAnInvitationAt(odd);
    assertThat(serving()).containsExactly(odd);

    odd.restart(new SimulatedStorage(federation.scheduler()));
    federation.await("all serve", () -> serving().size() == 3);

    assertThat(domain.nodes()).allMatch(node -> head(node).version() == 2);
    assertSavesEdits();
  }

  @Test
  void nodesThatAreReplacedInTurnGetTheLeadersHistoryAndNotEachOthers() {
    keepLittleLog();
    SimulatedNode odd = domain.leader();
    refuseAnInvitationAt(odd);
    outgrowTheLog(odd);

    for (SimulatedNode node : List.of(next(odd), next(next(odd)))) {
      node.restart(new SimulatedStorage(federation.scheduler()));
      federation.await("it serves", node::isServing);
    }

    federation.runFor(ofSeconds(10));
    assertThat(serving()).hasSize(3).allMatch(node -> head(node).version() == 1);
  }

  @Test
  void aHistoryThatDoesNotLeadIsKeptByEmptyingBothOtherNodesAtOnce() {
    keepLittleLog();
    SimulatedNode leader = domain.leader();
    SimulatedNode odd = next(leader);
    refuseAnInvitationAt(odd);
    outgrowTheLog(leader);

    leader.restart(new SimulatedStorage(federation.scheduler()));
    next(odd).restart(new SimulatedStorage(federation.scheduler()));
    federation.await("all serve", () -> serving().size() == 3);

    assertThat(domain.nodes()).allMatch(node -> head(node).version() == 1);
    assertSavesEdits();
  }

  @Test
  void aLeaderIsReplacedThoughBothSiblingsDifferFromIt() {
    keepLittleLog();
    SimulatedNode odd = domain.leader();
    refuseAnInvitationAt(odd);
    outgrowTheLog(odd);

    odd.restart(new SimulatedStorage(federation.scheduler()));
    federation.await("all serve", () -> serving().size() == 3);

    assertThat(domain.nodes()).allMatch(node -> head(node).version() == 2);
  }

  private void keepLittleLog() {
    Federation.Options options =
        new Federation.Options(
            settings -> settings, node -> ReplicaSettings.small(node, SimulatedDomain.NODES));
    federation = Federation.of(1, options, List.of("a.test"));
    domain = federation.domain("a.test");
  }

  /** So that an empty node needs a sibling's store, and cannot decide the whole log anew. */
  private void outgrowTheLog(SimulatedNode leader) {
    User user = federation.user(ALICE, leader.number(), ClientListener.NONE);
    for (int i = 0; i < 8; i++) {
      user.create("filler" + i, "x".repeat(20_000), List.of());
      federation.runFor(ofSeconds(5));
    }
    federation.runFor(ofSeconds(20));
  }

  private void refuseAnInvitationAt(SimulatedNode node) {
    federation.account(ALICE);
    federation.account(ANNA);
    OpenConversation pad =
        federation
            .user(ALICE, domain.leader().number(), ClientListener.NONE)
            .create("pad", ">", List.of());
    federation.runFor(ofSeconds(1));
    node.storage()
        .store()
        .write(new Store.Batch().delete(Keys.CREATED.of("anna")).delete(Keys.ACCOUNT.of("anna")));
    pad.edit(editor -> editor.setParticipant(ANNA, Role.EDITOR));
    federation.runFor(ofSeconds(20));
  }

  private void assertSavesEdits() {
    OpenConversation pad = federation.user(ALICE).open(PAD);
    type(pad, "!");
    federation.await("it is saved", () -> pad.saveState() == SaveState.SAVED);
    assertThat(text(pad)).isEqualTo(">!");
  }

  private Inspector.Head head(SimulatedNode node) {
    var head = node.domain().inspector().head(PAD);
    federation.await("the node answers", head::isDone);
    return head.join();
  }

  private SimulatedNode next(SimulatedNode node) {
    return domain.nodes().get((node.number() + 1) % SimulatedDomain.NODES);
  }

  private List<SimulatedNode> serving() {
    return domain.nodes().stream().filter(SimulatedNode::isServing).toList();
  }
}
