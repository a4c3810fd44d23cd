package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.passage.InwardItems;
import org.lattice.domain.passage.Outlet;
import org.lattice.domain.passage.OutwardItems;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToGateway.Stopped;
import org.lattice.domain.passage.ToShard;
import org.lattice.domain.passage.Tunnel;
import org.lattice.domain.passage.Tunnels;
import org.lattice.domain.proto.PassageProto.Offer;
import org.lattice.domain.proto.PassageProto.Shortcut;
import org.lattice.domain.shard.KeyRange;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.Siblings;
import org.lattice.platform.StorageException;

/**
 * A shard's passages to gateways, which it tells when it serves. Those to its own node's outlast
 * its store. Another node's gateway opens a tunnel, for as long as it uses this copy.
 */
public final class Doors implements Tunnels.Owner {
  private static final long SIGN_GAP_NANOS = 100 * MILLI;

  /** A node that starts in a busy domain needs about this long to compile its code. */
  private static final long COLD_NANOS = 60 * SECOND;

  private final Loop loop;
  private final Tunnels tunnels;
  private final Shortcuts shortcuts;
  private final List<Door> doors = new ArrayList<>();
  private final Alarm sign;
  private final long beganNanos;

  /** Null while the shard does not serve. */
  private @Nullable Sessions sessions;

  private ToGateway.Serving serving = new ToGateway.Serving(0, KeyRange.NONE);
  private ToGateway.Accounts accounts = new ToGateway.Accounts(0);
  private boolean accountsUntold;
  private long lastAccountChange;
  private long doubtEndsNanos;

  /** The quick way for keystrokes to other hosts, from other nodes' gateways to the leader. */
  public interface Shortcuts {
    /** The other node to which they should go, if any. */
    OptionalInt node();

    void take(Shortcut shortcut);
  }

  public Doors(Loop loop, Siblings mesh, Shortcuts shortcuts) {
    this.loop = loop;
    this.shortcuts = shortcuts;
    this.tunnels = new Tunnels(loop, mesh, Tunnel.Limits.PASSAGE, this);
    this.sign = new Alarm(loop, this::giveSign);
    this.beganNanos = loop.nanos();
    this.doubtEndsNanos = beganNanos;
  }

  /** Other nodes' gateways can come from now on. */
  public void listen() {
    tunnels.listen();
  }

  /**
   * Opens a passage.
   *
   * @param apart the gateway runs on another thread
   * @param gateway given the way in, returns the way out, which does not call back into the shard
   */
  public void add(boolean apart, Function<Consumer<ToShard>, Outlet<ToGateway>> gateway) {
    add(new Door(this, apart, gateway));
  }

  private void add(Door door) {
    doors.add(door);
    if (sessions != null) {
      door.send(serving);
      door.send(accounts);
      sign.within(0);
    }
  }

  @Override
  public void accepted(Tunnel tunnel) {
    if (sessions == null) {
      tunnel.close();
      return;
    }
    Door door = new Door(this, true, _ -> new OutwardItems(loop, tunnel));
    tunnel.listen(item -> receive(door, InwardItems.read(item)), () -> remove(door));
    add(door);
  }

  @Override
  public void noted(int address, ByteString note) {
    if (note.isEmpty()) {
      offerTo(address);
    } else if (sessions != null) {
      shortcuts.take(Stored.parse(Shortcut.parser(), note.toByteArray()));
    }
  }

  /** A gateway is looking for a copy. */
  private void offerTo(int address) {
    Offer.Builder offer = Offer.newBuilder();
    if (sessions != null && loop.nanos() - doubtEndsNanos >= 0) {
      offer
          .setServes(true)
          .setLeads(sessions.leads())
          .setCold(loop.nanos() - beganNanos < COLD_NANOS)
          .setFromKey(serving.keys().from())
          .setToKey(serving.keys().to());
    }
    tunnels.note(address, offer.build().toByteString());
  }

  /** This copy may soon stop serving. Its gateways should look for another now. */
  public void seemsCutOff() {
    doubtEndsNanos = loop.nanos() + ToGateway.SeemsCutOff.LASTS_NANOS;
    tell(new ToGateway.SeemsCutOff());
  }

  void receive(Door door, ToShard message) {
    if (sessions == null
        || (message instanceof ToShard.Join join && join.generation() != serving.generation())) {
      return; // The gateway has been told that this is lost.
    }
    try {
      sessions.receive(door, message);
    } catch (StorageException _) {
      // The log has heard of it, and stops this shard. The caller may have other shards to serve.
    }
  }

  void open(Sessions now, KeyRange keys) {
    if (sessions == null) {
      sessions = now;
      serving = new ToGateway.Serving(serving.generation() + 1, keys);
      accountsUntold = true;
      tell(serving);
      giveSign();
    }
  }

  void shut(Stopped.Why why) {
    if (sessions != null || why == Stopped.Why.REPAIRING) {
      if (sessions != null) {
        doors.forEach(sessions::dismiss);
      }
      sessions = null;
      sign.clear();
      tell(new Stopped(why));
    }
  }

  /**
   * Both are indexes of the root's log: of the last change here, and up to which none is lacking.
   */
  void setAccounts(long lastChange, long through) {
    lastAccountChange = lastChange;
    accounts = new ToGateway.Accounts(through);
    accountsUntold = true;
    if (sessions != null) {
      sign.within(SIGN_GAP_NANOS);
    }
  }

  long lastAccountChange() {
    return lastAccountChange;
  }

  private void remove(Door door) {
    doors.remove(door);
    if (sessions != null) {
      sessions.dismiss(door);
    }
  }

  private void tell(ToGateway message) {
    doors.forEach(door -> door.send(message));
  }

  private void giveSign() {
    if (accountsUntold) {
      accountsUntold = false;
      tell(accounts);
    }
    for (Door door : doors) {
      if (door.apart) {
        door.send(new ToGateway.Alive(sessions != null && sessions.leads(), shortcuts.node()));
        sign.within(SIGN_GAP_NANOS);
      }
    }
  }
}
