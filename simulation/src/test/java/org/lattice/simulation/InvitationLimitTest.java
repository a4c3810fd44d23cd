package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.budget.InvitationCounts.MOST_FOR_ONE;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.document.Group;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.account.TokenLimits;
import org.lattice.domain.admin.AccountLists;
import org.lattice.domain.admin.AccountTokens;
import org.lattice.domain.admin.Accounts;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Successor;
import org.lattice.domain.program.Write;

/** Pat has signed in, is not exempt, and keeps inviting Bob, who never writes. */
class InvitationLimitTest extends CallStory {
  private static final String TOKEN = "pat.a-secret-that-is-long-enough";
  private static final String REFUSED = "too_many_invitations";

  private final List<SimulatedNode> nodes = federation.domain(A).nodes();

  private String token = TOKEN;

  @BeforeEach
  void enrol() {
    var pat = new AccountLists.NewAccount("pat", null, TOKEN);
    var _ = federation.domain(A).call(domain -> new Accounts(domain).lists().put(List.of(pat)));
    token =
        federation
            .domain(A)
            .call(
                domain -> {
                  AccountTokens tokens = new Accounts(domain).tokens();
                  return tokens
                      .authenticate(TOKEN)
                      .thenCompose(
                          account -> tokens.issue(account.orElseThrow(), AccountTokens.SIGN_IN));
                });
    federation.runFor(ofSeconds(1));
  }

  @Test
  void aProgramWithTheOperatorsTokenIsNotLimited() {
    token = TOKEN;
    for (int n = 0; n <= MOST_FOR_ONE; n++) {
      assertThat(answer(invite(n))).isEqualTo("ok");
    }
  }

  @Test
  void aProgramWithPatsOwnTokenIsLimitedOnlyOutsideTheDomain() {
    token = await(makeToken(null));
    for (int n = 0; n < MOST_FOR_ONE; n++) {
      assertThat(answer(invite(2 * n, ANN))).isEqualTo("ok");
      assertThat(answer(invite(2 * n + 1, BOB))).isEqualTo("ok");
    }

    assertThat(answer(invite(2 * MOST_FOR_ONE, ANN))).isEqualTo("ok");
    assertThat(answer(invite(2 * MOST_FOR_ONE + 1, BOB))).isEqualTo(REFUSED);
  }

  @Test
  void butItIsForTheDomainsGroupsWhichReachEveryInbox() {
    token = await(makeToken(null));
    var everyone = new Change.Plain(List.of(new Op.SetParticipant(Group.all(A), Role.READER)));
    for (int n = 0; n <= MOST_FOR_ONE; n++) {
      assertThat(answer(invite(n, ANN))).isEqualTo("ok");
      SimulatedNode node = nodes.getFirst();
      var caller = new Write.Caller("pat@a.test", token, "all " + n, 60_000);
      var write = new Write(node.domain(), node.process(), caller);

      assertThat(answer(write.apply(A + "/spam" + n, everyone)))
          .isEqualTo(n < MOST_FOR_ONE ? "ok" : REFUSED);
    }
  }

  @Test
  void aSuccessorsGroupsCountAndARefusedOneMakesNoCopy() {
    save(new Op.SetParticipant("pat@a.test", Role.EDITOR));
    String closed = new Staff(federation, A).publish("board", ALICE);
    assertThat(continueWith(closed, "closed")).isEqualTo("forbidden");
    assertThat(continueWith(closed.replace("board", "bored"), "misspelt"))
        .isEqualTo("unknown_account");
    for (int n = 0; n < MOST_FOR_ONE; n++) {
      assertThat(continueWith(Group.all(A), "all" + n)).isEqualTo("ok");
    }
    assertThat(continueWith(Group.all(A), "all0")).isEqualTo("ok");
    assertThat(continueWith(Group.all(A), "further")).isEqualTo(REFUSED);

    for (String name : List.of("closed", "misspelt", "further")) {
      assertThat(answer(reads("pat@a.test").document(A + "/" + name, _ -> true)))
          .isEqualTo("not_found");
    }
  }

  private String continueWith(String group, String name) {
    SimulatedNode node = nodes.getFirst();
    var caller = new Write.Caller("pat@a.test", token, name, 60_000);
    var wish = new Successor.Wish(PAD, name, null, Map.of(group, Role.READER));
    return answer(
        new Successor(node.domain(), node.process(), caller, wish, SuccessorTest.AT_ONCE).run());
  }

  @Test
  void aSignInCannotBeMadeToPassForTheOperatorsToken() {
    assertThat(answer(makeToken(token.substring("pat.".length())))).isEqualTo("bad_request");
  }

  @Test
  void callsThroughAllNodesAtOnceShareOneLimit() {
    var calls = IntStream.range(0, MOST_FOR_ONE + 4).mapToObj(this::invite).toList();

    assertThat(calls.stream().map(this::answer))
        .containsOnly("ok", REFUSED)
        .filteredOn("ok"::equals)
        .hasSize(MOST_FOR_ONE);
  }

  @Test
  void restartingTheNodesInTurnForgetsNothing() {
    for (int n = 0; n < MOST_FOR_ONE; n++) {
      assertThat(answer(invite(n * nodes.size()))).isEqualTo("ok");
    }
    for (SimulatedNode node : nodes) {
      node.kill();
      node.restart();
      federation.await("it is back", node::isServing);
      federation.runFor(ofSeconds(3));
    }

    assertThat(answer(invite(MOST_FOR_ONE * nodes.size()))).isEqualTo(REFUSED);
  }

  @Test
  void aPowerCutForgetsNothing() {
    for (int n = 0; n < MOST_FOR_ONE; n++) {
      var _ = await(invite(n));
    }
    nodes.forEach(SimulatedNode::kill);
    nodes.forEach(SimulatedNode::restart);
    federation.runFor(ofSeconds(10));

    assertThat(answer(invite(MOST_FOR_ONE))).isNotEqualTo("ok");
  }

  private CompletableFuture<String> makeToken(@Nullable String secret) {
    AccountTokens tokens =
        federation.domain(A).leader().domain().accounts().bearing(token).tokens();
    return tokens
        .authenticate(token)
        .thenCompose(pat -> tokens.issue(pat.orElseThrow(), "alerts", secret, TokenLimits.NONE));
  }

  private CompletableFuture<Outcome> invite(int number) {
    return invite(number, BOB);
  }

  /** The number chooses the node, and is the key. */
  private CompletableFuture<Outcome> invite(int number, String guest) {
    SimulatedNode node = nodes.get(number % nodes.size());
    var caller = new Write.Caller("pat@a.test", token, "key " + number, 60_000);
    return new Write(node.domain(), node.process(), caller)
        .create(A + "/spam" + number, List.of(new Op.SetParticipant(guest, Role.EDITOR)));
  }
}
