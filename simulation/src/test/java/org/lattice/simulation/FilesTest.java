package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.simulation.Sharing.digestOf;
import static org.lattice.simulation.Sharing.noise;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Role;
import org.lattice.domain.ledger.Keys;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.relay.fault.Parcel;

class FilesTest extends Story {
  private static final int LARGE = 3_000_001;

  private final Sharing pad = new Sharing(federation, PAD);
  private final OpenConversation alice = startPad(BOB, CAROL);

  @BeforeEach
  void deliverInvitations() {
    converge();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 64 << 10, 128 << 10, LARGE})
  void everyMemberFetchesAFileUnaskedAndKeepsItWithoutTheHost(int size) {
    String digest = pad.share(BOB, noise(size));
    federation.await("it has come", () -> pad.rows(CAROL, Keys.FILE) == 1);
    federation.linkDown(A);

    assertThat(pad.download(CAROL, digest)).isEqualTo(digestOf(noise(size)));
    assertThat(pad.rows(CAROL, Keys.FILE_DUE)).isZero();
    federation.heal(A);
  }

  @Test
  void aDigestGivesNoAccess() {
    String digest = pad.share(ALICE, noise(100));
    awaitSaved(federation.user("eve@a.test").create("other", ">", List.of(BOB)));
    Sharing other = new Sharing(federation, A + "/other");
    other.name("eve@a.test", digest);

    assertThatThrownBy(() -> pad.download("eve@a.test", digest)).hasMessageContaining("no conv");
    for (String address : List.of("eve@a.test", BOB)) {
      assertThatThrownBy(() -> other.download(address, digest)).hasMessageContaining("No server");
    }
    federation.runFor(ofMinutes(3));
    assertThat(other.rows("eve@a.test", Keys.FILE) + other.rows(BOB, Keys.FILE)).isZero();

    assertThat(speaksWithin(B, ofMinutes(5))).isTrue();
    assertThat(speaksWithin(B, ofMinutes(2))).as("it rests for ever longer").isFalse();
  }

  /** Whether the domain sends more than heartbeats. Frames are sealed, so only sizes tell. */
  private boolean speaksWithin(String domain, Duration time) {
    List<Parcel> parcels = new ArrayList<>();
    federation.relay().watchArrivals(parcels::add);
    federation.runFor(time);
    return parcels.stream().anyMatch(it -> it.from().equals(domain) && it.frame().length > 150);
  }

  @Test
  void aDomainThatHasLeftGetsNoMoreFiles() {
    federation.linkDown(C);
    var _ = pad.share(ALICE, noise(100));
    alice.edit(editor -> editor.removeParticipant(CAROL));
    awaitSaved(alice);
    federation.heal(C);
    converge();
    federation.runFor(ofSeconds(5));

    assertThat(speaksWithin(C, ofMinutes(3))).isFalse();
    assertThat(pad.rows(CAROL, Keys.FILE) + pad.rows(CAROL, Keys.FILE_CHUNK)).isZero();
  }

  @Test
  void aDomainThatHasLeftIsAskedOnlyForFilesThatItKnowsOf() {
    OpenConversation carol = federation.user(CAROL).open(PAD);
    String guessed = pad.upload(CAROL, noise(100));
    String parting = pad.upload(CAROL, noise(LARGE));
    Sharing.insert(carol, parting);
    carol.edit(editor -> editor.removeParticipant(CAROL));
    federation.await("she has left", () -> alice.document().role(CAROL) == null);
    pad.name(ALICE, guessed);

    assertThat(pad.download(ALICE, parting)).isEqualTo(parting);
    assertThatThrownBy(() -> pad.download(ALICE, guessed)).hasMessageContaining("No server");
  }

  @Test
  void anUploadAndATransferOutlastTheirLeaders() {
    var upload = pad.begin(ALICE, noise(LARGE));
    federation.await("it has begun", () -> pad.rows(ALICE, Keys.FILE_CHUNK) > 4);
    SimulatedNode first = federation.domain(A).leader();
    first.kill();
    String digest = pad.await(upload).digest();
    first.restart();
    converge();

    pad.name(ALICE, digest);
    federation.await("it crosses", () -> pad.rows(BOB, Keys.FILE_CHUNK) > 4);
    var leaders = List.of(federation.domain(A).leader(), federation.domain(B).leader());
    leaders.forEach(SimulatedNode::kill);
    federation.await("it has come", ofMinutes(2), () -> pad.rows(BOB, Keys.FILE) == 1);
    leaders.forEach(SimulatedNode::restart);

    assertThat(pad.download(BOB, digest)).isEqualTo(digestOf(noise(LARGE)));
    assertThat(pad.download(CAROL, digest)).isEqualTo(digest);
  }

  @Test
  void aRebuiltNodeHasTheFiles() {
    String digest = pad.share(ALICE, noise(LARGE));
    federation.runFor(ofSeconds(30));
    SimulatedNode node = pad.nodeOf(ALICE);
    node.losePower();
    node.restart(new SimulatedStorage(federation.scheduler()));
    federation.await("it is back", node::isServing);

    assertThat(pad.download(pad.access(node, ALICE), digest)).isEqualTo(digest);
  }

  @Test
  void aRestoredHostGetsLaterFilesBackFromItsMembers() {
    SimulatedDomain host = federation.domain(A);
    String unnamed = pad.upload(ALICE, noise(200_000));
    ByteString backup = host.call(_ -> host.backUp(host.leader()));
    String later = pad.share(ALICE, noise(300_000));
    federation.await("it has come", () -> pad.rows(CAROL, Keys.FILE) == 1);

    host.restore(backup, SimulatedDomain.NODES);
    federation.await("it is back", ofMinutes(2), () -> pad.rows(ALICE, Keys.FILE) == 2);

    assertThat(pad.download(ALICE, unnamed)).isEqualTo(unnamed);
    assertThat(pad.download(ALICE, later)).isEqualTo(later);
  }

  @Test
  void aFileThatARestoreTookInTheMiddleOfItsTransferIsSoonKnownToBeLost() {
    SimulatedDomain host = federation.domain(A);
    ByteString backup = host.call(_ -> host.backUp(host.leader()));
    String digest = pad.share(ALICE, noise(LARGE));
    federation.await("it crosses", () -> pad.rows(BOB, Keys.FILE_CHUNK) > 0);

    host.restore(backup, SimulatedDomain.NODES);
    converge();

    assertThatThrownBy(() -> pad.download(BOB, digest)).hasMessageContaining("No server");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 125}) // A search lasts for two minutes at most.
  void aDomainThatIsInvitedAgainGetsTheFileThatItWasJustDenied(int secondsOutside) {
    federation.linkDown(C);
    String digest = pad.share(ALICE, noise(100));
    alice.edit(editor -> editor.removeParticipant(CAROL));
    awaitSaved(alice);
    federation.heal(C);
    federation.await("it is sought", () -> pad.rows(CAROL, Keys.FILE_DUE) == 1);
    federation.runFor(ofSeconds(secondsOutside));

    alice.edit(editor -> editor.setParticipant(CAROL, Role.EDITOR));
    awaitSaved(alice);
    converge();

    assertThat(pad.download(CAROL, digest)).isEqualTo(digest);
  }

  @Test
  void aHeldEditsFileFollowsIt() {
    OpenConversation bob = federation.user(BOB).open(PAD);
    federation.linkDown(A);
    String digest = pad.upload(BOB, noise(100));
    Sharing.insert(bob, digest);
    federation.await("it is held", () -> bob.saveState() == SaveState.HELD);
    assertThat(pad.download(BOB, digest)).isEqualTo(digest);
    federation.heal(A);

    federation.await("it has come", () -> pad.rows(CAROL, Keys.FILE) == 1);
  }

  @Test
  void aFileThatIsUploadedLongAfterItWasNamedIsFoundForWhoeverAsks() {
    pad.name(BOB, digestOf(noise(100)));
    federation.runFor(ofSeconds(20));
    String digest = pad.upload(BOB, noise(100));

    assertThat(pad.download(CAROL, digest)).isEqualTo(digest);
  }

  @Test
  void bytesWithAnotherDigestAreDroppedAndTheFileIsTakenFromElsewhere() {
    String digest = pad.upload(CAROL, noise(300_000));
    byte[] other = Keys.FILE.of(PAD, pad.upload(BOB, noise(400_000)));
    Store store =
        requireNonNull(federation.domain(B).leader().domain().services()).ledger().store();
    federation.await("the leader has it", () -> store.get(other) != null);
    store.write(new Store.Batch().put(Keys.FILE.of(PAD, digest), requireNonNull(store.get(other))));
    federation.linkDown(C);
    pad.name(BOB, digest);

    assertThatThrownBy(() -> pad.download(ALICE, digest)).hasMessageContaining("another digest");
    assertThat(pad.rows(ALICE, Keys.FILE_CHUNK)).isZero();
    federation.heal(C);
    assertThat(pad.download(ALICE, digest)).isEqualTo(digest);
  }
}
