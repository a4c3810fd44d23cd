package org.lattice.load.plan;

import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.scenario.Scenario.ConversationSet;
import org.lattice.load.scenario.Scenario.Group;
import org.lattice.load.support.BenchException;

/** Draws a whole scenario's accounts, conversations and clients, as scenarios/FORMAT.md says. */
final class PopulationDraw {
  private final Scenario scenario;
  private final int[] accounts;
  private final List<ConversationPlan> conversations = new ArrayList<>();
  private final List<List<ConversationPlan>> sets = new ArrayList<>();
  private final List<ClientPlan> clients = new ArrayList<>();

  static Population of(Scenario scenario) {
    var draw = new PopulationDraw(scenario);
    return new Population(
        ImmutableIntArray.copyOf(draw.accounts), draw.conversations, draw.clients);
  }

  private PopulationDraw(Scenario scenario) {
    this.scenario = scenario;
    Scenario.Domains domains = scenario.domains();
    double totalWeight = IntStream.range(0, domains.count()).mapToDouble(domains::weight).sum();
    accounts = new int[domains.count()];
    Arrays.setAll(accounts, d -> (int) (domains.accounts() * domains.weight(d) / totalWeight));

    for (ConversationSet set : scenario.sets()) {
      sets.add(ConversationPlan.draw(scenario, set, conversations.size()).parallel().toList());
      conversations.addAll(sets.getLast());
    }
    int[] lastAccount = new int[domains.count()];
    for (int group = 0; group < scenario.groups().size(); group++) {
      drawClients(group, lastAccount);
    }
    for (int domain = 0; domain < accounts.length; domain++) {
      if (lastAccount[domain] >= accounts[domain]) {
        throw new BenchException(
            "domain %d has %d accounts, but needs %d for its creator and clients"
                .formatted(domain, accounts[domain], lastAccount[domain] + 1));
      }
    }
  }

  private void drawClients(int groupIndex, int[] lastAccount) {
    Group group = scenario.groups().get(groupIndex);
    List<Weighted> choices = choicesByDomain(sets.get(group.set()));
    var eligible =
        new Weighted(
            group.domains().stream().filter(domain -> choices.get(domain).size() > 0),
            scenario.domains()::weight);
    if (eligible.size() == 0) {
      throw new BenchException(
          "no domain of group \"" + group.name() + "\" belongs to a conversation of its set");
    }
    for (int number = 0; number < group.count(); number++) {
      int domain = eligible.choose((number + 0.5) / group.count());
      Draws draws = Draws.of(scenario.seed(), group.name() + "/" + number);
      Weighted choice = choices.get(domain);
      int[] open;
      if (choice.size() < group.open()) {
        open = choice.all();
      } else {
        open = new int[group.open()];
        choice.chooseDistinct(draws, open, 0);
      }
      clients.add(
          new ClientPlan(
              clients.size(),
              groupIndex,
              number,
              domain,
              ++lastAccount[domain],
              ImmutableIntArray.copyOf(open),
              ImmutableIntArray.copyOf(IntStream.range(0, open.length)),
              draws.state()));
    }
  }

  /** For each domain, the set's conversations that it belongs to, weighted by popularity. */
  private List<Weighted> choicesByDomain(List<ConversationPlan> set) {
    List<IntStream.Builder> belongs =
        IntStream.range(0, accounts.length).mapToObj(_ -> IntStream.builder()).toList();
    double[] popularity = new double[set.size()];
    for (ConversationPlan conversation : set) {
      conversation.members().forEach(domain -> belongs.get(domain).add(conversation.index()));
      popularity[conversation.number()] =
          StrictMath.pow(conversation.number() + 1, -conversation.set().skew());
    }
    int first = set.getFirst().index();
    return belongs.stream()
        .map(indexes -> new Weighted(indexes.build(), index -> popularity[index - first]))
        .toList();
  }
}
