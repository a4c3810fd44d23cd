package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.trust.testing.TestFederation;

/** A hosted conversation whose participants are of very many domains. */
class ManyMembersTest {
  private static final String ID = "a.test/list";
  private static final String ANN = "ann@a.test";
  private static final int BATCH = 8192;

  private final Scheduler scheduler = new Scheduler(1);
  private final Ledger ledger =
      new Ledger(
          Settings.of("a.test", 0, List.of("ws://node0")),
          new ScopedLoop(scheduler.newProcess("node")),
          (job, done, _) -> {
            job.run();
            done.run();
          },
          MemoryStore.opened(),
          new TestFederation(1).keyring("a.test"),
          _ -> {});
  private long writers;

  ManyMembersTest() {
    order(1, List.of(new Op.SetParticipant(ANN, Role.OWNER)));
  }

  @Test
  void pastMembersCountTowardsTheCopysWeight() {
    inviteAndRemove(0, BATCH);

    assertThat(copy().weight()).isGreaterThan(100L * BATCH);
  }

  @Test
  void noLongListOutlivesItsCopy() {
    inviteAndRemove(0, BATCH);
    Members first = copy().members;
    scheduler.runFor(Duration.ofMinutes(5));

    assertThat(ledger.cache().cached(ID)).isNull();
    assertThat(copy().members).isNotSameAs(first).returns(first.bytes(), Members::bytes);
  }

  @Test
  void pastTheLimitOnlyANewDomainIsRefused() {
    for (int first = 1; first < Members.MOST; first += BATCH) {
      inviteAndRemove(first, Math.min(first + BATCH, Members.MOST));
    }
    assertThat(copy().members.count()).isEqualTo(Members.MOST);

    assertThat(order(3, List.of(invite("u@new.test")))).isEqualTo(Refusal.TOO_LARGE);
    assertThat(order(3, List.of(invite("u@d7.test")))).isNull();
    assertThat(order(2, List.of(invite("u@logged-earlier.test")))).isNull();
    assertThat(order(3, List.of(new Op.RemoveParticipant("u@d7.test")))).isNull();
  }

  private void inviteAndRemove(int from, int to) {
    for (Function<String, Op> change :
        List.<Function<String, Op>>of(ManyMembersTest::invite, Op.RemoveParticipant::new)) {
      List<Op> ops = new ArrayList<>();
      IntStream.range(from, to).forEach(i -> ops.add(change.apply("u@d" + i + ".test")));
      assertThat(order(3, ops)).isNull();
    }
  }

  private static Op invite(String address) {
    return new Op.SetParticipant(address, Role.READER);
  }

  /** Returns the code of its refusal, if it was refused. */
  private @Nullable String order(int format, List<Op> ops) {
    WriterId writer = new WriterId(ANN, ++writers);
    Delta delta = Delta.of(writer, 1, copy().version(), copy().hash(), ByteString.EMPTY, ops);
    Command.Builder command =
        Command.newBuilder()
            .setConversation(ID)
            .setOrder(Order.newBuilder().setDelta(delta.bytes()).setTimeMs(1).setKeyTimeMs(1));
    Round round = Round.newBuilder().setFormat(format).addCommands(command).build();
    ledger.apply(ledger.appliedIndex() + 1, round.toByteArray());
    var refusal = ledger.refusals().covering(copy(), delta);
    return refusal == null ? null : refusal.getCode();
  }

  private ConversationCopy copy() {
    return ledger.conversation(ID);
  }
}
