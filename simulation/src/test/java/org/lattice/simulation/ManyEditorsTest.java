package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;

/** A few bytes make someone an editor of a message, and every snapshot has their address for it. */
class ManyEditorsTest extends CallStory {
  private static final int MESSAGES = 20_000;

  @Test
  void editorsWhoComeAllAtOnceAreRefusedPastTheLimitAndMayStillWriteTheirOwn() {
    alice.close();
    assertThat(answer(forEachMessage(ALICE, id -> new Op.AddMessage(id, 0)))).isEqualTo("ok");
    List<String> editors = new ArrayList<>();
    for (int n = 10; n < 24; n++) {
      editors.add("e".repeat(62) + n + "@" + A);
      federation.enrol(editors.getLast());
      save(new Op.SetParticipant(editors.getLast(), Role.EDITOR));
    }

    var deletions =
        editors.stream().map(one -> forEachMessage(one, Op.DeleteMessage::new)).toList();
    deletions.forEach(this::answer);
    List<String> answers =
        editors.stream().map(one -> answer(forEachMessage(one, Op.DeleteMessage::new))).toList();

    federation.runFor(ofSeconds(30));

    assertThat(answers).containsOnly("ok", "too_large");
    assertThat(await(reads(BOB).document(PAD, Conversation::editorBytes)))
        .isBetween(29L << 20, 32L << 20);
    assertThat(answer(post(editors.get(answers.indexOf("too_large")), "own", "Mine.")))
        .isEqualTo("ok");
  }

  private CompletableFuture<Outcome> forEachMessage(String author, LongFunction<Op> op) {
    List<Op> ops = LongStream.range(2, 2 + MESSAGES).mapToObj(op).toList();
    return write(author, "each").apply(PAD, new Change.Plain(ops));
  }
}
