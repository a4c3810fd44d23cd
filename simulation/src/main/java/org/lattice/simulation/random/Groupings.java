package org.lattice.simulation.random;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.lattice.client.OpenConversation;
import org.lattice.document.Controls;
import org.lattice.document.Document;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.check.History;
import org.lattice.simulation.check.MemberCheck;
import org.lattice.simulation.check.Teams;

/**
 * In some runs groups come and go, and owners ban people and lock messages. Each domain then has
 * one more person, whom no conversation lists at first. Domains that begin upgraded also publish a
 * group of their directories, which people join and leave.
 */
final class Groupings {
  private static final int RUNS_PER_GROUPING = 4;
  private static final int STEPS_PER_CHANGE = 3;
  private static final int STEPS_PER_MOVE = 6;

  private final World world;
  private final Dice dice;
  private final boolean grouping;
  private final List<Directory> directories = new ArrayList<>();

  Groupings(World world, Dice dice) {
    this.world = world;
    this.dice = dice;
    this.grouping = dice.oneIn(RUNS_PER_GROUPING);
  }

  boolean groups() {
    return grouping;
  }

  /** Call it before any fault or backup. */
  void begin(Crowd crowd, boolean upgraded) {
    if (!grouping) {
      return;
    }
    world.tally().add("runs with groups", 1);
    world.domains().forEach(domain -> crowd.add("mia@" + domain.name()));
    List<String> people = crowd.devices().stream().map(Device::address).distinct().toList();
    people.forEach(world.checker().teams()::add);
    for (SimulatedDomain domain : upgraded ? world.domains() : List.<SimulatedDomain>of()) {
      directories.add(new Directory(world, dice, domain, people));
    }
  }

  void step(List<Device> devices, Strangers trust) {
    if (!grouping) {
      return;
    }
    if (!directories.isEmpty() && dice.oneIn(STEPS_PER_MOVE)) {
      dice.pick(directories).change();
    }
    if (dice.oneIn(STEPS_PER_CHANGE)) {
      List<String> people = devices.stream().map(Device::address).toList();
      // Others' tries are mostly refused.
      Predicate<OpenConversation> fit =
          dice.oneIn(4) ? _ -> true : open -> open.role() == Role.OWNER;
      List<Device> able =
          devices.stream().filter(one -> one.editable().stream().anyMatch(fit)).toList();
      if (!able.isEmpty()) {
        Device device = dice.pick(able);
        OpenConversation open = dice.pick(device.editable().stream().filter(fit).toList());
        Op op = change(open.document(), dice.pick(trust.invitable(open.id(), people)));
        world.trace().add(() -> device.address() + " asks for " + op + " in " + open.id());
        device.user().process().execute(() -> device.submit(open, List.of(op)));
      }
    }
    List<History> grouped =
        world.checker().histories().stream().filter(one -> one.document().hasGroups()).toList();
    if (!grouped.isEmpty()) {
      Device device = dice.pick(devices);
      String id = dice.pick(grouped).id();
      device.user().process().execute(() -> visit(device, id));
    }
  }

  Optional<String> lag() {
    return directories.stream()
        .filter(directory -> !directory.isSettled())
        .map(_ -> "a directory's change is not confirmed")
        .findFirst();
  }

  /** Call it once all has converged. */
  void check() {
    if (grouping) {
      long members = new MemberCheck(world.federation(), world.checker()).run();
      world.tally().add("members of groups at the end", members);
    }
  }

  private Op change(Document document, String person) {
    List<String> groups = document.participants().keySet().stream().filter(Group::is).toList();
    int kind = groups.isEmpty() ? 0 : dice.between(0, 9);
    if (kind < 4) {
      String domain = Names.domainOf(person);
      String group =
          !directories.isEmpty() && !dice.oneIn(3)
              ? Teams.of(person)
              : dice.pick(List.of(Group.all(domain), Group.open(domain)));
      return new Op.SetParticipant(
          group, dice.pick(List.of(Role.READER, Role.CONTRIBUTOR, Role.EDITOR, Role.EDITOR)));
    }
    if (kind < 6) {
      return Controls.ban(person, !Controls.isBanned(document, person));
    }
    if (kind == 6 && document.messageCount() > 0) {
      long message = dice.pick(document.messages()).id();
      return Controls.lock(message, !Controls.isLocked(document, message));
    }
    return new Op.RemoveParticipant(kind == 7 ? dice.pick(groups) : person);
  }

  /** Only what is typed after a leaver has gone can show a leak. */
  private void visit(Device device, String id) {
    device.open(id);
    device.editable().stream()
        .filter(open -> open.id().equals(id))
        .forEach(open -> new Edits(dice, device.user().client(), open).type());
  }
}
