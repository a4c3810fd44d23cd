package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Names;
import org.lattice.document.PrivateReplies;
import org.lattice.document.Role;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Rounds;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.program.People;
import org.lattice.domain.program.Reads;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.service.Services;
import org.lattice.protocol.proto.FederationProto.Submission;
import org.lattice.replication.ReplicatedLog;
import org.lattice.trust.Signer;

/** Each conversation weighs most of a small node's cache, so two never fit together. */
class LargeDocumentsTest {
  private static final Budget SMALL = new Budget(48 << 20);
  private static final String ALICE = "alice@a.test";
  private static final String BOB = "bob@b.test";
  private static final int CONVERSATIONS = 8;
  private static final Attributes LINK =
      Attributes.of("link", "https://a.test/" + "x".repeat(2000));
  private static final int LINKED_CHARACTERS = 3400;

  private final List<String> ids = new ArrayList<>();
  private long mostInMemory;

  /** Only the cache is small, so that the nodes take all of each conversation. */
  private final Federation federation =
      new Federation(
          1,
          new Federation.Options(
              settings -> settings.withCache(SMALL.cacheBytes(), settings.flushNanos()),
              Federation.Options.PRODUCTION.replica()),
          List.of("a.test", "b.test"));

  private final SimulatedDomain host = federation.domain("a.test");

  @Test
  void readsAtOnceInManyShardsTakeTurns() {
    splitAndFill();
    readAllAtOnce(host.leader(), ALICE);
  }

  @Test
  void aFollowersReadsTakeTurns() {
    splitAndFill();
    SimulatedNode node = federation.domain("b.test").leader();
    for (String id : ids) {
      federation.await("it is checked", read(node, BOB, id)::isDone);
    }
    federation.runFor(ofSeconds(100));

    readAllAtOnce(node, BOB);
  }

  @Test
  void theLogsOfANodeThatReturnsTakeTurns() {
    splitAndFill();
    SimulatedNode node = host.nodes().get((host.leader().number() + 1) % SimulatedDomain.NODES);
    node.kill();
    federation.runFor(ofSeconds(5));
    for (String id : ids) {
      OpenConversation pad = federation.user(ALICE).open(id);
      User.type(pad, "hello");
      saveAndClose(pad);
    }

    node.restart();

    watch(
        node,
        () -> copies(node).stream().filter(copy -> copy.version() == 3).count() == CONVERSATIONS);
    // One entry makes each of them, so two more can arise before the first has left.
    assertThat(mostInMemory).isLessThan(3 * SMALL.cacheBytes());
  }

  @Test
  void looksForDisabledMembersTakeTurns() {
    splitAndFill();
    SimulatedNode node = host.leader();
    host.call(domain -> domain.accounts().disable("alice"));
    federation.runFor(ofSeconds(100));

    for (String id : ids) {
      var ledger = requireNonNull(node.domainOf(id).services()).ledger();
      assertThat(People.absent(ledger, id, Map.of(ALICE, Role.OWNER), Map.of())).isEmpty();
    }

    watch(node, () -> true);
    assertThat(mostInMemory).isLessThanOrEqualTo(SMALL.cacheBytes());
  }

  @Test
  void checksOfAKeyUnderAWrongClockTakeTurns() {
    splitAndFill();
    SimulatedNode node = host.leader();
    Signer ended = federation.trust().expire("b.test", node.process().wallMillis() + 90_000);
    federation.runFor(ofSeconds(150));
    node.moveClock(-120_000);
    ScopedLoop loop = new ScopedLoop(node.process());
    ReplicatedLog unusedLog = Reflection.newProxy(ReplicatedLog.class, (_, _, _) -> false);

    for (String id : ids) {
      var ledger = requireNonNull(node.domainOf(id).services()).ledger();
      var rounds = new Rounds(loop, unusedLog, 1, ledger.format(), Commons.whole(1 << 20));
      var gate = new SignerGate(loop, ledger, federation.trust().keyring("a.test"), rounds);
      Submission.Builder submission = Submission.newBuilder();
      submission.addDeltasBuilder().setConversation(id);
      var _ = gate.takesDeltas(ended, submission.build());
    }

    watch(node, () -> true);
    assertThat(mostInMemory).isLessThanOrEqualTo(SMALL.cacheBytes());
  }

