package org.lattice.simulation.random;

import java.util.List;
import java.util.Set;
import org.lattice.document.Names;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;

/**
 * The pairs of domains that have no root for each other. They meet in third domains' conversations.
 */
final class Strangers {
  private final Federation federation;

  Strangers(Federation federation) {
    this.federation = federation;
  }

  /** Half of the runs with a third domain have some. The first domain trusts all the others. */
  void choose(Dice dice, Tally tally) {
    List<String> names = federation.domains().stream().skip(1).map(SimulatedDomain::name).toList();
    if (names.size() < 2 || dice.oneIn(2)) {
      return;
    }
    for (int i = dice.between(1, names.size()); i > 0; i--) {
      int first = dice.between(0, names.size() - 2);
      String one = names.get(first);
      String other = names.get(dice.between(first + 1, names.size() - 1));
      federation.trust().lackRoot(one, other);
      federation.trust().lackRoot(other, one);
    }
    tally.add("runs with strangers", 1);
  }

  /** Those of the addresses that the conversation's host can reach. */
  List<String> invitable(String conversation, List<String> addresses) {
    Set<String> trusted = federation.trust().keyring(Names.hostOf(conversation)).domains();
    return addresses.stream().filter(address -> trusted.contains(Names.domainOf(address))).toList();
  }
}
