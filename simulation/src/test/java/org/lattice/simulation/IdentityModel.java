package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.shard.ShardMap.SEATS;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.domain.Overrides;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.replication.log.StoreFormat;
import org.lattice.simulation.check.Checker;
import org.lattice.simulation.check.Convergence;
import org.lattice.simulation.check.Trace;

/**
 * A domain's life as a few {@link Step}s, each within the promises, played on the real code with
 * stores that flush as seldom as real ones. After each, the domain must save an edit unaided, and
 * every copy must have all that was ever saved.
 */
final class IdentityModel {
  enum Step {
    SPLIT,
    ADD_TWO_NODES,
    DRAIN_A_FOUNDER,
    RESTORE_A_NEW_BACKUP,
    RESTORE_THE_FIRST_BACKUP,
    GO_BACK_A_RELEASE,
    OVERRIDE,
    POWER_CUT,
    // These take each node in turn.
    EMPTY_DISKS,
    DISKS_FROM_BEFORE_THE_LAST_STEP,
    DISKS_FROM_BEFORE_THE_LAST_TWO_STEPS
  }

  private static final String A = "a.test";
  private static final String ALICE = "alice@a.test";
  private static final String BOB = "bob@b.test";

  private final Federation federation;
  private final Convergence convergence;
  private final SimulatedDomain domain;

  /** Alice's ends of one that her domain hosts, and one that it follows. */
  private final List<OpenConversation> pads = new ArrayList<>();

  private final ByteString firstBackup;

  /** Before each step so far, by node. */
  private final List<List<SimulatedStorage>> disks = new ArrayList<>();

  private String saved = ">";

  IdentityModel(long seed) {
    var options =
        new Federation.Options(
            settings -> settings.withFirstFormat(StoreFormat.UNRAISED),
            Federation.Options.PRODUCTION.replica());
    federation = Federation.of(seed, options, List.of(A, "b.test"));
    convergence = new Convergence(federation, new Checker(federation, Trace.NONE));
    domain = federation.domain(A);
    User alice = federation.user(ALICE);
    User bob = federation.user(BOB);
    pads.add(alice.create("pad", saved, List.of(BOB)));
    String followed = bob.create("pad", saved, List.of(ALICE)).id();
    converge();
    pads.add(alice.open(followed));
    firstBackup = backUp();
  }

  /** Whether each step finds what it needs. */
  static boolean isPossible(List<Step> life) {
    int nodes = SEATS;
    int founders = SEATS;
    for (int done = 0; done < life.size(); done++) {
      switch (life.get(done)) {
        case ADD_TWO_NODES -> nodes += 2;
        case DRAIN_A_FOUNDER -> {
          if (--nodes < SEATS || --founders < 0) {
            return false;
          }
        }
        case RESTORE_A_NEW_BACKUP, RESTORE_THE_FIRST_BACKUP, GO_BACK_A_RELEASE -> {
          nodes = SEATS;
          founders = SEATS;
        }
        case DISKS_FROM_BEFORE_THE_LAST_STEP, DISKS_FROM_BEFORE_THE_LAST_TWO_STEPS -> {
          if (done < age(life.get(done))) {
            return false;
          }
        }
        default -> {}
      }
    }
    return true;
  }

  void take(Step step) {
    disks.add(domain.nodes().stream().map(node -> node.storage().copy()).toList());
    switch (step) {
      case SPLIT -> split();
      case ADD_TWO_NODES -> grow();
      case DRAIN_A_FOUNDER -> drain(members().getFirst().number());
      case RESTORE_A_NEW_BACKUP -> restore(backUp());
      case RESTORE_THE_FIRST_BACKUP -> restore(firstBackup);
      case GO_BACK_A_RELEASE -> domain.restoreOnlyRoots(firstBackup);
      case OVERRIDE -> override();
      case POWER_CUT -> cutPower();
      case EMPTY_DISKS -> giveEach(_ -> emptyDisk());
      case DISKS_FROM_BEFORE_THE_LAST_STEP, DISKS_FROM_BEFORE_THE_LAST_TWO_STEPS -> {
        List<SimulatedStorage> old = disks.reversed().get(age(step));
        giveEach(node -> node.number() < old.size() ? old.get(node.number()).copy() : emptyDisk());
      }
    }
    check();
  }

