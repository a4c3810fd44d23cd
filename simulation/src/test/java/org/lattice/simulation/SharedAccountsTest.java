package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.Standing;
import org.lattice.domain.Domain;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.admin.AccountLists;
import org.lattice.domain.admin.AccountLog;
import org.lattice.domain.admin.AccountTokens;
import org.lattice.domain.admin.Accounts;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Invitations;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.push.Subscriptions;
import org.lattice.domain.shard.ShardMap;

/** Every shard judges by its own copy of the root's accounts. */
class SharedAccountsTest extends ShardStory {
  private static final String ANN = "ann@a.test";

  @Test
  void anAccountThatIsMadeAfterTheSplitTakesPartInEveryShard() {
    for (int shard : List.of(LEFT, RIGHT)) {
      String id = idIn(shard, 0);
      OpenConversation alices = start(id, ANN);
      User.type(federation.user(ANN).open(id), "!");
      awaitText(alices, ">!");
    }
  }

  @Test
  void aDisablingIsAnsweredOnlyOnceEveryShardHasIt() {
    String id = idIn(RIGHT, 0);
    User alice = federation.user(ALICE);
    alice.create(id.substring(A.length() + 1), ">", List.of(ANN));
    alice.process().kill();
    Runnable reconnect = deafen(RIGHT, CALL_CHANNEL);
    // The first has its effect at the root, so the repeat finds nothing to write.
    for (int tries = 0; tries < 2; tries++) {
      CompletableFuture<Void> disabling = sharded.leader().domain().accounts().disable("alice");
      federation.await("it is answered", disabling::isDone);
      assertThat(disabling.exceptionNow()).isInstanceOf(UnavailableException.class);
    }
    reconnect.run();
    sharded.call(root -> root.accounts().disable("alice"));

    assertThat(sharded.nodes()).anyMatch(node -> accounts(node, RIGHT).get("alice").getDisabled());
    federation.runFor(Duration.ofSeconds(5));
    var absent =
        copy(sharded.leader(), RIGHT).inspector().read(id, read -> Map.copyOf(read.absent()));
    federation.await("it is read", absent::isDone);
    assertThat(absent.join()).containsEntry(ALICE, Standing.DISABLED);
  }

  @Test
  void soIsEveryOtherChangeAndItsRepeat() {
    String token = "ann.a-secret-for-the-simulation";
    sharded.call(
        root ->
            root.accounts().lists().put(List.of(new AccountLists.NewAccount("ann", null, token))));
    var _ = deafen(RIGHT, CALL_CHANNEL);
    var reset = List.of(new AccountLists.NewAccount("alice", "another hash", null));
    List<Function<Domain, CompletableFuture<?>>> calls =
        List.of(
            root -> root.accounts().lists().put(reset),
            root -> root.accounts().removePassword("alice"),
            root -> root.accounts().enable("alice"),
            root ->
                root.call(
                    services ->
                        AccountLog.change(
                            services,
                            change -> {
                              Subscriptions.set(change, Tokens.key(token), null);
                              return true;
                            })));
    for (var call : calls) {
      for (int tries = 0; tries < 2; tries++) {
        CompletableFuture<?> answer = call.apply(sharded.leader().domain());
        federation.await("it is answered", answer::isDone);
        assertThat(answer)
            .as("call %s, try %s", calls.indexOf(call), tries)
            .isCompletedExceptionally();
        assertThat(answer.exceptionNow()).isInstanceOf(UnavailableException.class);
      }
    }
  }

  @Test
  void aRepeatedSignOutWaitsForEveryShardAndAnUnknownTokenForNone() {
    Accounts.Account alice = sharded.call(root -> root.accounts().find("alice")).orElseThrow();
    String token = sharded.call(root -> root.accounts().tokens().issue(alice, "a phone"));
    var _ = deafen(RIGHT, CALL_CHANNEL);
    AccountTokens tokens = sharded.leader().domain().accounts().tokens();
    federation.await("it fails", tokens.revoke("alice", AccountTokens.idOf(token))::isDone);

    CompletableFuture<Void> repeat = tokens.awaitEnded(token);
    CompletableFuture<Void> unknown = tokens.awaitEnded("alice.unknown");
    federation.await("it is answered", repeat::isDone);

    assertThat(repeat).isCompletedExceptionally();
    assertThat(unknown).isCompleted();
  }

  @Test
  void aSignInWaitsForNoShardAndOneThatIsBehindCatchesUp() {
    Runnable reconnect = deafen(RIGHT, CALL_CHANNEL);
    Accounts.Account alice = sharded.call(root -> root.accounts().find("alice")).orElseThrow();
    String token = sharded.call(root -> root.accounts().tokens().issue(alice, "a phone"));
    SimulatedNode node = sharded.nodes().getFirst();
    CompletableFuture<Void> caughtUp = services(node, RIGHT).sharedAccounts().catchUp();
    federation.runFor(Duration.ofSeconds(1));
    assertThat(caughtUp).isNotDone();

    reconnect.run();
    federation.await("it has caught up", caughtUp::isDone);
    assertThat(accounts(node, RIGHT).owner(Tokens.key(token))).isEqualTo("alice");
  }

  @Test
  void aCreationIsCopiedOnceHoweverOftenItIsSent() {
    List<Row> logged = new ArrayList<>();
    services(sharded.leader(), LEFT)
        .ledger()
        .listen(
            new Ledger.Listener() {
              @Override
              public void applied(Command command) {
                logged.addAll(command.getRows().getRowsList());
              }
            });
    // The shard asks again before it has applied the first answer.
    sharded.nodes().forEach(node -> node.storage().shard(LEFT).setLatency(Duration.ofSeconds(2)));
    List<String> guests = List.of("gail", "gary", "gina", "glen", "greg");
    for (String name : guests) {
      var account = new AccountLists.NewAccount(name, null, name + ".a-secret-for-the-simulation");
      var _ = sharded.leader().domain().accounts().lists().put(List.of(account));
      federation.runFor(Duration.ofSeconds(3));
    }
    sharded.nodes().forEach(node -> node.storage().shard(LEFT).setLatency(Duration.ofMillis(1)));
    federation.runFor(Duration.ofSeconds(30));

    assertThat(logged)
        .containsOnlyOnceElementsOf(guests.stream().map(Invitations::created).toList());
  }

  @Test
  void theRootForgetsChangesOnlyOnceAllHaveThem() {
    Runnable reconnect = deafen(RIGHT, CALL_CHANNEL);
    Accounts.Account alice = sharded.call(root -> root.accounts().find("alice")).orElseThrow();
    sharded.call(root -> root.accounts().tokens().issue(alice, "a phone"));
    federation.runFor(Duration.ofMinutes(3));
    assertThat(hasChanges()).isTrue();

    reconnect.run();
    federation.runFor(Duration.ofMinutes(3));
    assertThat(hasChanges()).isFalse();
    assertThat(accounts(sharded.leader(), RIGHT).tokens("alice")).hasSize(2);
  }

  private boolean hasChanges() {
    boolean[] any = {false};
    services(sharded.leader(), ShardMap.ROOT)
        .ledger()
        .store()
        .scan(
            Keys.ACCOUNT_CHANGE.of(), Keys.end(Keys.ACCOUNT_CHANGE.of()), (_, _) -> any[0] = true);
    return any[0];
  }

  private static AccountRows accounts(SimulatedNode node, int shard) {
    return new AccountRows(services(node, shard).ledger().store());
  }
}
