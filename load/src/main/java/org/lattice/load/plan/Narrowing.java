package org.lattice.load.plan;

import static org.lattice.load.plan.ClientPlan.LEFT_OUT;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.ImmutableIntArray;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.lattice.load.scenario.Focus;
import org.lattice.load.scenario.Scenario;

/**
 * Cuts a population down to what a focused run's real domains can see of it.
 *
 * <ul>
 *   <li>A conversation stays if a real domain belongs to it, and all its typists stay with it.
 *   <li>If its host is real, so does every member, each with one reader of each group that has it
 *       open. The host then sends what it would, to peers that are watching or not as they would
 *       be.
 *   <li>If its host is a stand-in, the stand-ins that only read it leave it.
 * </ul>
 */
final class Narrowing {
  private record Reader(int conversation, int domain, int group) {}

  private final Scenario scenario;
  private final Focus focus;
  private final Population whole;

  /** By index in the whole population: the index here, or {@link ClientPlan#LEFT_OUT}. */
  private final int[] places;

  private final List<ConversationPlan> kept = new ArrayList<>();
  private final List<ClientPlan> clients = new ArrayList<>();
  private final Set<Reader> readers = new HashSet<>();
  private final SetMultimap<Integer, Integer> domainsWithClients = HashMultimap.create();
  private final int[] accounts;

  private Narrowing(Scenario scenario, Population whole) {
    this.scenario = scenario;
    this.whole = whole;
    focus = scenario.domains().focus();
    places = new int[whole.conversations().size()];
    accounts = whole.accounts().toArray();
    scenario.domains().standIns().forEach(domain -> accounts[domain] = 1);
  }

  static Population of(Scenario scenario, Population whole) {
    var narrowing = new Narrowing(scenario, whole);
    whole.conversations().forEach(narrowing::consider);
    whole.clients().forEach(narrowing::consider);
    return new Population(
        ImmutableIntArray.copyOf(narrowing.accounts),
        narrowing.kept.stream().map(narrowing::narrowed).toList(),
        narrowing.clients);
  }

  private void consider(ConversationPlan conversation) {
    boolean seen = conversation.members().stream().anyMatch(focus::isReal);
    places[conversation.index()] = seen ? kept.size() : LEFT_OUT;
    if (seen) {
      kept.add(conversation);
    }
  }

  private void consider(ClientPlan client) {
    var open = new IntArrayList();
    var slots = ImmutableIntArray.builder();
    for (int conversation : client.conversations().toArray()) {
      boolean stays = places[conversation] != LEFT_OUT && isNeeded(client, conversation);
      slots.add(stays ? open.size() : LEFT_OUT);
      if (stays) {
        open.add(places[conversation]);
        domainsWithClients.put(conversation, client.domain());
      }
    }
    if (!open.isEmpty()) {
      int domain = client.domain();
      clients.add(
          new ClientPlan(
              clients.size(),
              client.group(),
              client.number(),
              domain,
              focus.isReal(domain) ? client.account() : accounts[domain]++,
              ImmutableIntArray.copyOf(open),
              slots.build(),
              client.drawState()));
    }
  }

  private boolean isNeeded(ClientPlan client, int conversation) {
    if (focus.isReal(client.domain()) || scenario.groups().get(client.group()).typing().types()) {
      return true;
    }
    return focus.isReal(whole.conversations().get(conversation).host())
        && readers.add(new Reader(conversation, client.domain(), client.group()));
  }

  private ConversationPlan narrowed(ConversationPlan conversation) {
    int host = conversation.host();
    IntPredicate stays =
        domain ->
            focus.isReal(host)
                || domain == host
                || focus.isReal(domain)
                || domainsWithClients.containsEntry(conversation.index(), domain);
    return new ConversationPlan(
        places[conversation.index()],
        conversation.set(),
        conversation.number(),
        ImmutableIntArray.copyOf(conversation.members().stream().filter(stays)));
  }
}
