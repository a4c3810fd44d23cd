package org.lattice.simulation;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.domain.Domain;
import org.lattice.domain.account.Resources;
import org.lattice.domain.admin.Groups;
import org.lattice.domain.admin.Provisioning;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.PeopleProto.ResourceRow;

/** A group's members take several log entries, during which their call grows old. */
class LargeGroupTest extends CallStory {
  private static final Map<String, String> MEMBERS =
      IntStream.range(0, 300).boxed().collect(toMap(n -> "id" + n, n -> "user" + n));

  private final Domain root = nodeOf(ALICE).domain();
  private final Provisioning directory =
      new Provisioning(root, new Provisioning.Naming(false, null), _ -> Optional.empty());
  private final Groups late =
      new Groups(
          root.forCaller(
              () -> {
                throw new UnavailableException("the call is old");
              }));

  @Test
  void itIsFinishedIfNoOtherHasCome() {
    assertThat(answer(late.replace(put("first"), MEMBERS))).isEqualTo("ok");
    assertThat(members()).hasSameElementsAs(MEMBERS.keySet());
  }

  @Test
  void itDoesNotUndoALaterOne() {
    ResourceRow first = put("first");
    var _ = put("second");

    assertThat(answer(late.replace(first, MEMBERS))).isEqualTo("unavailable");
    assertThat(members()).isEmpty();
  }

  private ResourceRow put(String name) {
    var old = await(directory.find(Resources.GROUPS, "g")).map(Provisioning.Resource::row);
    ResourceRow next = ResourceRow.newBuilder().setId("g").build();
    var draft =
        new Provisioning.Draft(
            old.orElse(null), next, new Resources.Term("displayName", name), List.of());
    return await(directory.putGroup(draft)).orElseThrow().row();
  }

  private List<String> members() {
    return Stored.names(
        ShardStory.services(nodeOf(ALICE), 0).ledger().store(), Keys.GROUP_MEMBER.of("g"));
  }
}
