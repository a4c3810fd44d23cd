package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToGateway.Stopped;
import org.lattice.domain.passage.ToShard;
import org.lattice.domain.shard.KeyRange;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.StorageException;

/** A shard's passages to gateways. They outlast its store, and tell each gateway when it serves. */
public final class Doors {
  private static final long SIGN_GAP_NANOS = 100 * MILLI;

  private final List<Door> doors = new ArrayList<>();
  private final Alarm sign;

  /** Null while the shard does not serve. */
  private @Nullable Sessions sessions;

  private ToGateway.Serving serving = new ToGateway.Serving(0, KeyRange.NONE);

  public Doors(Loop loop) {
    this.sign = new Alarm(loop, this::giveSign);
  }

  /**
   * Opens a passage.
   *
   * @param apart the gateway runs on another thread
   * @param gateway given the way in, returns the way out, which does not call back into the shard
   */
  public void add(boolean apart, Function<Consumer<ToShard>, Consumer<ToGateway>> gateway) {
    Door door = new Door(this, apart, gateway);
    doors.add(door);
    if (sessions != null) {
      door.send(serving);
      giveSign();
    }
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

  /** The node may soon stop serving. Its clients should look for another now. */
  public void seemsCutOff() {
    tell(new ToGateway.SeemsCutOff());
  }

  void open(Sessions now, KeyRange keys) {
    if (sessions == null) {
      sessions = now;
      serving = new ToGateway.Serving(serving.generation() + 1, keys);
      tell(serving);
      giveSign();
    }
  }

  void shut(Stopped.Why why) {
    if (sessions != null || why == Stopped.Why.REPAIRING) {
      sessions = null;
      sign.clear();
      doors.forEach(door -> door.sessions.clear());
      tell(new Stopped(why));
    }
  }

  private void tell(ToGateway message) {
    doors.forEach(door -> door.send(message));
  }

  private void giveSign() {
    for (Door door : doors) {
      if (door.apart) {
        door.send(new ToGateway.Alive());
        sign.within(SIGN_GAP_NANOS);
      }
    }
  }
}
