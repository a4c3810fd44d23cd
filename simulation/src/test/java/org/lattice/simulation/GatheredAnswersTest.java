package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.client.ClientListener;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.PrivateReplies;
import org.lattice.document.Role;
import org.lattice.domain.Domain;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.gateway.ClientInput;
import org.lattice.domain.gateway.ClientLink;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.DeniedException;
import org.lattice.domain.program.HeldTexts;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Reads;
import org.lattice.domain.program.Write;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.ShardKey;
import org.lattice.platform.Mesh;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.replication.ReplicatedLog;

/** Answers that need several shards. */
class GatheredAnswersTest extends ShardStory {
  private static final String ANN = "ann@a.test";
  private static final String AMY = "amy@a.test";

  private static final int NOTE_CHANNEL = 1;

  private int writes;

  /** Shows the checker what a program submits. */
  private record Watched(Domain shard, ClientListener watch) implements DomainAccess {
    @Override
    public ClientInput connect(ClientLink link) {
      ClientInput input = shard.connect(link);
      return new ClientInput() {
        @Override
        public void receive(ByteString frame) {
          Stored.parse(ClientFrame.parser(), frame.toByteArray())
              .getMessagesList()
              .forEach(watch::sent);
          input.receive(frame);
        }

        @Override
        public void closed() {
          input.closed();
        }
      };
    }

    @Override
    public <T> CompletableFuture<T> call(Function<Services, CompletableFuture<T>> call) {
      return shard.call(call);
    }

    @Override
    public @Nullable Services services() {
      return shard.services();
    }

    @Override
    public Settings settings() {
      return shard.settings();
    }

    @Override
    public ReplicatedLog.Status logStatus() {
      return shard.logStatus();
    }
  }

  @Test
  void pagesOfAnySizeGiveAllShardsInOneOrder() {
    List<String> newestFirst = new ArrayList<>(createMany(9));
    federation.enrol(BOB);
    newestFirst.addFirst(federation.user(BOB).create("far", ">", List.of(ALICE)).id());
    federation.runFor(ofSeconds(3));

    for (int limit : List.of(1, 2, 3, 10, 11)) {
      List<InboxPage> pages = walk("", "", limit);
      assertThat(ids(pages)).isEqualTo(newestFirst);
      assertThat(pages).hasSize(Math.ceilDiv(newestFirst.size(), limit));
    }
    assertThat(ids(walk("even", "", 2)))
        .isEqualTo(IntStream.of(1, 3, 5, 7, 9).mapToObj(newestFirst::get).toList());
    assertThat(answer(new Inbox(root(), ANN).unread())).isEqualTo(new Inbox.Unread(9, 9, false));
  }

  @Test
  void aWalkGivesEachOnceThoughTheyChangeAndAShardSplits() {
    List<String> all = createMany(16);
    InboxPage first = list("", null, "", 4);

    halve(RIGHT);
    all.forEach(id -> answer(apply(ALICE, id, new Op.SetAttribute("title", "moved"))));

    List<InboxPage> pages = new ArrayList<>(List.of(first));
    pages.addAll(walk("", String.valueOf(first.next()), 3));
    assertThat(ids(pages)).containsExactlyInAnyOrderElementsOf(all);
  }

  /** Shard 3 is the new one. */
  @ParameterizedTest
  @CsvSource({"0, 0", "2, 2", "2, 3", "2, 0"})
  void aWalkGivesEachOnceThoughTheShardThatGatheredItSplits(int before, int after) {
    List<String> all = createMany(16);
    InboxPage first = pageAt(sharded.leader(), before, "");

    halve(before);
    all.forEach(id -> answer(apply(ALICE, id, new Op.SetAttribute("title", "moved"))));

    assertThat(ids(walkOn(List.of(first), sharded.leader(), after)))
        .containsExactlyInAnyOrderElementsOf(all);
  }

  @Test
  void aWalkGivesEachOnceThoughNoOneNodeHasAllOfItsPages() {
    List<String> all = createMany(16);
    List<SimulatedNode> nodes = sharded.nodes();
    InboxPage first = pageAt(nodes.get(0), LEFT, "");
    restart(nodes.get(1));
    Runnable plug = sharded.network().unplug(Mesh.address(2, RIGHT), NOTE_CHANNEL);
    InboxPage second = pageAt(nodes.get(0), RIGHT, String.valueOf(first.next()));
    federation.runFor(ofMillis(50));
    plug.run();
    restart(nodes.get(0));
    all.forEach(id -> answer(apply(ALICE, id, new Op.SetAttribute("title", "moved"))));

    assertThat(ids(walkOn(List.of(first, second), nodes.get(0), LEFT)))
        .containsExactlyInAnyOrderElementsOf(all);
  }

