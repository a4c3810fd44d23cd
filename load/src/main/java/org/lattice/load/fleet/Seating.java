package org.lattice.load.fleet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.lattice.load.plan.ClientPlan;
import org.lattice.load.scenario.Scenario;
import org.lattice.node.launch.Layout;

/**
 * Which worker plays each client. Where a client's first node shares its machine with workers, one
 * of those does, so that its packets stay off the network. See journal/clients-beside-nodes.md.
 */
public final class Seating {
  private Seating() {}

  /** Account k starts at node k mod nodes. */
  public static int firstNode(int account, int nodes) {
    return account % nodes;
  }

  public static List<ClientPlan> playedBy(
      int worker, List<ClientPlan> clients, Inventory inventory, Scenario scenario) {
    List<Layout.Domain> domains = inventory.layout(scenario.domains(), 0).domains();
    List<String> hosts = inventory.workers();
    int[] firstNodes = IntStream.range(0, domains.size()).map(scenario::firstNodesOf).toArray();
    Map<String, Turns> beside = new HashMap<>();
    for (int i = 0; i < hosts.size(); i++) {
      beside.computeIfAbsent(hosts.get(i), _ -> new Turns(new ArrayList<>())).workers.add(i);
    }
    var anywhere = new Turns(IntStream.range(0, hosts.size()).boxed().toList());
    var played = new ArrayList<ClientPlan>();
    for (ClientPlan client : clients) {
      List<Layout.Node> nodes = domains.get(client.domain()).nodes();
      int node = firstNode(client.account(), Math.min(nodes.size(), firstNodes[client.domain()]));
      if (beside.getOrDefault(nodes.get(node).host(), anywhere).next() == worker) {
        played.add(client);
      }
    }
    return played;
  }

  private static final class Turns {
    final List<Integer> workers;
    private int taken;

    Turns(List<Integer> workers) {
      this.workers = workers;
    }

    int next() {
      return workers.get(taken++ % workers.size());
    }
  }
}
