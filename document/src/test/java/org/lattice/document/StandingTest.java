package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.lattice.document.Host.ALICE;
import static org.lattice.document.Host.BOB;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What servers may state about participants, and who may then become owner. */
final class StandingTest {
  private static final String HOST = Names.serverOf("a.example");
  private static final String FOLLOWER = Names.serverOf("b.example");
  private static final String TYPO = "bobb@b.example";
  private static final String RITA = "rita@a.example";

  private final Host host = Host.withText("hello");

  StandingTest() throws Exception {}

  @Test
  void aStandingIsKeptButIsNoPartOfTheContent() throws Exception {
    ByteString content = host.conversation.content();
    host.submit(FOLLOWER, state(BOB, Standing.DISABLED), state(TYPO, Standing.UNKNOWN));
    host.restart();

    assertThat(host.conversation.absent()).isEqualTo(Map.of(BOB, Standing.DISABLED));
    assertThat(host.conversation.content()).isEqualTo(content);

    host.submit(ALICE, new Op.RemoveParticipant(BOB));
    assertThat(host.follower.absent()).isEmpty();
  }

  @Test
  void aServerSpeaksOnlyOfItsOwnAndDoesNothingElse() {
    assertRefused(Refusal.FORBIDDEN, BOB, state(BOB, Standing.UNKNOWN));
    assertRefused(Refusal.FORBIDDEN, FOLLOWER, state(ALICE, Standing.DISABLED));
    assertRefused(Refusal.FORBIDDEN, FOLLOWER, state("x@c.example", Standing.UNDELIVERED));
    assertRefused(Refusal.FORBIDDEN, HOST, state(BOB, Standing.UNKNOWN));
    assertRefused(Refusal.FORBIDDEN, HOST, new Op.RemoveParticipant(BOB));
    assertRefused(Refusal.FORBIDDEN, FOLLOWER, Host.edit(Host.insert(0, "x")));
    assertRefused(
        Refusal.NOT_PARTICIPANT,
        Names.serverOf("c.example"),
        state("x@c.example", Standing.UNKNOWN));
  }

  @Test
  void aHostCannotCallADomainUndeliveredOnceItHasWritten() throws Exception {
    host.submit(HOST, state(BOB, Standing.UNDELIVERED));
    host.submit(FOLLOWER, state(BOB, Standing.PRESENT));

    assertRefused(Refusal.FORBIDDEN, HOST, state(BOB, Standing.UNDELIVERED));
  }

  @Test
  void theLastRealOwnerCannotLeaveTheConversationToATypo() throws Exception {
    host.submit(ALICE, owner(TYPO));
    host.submit(FOLLOWER, state(TYPO, Standing.UNKNOWN));

    assertRefused(Refusal.LAST_OWNER, ALICE, new Op.RemoveParticipant(ALICE));
    assertRefused(Refusal.FORBIDDEN, BOB, owner(BOB));
  }

  @Test
  void anEditorTakesOverOnceNoOwnerIsPresent() throws Exception {
    host.submit(ALICE, new Op.SetParticipant(RITA, Role.READER));
    host.submit(HOST, state(ALICE, Standing.DISABLED));
    host.restart();
    assertThat(host.conversation.isOrphaned()).isTrue();
    assertRefused(Refusal.FORBIDDEN, RITA, owner(RITA));
    assertRefused(Refusal.FORBIDDEN, BOB, owner(RITA));

    host.submit(BOB, owner(BOB), new Op.RemoveParticipant(ALICE));

    assertThat(host.follower.participants()).isEqualTo(Map.of(BOB, Role.OWNER, RITA, Role.READER));
    assertThat(host.follower.isOrphaned()).isFalse();
  }

  @Test
  void aReaderTakesOverOnceNoEditorIsLeft() throws Exception {
    host.submit(ALICE, new Op.SetParticipant(RITA, Role.READER));
    host.submit(HOST, state(ALICE, Standing.DISABLED));
    host.submit(BOB, new Op.RemoveParticipant(BOB));

    host.submit(RITA, owner(RITA));

    assertThat(host.follower.role(RITA)).isEqualTo(Role.OWNER);
  }

  private void assertRefused(String code, String author, Op op) {
    Delta delta = host.delta(author, op);
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> host.order(delta))
        .returns(code, Refusal::code);
  }

  private static Op owner(String address) {
    return new Op.SetParticipant(address, Role.OWNER);
  }

  private static Op state(String address, Standing standing) {
    return new Op.SetStanding(address, standing);
  }
}