  @Test
  void anInboxListsAPrivateReplyThatDoesNotFitBesideItsParent() {
    List.of(ALICE, BOB).forEach(federation::account);
    fill(2);
    String parent = ids.getFirst() + "#" + User.FIRST_MESSAGE;
    OpenConversation reply = federation.user(ALICE).open(ids.getLast());
    var _ = reply.edit(editor -> editor.setAttribute(PrivateReplies.PARENT, parent));
    saveAndClose(reply);
    federation.runFor(ofSeconds(100));

    for (String reader : List.of(ALICE, BOB)) {
      SimulatedNode node = federation.domain(Names.domainOf(reader)).leader();
      var page = new Inbox(node.domain(), reader).list(new InboxQuery("", null, "", 9));
      federation.await("it is listed", page::isDone);

      assertThat(page.join().conversations()).map(Summary::parent).containsExactly(parent, null);
    }
  }

  @Test
  void aDocumentThatARecoveryHasCutStillAsksForRoom() {
    List.of(ALICE, BOB).forEach(federation::account);
    OpenConversation pad = federation.user(ALICE).create("pad", ">", List.of());
    var _ =
        pad.edit(
            editor -> editor.insert(User.FIRST_MESSAGE, 0, "x".repeat(LINKED_CHARACTERS), LINK));
    federation.await("it is saved", () -> pad.saveState() == SaveState.SAVED);
    User.type(pad, "hello");
    saveAndClose(pad);
    Services services = requireNonNull(host.leader().domain().services());
    SimulatedNode sibling = host.nodes().get((host.leader().number() + 1) % SimulatedDomain.NODES);
    ConversationCopy copy =
        requireNonNull(sibling.domain().services()).ledger().conversation(pad.id());
    Command.Builder cut = Command.newBuilder().setConversation(pad.id());
    cut.getStopBuilder()
        .getCutBuilder()
        .setGoodVersion(2)
        .setBadVersion(3)
        .setBadHash(services.ledger().conversation(pad.id()).hash());

    services.leadership().send(cut.build());
    federation.await("it is cut", () -> copy.retreatIndex() > 0);

    assertThat(copy.unloadedWeight()).isGreaterThan(SMALL.cacheBytes() / 2);
  }

  private void readAllAtOnce(SimulatedNode node, String reader) {
    var reads = ids.stream().map(id -> read(node, reader, id)).toList();
    watch(node, () -> reads.stream().allMatch(CompletableFuture::isDone));
    assertThat(reads).map(CompletableFuture::join).containsOnly(2L);
    assertThat(mostInMemory).isBetween(SMALL.cacheBytes() / 2, SMALL.cacheBytes());
  }

  private static CompletableFuture<Long> read(SimulatedNode node, String reader, String id) {
    return new Reads(node.domainOf(id), reader).document(id, Conversation::version);
  }

  private void watch(SimulatedNode node, BooleanSupplier done) {
    federation.await(
        "all have had their turn",
        () -> {
          long now =
              copies(node).stream()
                  .mapToLong(copy -> copy.documentWeight() - copy.unloadedWeight())
                  .sum();
          mostInMemory = Math.max(mostInMemory, now);
          return done.getAsBoolean();
        });
  }

  private List<ConversationCopy> copies(SimulatedNode node) {
    List<ConversationCopy> copies = new ArrayList<>();
    for (String id : ids) {
      Services services = node.domainOf(id).services();
      ConversationCopy copy = services == null ? null : services.ledger().cache().cached(id);
      if (copy != null) {
        copies.add(copy);
      }
    }
    return copies;
  }

  private void splitAndFill() {
    List.of(ALICE, BOB).forEach(federation::account);
    for (int shard : List.of(0, 1, 1, 2)) {
      var _ = host.leader().domain().operator().halve(shard);
      federation.runFor(ofSeconds(5));
    }
    fill(CONVERSATIONS);
  }

  private void fill(int conversations) {
    for (int i = 0; i < conversations; i++) {
      OpenConversation pad = federation.user(ALICE).create("pad" + i, ">", List.of(BOB));
      var _ =
          pad.edit(
              editor -> editor.insert(User.FIRST_MESSAGE, 0, "x".repeat(LINKED_CHARACTERS), LINK));
      saveAndClose(pad);
      ids.add(pad.id());
    }
    federation.runFor(ofSeconds(100));
  }

  private void saveAndClose(OpenConversation pad) {
    federation.await("it is saved", () -> pad.saveState() == SaveState.SAVED);
    pad.close();
  }
}
