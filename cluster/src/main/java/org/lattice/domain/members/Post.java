package org.lattice.domain.members;

import static java.util.Objects.requireNonNull;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.proto.ShardProto.CopyReport.Role;
import org.lattice.domain.setup.IndexMeans;
import org.lattice.domain.shard.Seats;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.Siblings;
import org.lattice.platform.Storage;
import org.lattice.replication.Backup;
import org.lattice.replication.Erasure;
import org.lattice.replication.Fork;
import org.lattice.replication.Guest;
import org.lattice.replication.Replica;
import org.lattice.replication.ReplicaSettings;
import org.lattice.replication.ReplicatedLog;
import org.lattice.replication.scope.Heritage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's storage on one node, which runs as the map says: as a seat, as a guest or not at all.
 * To the state machine it is one log throughout. Used on the shard's loop.
 */
public final class Post implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(Post.class);

  private static final int NONE = -1;

  /** A vacancy ends by an entry of the root. So a root that needs the old holder takes it back. */
  private static final long VACANCY_NANOS = 3 * SECOND;

  private final Parts parts;
  private final Loop loop;
  private final Seats seats;
  private final Siblings siblings;
  private final Alarm relenting;
  private @Nullable StateMachine machine;
  private @Nullable Heritage heritage;

  /** The last one, which may have been stopped or never been started. */
  private volatile Replica replica;

  /** The seat that it was made for, until it has had its chance to start. */
  private int unstarted;

  private @Nullable Guest guest;

  /** A seat, the guest's address, or none. */
  private volatile int role = NONE;

  private int wanted = NONE;
  private boolean moving;

  /** The storage is being closed or erased. */
  private boolean busy;

  private boolean erased;

  /** What waits for the storage to be closed. */
  private @Nullable Runnable chore;

  /**
   * What a post runs on.
   *
   * @param settings by seat
   * @param mesh the log's channel
   */
  public record Parts(
      int node,
      int shard,
      IntFunction<ReplicaSettings> settings,
      Loop loop,
      Siblings mesh,
      Storage storage,
      IndexMeans index) {}

  /** {@code heritage} comes from the fork that has just made the storage. */
  public Post(Parts parts, @Nullable Heritage heritage) {
    this.parts = parts;
    this.loop = parts.loop();
    this.heritage = heritage;
    this.seats = new Seats(parts.shard(), parts.node());
    this.siblings = seats.among(parts.mesh());
    this.unstarted = Math.min(parts.node(), ShardMap.SEATS - 1);
    this.relenting = new Alarm(loop, seats::relent);
    this.replica = replicaFor(unstarted);
  }

  /** Any thread may get it. */
  public Replica replica() {
    return replica;
  }

  public Seats seats() {
    return seats;
  }

  /** Any thread may ask. */
  public boolean isSeated() {
    int now = role;
    return now != NONE && now != Guest.ADDRESS;
  }

  /** Nothing happens unless this copy leads, and that node's keeps up. */
  public void handOver(int node, String why) {
    if (replica.handOver(seats.seatOf(node))) {
      LOG.info("Handed shard {} over to node {}: {}", parts.shard(), node, why);
    }
  }

  boolean isMoving() {
    return moving;
  }

  Loop loop() {
    return loop;
  }

  /** Comes after {@link #start}. */
  void follow(ShardMap.Shard placed) {
    boolean wasVacant = seats.vacancy() != null;
    List<Integer> before = seats.nodes();
    seats.follow(placed);
    IntStream.range(0, before.size())
        .filter(seat -> placed.nodes().indexOf(before.get(seat)) != seat)
        .forEach(replica::reseated);
    if (seats.vacancy() == null) {
      relenting.clear();
    } else if (!wasVacant && parts.shard() == ShardMap.ROOT) {
      relenting.after(VACANCY_NANOS);
    }
    moving = placed.move() != null;
    wanted = placed.hasGuest(parts.node()) ? Guest.ADDRESS : placed.nodes().indexOf(parts.node());
    settle();
  }

  /** Deletes the data, if the map has no use for it. */
  void erase() {
    if (role == NONE && wanted == NONE && !busy && !erased) {
      busy = true;
      parts.index().erase();
      parts
          .storage()
          .background()
          .submit(
              () -> Erasure.erase(parts.storage()),
              () -> {
                erased = true;
                released();
              },
              _ -> released());
    }
  }

  /**
   * Stops whatever runs here, and runs a blocking job that may open the store. One at a time.
   *
   * @param done gets null if the storage failed
   */
  <T> void whileStopped(Function<Storage, T> job, Consumer<@Nullable T> done) {
    Storage storage = parts.storage();
    AtomicReference<@Nullable T> result = new AtomicReference<>();
    Runnable opened =
        () -> {
          try {
            result.set(job.apply(storage));
          } finally {
            storage.store().close();
          }
        };
    Runnable finish =
        () -> {
          done.accept(result.get());
          released();
        };
    chore = () -> storage.background().submit(opened, finish, _ -> finish.run());
    settle();
  }

  void eraseIndex() {
    parts.index().erase();
  }

  /** Null if there is nothing here. {@code status} is the state machine's word on the log's. */
  CopyReport.@Nullable Builder report(Status status) {
    if (erased) {
      return null;
    }
    var report = CopyReport.newBuilder().setShard(parts.shard()).setState(status.state());
    if (guest != null) {
      Guest.Progress progress = guest.progress();
      return report
          .setRole(Role.GUEST)
          .setReady(progress.ready())
          .setState(progress.state())
          .setCopiedBytes(progress.copiedBytes())
          .setBytes(progress.totalBytes());
    }
    return isSeated()
        ? report
            .setRole(Role.SEAT)
            .setReady(status.serving() && replica.isProven())
            .setLeading(status.leading())
        : report;
  }

  private void settle() {
    if (busy) {
      return;
    }
    if (role == NONE && chore != null) {
      busy = true;
      chore.run();
      chore = null;
    } else if (role == NONE && wanted != NONE) {
      take();
    } else if (role != wanted || chore != null) {
      leave();
    }
    heritage = null;
    unstarted = NONE;
    replica.expectGuest(moving);
  }

  private void take() {
    role = wanted;
    erased = false;
    if (isSeated()) {
      replica = role == unstarted ? replica : replicaFor(role);
      replica.start(requireNonNull(machine));
    } else {
      guest = new Guest(parts.settings().apply(0), loop, siblings, parts.storage());
      guest.start();
    }
  }

  private Replica replicaFor(int seat) {
    return new Replica(parts.settings().apply(seat), loop, siblings, parts.storage(), heritage);
  }

  private void leave() {
    role = NONE;
    busy = true;
    if (guest != null) {
      guest.stop(this::released);
      guest = null;
    } else {
      replica.stop(this::released);
      Erasure.forgetVoucher(parts.storage());
    }
  }

  private void released() {
    busy = false;
    settle();
  }

  @Override
  public void start(StateMachine given) {
    machine = given;
  }

  @Override
  public long writeNanos() {
    return replica.writeNanos();
  }

  @Override
  public boolean propose(byte[] entry) {
    return replica.propose(entry);
  }

  @Override
  public void barrier(Runnable task) {
    replica.barrier(task);
  }

  @Override
  public void settled(long index) {
    replica.settled(index);
  }

  @Override
  public boolean forgetThrough(long index) {
    return replica.forgetThrough(index);
  }

  @Override
  public void fork(Fork fork) {
    replica.fork(fork);
  }

  @Override
  public void reopen(long appliedIndex) {
    replica.reopen(appliedIndex);
  }

  @Override
  public long appliedBefore() {
    return replica.appliedBefore();
  }

  @Override
  public Backup backup() {
    return replica.backup();
  }

  @Override
  public long eraId() {
    return replica.eraId();
  }

  @Override
  public void stepDown() {
    replica.stepDown();
  }

  @Override
  public Status status() {
    return isSeated()
        ? replica.status()
        : new Status(0, NO_LEADER, false, false, "this node has no copy of the shard");
  }
}
