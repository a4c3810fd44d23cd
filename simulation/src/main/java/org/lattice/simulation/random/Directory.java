package org.lattice.simulation.random;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.admin.PublishedGroups;
import org.lattice.domain.service.DomainAccess;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.Staff;
import org.lattice.simulation.check.Teams;

/**
 * One domain's directory. It makes one call at a time, and repeats that until it is confirmed.
 * After a restore it sends every member again, and the operator then publishes the group.
 */
final class Directory {
  private static final Duration LOOK = Duration.ofMillis(20);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final World world;
  private final Dice dice;
  private final SimulatedDomain domain;
  private final Staff staff;
  private final Teams teams;
  private final Map<String, Boolean> members = new TreeMap<>();
  private final Queue<String> unsent = new ArrayDeque<>();

  private int restores;
  private boolean suspended;
  private @Nullable Call call;

  private static final class Call {
    CompletableFuture<?> answer = new CompletableFuture<>();
    long deadlineNanos;
  }

  Directory(World world, Dice dice, SimulatedDomain domain, List<String> people) {
    this.world = world;
    this.dice = dice;
    this.domain = domain;
    this.staff = new Staff(world.federation(), domain.name());
    this.teams = world.checker().teams();
    var _ =
        staff.publish(
            Teams.NAME, world.domains().stream().map(SimulatedDomain::name).toArray(String[]::new));
    for (String person : people) {
      if (Names.isAt(person, domain.name())) {
        members.put(staff.hire(person.substring(0, person.indexOf('@'))), !dice.oneIn(3));
      }
    }
    unsent.addAll(members.keySet());
    look();
  }

  /** Someone joins or leaves, unless earlier changes are still to be sent. */
  void change() {
    if (isSettled()) {
      String person = dice.pick(List.copyOf(members.keySet()));
      members.put(person, !isMember(person));
      unsent.add(person);
    }
  }

  boolean isSettled() {
    return unsent.isEmpty() && !suspended && restores == world.checker().restores(domain.name());
  }

  private void look() {
    if (restores != world.checker().restores(domain.name())) {
      restores = world.checker().restores(domain.name());
      call = null;
      suspended = true;
      unsent.clear();
      unsent.addAll(members.keySet());
      world.after(dice.millis(100, 30_000), this::look);
      return;
    }
    if (call != null && call.answer.state() == Future.State.SUCCESS) {
      call = null;
      confirmed();
    }
    if (!isSettled()
        && (call == null || world.federation().scheduler().nanos() > call.deadlineNanos)) {
      send();
    }
    world.after(isSettled() ? LOOK.multipliedBy(25) : LOOK, this::look);
  }

  private void confirmed() {
    String person = unsent.poll();
    world.trace().add(() -> domain.name() + " confirms " + (person == null ? "its team" : person));
    if (person == null) {
      suspended = false;
      members.forEach(teams::changed);
      world.tally().add("groups published again", 1);
    } else if (!suspended || !isMember(person)) {
      teams.changed(person, isMember(person));
      world.tally().add("changes of a directory", 1);
    }
  }

  private void send() {
    Call next = new Call();
    call = next;
    next.deadlineNanos = world.federation().scheduler().nanos() + PATIENCE.toNanos();
    String person = unsent.peek();
    if (person != null) {
      world.trace().add(() -> "the directory says " + person + " is in: " + isMember(person));
      teams.changing(person, isMember(person));
    }
    SimulatedNode node = dice.pick(domain.nodes());
    node.process()
        .execute(
            () ->
                next.answer =
                    completedFuture(node)
                        .thenCompose(_ -> send(next, node, person))
                        .whenComplete(
                            (_, _) ->
                                next.deadlineNanos =
                                    world.federation().scheduler().nanos()
                                        + PATIENCE.dividedBy(20).toNanos()));
  }

  private CompletableFuture<?> send(Call own, SimulatedNode node, @Nullable String person) {
    DomainAccess root =
        node.domain().forCaller(() -> checkState(own.equals(call), "the caller has gone"));
    return person == null
        ? new PublishedGroups(root).publish(Teams.NAME, null, null)
        : staff.change(root, Teams.NAME, person, isMember(person));
  }

  private boolean isMember(String person) {
    return members.getOrDefault(person, false);
  }
}
