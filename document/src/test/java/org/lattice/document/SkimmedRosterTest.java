package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SkimmedRosterTest {
  private static final String ID = "a.test/pad";
  private static final List<String> PEOPLE =
      List.of("alice@a.test", "ann@a.test", "bob@b.test", "bea@b.test", "carol@c.test");

  private final Random random = new Random(1);

  @Test
  void itAgreesWithTheDocument() throws Refusal {
    int withAbsent = 0;
    for (int round = 0; round < 30; round++) {
      Conversation document = Conversation.empty(ID);
      SkimmedRoster skim = new SkimmedRoster(ID, "b.test");
      List<Op> creation = List.of(new Op.SetParticipant(PEOPLE.getFirst(), Role.OWNER));
      skim.add(document.order(delta(document, PEOPLE.getFirst(), creation), 1));
      for (int i = 0; i < 300; i++) {
        Delta delta = anyDelta(document);
        try {
          skim.add(document.order(delta, 1));
        } catch (Refusal _) {
          continue;
        }
        withAbsent += document.absent().isEmpty() ? 0 : 1;
        assertThat(facts(skim)).isEqualTo(facts(document));
        if (Names.isAt(delta.writer().author(), "b.test")
            && !(delta.ops().getLast() instanceof Op.SetParticipant)) {
          assertThat(skim.lastNumber(delta.writer())).isEqualTo(1);
          assertThat(skim.lastVersion(delta.writer())).isEqualTo(document.version());
        }
      }
    }
    assertThat(withAbsent).isGreaterThan(100);
  }

  private static List<Object> facts(Roster roster) {
    return List.of(
        roster.participants(),
        roster.absent(),
        roster.isOrphaned(),
        roster.authorDomains(),
        roster.lastVersionsOf("bob@b.test", 16));
  }

  private Delta anyDelta(Conversation document) {
    if (random.nextInt(4) == 0) {
      String whom = anyone();
      Standing standing = random.nextBoolean() ? Standing.PRESENT : Standing.DISABLED;
      return delta(
          document,
          Names.serverOf(Names.domainOf(whom)),
          List.of(new Op.SetStanding(whom, standing)));
    }
    List<Op> ops = new ArrayList<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      ops.add(
          random.nextInt(5) == 0
              ? new Op.RemoveParticipant(anyone())
              : new Op.SetParticipant(
                  anyone(), List.of(Role.READER, Role.EDITOR, Role.OWNER).get(random.nextInt(3))));
    }
    return delta(document, anyone(), ops);
  }

  private String anyone() {
    return PEOPLE.get(random.nextInt(PEOPLE.size()));
  }

  private static Delta delta(Conversation document, String author, List<Op> ops) {
    WriterId writer = new WriterId(author, document.version() + 1);
    return Delta.of(writer, 1, document.version(), document.hash(), ByteString.EMPTY, ops);
  }
}
