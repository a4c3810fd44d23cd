package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Collections.nCopies;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Attributes;
import org.lattice.document.Controls;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Hold;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.service.Services;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Deltas that no conversation takes, and deltas that only claim to be much work. */
class ExcessTest extends Story {
  private static final String LONG = "e".repeat(58) + "@" + "d".repeat(59) + ".test";

  private final OpenConversation alice = startPad(BOB);

  @ParameterizedTest
  @ValueSource(strings = {ALICE, BOB})
  void aLongBanIsRefusedByItsAuthorsDomainAndTheTextAroundItIsKept(String author) {
    setBob(Role.OWNER);
    Told told = new Told();
    OpenConversation pad = federation.user(author).open(PAD, told);
    federation.runFor(ofSeconds(2));
    List<Command> logged = log(A);

    type(pad, "a");
    pad.endDelta();
    pad.edit(editor -> editor.ban(LONG, true));
    type(pad, "b");
    federation.await("it is refused", () -> !told.refusals.isEmpty());

    assertThat(told.refusals).containsExactly("too_large");
    assertThat(told.refusedText).hasToString("b");
    awaitText(alice, ">a");
    assertThat(logged.stream().takeWhile(one -> !one.hasDenial()).filter(Command::hasOrder))
        .hasSize(1);
  }

  @Test
  void aHostLogsOnlyTheRefusalOfALongBanThatAPartnerHoldsAlready() {
    setBob(Role.OWNER);
    List<Command> logged = log(A);
    Delta ban = byBob(Controls.ban(LONG, true));
    RawClient bob = new RawClient(federation, BOB);

    // As its server did before it had the check.
    Hold.Builder hold = Hold.newBuilder().setDelta(ban.bytes()).setSeenVersion(alice.version());
    leaderOf(B).leadership().send(Command.newBuilder().setConversation(PAD).setHold(hold).build());
    federation.runFor(ofMillis(20));
    bob.submit(PAD, ban);

    assertThat(awaitRefusal(bob)).isEqualTo("too_large");
    assertThat(logged).anyMatch(Command::hasRefusal).noneMatch(Command::hasOrder);
    assertThat(leaderOf(B).ledger().copiesWithOutbox()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 9000})
  void whatAReaderClaimsDelaysNobodysLongDeletion(int steps) {
    type(alice, "x".repeat(20_000));
    setBob(Role.READER);
    Step step =
        steps == 2
            ? new Step.Format(0, 4_000_000, Attributes.of("k", "v".repeat(20)))
            : new Step.Delete(0, 4_000_000);
    RawClient bob = new RawClient(federation, BOB);
    bob.submit(PAD, byBob(new Op.Edit(FIRST_MESSAGE, nCopies(steps, step))));
    assertThat(awaitRefusal(bob)).isEqualTo(steps == 2 ? "forbidden" : "too_large");

    alice.edit(editor -> editor.delete(FIRST_MESSAGE, 1, 20_000));
    Duration took = timed(() -> awaitSaved(alice));

    assertThat(took).isLessThan(ofMillis(200));
  }

  private void setBob(Role role) {
    alice.edit(editor -> editor.setParticipant(BOB, role));
    awaitSaved(alice);
    federation.runFor(ofSeconds(3));
  }

  private Delta byBob(Op op) {
    ByteString hash = leaderOf(A).ledger().conversation(PAD).hash();
    return Delta.of(new WriterId(BOB, 7), 1, alice.version(), hash, ByteString.EMPTY, List.of(op));
  }

  private String awaitRefusal(RawClient client) {
    federation.await("it is refused", () -> !client.received(ServerMessage::hasRefused).isEmpty());
    return client.received(ServerMessage::hasRefused).getFirst().getRefused().getCode();
  }

  private Services leaderOf(String domain) {
    return requireNonNull(federation.domain(domain).leader().domain().services());
  }

  private List<Command> log(String domain) {
    List<Command> commands = new ArrayList<>();
    leaderOf(domain)
        .ledger()
        .listen(
            new Ledger.Listener() {
              @Override
              public void applying(Round round) {
                commands.addAll(round.getCommandsList());
              }
            });
    return commands;
  }
}
