package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.shard.ShardMap.ROOT;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.domain.Domain;
import org.lattice.domain.Overrides;
import org.lattice.domain.account.Resources;
import org.lattice.domain.admin.Groups;
import org.lattice.domain.admin.Provisioning;
import org.lattice.domain.proto.PeopleProto.ResourceRow;
import org.lattice.platform.simulated.SimulatedStorage;

/** A split domain is upgraded from format 4, and then overridden on root disks from before. */
class UpgradedGroupsTest {
  private final Federation federation =
      new Federation(
          1,
          new Federation.Options(
              settings -> settings.withFirstFormat(4), Federation.Options.PRODUCTION.replica()),
          List.of("a.test"));
  private final SimulatedDomain domain = federation.domain("a.test");
  private List<SimulatedStorage> old = List.of();

  @BeforeEach
  void split() {
    federation.enrol("alice@a.test");
    var _ = domain.call(root -> root.operator().halve(ROOT));
    federation.await("it is split", () -> domain.leader().shards().map().pending() == null);
    federation.runFor(ofSeconds(5));
    old = domain.nodes().stream().map(node -> node.storage().copy()).toList();
  }

  @Test
  void aGroupFromAfterTheUpgradeIsKept() {
    finishUpgrade();
    makeGroup();

    assertThat(groupAfterOverride()).isPresent();
  }

  private void finishUpgrade() {
    var _ = domain.call(root -> root.operator().finishUpgrade());
    federation.runFor(ofSeconds(10));
  }

  private void makeGroup() {
    ResourceRow row = ResourceRow.newBuilder().setId("1").build();
    var draft = new Provisioning.Draft(null, row, new Resources.Term("name", "staff"), List.of());
    ResourceRow made = domain.call(root -> directoryOf(root).putGroup(draft)).orElseThrow().row();
    var _ = domain.call(root -> new Groups(root).replace(made, Map.of()).thenApply(_ -> true));
  }

  private Optional<Provisioning.Resource> groupAfterOverride() {
    List<SimulatedNode> kept = domain.nodes().subList(0, 2);
    domain.nodes().forEach(SimulatedNode::kill);
    kept.forEach(node -> node.restart(node.storage().copyWith(ROOT, old.get(node.number()))));
    federation.runFor(ofSeconds(5));
    CompletableFuture<Void> told = Overrides.proceedWithout(kept.getFirst().shards(), 2);
    federation.await("the override is taken", told::isDone);
    told.join();
    federation.await("all serve", () -> kept.stream().allMatch(SimulatedNode::servesEveryShard));
    return domain.call(root -> directoryOf(root).find(Resources.GROUPS, "1"));
  }

  private static Provisioning directoryOf(Domain root) {
    return new Provisioning(root, new Provisioning.Naming(false, null), _ -> Optional.empty());
  }
}
