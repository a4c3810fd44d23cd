package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.Overrides;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Write;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Denial;
import org.lattice.platform.simulated.SimulatedStorage;

/** Bob's domain is restored from before a write of his was saved, and he repeats it. */
class RepeatAfterRestoreTest extends CallStory {
  private static final String C = "c.test";
  private static final String CAROL = "carol@c.test";

  RepeatAfterRestoreTest() {
    super(C);
  }

  @Test
  void aWriteThatTheHistoryHasIsSavedThoughItsRepeatWasDenied() {
    Write write = write(BOB, "k");
    Change change = message(write, 0, "kept");
    ByteString backup = backUp(B);
    Outcome first = await(write.apply(PAD, change));
    federation.linkDown(B);
    federation.domain(B).restore(backup, 3);
    // As a server of an earlier release did, or one that no longer trusted the host.
    Ledger ledger = requireNonNull(nodeOf(BOB).domain().services()).ledger();
    ConversationCopy copy = ledger.conversation(PAD);
    WriterId writer = await(reads(ALICE).changes(PAD, 1, 1)).versions().getFirst().writer();
    Denial.Builder denial =
        Denial.newBuilder()
            .setRefusal(Refusals.refusal(copy, writer, 1, "not_found", "No."))
            .setSeenVersion(copy.version())
            .setRequest(ByteString.copyFromUtf8("a digest"));
    Command command = Command.newBuilder().setConversation(PAD).setDenial(denial).build();
    await(requireNonNull(nodeOf(BOB).domain().services()).leadership().request(command));
    assertThat(ledger.refusals().denial(copy, writer)).isNotNull();

    federation.heal(B);
    federation.runFor(ofSeconds(20));
    assertThat(await(post(BOB, "k", "kept"))).isEqualTo(first);
  }

  @Test
  void aSavedWriteIsNotCalledHeldWhileItsHostIsAway() {
    federation.account(BOB);
    for (String key : List.of("before one restore", "before another")) {
      ByteString backup = backUp(B);
      Outcome first = await(post(BOB, key, "kept"));
      federation.linkDown(A);
      federation.domain(B).restore(backup, 3);

      assertThat(answer(postWithoutWaiting(key))).isEqualTo("unavailable");
      federation.heal(A);
      federation.runFor(ofSeconds(20));
      assertThat(await(post(BOB, key, "kept"))).isEqualTo(first);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSavedWriteIsNotCalledHeldAfterAnOverride(boolean survivorRunsOn) {
    federation.account(BOB);
    List<SimulatedNode> nodes = federation.domain(B).nodes();
    for (String key : List.of("before one override", "before another")) {
      SimulatedNode lost = federation.domain(B).leader();
      SimulatedNode behind = nodes.get((lost.number() + 1) % 3);
      SimulatedNode emptied = nodes.get((lost.number() + 2) % 3);
      if (survivorRunsOn) {
        federation.domain(B).network().isolate(behind.number());
      } else {
        behind.kill();
      }
      var caller = new Write.Caller(BOB, federation.account(BOB).token(), key, 60_000);
      var write = new Write(lost.domain(), lost.process(), caller);
      Outcome first = await(write.apply(PAD, message(write, 0, "kept")));
      federation.linkDown(A);
      lost.kill();
      emptied.restart(new SimulatedStorage(federation.scheduler()));
      if (survivorRunsOn) {
        federation.domain(B).network().heal();
      } else {
        behind.restart();
      }
      federation.runFor(ofSeconds(5));
      await(Overrides.proceedWithout(behind.shards(), lost.number()));
      federation.await("it serves", behind::isServing);

      caller = new Write.Caller(BOB, federation.account(BOB).token(), key, 0);
      write = new Write(behind.domain(), behind.process(), caller);
      assertThat(answer(write.apply(PAD, message(write, 0, "kept")))).isEqualTo("unavailable");
      lost.restart(new SimulatedStorage(federation.scheduler()));
      federation.heal(A);
      federation.runFor(ofSeconds(30));
      assertThat(await(post(BOB, key, "kept"))).isEqualTo(first);
    }

    federation.linkDown(A);
    nodes.forEach(SimulatedNode::restart);
    assertThat(await(postWithoutWaiting("new"))).isInstanceOf(Outcome.Held.class);
  }

  @Test
  void writesAreHeldAgainOnceItHasCaughtUpEvenAfterARestart() {
    federation.account(BOB);
    federation.domain(B).restore(backUp(B), 3);
    federation.runFor(ofSeconds(20));
    federation.linkDown(A);
    federation.domain(B).nodes().forEach(SimulatedNode::kill);
    federation.domain(B).nodes().forEach(SimulatedNode::restart);

    assertThat(await(postWithoutWaiting("new"))).isInstanceOf(Outcome.Held.class);
  }

  private CompletableFuture<Outcome> postWithoutWaiting(String key) {
    var caller = new Write.Caller(BOB, federation.account(BOB).token(), key, 0);
    var write = new Write(nodeOf(BOB).domain(), nodeOf(BOB).process(), caller);
    return write.apply(PAD, message(write, 0, "kept"));
  }

  @Test
  void aSavedPrivateReplyIsNotForbiddenWhileItsHostRecovers() {
    federation.account(CAROL);
    save(new Op.SetParticipant(CAROL, Role.EDITOR));
    ByteString backup = backUp(B);
    List<Op> ops =
        List.of(
            new Op.SetAttribute("parent", PAD + "#1"), new Op.SetParticipant(CAROL, Role.EDITOR));
    Outcome first = await(write(BOB, "k").create("b.test/aside", ops));
    save(new Op.RemoveParticipant(CAROL));
    federation.runFor(ofSeconds(3));
    federation.linkDown(C);
    federation.domain(B).restore(backup, 3);
    federation.runFor(ofSeconds(10));

    assertThat(answer(write(BOB, "k").create("b.test/aside", ops))).isEqualTo("unavailable");
    federation.heal(C);
    federation.runFor(ofSeconds(20));
    assertThat(await(write(BOB, "k").create("b.test/aside", ops))).isEqualTo(first);
  }
}