  private void restart(SimulatedNode node) {
    federation.runFor(ofSeconds(1));
    node.restart();
    federation.runFor(ofSeconds(20));
  }

  private List<InboxPage> walkOn(List<InboxPage> begun, SimulatedNode node, int shard) {
    List<InboxPage> pages = new ArrayList<>(begun);
    for (String next = pages.getLast().next(); next != null; next = pages.getLast().next()) {
      pages.add(pageAt(node, shard, next));
    }
    return pages;
  }

  private InboxPage pageAt(SimulatedNode node, int shard, String after) {
    return answer(new Inbox(copy(node, shard), ALICE).list(new InboxQuery("", null, after, 4)));
  }

  @Test
  void anElectionInOneShardDoesNotLiftItsConversationsAboveLaterOnes() {
    List<String> ids = createMany(2);
    for (int election = 0; election < 3; election++) {
      sharded
          .nodes()
          .forEach(
              node ->
                  node.shards().copies().stream()
                      .filter(copy -> copy.shard() == LEFT)
                      .forEach(copy -> copy.log().stepDown()));
      federation.runFor(ofSeconds(3));
    }

    for (String id : List.of(idIn(LEFT, 0), idIn(RIGHT, 0))) {
      answer(apply(ALICE, id, new Op.SetAttribute("title", "later")));
      federation.runFor(ofMillis(50));
    }

    assertThat(ids(walk("", "", 9))).isEqualTo(ids).startsWith(idIn(RIGHT, 0));
  }

  @Test
  void anAnswerThatLacksAShardFails() {
    createMany(4);
    Runnable reconnect = deafen(RIGHT, CALL_CHANNEL);

    assertThat(failure(new Inbox(root(), ALICE).list(new InboxQuery("", null, "", 9))))
        .isInstanceOf(UnavailableException.class)
        .hasMessage("shard 2 does not answer");
    assertThat(failure(root().inspector().heads("", 9))).isInstanceOf(UnavailableException.class);

    reconnect.run();
    assertThat(ids(walk("", "", 9))).hasSize(4);
  }

  @Test
  void throughoutASplitEveryAnswerIsWholeOrUnavailable() {
    List<String> all = createMany(12);
    List<String> sorted = all.stream().sorted().toList();
    List<CompletableFuture<?>> checks = new ArrayList<>();
    answer(root().operator().halve(RIGHT));

    for (int moment = 0; moment < 400; moment++) {
      String id = all.get(moment % all.size());
      checks.add(
          new Inbox(root(), ALICE)
              .list(new InboxQuery("", null, "", 50))
              .thenAccept(page -> assertThat(ids(List.of(page))).isEqualTo(all)));
      checks.add(
          root()
              .inspector()
              .heads("", 50)
              .thenAccept(
                  heads -> assertThat(heads).map(Inspector.Head::conversation).isEqualTo(sorted)));
      if (sharded.leader().shards().copy(shardOf(id)) != null) {
        checks.add(
            CompletableFuture.completedFuture(holder(id))
                .thenCompose(shard -> new Reads(shard, ALICE).changes(id, 0, 9))
                .thenAccept(changes -> assertThat(changes.head()).isPositive()));
      }
      federation.runFor(ofMillis(2));
    }

    federation.await("all are answered", () -> checks.stream().allMatch(CompletableFuture::isDone));
    assertThat(sharded.leader().shards().map().shards()).hasSize(4);
    assertThat(checks)
        .anyMatch(check -> !check.isCompletedExceptionally())
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .isNotEmpty()
        .allSatisfy(
            check -> assertThat(check.exceptionNow()).isInstanceOf(UnavailableException.class));
  }

  @Test
  void pagesOfHeadsGoThroughEveryShardInOrder() {
    List<String> all = createMany(7);
    List<String> met = new ArrayList<>();
    for (var page = answer(root().inspector().heads("", 3));
        !page.isEmpty();
        page = answer(root().inspector().heads(met.getLast(), 3))) {
      page.forEach(head -> met.add(head.conversation()));
    }
    assertThat(met).isEqualTo(all.stream().sorted().toList());
  }

