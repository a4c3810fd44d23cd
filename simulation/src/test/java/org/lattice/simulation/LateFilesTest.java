package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.Sharing.noise;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.Role;
import org.lattice.domain.ledger.Keys;
import org.lattice.relay.fault.Impairment;
import org.lattice.relay.fault.LinkDelays;

/** A file that could not be had when it was first sought still comes, unasked. */
class LateFilesTest extends Story {
  private final Sharing pad = new Sharing(federation, PAD);
  private final OpenConversation alice = startPad();

  @Test
  void aRestoredHostGetsItFromAMemberWhoseInvitationComesBackLater() {
    SimulatedDomain host = federation.domain(A);
    ByteString backup = host.call(_ -> host.backUp(host.leader()));
    String digest = shareAndDelete();
    for (int i = 0; i < 12; i++) {
      User.type(alice, HexFormat.of().formatHex(noise(50_000 + i).toByteArray()));
      awaitSaved(alice);
    }
    invite(BOB);
    awaitFiles(BOB, 1);

    setRelay(35, 10);
    host.restore(backup, SimulatedDomain.NODES);

    awaitFiles(ALICE, 1);
    assertThat(pad.download(ALICE, digest)).isEqualTo(digest);
  }

  @Test
  void aDomainThatIsInvitedAgainGetsItThoughItWasDeleted() {
    invite(BOB);
    federation.linkDown(B);
    String digest = shareAndDelete();
    alice.edit(editor -> editor.removeParticipant(BOB));
    awaitSaved(alice);
    federation.heal(B);
    federation.runFor(ofMinutes(2));
    alice.edit(editor -> editor.shareHistory(true));

    invite(BOB);

    awaitFiles(BOB, 1);
    assertThat(pad.download(BOB, digest)).isEqualTo(digest);
  }

  @Test
  void anOfferCountsHoweverLongItTakes() {
    invite(BOB);
    String digest = Sharing.digestOf(noise(100));
    pad.name(BOB, digest);
    federation.runFor(ofSeconds(10));
    setRelay(4000, 1000);
    var _ = pad.upload(BOB, noise(100));

    federation.domain(A).leader().restart();

    federation.await("it has come", ofMinutes(5), () -> pad.rows(ALICE, Keys.FILE) == 1);
    setRelay(35, 1000);
  }

  @Test
  void theFilesOfASilentHostHoldUpNoOthers() {
    invite(BOB);
    OpenConversation carol = federation.user(CAROL).create("other", ">", List.of(BOB));
    Sharing other = new Sharing(federation, carol.id());
    List<String> carols = upload(other, CAROL, 200, 100);
    List<String> alices = upload(pad, ALICE, 700, 20_000);
    setRelay(35, 2);
    alices.forEach(digest -> Sharing.insert(alice, digest));
    federation.await("they cross", () -> pad.rows(BOB, Keys.FILE) >= 60);
    federation.linkDown(A);

    carols.forEach(digest -> Sharing.insert(carol, digest));

    federation.runFor(ofMinutes(2));
    assertThat(other.rows(BOB, Keys.FILE)).isEqualTo(carols.size());
    federation.heal(A);
    setRelay(35, 1000);
    federation.runFor(ofMinutes(4));
    assertThat(pad.rows(BOB, Keys.FILE)).isEqualTo(alices.size());
  }

  private static List<String> upload(Sharing to, String address, int count, int bytes) {
    return IntStream.range(0, count).mapToObj(n -> to.upload(address, noise(bytes + n))).toList();
  }

  private String shareAndDelete() {
    String digest = pad.upload(ALICE, noise(100));
    Sharing.insert(alice, digest);
    awaitSaved(alice);
    alice.edit(editor -> editor.delete(User.FIRST_MESSAGE, 0, 1));
    awaitSaved(alice);
    return digest;
  }

  private void invite(String address) {
    federation.enrol(address);
    alice.edit(editor -> editor.setParticipant(address, Role.EDITOR));
    awaitSaved(alice);
    converge();
  }

  private void awaitFiles(String address, int count) {
    federation.await("it has come", ofSeconds(40), () -> pad.rows(address, Keys.FILE) == count);
  }

  private void setRelay(int delayMillis, double mbitS) {
    var delays = LinkDelays.of(List.of(A, B, C), (_, _) -> delayMillis);
    var impairment =
        new Impairment(
            delays, 0, new Impairment.Loss(0, 0), 0, new Impairment.Reorder(0, 0), mbitS);
    federation.relay().change(faults -> faults.impair(impairment));
  }
}
