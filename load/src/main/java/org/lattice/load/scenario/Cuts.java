package org.lattice.load.scenario;

import org.jspecify.annotations.Nullable;
import org.lattice.load.scenario.Scenario.ConversationSet;
import org.lattice.load.scenario.Scenario.Group;
import org.lattice.load.scenario.Scenario.Phase;

/**
 * What a rehearsal leaves out of a scenario. Null means no limit.
 *
 * @param phases how many are played after the warm-up
 * @param seconds the longest that the warm-up or a phase lasts; deadlines for catching up stay
 * @param history the most deltas filled into a conversation beforehand
 */
public record Cuts(@Nullable Integer phases, @Nullable Double seconds, @Nullable Integer history) {
  public static final Cuts NONE = new Cuts(null, null, null);

  Scenario applyTo(Scenario whole) {
    int played =
        phases == null ? whole.phases().size() : Math.min(1 + phases, whole.phases().size());
    return new Scenario(
        whole.seed(),
        whole.settleSeconds(),
        whole.behindSeconds(),
        whole.domains(),
        whole.relay(),
        whole.sets().stream().map(this::cut).toList(),
        whole.groups().stream().map(group -> cut(group, played)).toList(),
        whole.phases().stream().limit(played).map(this::cut).toList());
  }

  private ConversationSet cut(ConversationSet set) {
    return new ConversationSet(
        set.name(),
        set.count(),
        set.servers(),
        set.domains(),
        set.host(),
        set.skew(),
        set.chars(),
        history == null ? set.history() : Math.min(history, set.history()),
        set.throughGroups());
  }

  /** A group that would start in a phase that is not played has no clients. */
  private static Group cut(Group group, int played) {
    return new Group(
        group.name(),
        group.start() < played ? group.count() : 0,
        group.set(),
        group.domains(),
        group.open(),
        Math.min(group.start(), played),
        Math.min(group.stop(), played),
        group.typing());
  }

  private Phase cut(Phase phase) {
    return seconds == null || phase.catchUp()
        ? phase
        : new Phase(
            phase.name(), Math.min(seconds, phase.seconds()), phase.faults(), phase.fill(), false);
  }
}
