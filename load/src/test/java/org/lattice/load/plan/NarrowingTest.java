package org.lattice.load.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.load.Scenarios;

/**
 * Holds a focused plan against the whole one. Conversations and clients are known by their streams.
 */
final class NarrowingTest {
  private static final int REAL = 5;

  private final Plan whole = new Plan(Scenarios.given("own/quiet-links"));
  private final Plan focused;

  NarrowingTest() throws IOException {
    focused =
        new Plan(
            Scenarios.focused(
                Files.readString(Scenarios.FOLDER.resolve("own/quiet-links.json")), REAL));
  }

  @Test
  void theRealDomainKeepsItsAccountsClientsAndEveryKeystroke() {
    assertThat(focused.accounts(REAL)).isEqualTo(whole.accounts(REAL));
    assertThat(clientsOnReal(focused)).isNotEmpty().isEqualTo(clientsOnReal(whole));
    assertThat(keystrokesSeen(focused)).isNotEmpty().isEqualTo(keystrokesSeen(whole));
  }

  @Test
  void aRealHostKeepsItsMembersAndTheSameOnesWatch() {
    assertThat(hostedOnReal(focused)).isNotEmpty().isEqualTo(hostedOnReal(whole));
  }

  @Test
  void whatTheRealDomainCannotSeeIsLeftOut() {
    assertThat(focused.conversations())
        .allMatch(conversation -> conversation.members().contains(REAL));
    assertThat(focused.clients()).hasSizeLessThan(whole.clients().size() / 4);
    for (ClientPlan client : focused.clients()) {
      assertThat(client.account()).isBetween(1, focused.accounts(client.domain()) - 1);
      assertThat(opened(focused, client))
          .allMatch(open -> open.members().contains(client.domain()));
    }
  }

  private static List<String> clientsOnReal(Plan plan) {
    return plan.clients().stream()
        .filter(client -> client.domain() == REAL)
        .map(
            client ->
                client.address()
                    + opened(plan, client).stream().map(ConversationPlan::stream).toList())
        .toList();
  }

  private static List<String> keystrokesSeen(Plan plan) {
    var seen = new ArrayList<String>();
    for (ClientPlan client : plan.clients()) {
      Actions actions = plan.actionsOf(client);
      for (Action next = actions.next();
          plan.groupOf(client).typing().types() && next.offsetMicros() < 60_000_000;
          next = actions.next()) {
        ConversationPlan in = opened(plan, client).get(next.slot());
        if (in.members().contains(REAL)) {
          seen.add(client.domain() + " " + in.stream() + " " + next.offsetMicros() + next.kind());
        }
      }
    }
    return seen;
  }

  private static List<String> hostedOnReal(Plan plan) {
    return plan.conversations().stream()
        .filter(conversation -> conversation.host() == REAL)
        .map(
            c ->
                c.stream()
                    + c.members()
                    + plan.clientsOf(c).stream()
                        .map(ClientPlan::domain)
                        .distinct()
                        .sorted()
                        .toList())
        .toList();
  }

  private static List<ConversationPlan> opened(Plan plan, ClientPlan client) {
    return client.conversations().stream().mapToObj(plan.conversations()::get).toList();
  }
}
