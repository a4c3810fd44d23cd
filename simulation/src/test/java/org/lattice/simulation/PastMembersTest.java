package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.shard.ShardMap.ROOT;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Role;
import org.lattice.domain.Domain;
import org.lattice.domain.account.Links;
import org.lattice.domain.account.Resources;
import org.lattice.domain.account.Resources.Term;
import org.lattice.domain.admin.Groups;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.admin.Provisioning;
import org.lattice.domain.admin.Records;
import org.lattice.domain.proto.PeopleProto.ResourceRow;
import org.lattice.domain.proto.RecordsProto.ErasureList;
import org.lattice.protocol.proto.ErasureProto.ErasureState;

/**
 * Dan is in the group of one conversation, and not in that of another. The domain is not upgraded
 * yet, so what it stores is what the release before would.
 */
final class PastMembersTest {
  private static final String A = "a.test";
  private static final String DAN = "dan@a.test";
  private static final String HIS = "a.test/sre";
  private static final String OTHER = "a.test/tax";

  private final Federation federation =
      Federation.of(
          1,
          new Federation.Options(
              settings -> settings.withFirstFormat(6), Federation.Options.PRODUCTION.replica()),
          List.of(A));
  private final SimulatedDomain domain = federation.domain(A);
  private final Staff staff = new Staff(federation, A);

  PastMembersTest() {
    for (String name : List.of("sre", "tax")) {
      String group = staff.publish(name, A);
      OpenConversation pad = federation.user("alice@a.test").create(name, ">", List.of());
      federation.runFor(ofSeconds(1));
      pad.invite(group, Role.EDITOR);
      federation.runFor(ofSeconds(1));
    }
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aDeletedUsersHoldCoversTheirGroupsAndNoOthers(boolean joinsFirst, boolean split) {
    if (!joinsFirst) {
      finishUpgrade();
    }
    hire("first", "");
    if (joinsFirst) {
      finishUpgrade();
    }
    if (split) {
      var _ = domain.call(root -> root.operator().halve(ROOT));
      federation.await("it is split", () -> domain.leader().shards().map().pending() == null);
      federation.runFor(ofSeconds(5));
    }
    dismiss("first");

    assertCovered(HIS);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void anExternalIdLinksAUserWhoWasDeletedBeforeTheUpgrade(boolean returns, boolean finishes) {
    hire("first", "D-17");
    dismiss("first");
    if (returns) {
      provision("second", "D-17");
    }
    if (finishes) {
      finishUpgrade();
    }

    assertCovered(HIS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stays out", "returns before", "returns after"})
  void withoutOneEveryGroupOfTheDirectoryCounts(String then) {
    hire("first", "");
    dismiss("first");
    if (then.equals("returns after")) {
      finishUpgrade();
    }
    if (!then.equals("stays out")) {
      enable();
      provision("second", "");
    }
    finishUpgrade();

    assertCovered(HIS, OTHER);
  }

  @Test
  void aUserWhoIsMadeAgainKeepsThePastAndGetsNoAccessByIt() {
    finishUpgrade();
    hire("first", "");
    dismiss("first");
    enable();
    provision("second", "");

    boolean tookPart =
        domain.call(
            root ->
                root.read(
                    services ->
                        services
                            .ledger()
                            .access()
                            .tookPart(services.ledger().conversation(HIS), DAN)));
    assertThat(tookPart).isFalse();
    assertCovered(HIS);
  }

  private void assertCovered(String... conversations) {
    List<Inspector.Head> heads = domain.call(root -> root.inspector().heads("", 10, DAN));
    assertThat(heads).extracting(Inspector.Head::conversation).containsExactly(conversations);

    var _ = domain.call(root -> new Records(root).hold(DAN, "", 0));
    for (String id : List.of(HIS, OTHER)) {
      CompletableFuture<?> erased = new Records(domain.leader().domainOf(id)).erase(id);
      federation.await("it is erased", erased::isDone);
    }
    federation.runFor(ofSeconds(30));
    List<ErasureList.Item> all = domain.call(root -> new Records(root).erasures("", 10, false));
    assertThat(all)
        .hasSize(2)
        .filteredOn(one -> one.getReport().getDomainsOrThrow(A) == ErasureState.KEPT)
        .extracting(ErasureList.Item::getConversation)
        .containsExactly(conversations);
  }

  private void hire(String id, String externalId) {
    provision(id, externalId);
    setMembers(Map.of(id, "dan"));
  }

  /** Directories also take a deleted user out of their groups. */
  private void dismiss(String id) {
    var _ = directory(users -> users.removeUser(id));
    setMembers(Map.of());
  }

  private void provision(String id, String externalId) {
    boolean bare = externalId.isEmpty();
    var draft =
        new Provisioning.Draft(
            null,
            ResourceRow.newBuilder().setId(id).setLastExternalId(externalId).build(),
            new Term("userName", "dan"),
            bare ? List.of() : List.of(new Term("externalId", externalId)));
    var user = new Provisioning.User(null, bare ? null : Links.withoutIssuer(externalId), true);
    var _ = directory(users -> users.putUser(draft, user)).orElseThrow();
  }

  private void setMembers(Map<String, String> members) {
    ResourceRow group =
        directory(groups -> groups.find(Resources.GROUPS, "g-sre")).orElseThrow().row();
    var _ = domain.call(root -> new Groups(root).replace(group, members).thenApply(_ -> true));
  }

  private void enable() {
    var _ = domain.call(root -> root.accounts().enable("dan").thenApply(_ -> true));
  }

  private void finishUpgrade() {
    var _ = domain.call(root -> root.operator().finishUpgrade());
    federation.runFor(ofSeconds(5));
  }

  private <T> T directory(Function<Provisioning, CompletableFuture<T>> call) {
    return domain.call(root -> call.apply(provisioning(root)));
  }

  private static Provisioning provisioning(Domain root) {
    return new Provisioning(
        root,
        new Provisioning.Naming(true, null),
        user ->
            Optional.of(user.getLastExternalId())
                .filter(id -> !id.isEmpty())
                .map(Links::withoutIssuer));
  }
}
