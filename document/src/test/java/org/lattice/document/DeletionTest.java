package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DeletionTest {
  private static final String ANN = "ann@a.test";
  private static final String ID = "a.test/pad";

  private final Conversation host = Conversation.empty(ID);
  private final Conversation reader = Conversation.empty(ID);

  @Test
  void laterStepsAndOperationsCountWhatEarlierOnesDid() throws Refusal {
    List<Deletion> deletions =
        apply(
            new Op.SetParticipant(ANN, Role.OWNER),
            new Op.AddMessage(1, 0),
            edit(insert(0, "ab🔥def")),
            edit(new Step.Delete(1, 2), insert(0, "XY"), new Step.Delete(1, 1)),
            edit(new Step.Delete(0, 5)));

    assertThat(deletions)
        .containsExactly(
            new Deletion(1, 1, "b🔥"), new Deletion(1, 4, "e"), new Deletion(1, 0, "aXY"));
    assertThat(reader.text(1)).isEqualTo("df");
  }

  @Test
  void eachIsWhatALongTextLoses() throws Refusal {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder text = new StringBuilder();
    random.ints(20_000, 'a', 'z').forEach(text::appendCodePoint);
    apply(
        new Op.SetParticipant(ANN, Role.OWNER),
        new Op.AddMessage(1, 0),
        edit(insert(0, text.toString())));

    for (int i = 0; i < 200; i++) {
      for (Deletion one :
          apply(edit(new Step.Delete(random.nextInt(19_000), random.nextInt(1, 400))))) {
        int end = one.position() + one.text().length();
        assertThat(text.substring(one.position(), end)).isEqualTo(one.text());
        text.delete(one.position(), end);
      }
      assertThat(reader.text(1)).isEqualTo(text.toString());
    }
  }

  private List<Deletion> apply(Op... ops) throws Refusal {
    WriterId writer = new WriterId(ANN, host.version() + 1);
    Delta delta = Delta.of(writer, 1, host.version(), host.hash(), ByteString.EMPTY, List.of(ops));
    Entry entry = host.order(delta, 1);
    List<Deletion> deletions = Deletion.by(entry, reader);
    reader.replay(entry);
    return deletions;
  }

  private static Op edit(Step... steps) {
    return new Op.Edit(1, List.of(steps));
  }

  private static Step insert(int keep, String text) {
    return new Step.Insert(keep, text, Attributes.NONE);
  }
}
