package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.MentionsTest.mention;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Mentions;
import org.lattice.document.Names;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.admin.AccountLog;
import org.lattice.domain.inbox.Choices;
import org.lattice.domain.program.Attentions;
import org.lattice.domain.proto.AttentionProto.Push;
import org.lattice.domain.proto.AttentionProto.PushKey;
import org.lattice.domain.proto.AttentionProto.Subscription;
import org.lattice.domain.push.Subscriptions;
import org.lattice.domain.setup.Pushes;

/** Ann's pushes come from a shard that is not the root. Bob's domain follows. */
class PushTest extends ShardStory {
  private static final String ANN = "ann@a.test";

  private final List<Push> pushes = new ArrayList<>();
  private CompletableFuture<Boolean> delivery = CompletableFuture.completedFuture(true);
  private final Map<String, Pushes.Check> checks = new TreeMap<>();
  private String id;
  private OpenConversation alice;

  @BeforeEach
  void subscribeAll() {
    id = idIn(RIGHT, 0);
    alice = start(id, ANN, BOB, CAROL);
    for (String address : List.of(ALICE, ANN, BOB, CAROL)) {
      home(address)
          .nodes()
          .forEach(
              node ->
                  node.pushThrough(
                      (push, check) -> {
                        pushes.add(push);
                        checks.put(push.getAddress(), check);
                        return delivery;
                      }));
      ByteString token = tokenOf(address);
      change(
          address,
          change ->
              change.grant(
                  token, "phone", change.guarded().get(Tokens.name(token)).getGeneration()));
      change(
          address,
          change -> {
            var _ = Subscriptions.key(change, PushKey.newBuilder().setPublicKey("key")::build);
            Subscriptions.set(
                change, token, Subscription.newBuilder().setEndpoint(address).build());
          });
    }
    federation.runFor(ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void aMentionIsPushedAtOnceAndNotAgainAfterAFailover(String reader) {
    User.type(alice, "typing ");
    federation.runFor(ofSeconds(3));
    mention(alice, reader);
    assertThat(timed(() -> federation.await("it is pushed", () -> !pushes.isEmpty())))
        .isLessThan(ofSeconds(1));
    assertThat(pushes.getFirst().getBy()).isEqualTo(ALICE);

    federation.runFor(ofSeconds(1));
    powerCycle(Names.domainOf(reader), ofSeconds(1));
    User.type(alice, "more");
    assertThat(pushed()).containsExactly(reader);
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void aPushThatDiedWithItsLeaderIsSentByTheNext(String reader) {
    delivery = new CompletableFuture<>();
    mention(alice, reader);
    assertThat(pushed()).containsExactly(reader);

    delivery = CompletableFuture.completedFuture(true);
    powerCycle(Names.domainOf(reader), ofSeconds(1));
    assertThat(pushed()).containsExactly(reader, reader);
    assertThat(pushes.getLast()).isEqualTo(pushes.getFirst());
  }

  /** A known issue, so it is expected to fail: the next leader cannot know that it arrived. */
  @Test
  void aPushThatArrivesAsItsLeaderDiesComesOnce() {
    delivery = new CompletableFuture<>();
    mention(alice, BOB);
    assertThat(pushed()).containsExactly(BOB);
    delivery.complete(true);
    powerCycle(B, ofSeconds(1));

    var all = pushed();
    OpenFaultsTest.stillFails(() -> assertThat(all).containsExactly(BOB));
  }

  @Test
  void aDomainThatWasAwayPushesOnlyTheLastOfAConversation() {
    home(BOB).nodes().forEach(SimulatedNode::kill);
    for (int i = 0; i < 5; i++) {
      mention(alice, BOB);
      federation.runFor(ofSeconds(1));
    }
    home(BOB).nodes().forEach(SimulatedNode::restart);
    assertThat(pushed()).containsExactly(BOB);
    assertThat(pushes.getFirst().getDue().getVersion()).isEqualTo(alice.version());
  }

  @Test
  void historyThatReturnsAfterARestoreIsNotPushedAgain() {
    ByteString backup = home(BOB).call(_ -> home(BOB).backUp(home(BOB).leader()));
    mention(alice, BOB);
    assertThat(pushed()).containsExactly(BOB);
    home(BOB).restore(backup, 3);
    assertThat(pushed()).containsExactly(BOB);
  }

  @Test
  void aRestoreUnderAFastClockStopsNoLaterPush() {
    ByteString backup = home(BOB).call(_ -> home(BOB).backUp(home(BOB).leader()));
    long hour = Duration.ofHours(1).toMillis();
    home(BOB).restore(backup, 3);
    home(BOB).nodes().forEach(node -> node.moveClock(hour));
    converge();
    home(BOB).nodes().forEach(node -> node.moveClock(-hour));

    mention(alice, BOB);

    assertThat(pushed()).containsExactly(BOB);
  }

  @Test
  void everyoneLeavesOutTheTypistTheMutedTheRemovedAndTheSignedOut() {
    mention(alice, Mentions.EVERYONE);
    assertThat(pushed()).containsExactlyInAnyOrder(ANN, BOB, CAROL);

    pushes.clear();
    Choices mute = new Choices(true, null, null, null);
    home(BOB).call(domain -> new Attentions(domain, BOB, id).choose(mute));
    change(ANN, change -> change.end(tokenOf(ANN)));
    federation.runFor(ofSeconds(1));
    alice.edit(edit -> edit.removeParticipant(CAROL));
    mention(alice, Mentions.EVERYONE);
    assertThat(pushed()).isEmpty();
  }

  @Test
  void grantingATokenAgainKeepsItsSubscription() {
    change(
        ANN, change -> change.grant(tokenOf(ANN), "", change.guarded().get("ann").getGeneration()));

    mention(alice, ANN);

    assertThat(pushed()).containsExactly(ANN);
  }

  @Test
  void aPushThatWaitsIsDueOnlyWhileItsReaderHasAccess() {
    delivery = new CompletableFuture<>();
    mention(alice, Mentions.EVERYONE);
    assertThat(pushed()).containsExactlyInAnyOrder(ANN, BOB, CAROL);

    change(ANN, change -> Subscriptions.set(change, tokenOf(ANN), null));
    alice.edit(edit -> edit.removeParticipant(CAROL));
    awaitSaved(alice);
    federation.runFor(ofSeconds(5)); // Her domain hears of it with the next batch.

    checks.forEach(
        (address, check) -> {
          var due = check.current();
          federation.await("it is checked", due::isDone);
          assertThat(due.resultNow().isPresent()).as(address).isEqualTo(address.equals(BOB));
        });
  }

  @Test
  void aPushThatWaitsHasOnlyWordsThatAreStillThere() {
    delivery = new CompletableFuture<>();
    User.type(alice, "hunter2 ");
    mention(alice, BOB);
    assertThat(pushed()).containsExactly(BOB);
    assertThat(current(BOB).orElseThrow().getSnippet()).contains("hunter2");

    int at = User.text(alice).indexOf("hunter2");
    alice.edit(edit -> edit.delete(User.FIRST_MESSAGE, at, "hunter2".length()));
    assertThat(current(BOB).orElseThrow().getSnippet()).contains("@you").doesNotContain("hunter2");

    alice.edit(edit -> edit.delete(User.FIRST_MESSAGE, 0, User.text(alice).length()));
    assertThat(current(BOB)).isEmpty();
  }

  private Optional<Push> current(String address) {
    federation.runFor(ofSeconds(5));
    var due = requireNonNull(checks.get(address)).current();
    federation.await("it is checked", due::isDone);
    return due.resultNow();
  }

  @Test
  void onesOwnLaterMentionOfEveryoneCancelsNoPush() {
    OpenConversation bob = federation.user(BOB).open(id);
    federation.linkDown(B);
    mention(alice, Mentions.EVERYONE);
    mention(bob, Mentions.EVERYONE);
    federation.runFor(ofSeconds(1));
    // Its first push dies with its leader, and the next finds both mentions.
    delivery = new CompletableFuture<>();
    federation.heal(B);
    converge();
    delivery = CompletableFuture.completedFuture(true);
    pushes.clear();
    powerCycle(B, ofSeconds(1));

    assertThat(pushed()).contains(BOB);
  }

  private List<String> pushed() {
    converge();
    federation.runFor(ofSeconds(5));
    return pushes.stream().map(push -> push.getTo().getEndpoint()).toList();
  }

  private void change(String address, Consumer<AccountChange> fill) {
    home(address)
        .call(
            domain ->
                domain.call(
                    root ->
                        AccountLog.change(
                            root,
                            change -> {
                              fill.accept(change);
                              return true;
                            })));
  }

  private static ByteString tokenOf(String address) {
    return Tokens.key(address.substring(0, address.indexOf('@')) + ".phone");
  }

  private SimulatedDomain home(String address) {
    return federation.domain(Names.domainOf(address));
  }
}
