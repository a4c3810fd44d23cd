package org.lattice.load.plan;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import java.util.List;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.scenario.Scenario.Group;

/** Every account, conversation and client of a run. Immutable once built. */
public final class Plan {
  private final Scenario scenario;
  private final Population population;
  private final ImmutableListMultimap<String, ConversationPlan> conversationsBySet;
  private final ImmutableListMultimap<Integer, ClientPlan> clientsByConversation;

  public Plan(Scenario scenario) {
    this.scenario = scenario;
    Population whole = PopulationDraw.of(scenario);
    population = scenario.domains().standIns().isEmpty() ? whole : Narrowing.of(scenario, whole);
    conversationsBySet =
        Multimaps.index(conversations(), conversation -> conversation.set().name());
    var byConversation = ImmutableListMultimap.<Integer, ClientPlan>builder();
    for (ClientPlan client : clients()) {
      client.conversations().forEach(conversation -> byConversation.put(conversation, client));
    }
    clientsByConversation = byConversation.build();
  }

  public Scenario scenario() {
    return scenario;
  }

  public int accounts(int domain) {
    return population.accounts().get(domain);
  }

  public List<ConversationPlan> conversations() {
    return population.conversations();
  }

  public List<ConversationPlan> set(int set) {
    return conversationsBySet.get(scenario.sets().get(set).name());
  }

  public List<ClientPlan> clients() {
    return population.clients();
  }

  /** The clients that open a conversation. */
  public List<ClientPlan> clientsOf(ConversationPlan conversation) {
    return clientsByConversation.get(conversation.index());
  }

  /** Whether the client is on a real domain, so that what it sees is measured. */
  public boolean isMeasured(ClientPlan client) {
    return scenario.domains().focus().isReal(client.domain());
  }

  public Group groupOf(ClientPlan client) {
    return scenario.groups().get(client.group());
  }

  /** A typist's actions, from the first. */
  public Actions actionsOf(ClientPlan client) {
    return new Actions(groupOf(client).typing(), new Draws(client.drawState()), client.slots());
  }

  public Characters charactersOf(ClientPlan client) {
    Group group = groupOf(client);
    return new Characters(
        scenario.seed(), group.name() + "/" + client.number(), group.typing().alphabet());
  }

  /** The one-way delay between two different domains. */
  public static int linkDelayMs(Scenario scenario, int a, int b) {
    return Draws.of(scenario.seed(), "link/" + Math.min(a, b) + "/" + Math.max(a, b))
        .choose(scenario.relay().delayMs());
  }
}
