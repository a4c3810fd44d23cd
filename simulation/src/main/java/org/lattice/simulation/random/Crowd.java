package org.lattice.simulation.random;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.lattice.client.OpenConversation;
import org.lattice.document.Names;
import org.lattice.document.Role;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.User;

/** The users of a run. Each seed has its own mix of what they do. */
final class Crowd {
  private static final int MOST_CONVERSATIONS = 6;

  private enum Action {
    TYPE(12),
    DELETE(3),
    FORMAT(3),
    REPLY(2),
    DELETE_MESSAGE(1),
    PASTE(2),
    BACKLOG(1),
    MOVE_CURSOR(2),
    MISFIT(1),
    INVITE(5),
    REMOVE(3),
    CREATE(2),
    ANNOUNCE(4),
    OPEN(10),
    REOPEN(3),
    CLOSE(2),
    REMEMBER(2),
    RELOAD(3),
    LOSE_DEVICE(2),
    DROP_CONNECTION(2),
    GO_OFFLINE(2),
    FREEZE(1);

    final int weight;

    Action(int weight) {
      this.weight = weight;
    }
  }

  private final World world;
  private final Dice dice;
  private final Strangers trust;
  private final List<String> addresses = new ArrayList<>();
  private final List<Device> devices = new ArrayList<>();
  private final List<String> conversations = new ArrayList<>();
  private final List<Action> mix = new ArrayList<>();

  /** The deltas of the run's one large backlog, and the characters of its one large paste. */
  private int largeBacklog;

  private int largePaste;
  private boolean active = true;

  Crowd(World world, Strangers trust) {
    this.trust = trust;
    this.world = world;
    this.dice = world.dice();
    for (SimulatedDomain domain : world.domains()) {
      for (String name : List.of("ann", "bob").subList(0, dice.between(1, 2))) {
        addresses.add(name + "@" + domain.name());
      }
    }
    addresses.forEach(address -> devices.add(new Device(world, address)));
    devices.add(new Device(world, dice.pick(addresses)));
    for (Action action : Action.values()) {
      if (action == Action.TYPE || action == Action.OPEN || !dice.oneIn(4)) {
        mix.addAll(Collections.nCopies(action.weight, action));
      }
    }
    largeBacklog = dice.oneIn(8) ? dice.scaled(300, 3000) : 0;
    largePaste = dice.oneIn(12) ? dice.scaled(20_000, 600_000) : 0;
  }

  /**
   * Each domain hosts one conversation. In most runs everyone is in it. In the rest the domains
   * first meet through invitations, which the first backups know nothing of.
   */
  void gather() {
    boolean strangers = dice.oneIn(4);
    for (SimulatedDomain domain : world.domains()) {
      String id = domain.name() + "/all";
      conversations.add(id);
      List<String> members =
          trust.invitable(id, addresses).stream()
              .filter(address -> !strangers || Names.domainOf(address).equals(domain.name()))
              .toList();
      devices.get(addresses.indexOf("ann@" + domain.name())).create(id, members);
      world.federation().await(id + " exists", () -> world.checker().history(id).head() > 0);
    }
    devices.forEach(device -> device.open(dice.pick(conversations)));
    devices.forEach(device -> device.open(conversations.getFirst()));
  }

  /** Someone whom no conversation lists yet. */
  void add(String address) {
    addresses.add(address);
    devices.add(new Device(world, address));
  }

  List<Device> devices() {
    return devices;
  }

  /** Someone does something. */
  void act() {
    Device device = dice.pick(devices);
    Action action = dice.pick(mix);
    device.user().process().execute(() -> perform(device, action));
  }

  /** Ends all typing. */
  void rest() {
    active = false;
    for (Device device : devices) {
      device.user().process().resume();
      device.user().client().connect();
    }
  }

  /** Everyone opens everything. Those who take no part are turned away. */
  void openAll() {
    devices.forEach(device -> conversations.forEach(device::open));
  }

  /** One more keystroke in each conversation. */
  void typeOnce() {
    for (String id : conversations) {
      Device device = dice.pick(devices);
      device.editable().stream()
          .filter(open -> open.id().equals(id))
          .forEach(open -> new Edits(dice, device.user().client(), open).type());
    }
  }

  Optional<String> lag() {
    return devices.stream().flatMap(device -> device.lag().stream()).findFirst();
  }

  void compareDocuments() {
    devices.forEach(device -> device.editable().forEach(world.checker()::compare));
  }

  private void perform(Device device, Action action) {
    if (!active) {
      return;
    }
    world.trace().add(() -> device.address() + " does " + action);
    world.tally().count("actions", action);
    User user = device.user();
    switch (action) {
      case CREATE -> create(device);
      case ANNOUNCE -> device.announce(trust, Edits::type);
      case OPEN -> device.open(dice.pick(conversations));
      case REMEMBER -> device.remember();
      case RELOAD -> device.reload(true);
      case LOSE_DEVICE -> device.reload(false);
      case DROP_CONNECTION -> user.transport().sever();
      case GO_OFFLINE -> {
        user.client().disconnect();
        user.process().schedule(dice.millis(10, 10_000).toNanos(), user.client()::connect);
      }
      case FREEZE -> {
        user.process().pause();
        world.after(dice.millis(10, 5000), user.process()::resume);
      }
      default -> {
        if (!device.editable().isEmpty()) {
          edit(device, dice.pick(device.editable()), action);
        }
      }
    }
  }

  private void edit(Device device, OpenConversation open, Action action) {
    Edits edits = new Edits(dice, device.user().client(), open);
    switch (action) {
      case DELETE -> edits.delete();
      case FORMAT -> edits.format();
      case REPLY -> edits.reply();
      case MOVE_CURSOR -> edits.moveCursor();
      case DELETE_MESSAGE -> edits.deleteMessage();
      case PASTE -> {
        edits.paste(Math.max(largePaste, dice.scaled(20, 3000)));
        largePaste = 0;
      }
      case BACKLOG -> {
        for (int i = Math.max(largeBacklog, dice.scaled(2, 60)); i > 0; i--) {
          edits.type();
          open.endDelta();
        }
        largeBacklog = 0;
      }
      case MISFIT -> device.user().client().resend(edits.misfit(), device);
      case INVITE -> {
        Role role =
            dice.oneIn(4) ? dice.pick(List.of(Role.READER, Role.EDITOR, Role.OWNER)) : Role.EDITOR;
        open.edit(
            edit -> edit.setParticipant(dice.pick(trust.invitable(open.id(), addresses)), role));
      }
      case REMOVE -> open.edit(edit -> edit.removeParticipant(dice.pick(addresses)));
      case CLOSE -> open.close();
      case REOPEN -> {
        open.close();
        device.open(open.id());
      }
      default -> type(device.user(), open, edits, dice.scaled(1, 12));
    }
  }

  private void type(User user, OpenConversation open, Edits edits, int keys) {
    if (active && keys > 0 && open.isEditable()) {
      edits.type();
      user.process()
          .schedule(dice.millis(1, 300).toNanos(), () -> type(user, open, edits, keys - 1));
    }
  }

  /** Names are few, so two people sometimes choose the same one. */
  private void create(Device device) {
    String id = Names.domainOf(device.address()) + "/pad" + dice.between(1, 3);
    if (!conversations.contains(id) && conversations.size() < MOST_CONVERSATIONS) {
      conversations.add(id);
    }
    if (conversations.contains(id) && !device.has(id)) {
      device.create(
          id, trust.invitable(id, addresses).stream().filter(_ -> dice.oneIn(2)).toList());
    }
  }
}
