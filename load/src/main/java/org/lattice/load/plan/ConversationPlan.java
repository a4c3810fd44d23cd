package org.lattice.load.plan;

import com.google.common.primitives.ImmutableIntArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lattice.load.scenario.Fault;
import org.lattice.load.scenario.Range;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.scenario.Scenario.ConversationSet;

/**
 * One conversation of a run.
 *
 * @param index its place among all the run's conversations
 * @param number its place in its set
 * @param members its domains, the host first
 */
public record ConversationPlan(
    int index, ConversationSet set, int number, ImmutableIntArray members) {

  public int host() {
    return members.get(0);
  }

  public String id() {
    return Naming.domain(host()) + "/c" + index;
  }

  public String stream() {
    return set.name() + "/" + number;
  }

  /** The domains that a fault hits. It draws one conversation at most, not the whole plan. */
  public static Range domainsOf(Scenario scenario, Fault.Target target) {
    return switch (target) {
      case Fault.Numbered(Range domains) -> domains;
      case Fault.HostOf(int set) -> {
        int host = draw(scenario, scenario.sets().get(set), 0).limit(1).toList().getFirst().host();
        yield new Range(host, host);
      }
    };
  }

  static Stream<ConversationPlan> draw(Scenario scenario, ConversationSet set, int firstIndex) {
    var domains = new Weighted(set.domains().stream(), scenario.domains()::weight);
    return IntStream.range(0, set.count())
        .mapToObj(
            number -> {
              Draws draws = Draws.of(scenario.seed(), set.name() + "/" + number);
              int[] members = new int[draws.choose(set.servers())];
              members[0] = set.host() != null ? set.host() : domains.choose(draws.next());
              domains.chooseDistinct(draws, members, 1);
              return new ConversationPlan(
                  firstIndex + number, set, number, ImmutableIntArray.copyOf(members));
            });
  }
}
