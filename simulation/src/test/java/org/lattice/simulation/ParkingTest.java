package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.proto.ParkingProto.Parked;
import org.lattice.domain.service.Services;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.protocol.Segment;

/** A row that throws when it is read for a log entry stands for any bug in applying one. */
class ParkingTest extends CallStory {
  private static final String OTHER = "a.test/other";
  private static final byte[] ANNS_ROW = Keys.CREATED.of("ann");
  private static final byte[] BOBS_ROW = Keys.CREATED.of("bob");

  private final SimulatedDomain host = federation.domain(A);
  private final OpenConversation other = federation.user(ALICE).create("other", ">", List.of(BOB));

  /** So that a restart applies no earlier entry again, which may read the same row. */
  @BeforeEach
  void settle() {
    federation.runFor(ofMinutes(3));
    host.nodes().forEach(node -> node.storage().store().flush());
  }

  @Test
  void aFaultOnEveryNodeStopsOneConversationUntilTheOperatorHasItsDeltaRefused() {
    typeAndSave(alice, "saved");
    host.nodes().forEach(node -> spoil(node, ANNS_ROW));

    CompletableFuture<Outcome> fatal = demote(ANN);
    awaitParked(host.nodes());
    CompletableFuture<Outcome> later = post(BOB, "later", "waits");
    typeAndSave(other, "goes on");

    assertThat(host.nodes()).allMatch(SimulatedNode::isServing);
    assertThat(answer(reads(ANN).document(PAD, Conversation::version))).isEqualTo("unavailable");
    assertThat(await(later)).isInstanceOf(Outcome.Held.class);
    assertThat(answer(fatal)).isEqualTo("unavailable");

    assertThat(resume(host)).isEqualTo("ok");

    assertThat(answer(demote(ANN))).isEqualTo("host_failed");
    assertThat(await(post(BOB, "later", "waits"))).isInstanceOf(Outcome.Saved.class);
    assertAllHave(">saved", Role.EDITOR);
  }

