package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.LevelWish;
import org.lattice.document.Levels;
import org.lattice.document.Limits;
import org.lattice.document.Op;
import org.lattice.document.Ops;
import org.lattice.document.Role;
import org.lattice.document.proto.DocumentProto;
import org.lattice.domain.admin.Records;
import org.lattice.domain.program.OwnersErasure;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Submit;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;

/**
 * A delta at a limit is saved, and one just past it is refused and changes nothing. All six
 * replicas then keep one document through a power cut, a restore and a scrub. The seed, which
 * {@code -Dlattice.seed} gives, chooses authors, nodes, sizes and the order of those three.
 */
class EdgesTest extends CallStory implements Edge.Player {
  private final Random random = new Random();
  private long writers = 1000;
  private String author = ALICE;

  @ParameterizedTest
  @EnumSource
  void atAndPastALimit(Edge edge) {
    random.setSeed(1000L * Integer.getInteger("lattice.seed", 1) + edge.name().hashCode());
    alice.close();
    save(new Op.RemoveParticipant(ANN));
    save(new Op.SetParticipant(BOB, Role.OWNER));
    save(new LevelWish(Levels.SECOND, false).op());
    federation.runFor(ofSeconds(3));
    ByteString early = backUp(A);

    edge.play(this);
    federation.runFor(ofMinutes(1));

    List<Runnable> ordeals =
        new ArrayList<>(List.of(this::losePower, () -> restore(early), this::eraseAndScrub));
    Collections.shuffle(ordeals, random);
    for (Runnable ordeal : ordeals) {
      ordeal.run();
      assertAllHave(read(Conversation::contentHash));
    }
  }

  private void losePower() {
    ByteString before = read(Conversation::contentHash);
    federation.domains().forEach(domain -> domain.nodes().forEach(SimulatedNode::losePower));
    federation.domains().forEach(domain -> domain.nodes().forEach(SimulatedNode::restart));
    assertAllHave(before);
  }

  /** From an early backup, the host gets its history back from the follower. */
  private void restore(ByteString early) {
    ByteString before = read(Conversation::contentHash);
    boolean fromEarly = read(it -> it.erased().mark()) == 0 && random.nextBoolean();
    String domain = fromEarly || random.nextBoolean() ? A : B;
    federation.domain(domain).restore(fromEarly ? early : backUp(domain), SimulatedDomain.NODES);
    assertAllHave(before);
  }

  private void eraseAndScrub() {
    var choice = MessageChoice.newBuilder().addIds(FIRST_MESSAGE);
    var report =
        await(new OwnersErasure(nodeOf(ALICE).domain(), ALICE, PAD).messages(choice.build(), true));
    assertThat(report.getMessages().getErased()).as("%s", report).isOne();
    var done = Map.of(A, ErasureState.ERASED, B, ErasureState.ERASED);
    for (int i = 0; i < 60 && !states().entrySet().containsAll(done.entrySet()); i++) {
      federation.runFor(ofSeconds(10));
    }
    assertThat(states()).containsAllEntriesOf(done);
    assertThat(this.<String>read(it -> it.text(FIRST_MESSAGE))).isEmpty();
  }

  private Map<String, ErasureState> states() {
    var all = federation.domain(A).call(root -> new Records(root).erasures("", 10, true));
    return all.getFirst().getReport().getDomainsMap();
  }

  private void assertAllHave(ByteString contentHash) {
    federation.runFor(ofMinutes(1));
    for (SimulatedDomain domain : federation.domains()) {
      for (SimulatedNode node : domain.nodes()) {
        assertThat(await(node.domain().inspector().read(PAD, Conversation::contentHash)))
            .as("%s", node)
            .isEqualTo(contentHash);
        assertThat(node.isServing()).isTrue();
      }
    }
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public <T> T read(Function<Conversation, T> reader) {
    return await(federation.domain(A).leader().domain().inspector().read(PAD, reader));
  }

  @Override
  public int longestText() {
    int length = Limits.DELTA_BYTES - 1000;
    var op = Ops.encode(Edge.insert("x".repeat(length), Attributes.NONE));
    return length + Limits.DELTA_BYTES - delta(read(Conversation::version), List.of(op)).size();
  }

  @Override
  public void savesOn(long base, List<Op> ops) {
    assertThat(submit(base, ops.stream().map(Ops::encode).toList())).isEqualTo("saved");
  }

  @Override
  public void isTooLargeOn(long base, List<Op> ops) {
    ByteString before = read(Conversation::contentHash);
    assertThat(submit(base, ops.stream().map(Ops::encode).toList())).isEqualTo("too_large");
    assertThat(read(Conversation::contentHash)).isEqualTo(before);
  }

  @Override
  public void isMalformed(DocumentProto.Op op) {
    assertThat(submit(read(Conversation::version), List.of(op))).isEqualTo("BAD_REQUEST");
  }

  private ByteString delta(long base, List<DocumentProto.Op> ops) {
    var ledger = federation.domain(A).call(root -> root.read(services -> services.ledger()));
    return DocumentProto.Delta.newBuilder()
        .setAuthor(author)
        .setWriter(writers)
        .setNumber(1)
        .setBaseVersion(base)
        .setBaseHash(ledger.histories().hashAt(ledger.conversation(PAD), base))
        .addAllOps(ops)
        .build()
        .toByteString();
  }

  /** Sends it again for as long as it is deferred. */
  private String submit(long base, List<DocumentProto.Op> ops) {
    var nodes = federation.domain(author.equals(ALICE) ? A : B).nodes();
    var submit = Submit.newBuilder().setConversation(PAD).setDelta(delta(base, ops));
    ServerMessage answer;
    do {
      SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
      String token = federation.account(author).token();
      RawClient client = new RawClient(federation, author, node, token, Levels.SECOND);
      federation.await("a welcome", () -> !client.received(ServerMessage::hasWelcome).isEmpty());
      client.request(ClientMessage.newBuilder().setSubmit(submit));
      federation.await("an answer", () -> !client.received(EdgesTest::isAnswer).isEmpty());
      answer = client.received(EdgesTest::isAnswer).getFirst();
      federation.runFor(ofSeconds(1));
    } while (answer.hasDeferred());
    writers++;
    author = random.nextBoolean() ? ALICE : BOB;
    if (answer.hasGoodbye()) {
      return answer.getGoodbye().getCause().name();
    }
    return answer.hasSaved() ? "saved" : answer.getRefused().getCode();
  }

  private static boolean isAnswer(ServerMessage message) {
    return message.hasSaved()
        || message.hasRefused()
        || message.hasDeferred()
        || message.hasGoodbye();
  }
}
