package org.lattice.simulation.field;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.Role;
import org.lattice.protocol.proto.ClientProto;
import org.lattice.relay.fault.Impairment;
import org.lattice.simulation.Story;

/** Field case 4: a new server joins a long, busy conversation over a slow link that breaks. */
class LargeJoinTest extends Story {
  private static final int VERSIONS = 100_000;
  private static final double MBIT_S = 2;

  private long bytesToNewcomer;
  private Duration slowestKeystroke = Duration.ZERO;

  @Test
  void theTransferShowsProgressResumesAndSlowsNobody() {
    OpenConversation alice = startPad(BOB);
    OpenConversation bob = federation.user(BOB).open(PAD);
    for (int i = 0; i < VERSIONS; i++) {
      type(alice, "x");
    }
    awaitSaved(alice);
    converge();
    federation.relay().change(faults -> faults.impair(slowed(faults.impairment())));
    federation
        .relay()
        .intercept(
            parcel -> {
              bytesToNewcomer += parcel.to().equals(C) ? parcel.frame().length : 0;
              return true;
            });

    alice.edit(edit -> edit.setParticipant(CAROL, Role.EDITOR));
    awaitSaved(alice);
    Told told = new Told();
    OpenConversation carol = federation.user(CAROL).client().open(PAD, told);
    typeUntil(bob, alice, () -> checker.history(PAD).stored(C) > VERSIONS / 2);
    long firstHalfBytes = bytesToNewcomer;
    federation.linkDown(C);
    federation.domain(C).leader().restart();
    federation.runFor(ofSeconds(90));
    federation.heal(C);
    typeUntil(bob, alice, carol::isEditable);

    awaitText(carol, text(alice));
    assertThat(bytesToNewcomer - firstHalfBytes).isLessThan(firstHalfBytes * 5 / 4);
    assertThat(
            told.statuses.stream()
                .filter(status -> status.getState() == ClientProto.Status.State.CATCHING_UP)
                .map(ClientProto.Status::getVersion))
        .hasSizeGreaterThan(10)
        .isSorted();
    assertThat(slowestKeystroke).isLessThan(ofMillis(500));
  }

  private void typeUntil(OpenConversation writer, OpenConversation reader, BooleanSupplier done) {
    for (int keys = 0; !done.getAsBoolean(); keys++) {
      assertThat(keys).as("keystrokes while the newcomer waits").isLessThan(2000);
      long version = reader.version();
      type(writer, "y");
      Duration took = timed(() -> federation.await("it arrives", () -> reader.version() > version));
      slowestKeystroke = Collections.max(List.of(slowestKeystroke, took));
      federation.runFor(ofMillis(100));
    }
  }

  private static Impairment slowed(Impairment usual) {
    return new Impairment(
        usual.delays(), usual.jitterMs(), usual.loss(), usual.duplicate(), usual.reorder(), MBIT_S);
  }
}