  @Test
  void itStaysParkedThroughAPowerCutASplitAndARestore() {
    typeAndSave(alice, "saved");
    host.nodes().forEach(node -> spoil(node, ANNS_ROW));
    var _ = demote(ANN);
    awaitParked(host.nodes());

    host.nodes().forEach(SimulatedNode::losePower);
    host.nodes().forEach(SimulatedNode::restart);
    awaitParked(host.nodes());
    assertThat(host.<Boolean>call(root -> root.operator().halve(0))).isTrue();
    federation.await("it is split", () -> host.leader().shards().map().pending() == null);
    awaitParked(host.nodes());
    ByteString backup = backUp(A);
    host.restore(backup, SimulatedDomain.NODES);
    awaitParked(host.nodes());
    typeAndSave(other, "goes on");

    assertThat(resume(host)).isEqualTo("ok");
    assertAllHave(">saved", Role.EDITOR);
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "follower", "leader and follower"})
  void nodesThatParkAloneMakeWayForOneThatWentOn(String which) {
    SimulatedNode leader = host.leader();
    List<SimulatedNode> odd = new ArrayList<>();
    if (which.contains("leader")) {
      odd.add(leader);
    }
    if (which.contains("follower")) {
      odd.add(nodeOf(ALICE));
    }
    odd.forEach(node -> spoil(node, ANNS_ROW));

    alice.edit(editor -> editor.setParticipant(ANN, Role.READER));
    federation.runFor(ofSeconds(20));

    assertThat(host.nodes()).allMatch(node -> node.isServing() != odd.contains(node));
    assertThat(odd).allMatch(node -> node.domain().divergedConversations().contains(PAD));
    typeAndSave(federation.user(ALICE).open(PAD), "more");
    for (SimulatedNode node : odd) {
      node.restart(new SimulatedStorage(federation.scheduler()));
      federation.await("it serves", node::isServing);
    }
    assertAllHave(">more", Role.READER);
  }

  @Test
  void twoNodesGoOnWithoutTheThirdButResumeNothingThatItMayHaveSaved() {
    SimulatedNode away = nodeOf(ALICE);
    List<SimulatedNode> left = host.nodes().stream().filter(node -> !node.equals(away)).toList();
    away.kill();
    left.forEach(node -> spoil(node, ANNS_ROW));

    alice.edit(editor -> editor.setParticipant(ANN, Role.READER));
    awaitParked(left);
    typeAndSave(other, "goes on");

    assertThat(resume(host)).isEqualTo("unavailable");
    spoil(away, ANNS_ROW);
    away.restart();
    away.process().surviveFaults();
    awaitParked(host.nodes());
    assertThat(resume(host)).isEqualTo("ok");
    assertAllHave(">", Role.EDITOR);
  }

  @Test
  void savedEditsThatThrowWhenTheyAreAppliedAgainWaitForTheMendedRelease() {
    typeUpTo(3000);
    settle();
    assertThat(services(host.leader()).ledger().store().get(Keys.DOCUMENT.of(PAD))).isNotNull();
    String text = User.text(alice);
    typeAndSave(alice, "a");
    typeAndSave(alice, "b");
    federation.runFor(ofMillis(500));
    for (SimulatedNode node : host.nodes()) {
      node.restart();
      spoil(node, Keys.DOCUMENT.of(PAD));
    }
    awaitParked(host.nodes());

    assertThat(resume(host)).isEqualTo("unavailable");
    awaitParked(host.nodes());
    typeAndSave(other, "goes on");
    host.nodes().forEach(node -> node.storage().store().watchRows((_, _) -> {}));

    assertThat(resume(host)).isEqualTo("ok");
    assertAllHave(text + "ab", Role.EDITOR);
  }

  @Test
  void aHostsHistoryThatThrowsStopsOnlyThatCopy() {
    SimulatedDomain follower = federation.domain(B);
    follower.nodes().forEach(node -> spoil(node, BOBS_ROW));

    save(new Op.SetParticipant(BOB, Role.OWNER));
    awaitParked(follower.nodes());
    typeAndSave(alice, "meanwhile");
    typeAndSave(federation.user(BOB).open(OTHER), "goes on");

    assertThat(answer(reads(BOB).document(PAD, Conversation::version))).isEqualTo("unavailable");
    follower.nodes().forEach(node -> node.storage().store().watchRows((_, _) -> {}));
    assertThat(resume(follower)).isEqualTo("ok");
    assertAllHave(">meanwhile", Role.EDITOR);
  }

  @Test
  void aListenerThatThrowsStopsNothingAndIsReplacedAtMostOnceAMinute() {
    SimulatedNode leader = host.leader();
    List<RuntimeException> faults = leader.process().surviveFaults();
    Ledger first = withFailingListener(leader);
    typeAndSave(alice, "a");
    assertAllHave(">a", Role.EDITOR);
    assertThat(faults).singleElement().satisfies(it -> assertThat(it).hasMessageContaining(PAD));

    Ledger second = withFailingListener(leader);
    typeAndSave(alice, "b");
    assertAllHave(">ab", Role.EDITOR);
    assertThat(services(leader).ledger()).isSameAs(second).isNotSameAs(first);

    federation.runFor(ofMinutes(1));
    typeAndSave(alice, "c");
    assertAllHave(">abc", Role.EDITOR);
    assertThat(services(leader).ledger()).isNotSameAs(second);
  }

  private static Ledger withFailingListener(SimulatedNode node) {
    Ledger ledger = services(node).ledger();
    ledger.listenFirst(
        new Ledger.Listener() {
          @Override
          public void appended(ConversationCopy copy, Segment segment) {
            throw new ArithmeticException();
          }
        });
    return ledger;
  }

  private static void spoil(SimulatedNode node, byte[] row) {
    node.process().surviveFaults();
    node.storage()
        .store()
        .watchRows(
            (key, written) -> {
              if (!written && Arrays.equals(key, row) && isApplying()) {
                throw new ArithmeticException();
              }
            });
  }

  private static boolean isApplying() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith(".EntryDecider")));
  }

  private CompletableFuture<Outcome> demote(String address) {
    var change = new Change.Plain(List.of(new Op.SetParticipant(address, Role.READER)));
    return write(ALICE, "demote").apply(PAD, change);
  }

  private void typeAndSave(OpenConversation open, String text) {
    federation.await("it can be edited", open::isEditable);
    type(open, text);
    federation.await("it is saved", () -> open.saveState() == SaveState.SAVED);
  }

  private void awaitParked(List<SimulatedNode> nodes) {
    federation.await(
        "it is parked",
        () -> nodes.stream().allMatch(node -> node.servesEveryShard() && parked(node) != null));
    federation.runFor(ofSeconds(3));
  }

  private static @Nullable Parked parked(SimulatedNode node) {
    Services services = node.domainOf(PAD).services();
    return services == null ? null : services.ledger().parking().of(PAD);
  }

  private String resume(SimulatedDomain domain) {
    SimulatedNode node = domain.leader();
    return answer(services(node).parked().resume(requireNonNull(parked(node))));
  }

  private static Services services(SimulatedNode node) {
    return requireNonNull(node.domainOf(PAD).services());
  }

  private void assertAllHave(String text, Role annsRole) {
    federation.runFor(ofSeconds(30));
    List<ByteString> hashes = new ArrayList<>();
    for (SimulatedDomain domain : federation.domains()) {
      for (SimulatedNode node : domain.nodes()) {
        assertThat(node.servesEveryShard()).isTrue();
        var inspector = node.domainOf(PAD).inspector();
        assertThat(await(inspector.<String>read(PAD, it -> it.text(FIRST_MESSAGE))))
            .isEqualTo(text);
        assertThat(await(inspector.<Role>read(PAD, it -> requireNonNull(it.role(ANN)))))
            .isEqualTo(annsRole);
        hashes.add(await(inspector.read(PAD, Conversation::hash)));
      }
    }
    assertThat(hashes).containsOnly(hashes.getFirst());
  }
}
