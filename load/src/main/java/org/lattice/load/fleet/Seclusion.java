package org.lattice.load.fleet;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.Set;
import org.lattice.load.plan.ClientPlan;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.load.plan.Guests;
import org.lattice.load.plan.Naming;
import org.lattice.load.plan.Plan;
import org.lattice.load.scenario.Focus;
import org.lattice.load.scenario.Scenario;
import org.lattice.node.launch.Deployment;

/**
 * Keeps stand-ins apart, unless one may host something for the other. A thousand would otherwise
 * hold a million roots and open 100,000 links to compare heads, of which no real domain sees
 * anything. One that only reads another's edits has its root, and blocks it.
 */
final class Seclusion {
  private final Focus focus;
  private final MutableGraph<Integer> hosting =
      GraphBuilder.undirected().allowsSelfLoops(true).build();

  /** By domain, those whose people may write in its conversations. */
  private final SetMultimap<Integer, Integer> authors = HashMultimap.create();

  Seclusion(Scenario scenario) {
    focus = scenario.domains().focus();
    if (scenario.domains().standIns().isEmpty()) {
      return;
    }
    Plan plan = new Plan(scenario);
    var guests = ImmutableSetMultimap.copyOf(Guests.of(plan)).inverse();
    for (ConversationPlan conversation : plan.conversations()) {
      Set<Integer> members = new HashSet<>(conversation.members().asList());
      Set<Integer> typists = new HashSet<>();
      for (ClientPlan client : plan.clientsOf(conversation)) {
        if (plan.groupOf(client).typing().types()) {
          typists.add(client.domain());
          members.addAll(guests.get(Naming.guest(client)));
        }
      }
      for (int member : members) {
        hosting.putEdge(conversation.host(), member);
        authors.putAll(member, typists);
      }
    }
  }

  boolean trusts(String domain, String other) {
    int own = Naming.domainNumber(domain);
    int theirs = Naming.domainNumber(other);
    return areLinked(own, theirs) || authors.containsEntry(own, theirs);
  }

  void writeBlocks(Deployment deployment) throws IOException {
    for (int domain : authors.keySet()) {
      Files.writeString(
          deployment.keys().resolve(Naming.domain(domain)).resolve("blocked.txt"),
          authors.get(domain).stream()
              .filter(other -> other != domain && !areLinked(domain, other))
              .map(Naming::domain)
              .collect(joining("\n", "# An empty file would count as damaged.\n", "\n")));
    }
  }

  private boolean areLinked(int domain, int other) {
    return focus.isReal(domain) || focus.isReal(other) || hosting.hasEdgeConnecting(domain, other);
  }
}
