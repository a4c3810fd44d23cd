package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.admin.BlockList;
import org.lattice.domain.ledger.ConversationCopy;

/** Ann makes Bob, who blocks her, the last owner. His domain is restored before he has left. */
class RestoredLastOwnerTest extends CallStory {
  private static final String SPAM = "a.test/spam";

  private final SimulatedDomain home = federation.domain(B);

  @Test
  void itStaysHiddenUntilHeHasLeft() {
    assertThat(bobReadsAfter(home::restoreOverOldData)).isNotEqualTo("ok");

    federation.await("he has left", () -> copy().locals().isEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "106.2: nothing shows that the block stood",
      withExceptions = AssertionError.class)
  void alsoIfAllOldDataIsLost() {
    assertThat(bobReadsAfter(backup -> home.restore(backup, 3))).isNotEqualTo("ok");
  }

  /** He asks while he is still a participant. */
  private String bobReadsAfter(Consumer<ByteString> restore) {
    var _ = home.call(domain -> new BlockList(domain, BOB).add(ANN, 0));
    ByteString backup = backUp(B);
    setRelay(200, 100);
    List<Op> foisting =
        List.of(new Op.SetParticipant(BOB, Role.OWNER), new Op.SetParticipant(ANN, Role.EDITOR));
    assertThat(answer(write(ANN, "spam").create(SPAM, foisting))).isEqualTo("ok");
    cutOnceItHasCome();

    restore.accept(backup);
    federation.heal(B);
    federation.await("it serves", home.nodes().getFirst()::isServing);
    cutOnceItHasCome();

    String read = answer(reads(BOB).document(SPAM, _ -> true));
    federation.heal(B);
    return read;
  }

  private void cutOnceItHasCome() {
    federation.await("it has come", () -> copy().version() == 1);
    federation.linkDown(B);
    federation.runFor(ofSeconds(30));
    assertThat(copy().locals()).containsExactly(BOB);
  }

  private ConversationCopy copy() {
    return ShardStory.services(home.nodes().getFirst(), 0).ledger().conversation(SPAM);
  }
}