  @Test
  void aPrivateReplyIsJudgedByItsParentInAnotherShard() {
    createMany(1);
    federation.enrol(AMY);
    String parent = idIn(LEFT, 0);
    String reply = idIn(RIGHT, 0);
    Op naming = new Op.SetAttribute(PrivateReplies.PARENT, parent + "#1");

    assertThat(failure(write(AMY, reply).create(reply, List.of(naming))))
        .isInstanceOf(DeniedException.class)
        .hasMessage("Only a participant of " + parent + " can reply to it.");
    answer(write(ALICE, reply).create(reply, List.of(naming)));
    assertThat(failure(apply(ALICE, reply, new Op.SetParticipant(AMY, Role.EDITOR))))
        .hasMessageContaining(AMY + " is not in " + parent);
    answer(apply(ALICE, reply, new Op.SetParticipant(ANN, Role.EDITOR)));
    assertThat(list("", parent, "", 9).conversations())
        .map(Summary::parent)
        .containsExactly(parent + "#1");

    answer(apply(ALICE, parent, new Op.RemoveParticipant(ANN)));
    assertThat(list("", parent, "", 9).conversations()).isEmpty();
    assertThat(list("", null, "", 9).conversations()).map(Summary::parent).containsOnlyNulls();
  }

  @Test
  void heldTextComesFromTheShardThatFollowsItsHost() {
    federation.enrol(BOB);
    String far = federation.user(BOB).create("far", ">", List.of(ALICE)).id();
    federation.runFor(ofSeconds(3));
    federation.domain(Names.hostOf(far)).nodes().forEach(SimulatedNode::kill);

    assertThat(answer(write(ALICE, far).apply(far, new Change.Plain(CallStory.say(7, "waits")))))
        .isInstanceOf(Outcome.Held.class);

    var page = answer(new HeldTexts(root(), ALICE).list(""));
    assertThat(page.texts()).singleElement().matches(text -> text.text().equals("waits"));
    assertThat(page.next()).isNull();
    federation.domain(Names.hostOf(far)).nodes().forEach(SimulatedNode::restart);
  }

  /** In the two hosted shards by turns, with Ann. Returns them newest first. */
  private List<String> createMany(int count) {
    federation.enrol(ANN);
    List<String> ids = new ArrayList<>();
    for (int n = 0; n < count; n++) {
      String id = idIn(n % 2 == 0 ? LEFT : RIGHT, n / 2);
      List<Op> ops = new ArrayList<>(CallStory.say(1, n % 2 == 0 ? "even" : "odd"));
      ops.add(new Op.SetParticipant(ANN, Role.EDITOR));
      assertThat(answer(write(ALICE, id).create(id, ops))).isInstanceOf(Outcome.Saved.class);
      federation.runFor(ofMillis(300));
      ids.addFirst(id);
    }
    return ids;
  }

  private List<InboxPage> walk(String text, String after, int limit) {
    List<InboxPage> pages = new ArrayList<>();
    for (String next = after; next != null; next = pages.getLast().next()) {
      pages.add(list(text, null, next, limit));
    }
    return pages;
  }

  private InboxPage list(String text, @Nullable String parent, String after, int limit) {
    return answer(new Inbox(root(), ALICE).list(new InboxQuery(text, parent, after, limit)));
  }

  private static List<String> ids(List<InboxPage> pages) {
    return pages.stream().flatMap(page -> page.conversations().stream()).map(Summary::id).toList();
  }

  private CompletableFuture<Outcome> apply(String address, String id, Op op) {
    return write(address, id).apply(id, new Change.Plain(List.of(op)));
  }

  private Write write(String address, String id) {
    var caller =
        new Write.Caller(address, federation.account(address).token(), "key" + writes++, 0, false);
    return new Write(
        new Watched(holder(id), checker.client(address)), sharded.leader().process(), caller);
  }

  private Domain root() {
    return sharded.leader().domain();
  }

  private Domain holder(String id) {
    return copy(sharded.leader(), shardOf(id));
  }

  private int shardOf(String id) {
    return sharded.leader().shards().map().holding(ShardKey.of(id, A)).number();
  }

  private <T> T answer(CompletableFuture<T> call) {
    federation.await("the call is answered", call::isDone);
    return call.join();
  }

  private Throwable failure(CompletableFuture<?> call) {
    federation.await("the call is answered", call::isDone);
    return call.exceptionNow();
  }
}