  private static int age(Step step) {
    return step == Step.DISKS_FROM_BEFORE_THE_LAST_STEP ? 1 : 2;
  }

  private void split() {
    finishUpgrade();
    int last = map().shards().getLast().number();
    boolean begun = domain.call(root -> root.operator().halve(last));
    assertThat(begun).isTrue();
  }

  private void grow() {
    finishUpgrade();
    for (int added = 0; added < 2; added++) {
      int next = SEATS + map().row().getAdded();
      if (next == domain.nodes().size()) {
        domain.startAnother();
      } else {
        domain.nodes().get(next).restart(emptyDisk());
      }
      domain.call(root -> root.operator().addNode(domain.member(next)));
    }
  }

  private void drain(int node) {
    domain.call(root -> root.operator().setDraining(node, true));
    federation.await("it is removed", () -> map().member(node) == null);
  }

  /** Added nodes keep their data, unless the command would have the operator switch them off. */
  private void restore(ByteString backup) {
    List<SimulatedNode> added = domain.nodes().subList(SEATS, domain.nodes().size());
    if (map().holding(0).nodes().stream().filter(node -> node >= SEATS).count() < 2) {
      domain.restoreFounders(List.of(backup), SEATS);
      added.forEach(SimulatedNode::restart);
    } else {
      domain.restore(backup, SEATS);
    }
  }

  private void override() {
    SimulatedNode lost = domain.nodes().get(map().holding(0).nodes().getLast());
    List<SimulatedNode> kept = members().stream().filter(node -> !node.equals(lost)).toList();
    members().forEach(SimulatedNode::losePower);
    kept.forEach(SimulatedNode::restart);
    federation.runFor(ofSeconds(5));
    for (int tries = 0; !kept.stream().allMatch(SimulatedNode::servesEveryShard); tries++) {
      assertThat(tries).as("overrides").isLessThan(5);
      for (SimulatedNode node : kept) {
        var _ = Overrides.proceedWithout(node.shards(), lost.number());
      }
      federation.runFor(ofSeconds(5));
    }
    save();
    lost.restart();
  }

  /** The newest nodes are back first. */
  private void cutPower() {
    domain.nodes().forEach(SimulatedNode::losePower);
    for (SimulatedNode node : domain.nodes().reversed()) {
      node.restart();
      federation.runFor(ofSeconds(5));
    }
  }

  private void giveEach(Function<SimulatedNode, SimulatedStorage> disk) {
    for (SimulatedNode node : domain.nodes()) {
      node.kill();
      node.restart(disk.apply(node));
      check();
    }
  }

  private void check() {
    save();
    federation.runFor(ofSeconds(10));
    converge();
    convergence.compareDocuments();
    assertThat(pads).map(User::text).containsOnly(saved);
  }

  private void save() {
    saved += "x";
    for (OpenConversation pad : pads) {
      User.type(pad, "x");
      federation.await(
          "it is saved",
          () -> pad.saveState() == SaveState.SAVED && pad.document().unsavedOps() == 0);
    }
  }

  private void finishUpgrade() {
    List<Integer> unready = domain.call(root -> root.operator().finishUpgrade());
    assertThat(unready).isEmpty();
    federation.runFor(ofSeconds(2));
  }

  private ByteString backUp() {
    return domain.call(_ -> domain.backUp(domain.leader()));
  }

  private ShardMap map() {
    return domain.leader().shards().map();
  }

  private List<SimulatedNode> members() {
    return map().members().stream().map(member -> domain.nodes().get(member.getNode())).toList();
  }

  private SimulatedStorage emptyDisk() {
    return new SimulatedStorage(federation.scheduler());
  }

  private void converge() {
    convergence.await(Optional::empty);
  }
}
