package org.lattice.domain.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.Standing;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.WithdrawalsProto.LastRole;

class LoweringsTest {
  private static final List<String> PEOPLE =
      List.of("al@a.test", "amy@a.test", "ann@a.test", "bea@b.test", "bob@b.test", "cy@c.test");

  @Test
  void nobodyKeepsMoreThanTheyLastHadAndOnlyOwnersGain() throws Refusal {
    int lowered = 0;
    for (int seed = 0; seed < 3000; seed++) {
      Random random = new Random(seed);
      Conversation lost = Conversation.empty("a.test/pad");
      order(lost, "al@a.test", List.of(new Op.SetParticipant("al@a.test", Role.OWNER)));
      changeAtRandom(lost, random);
      Conversation restored = Conversation.load(lost.save());
      Map<String, Role> before = Map.copyOf(restored.participants());
      Map<String, LastRole> lasts = changeAtRandom(lost, random);
      if (before.entrySet().stream()
          .noneMatch(one -> one.getValue() == Role.OWNER && one.getKey().endsWith("@a.test"))) {
        continue;
      }

      for (Lowerings.Change change : plan(restored, lasts)) {
        assertThat(change.author()).endsWith("@a.test");
        order(restored, change.author(), change.ops());
        lowered++;
      }

      for (Map.Entry<String, Role> one : restored.participants().entrySet()) {
        assertThat(lost.role(one.getKey()))
            .as("seed %s", seed)
            .isGreaterThanOrEqualTo(one.getValue());
        if (one.getValue() != Role.OWNER) {
          assertThat(before.get(one.getKey())).isGreaterThanOrEqualTo(one.getValue());
        }
      }
      assertThat(plan(restored, lasts)).isEmpty();
    }
    assertThat(lowered).isGreaterThan(1000);
  }

  @Test
  void aLateFindRemovesTheOnlyOwnerButNamesNoHeir() throws Refusal {
    Conversation restored = Conversation.empty("a.test/pad");
    order(restored, "al@a.test", List.of(new Op.SetParticipant("al@a.test", Role.OWNER)));
    order(restored, "al@a.test", List.of(new Op.SetParticipant("amy@a.test", Role.EDITOR)));
    LastRole left =
        LastRole.newBuilder()
            .setAddress("al@a.test")
            .addHeirs("ann@a.test")
            .setInDoubt(true)
            .build();

    for (Lowerings.Change change : plan(restored, Map.of("al@a.test", left))) {
      order(restored, change.author(), change.ops());
    }

    assertThat(restored.participants()).isEqualTo(Map.of("amy@a.test", Role.EDITOR));
  }

  private static Map<String, LastRole> changeAtRandom(Conversation document, Random random) {
    Map<String, LastRole> lasts = new TreeMap<>();
    for (int i = 0; i < 40; i++) {
      String author = PEOPLE.get(random.nextInt(PEOPLE.size()));
      String address = PEOPLE.get(random.nextInt(PEOPLE.size()));
      int pick = random.nextInt(4);
      Role role = pick == 3 ? null : List.of(Role.READER, Role.EDITOR, Role.OWNER).get(pick);
      Op op =
          role == null ? new Op.RemoveParticipant(address) : new Op.SetParticipant(address, role);
      if (random.nextInt(6) == 0) {
        Standing standing = random.nextBoolean() ? Standing.PRESENT : Standing.DISABLED;
        op = new Op.SetStanding(address, standing);
        author = Names.serverOf(Names.domainOf(address));
      }
      try {
        order(document, author, List.of(op));
      } catch (Refusal _) {
        continue;
      }
      if (op instanceof Op.SetStanding) {
        continue;
      }
      LastRole.Builder last = LastRole.newBuilder().setAddress(address);
      last.setRole(role == null ? "" : role.name()).getChangeBuilder().setAuthor(author);
      lasts.put(address, last.build());
    }
    List<String> owners = PEOPLE.stream().filter(one -> document.role(one) == Role.OWNER).toList();
    lasts.replaceAll((_, last) -> last.toBuilder().addAllHeirs(owners).build());
    return lasts;
  }

  private static List<Lowerings.Change> plan(Conversation restored, Map<String, LastRole> lasts) {
    return Lowerings.of("a.test", restored, lasts, Set.of(), _ -> Standing.PRESENT);
  }

  private static void order(Conversation document, String author, List<Op> ops) throws Refusal {
    WriterId writer = new WriterId(author, document.version() + 1);
    var _ =
        document.order(
            Delta.of(writer, 1, document.version(), document.hash(), ByteString.EMPTY, ops), 0);
  }
}
