package org.lattice.load.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lattice.load.Scenarios;
import org.lattice.load.scenario.ActionKind;
import org.lattice.load.scenario.Fault;
import org.lattice.load.scenario.Range;
import org.lattice.load.scenario.Scenario;

/** The literal draws come from a second implementation of scenarios/FORMAT.md, in Python. */
final class PlanTest {
  private final Plan smoke = new Plan(Scenarios.given("smoke"));

  @Test
  void drawsEachConversationsMembers() {
    assertThat(smoke.set(0).stream().map(c -> c.members().asList()).toList())
        .hasToString("[[1, 0], [1, 2, 0], [0, 1], [0, 1], [2, 1], [2, 1]]");
  }

  @Test
  void spreadsClientsOverDomainsAndDrawsWhatTheyOpen() {
    assertThat(smoke.clients().subList(0, 8))
        .map(client -> client.address() + " " + client.conversations())
        .containsExactly(
            "u1@d0.test [3, 0]",
            "u2@d0.test [1, 3]",
            "u3@d0.test [1, 0]",
            "u1@d1.test [4, 2]",
            "u2@d1.test [2, 1]",
            "u1@d2.test [4, 1]",
            "u2@d2.test [4, 1]",
            "u3@d2.test [5, 1]");
  }

  @Test
  void drawsActionsTextAndLinkDelays() {
    ClientPlan writer = smoke.clients().getFirst();
    List<Action> actions = Stream.generate(smoke.actionsOf(writer)::next).limit(100).toList();

    assertThat(List.of(actions.get(0), actions.get(1), actions.get(99)))
        .extracting(Action::offsetMicros, Action::slot, Action::kind, Action::span)
        .containsExactly(
            tuple(4650228L, 0, ActionKind.TYPE, 24),
            tuple(4806569L, 0, ActionKind.TYPE, 55),
            tuple(69731626L, 1, ActionKind.PASTE, 29));
    assertThat(smoke.charactersOf(writer).next(12)).isEqualTo("idnyck gsfk ");
    assertThat(Plan.linkDelayMs(smoke.scenario(), 0, 1)).isEqualTo(40);
    assertThat(Plan.linkDelayMs(smoke.scenario(), 2, 0)).isEqualTo(37);
  }

  @Test
  void aTypistAveragesTheStatedRate() {
    Actions actions = smoke.actionsOf(smoke.clients().getFirst());
    Action last = Stream.generate(actions::next).skip(999_999).findFirst().orElseThrow();

    assertThat(1e12 / last.offsetMicros()).isCloseTo(1 / (1 / 5.0 + 7.5 / 25), withinPercentage(2));
  }

  @Test
  void opensAllConversationsIfThereAreTooFew() {
    var plan = new Plan(Scenarios.parse(Scenarios.SMALL.replace("\"rate\": 2", "\"open\": 5")));

    assertThat(plan.clients().getFirst().conversations().asList()).containsExactly(0);
  }

  @Test
  void findsAHostWithoutTheWholePlan() {
    Scenario scenario = Scenarios.given("everyday");
    int host = new Plan(scenario).set(1).getFirst().host();

    assertThat(ConversationPlan.domainsOf(scenario, new Fault.HostOf(1)))
        .isEqualTo(new Range(host, host));
  }

  @Test
  void refusesMoreClientsThanAccounts() {
    Scenario scenario =
        Scenarios.parse(Scenarios.SMALL.replace("\"accounts\": 30", "\"accounts\": 5"));

    assertThatThrownBy(() -> new Plan(scenario)).hasMessageStartingWith("domain 1 has 1 accounts");
  }
}
