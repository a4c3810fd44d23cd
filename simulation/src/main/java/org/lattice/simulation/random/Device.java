package org.lattice.simulation.random;

import static java.util.Objects.requireNonNull;
import static org.lattice.simulation.check.BrokenPromise.require;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.Unsaved;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.protocol.proto.ClientProto;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.User;
import org.lattice.simulation.check.History;
import org.lattice.simulation.check.Trace;

/** One person's browser, through all its reloads. */
final class Device implements ConversationListener {
  /** Comparing a document costs its size, so only some versions are compared before the end. */
  private static final int COMPARE_EVERY_VERSIONS = 8;

  private final World world;
  private final String address;
  private final Map<String, OpenConversation> tabs = new LinkedHashMap<>();
  private User user;

  /** What was unsaved at some earlier moment, as a second tab or an old disk would have it. */
  private List<Unsaved> remembered = List.of();

  Device(World world, String address) {
    this.world = world;
    this.address = address;
    this.user = connect();
  }

  String address() {
    return address;
  }

  User user() {
    return user;
  }

  List<OpenConversation> editable() {
    return tabs.values().stream().filter(OpenConversation::isEditable).toList();
  }

  boolean has(String id) {
    OpenConversation open = tabs.get(id);
    return open != null && !open.isClosed();
  }

  void create(String id, List<String> others) {
    long message = user.client().newId();
    tabs.put(
        id,
        user.client()
            .create(
                id,
                this,
                edit -> {
                  others.stream()
                      .filter(other -> !other.equals(address))
                      .forEach(other -> edit.setParticipant(other, Role.EDITOR));
                  edit.addMessage(message, 0).insert(message, 0, "Hello");
                }));
  }

  /**
   * Starts a conversation that nobody else is told to open, and leaves it after one more edit.
   * Later typing would make up for a version that a follower has overlooked.
   */
  void announce(Strangers trust, Consumer<Edits> lastEdit) {
    String id = Names.domainOf(address) + "/note" + user.client().newId();
    List<String> others = world.domains().stream().map(domain -> "ann@" + domain.name()).toList();
    create(id, trust.invitable(id, others));
    OpenConversation open = requireNonNull(tabs.remove(id));
    Edits edits = new Edits(world.dice(), user.client(), open);
    user.process()
        .schedule(
            world.dice().millis(1, 3000).toNanos(),
            () -> {
              if (open.isEditable()) {
                lastEdit.accept(edits);
              }
            });
  }

  void open(String id) {
    if (!has(id)) {
      tabs.put(id, user.client().open(id, this));
    }
  }

  /** By a new writer, so that a refusal takes no typing with it. */
  void submit(OpenConversation open, List<Op> ops) {
    WriterId writer = new WriterId(address, user.client().newId());
    Delta delta = Delta.of(writer, 1, open.version(), open.hash(), ByteString.EMPTY, ops);
    user.client().resend(new Unsaved(open.id(), List.of(delta)), this);
  }

  void remember() {
    List<Unsaved> unsaved = user.client().unsaved();
    remembered = unsaved.isEmpty() ? remembered : unsaved;
  }

  /**
   * Starts a new client, which resends the old one's deltas, and older ones, unless they are lost.
   */
  void reload(boolean keepUnsaved) {
    Map<WriterId, Unsaved> kept = new LinkedHashMap<>();
    if (keepUnsaved) {
      Stream.concat(remembered.stream(), user.client().unsaved().stream())
          .forEach(unsaved -> kept.put(unsaved.deltas().getFirst().writer(), unsaved));
    }
    List<String> ids = tabs.keySet().stream().filter(this::has).toList();
    tabs.clear();
    user.client().disconnect();
    user.process().kill();
    user = connect();
    kept.values().forEach(unsaved -> user.client().resend(unsaved, this));
    ids.forEach(this::open);
  }

  /** What this device is still waiting for. */
  Optional<String> lag() {
    List<Unsaved> unsaved = user.client().unsaved();
    if (!unsaved.isEmpty()) {
      Unsaved first = unsaved.getFirst();
      return Optional.of(first.conversation() + " has not answered " + first.deltas().getFirst());
    }
    for (OpenConversation open : tabs.values()) {
      History history = world.checker().history(open.id());
      if (open.isClosed()) {
        continue;
      }
      if (!open.isEditable() || open.version() < history.head() || !history.takesPart(address)) {
        return Optional.of(
            "%s has %s at %d of %d, and is %s"
                .formatted(
                    address,
                    open.id(),
                    open.version(),
                    history.head(),
                    open.isEditable() ? "editing" : "loading"));
      }
      if (open.status().getState() != ClientProto.Status.State.LIVE) {
        return Optional.of(address + " is told " + Trace.describe(open.status()));
      }
    }
    return Optional.empty();
  }

  @Override
  public boolean takesLeaps() {
    return address.hashCode() % 3 != 0;
  }

  @Override
  public void updated(OpenConversation open) {
    if (open.version() % COMPARE_EVERY_VERSIONS == 0
        && open.version() == world.checker().history(open.id()).head()
        && open.document().unsavedOps() == 0) {
      world.checker().compare(open);
    }
  }

  @Override
  public void closed(Closed.Cause cause) {
    if (cause == Closed.Cause.DIVERGED) {
      // The checker hears a server's message only after the client.
      world.after(
          Duration.ZERO,
          () ->
              require(
                  world.checker().wasToldDiverged(address),
                  "%s could not apply an update",
                  address));
    }
  }

  private User connect() {
    int node = world.dice().between(0, SimulatedDomain.NODES - 1);
    User next = world.federation().user(address, node, world.checker().library(address));
    next.transport().setDelayNanos(1000L * world.dice().scaled(100, 50_000));
    if (world.dice().oneIn(3)) {
      next.client().watchInbox();
    }
    return next;
  }
}
