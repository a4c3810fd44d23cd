package org.lattice.simulation.hostile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.testing.ScriptedHistory.MESSAGE;
import static org.lattice.protocol.testing.ScriptedHistory.insert;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.MalformedException;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.document.proto.DocumentProto;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Stored;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.proto.ClientProto;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Refusal;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.User;

/**
 * A peer and a client send nearly valid messages, validly signed. An exception on any node fails
 * the test. Afterwards every node must start from its log, and agree on what it hosts.
 */
class FuzzTest extends HostileStory {
  private static final String MALLORY = "mallory@b.test";
  private static final String SHARED = B + "/shared";
  private static final int STEPS = 1500;

  private final SimulatedDomain target = federation.domain(B);
  private final String token = federation.account(MALLORY).token();
  private final User bob = user(BOB, 0);
  private final OpenConversation shared = bob.create("shared", "0123456789", List.of(EVE, MALLORY));
  private final List<ScriptedHistory> histories = new ArrayList<>();
  private final List<OpenConversation> opened = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(0);
  private Mutator mutator = new Mutator(random, List.of());
  private @Nullable RawConnection mallory;
  private long writers;

  /** {@code -Dfuzz.seeds=500} runs more. */
  static LongStream seeds() {
    long first = Long.getLong("fuzz.first", 1);
    return LongStream.range(first, first + Long.getLong("fuzz.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingCrashesANodeOrPoisonsItsLog(long seed) {
    random = new SplittableRandom(seed);
    mutator = new Mutator(random, List.of(SHARED, EVIL + "/p0", A + "/calm", EVE, BOB, MALLORY));
    startHistory();
    CompletableFuture<ByteString> backup = target.backUp(target.leader());
    federation.await("the backup is taken", backup::isDone);
    evil.setTampering(packet -> random.nextInt(4) == 0 ? mutator.mutate(packet) : packet);

    for (int i = 0; i < STEPS; i++) {
      step();
      federation.runFor(Duration.ofMillis(random.nextInt(40)));
      if (i == STEPS / 2 && seed % 2 == 0) {
        target.restore(backup.join(), SimulatedDomain.NODES);
      } else if (i == STEPS * 3 / 4) {
        target.call(domain -> domain.operator().overrideRecovery());
      } else if (random.nextInt(400) == 0) {
        target.leader().restart();
      }
    }
    assertThat(head(B, SHARED).version()).as("some mutants are valid edits").isGreaterThan(10);

    evil.setAnswering(false);
    target.nodes().forEach(SimulatedNode::losePower);
    target.nodes().forEach(SimulatedNode::restart);
    pause(15);
    assertThat(target.nodes().stream().map(this::contentHash).distinct()).hasSize(1);
    histories.forEach(history -> readAsFarAsItGoes(history.id()));
  }

  private void step() {
    switch (random.nextInt(16)) {
      case 0, 1, 2, 3 -> actAsHost();
      case 4, 5 -> submitAsPeer();
      case 6, 7, 8 -> evil.send(B, mutator.mutate(request()));
      case 9, 10 -> actAsReader();
      default -> actAsClient();
    }
  }

  private void startHistory() {
    ScriptedHistory history =
        script(EVIL + "/p" + histories.size())
            .create(EVE, "0123456789", List.of(BOB, CAROL, MALLORY));
    histories.add(history);
    evil.publish(B, history, 0);
  }

  /** Grows a history, or shows a branch of it that is spoilt, or sound but different. */
  private void actAsHost() {
    ScriptedHistory history = recentHistory();
    long after = history.version();
    String author = mutator.oneOf(List.of(EVE, CAROL));
    if (random.nextInt(40) == 0) {
      startHistory();
    } else if (random.nextInt(4) > 0) {
      evil.publish(B, history.type(author, "x"), after);
    } else {
      after -= random.nextInt(30) == 0 ? 1 : 0;
      ScriptedHistory branch = history.branchAt(after);
      Delta delta = mutant(branch.draft(author, random.nextLong(after + 1), ops()));
      branch.forge(delta, delta.ops(), branch.sign(delta, trust.keyring(C)));
      evil.publish(B, branch, after);
    }
  }

  private void submitAsPeer() {
    evil.submit(SHARED, List.of(mutant(firstDelta(EVE, shared.version(), shared.hash()))));
  }

  /** An honest user keeps views and outboxes busy. */
  private void actAsReader() {
    opened.removeIf(OpenConversation::isClosed);
    String id = recentHistory().id();
    OpenConversation open =
        opened.stream().filter(each -> each.id().equals(id)).findFirst().orElse(null);
    if (open == null) {
      opened.add(bob.client().open(id, ConversationListener.NONE));
    } else if (random.nextInt(4) == 0) {
      open.close();
    } else if (open.isEditable() && open.document().message(MESSAGE) != null) {
      User.type(open, "b");
    }
  }

  private void actAsClient() {
    if (mallory == null || mallory.isClosed()) {
      mallory = new RawConnection(mutator.oneOf(target.nodes()), token);
    }
    ScriptedHistory history = recentHistory();
    boolean hosted = random.nextBoolean();
    String id = hosted ? SHARED : history.id();
    long version = hosted ? shared.version() : random.nextLong(history.version() + 1);
    ByteString hash = hosted ? shared.hash() : history.hashAt(version);
    ClientFrame.Builder frame = ClientFrame.newBuilder();
    ClientProto.ClientMessage.Builder message = frame.addMessagesBuilder();
    switch (random.nextInt(8)) {
      case 0 -> message.getOpenBuilder().setConversation(id);
      case 1 -> message.getOpenBuilder().setConversation(id).setVersion(version).setHash(hash);
      case 2 -> message.setClose(id);
      case 3 -> message.setCursors(cursors(id, MALLORY, version));
      case 4 -> message.setWatchInbox(true);
      default -> {
        Delta delta = mutant(firstDelta(MALLORY, version, hash));
        message.getSubmitBuilder().setConversation(id).setDelta(delta.bytes());
      }
    }
    mallory.send(random.nextBoolean() ? mutator.mutate(frame) : frame);
  }

  /** A valid packet of one of the kinds that the scripted domain does not send by itself. */
  private Packet.Builder request() {
    ScriptedHistory history = recentHistory();
    long writer = opened.isEmpty() ? 1 : mutator.oneOf(opened).writer().id();
    Packet.Builder packet = Packet.newBuilder();
    ScriptedLink link = evil.link(B);
    var header = link.header().setSentUs(random.nextInt()).setEchoUs(1).setQueueUs(1);
    link.sendHeader(mutator.mutate(header.setCopies(2).setLiveFrames(1).setGatherMs(0)));
    String id = mutator.oneOf(List.of(SHARED, history.id()));
    switch (random.nextInt(9)) {
      case 0 ->
          packet
              .addWatched(id.hashCode())
              .addWantsBuilder()
              .setId(1)
              .setConversation(id)
              .setAfter(1);
      case 1 -> packet.setListLimit(5).getSubscribeBuilder().setEpoch(1).setIndex(1);
      case 2 -> packet.setReportAfter(id);
      case 3 -> {
        packet.getConfirmationBuilder().setStopped(1).getStoredBuilder().setEpoch(1).setIndex(1);
        packet.addAnswersBuilder().setWant(1).getHeadBuilder().setConversation(id).setVersion(1);
      }
      case 4 -> {
        Refusal.Builder refusal =
            Refusal.newBuilder().setConversation(id).setAuthor(BOB).setWriter(writer).setNumber(1);
        Refusal made = mutator.mutate(refusal).build();
        packet.addRefusals(
            refusal.setProof(trust.keyring(EVIL).sign(List.of(Leaves.refusal(made))).getFirst()));
      }
      case 5 ->
          packet
              .addComparisonsBuilder()
              .setConversation(history.id())
              .setVersion(1)
              .setHash(history.hashAt(1))
              .setProof(requireNonNull(history.segment(0, 1).head()));
      case 6 ->
          packet
              .addSignerRequests(trust.keyring(B).own().id())
              .addSignerInfos(trust.keyring(C).own().info());
      case 7 -> packet.addCursors(cursors(id, EVE, 1));
      default -> {
        Head.Builder head =
            Head.newBuilder().setConversation(history.id()).setVersion(history.version());
        packet.setThrough(1).addHeads(head).getListingBuilder().addHeads(head);
      }
    }
    return packet;
  }

  private static ClientProto.Cursors.Builder cursors(String id, String author, long version) {
    ClientProto.Cursors.Builder cursors = ClientProto.Cursors.newBuilder().setConversation(id);
    cursors
        .addCursorsBuilder()
        .setAuthor(author)
        .setWriter(1)
        .setVersion(version)
        .setMessage(MESSAGE)
        .setAnchor(1)
        .setHead(2);
    return cursors;
  }

  private Delta firstDelta(String author, long base, ByteString baseHash) {
    return Delta.of(new WriterId(author, ++writers), 1, base, baseHash, ByteString.EMPTY, ops());
  }

  private List<Op> ops() {
    List<Op> all =
        List.of(
            insert(random.nextInt(10), "f"),
            new Op.Edit(MESSAGE, List.of(new Step.Delete(1, 2), new Step.Delete(1, 1))),
            new Op.Edit(MESSAGE, List.of(new Step.Format(0, 9, Attributes.of("bold", "1")))),
            new Op.AddMessage(random.nextLong(2, 1000), MESSAGE),
            new Op.DeleteMessage(2),
            new Op.SetParticipant(ALICE, Role.READER),
            new Op.RemoveParticipant(ALICE),
            new Op.SetAttribute("parent", SHARED + "#1"));
    return List.of(mutator.oneOf(all), mutator.oneOf(all)).subList(random.nextInt(2), 2);
  }

  /** A well-formed delta that may make no sense. */
  private Delta mutant(Delta delta) {
    var fields = Stored.parse(DocumentProto.Delta.parser(), delta.bytes().toByteArray());
    try {
      return Delta.parse(mutator.mutate(fields.toBuilder()).build().toByteString());
    } catch (MalformedException e) {
      return delta;
    }
  }

  private ScriptedHistory recentHistory() {
    return mutator.oneOf(histories.subList(Math.max(0, histories.size() - 3), histories.size()));
  }

  private ByteString contentHash(SimulatedNode node) {
    var hash = node.domain().inspector().read(SHARED, Conversation::contentHash);
    federation.await("the document is read", hash::isDone);
    return hash.join();
  }

  private void readAsFarAsItGoes(String conversation) {
    for (SimulatedNode node : target.nodes()) {
      var export = node.domain().inspector().export(conversation, 0);
      federation.await("the history is read, or found bad", export::isDone);
      if (export.isCompletedExceptionally()) {
        assertThat(export.exceptionNow()).isInstanceOf(UnavailableException.class);
      }
    }
  }
}
