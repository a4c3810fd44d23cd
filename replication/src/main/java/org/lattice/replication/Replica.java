package org.lattice.replication;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Loop;
import org.lattice.platform.Siblings;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;
import org.lattice.replication.copy.Need;
import org.lattice.replication.copy.Rebuild;
import org.lattice.replication.log.Voucher;
import org.lattice.replication.proto.ReplicationProto.Envelope;
import org.lattice.replication.proto.ReplicationProto.Vouched;
import org.lattice.replication.scope.Heritage;
import org.lattice.replication.scope.Scope;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's copy of the replicated log. It opens and closes the store, and is used on the loop.
 *
 * <p>It has one way to handle trouble: close the state machine and start over from the disk, as a
 * new process would after a reboot.
 *
 * <ul>
 *   <li><b>Opening</b> reads the disk, and leads to running.
 *   <li><b>Running</b> leads to rebuilding if the leader's log is out of reach, but back to opening
 *       if the siblings refuse their stores, since that leader may be gone and need this node
 *       itself.
 *   <li><b>Rebuilding</b> copies a sibling's store, and leads to opening.
 *   <li>From any of them, damage leads to rebuilding, or stops a node that has no siblings. A
 *       failed read leads to rebuilding too, but back to opening if no sibling offers a store,
 *       since theirs may have failed for the same passing cause. Any other storage failure leads to
 *       opening, a second later.
 * </ul>
 */
public final class Replica implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final String FAILED = "storage failed: ";
  private static final long REOPEN_NANOS = SECONDS.toNanos(1);

  private static final long SUPERSEDED_NANOS = SECONDS.toNanos(5);

  /** Long enough to have asked both siblings. */
  private static final long REREAD_NANOS = SECONDS.toNanos(10);

  /**
   * For operators. All are zero while the store is closed.
   *
   * @param siblingLagEntries how many entries each follower lacks, if this node leads
   */
  public record Figures(
      long lastIndex,
      long commitIndex,
      long appliedIndex,
      long settledIndex,
      long logBytes,
      Map<Integer, Long> siblingLagEntries) {}

  private final ReplicaSettings settings;
  private final Scope.World world;
  private final Opening opening;
  private @Nullable StateMachine machine;
  private Scope scope;
  private @Nullable Heritage heritage;
  private @Nullable Running running;
  private @Nullable Rebuild rebuild;
  private String state = "opening";
  private long lastTerm;
  private boolean warnedOfMessage;
  private boolean expectsGuest;

  /** An earlier process left a voucher. This one is deaf until it knows whose life it leads. */
  private boolean mayResume;

  public Replica(ReplicaSettings settings, Loop loop, Siblings siblings, Storage storage) {
    this(settings, loop, siblings, storage, null);
  }

  /** {@code heritage} comes from the {@link Fork} that has just made this storage. */
  public Replica(
      ReplicaSettings settings,
      Loop loop,
      Siblings siblings,
      Storage storage,
      @Nullable Heritage heritage) {
    this.settings = settings;
    this.heritage = heritage;
    int node = settings.node();
    world =
        heritage == null
            ? new Scope.World(
                node, settings.nodeCount(), loop, siblings, storage, settings.memory())
            : new Scope.World(
                node,
                settings.nodeCount(),
                loop,
                siblings,
                storage,
                settings.memory(),
                heritage.lives());
    opening = new Opening(storage);
    scope = new Scope(world, this::recover);
  }

  @Override
  public void start(StateMachine machine) {
    checkState(this.machine == null, "the log has been started already");
    this.machine = machine;
    world.siblings().listen(new Inbox());
    mayResume =
        heritage == null && settings.nodeCount() > 1 && Voucher.isIn(world.storage().memory());
    open(mayResume || heritage != null ? begin() : startOver());
  }

  @Override
  public long writeNanos() {
    Running current = current();
    return current == null ? 0 : current.member().writeNanos();
  }

  @Override
  public boolean propose(byte[] entry) {
    checkArgument(entry.length <= MAX_ENTRY_BYTES, "an entry of %s bytes", entry.length);
    Running current = current();
    try {
      return current != null && current.member().propose(UnsafeByteOperations.unsafeWrap(entry));
    } catch (StorageException e) {
      scope.fail(e);
      return false;
    }
  }

  /** While the state machine is closed, the task is dropped. */
  @Override
  public void barrier(Runnable task) {
    Running current = current();
    if (current != null) {
      current.barrier(task);
    }
  }

  @Override
  public void settled(long index) {
    Running current = current();
    if (current != null) {
      current.settle(index);
    }
  }

  @Override
  public boolean forgetThrough(long index) {
    Running current = current();
    return current != null && current.forgetThrough(index);
  }

  @Override
  public void fork(Fork fork) {
    requireNonNull(running).fork(fork);
  }

  @Override
  public void reopen(long appliedIndex) {
    requireNonNull(running).reopen(appliedIndex);
  }

  @Override
  public long appliedBefore() {
    return requireNonNull(running).appliedBefore();
  }

  @Override
  public void stepDown() {
    Running current = current();
    if (current != null) {
      scope.run(current.member()::resign);
    }
  }

  /**
   * Passes leadership to that node, with every entry that has been proposed. Returns false, and
   * leads on, unless this node leads and that one serves and keeps up.
   */
  public boolean handOver(int successor) {
    Running current = current();
    try {
      return current != null
          && scope.peers().contains(successor)
          && current.member().handOver(successor);
    } catch (StorageException e) {
      scope.fail(e);
      return false;
    }
  }

  /** While one is expected, this node answers a {@link Guest} and keeps log for it. */
  public void expectGuest(boolean expected) {
    expectsGuest = expected;
    if (running != null) {
      running.expectGuest(expected);
    }
  }

  /** Whether this disk holds all that was committed when it began to run as its node. */
  public boolean isProven() {
    Running current = current();
    return current != null && current.member().hasProof();
  }

  /**
   * For good, as if the process had ended. Closes the state machine, so that must not be the
   * caller. {@code closed} runs on the loop, once the storage is no longer in use.
   */
  public void stop(Runnable closed) {
    if (scope.hasEnded()) {
      Voucher.erase(world.storage().memory());
    }
    state = "stopped";
    scope.stop(opening::close, closed);
    closeMachine();
  }

  @Override
  public Status status() {
    Running current = current();
    if (current != null) {
      return current.status();
    }
    long term = running != null ? running.member().term() : lastTerm;
    return new Status(term, NO_LEADER, false, false, rebuild != null ? rebuild.describe() : state);
  }

  @Override
  public long eraId() {
    return running != null ? running.eraId() : status().era();
  }

  public Figures figures() {
    Running current = current();
    return current != null ? current.figures() : new Figures(0, 0, 0, 0, 0, Map.of());
  }

  @Override
  public Backup backup() {
    checkState(status().serving(), "this node is not serving: %s", status().state());
    return new Backup(requireNonNull(running).dump());
  }

  /**
   * The operator's override: lets this node and its remaining sibling go on without hearing from
   * the third. If either of their disks is old, what only it and the lost node held is lost. Should
   * that node return, it is rebuilt.
   *
   * @throws IllegalStateException if the domain works, this node's store is closed, or the two were
   *     not restored alike
   */
  public void proceedWithout(int lostNode) {
    checkArgument(scope.peers().contains(lostNode), "node %s is not a sibling", lostNode);
    checkState(!status().serving(), "this node is serving, so there is nothing to override");
    Running current = current();
    checkState(current != null, "this node cannot take part yet: %s", status().state());
    try {
      requireNonNull(current).member().excuse(lostNode);
    } catch (StorageException e) {
      scope.fail(e);
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  /**
   * The operator's word that the nodes' empty logs are a new one. Returns false, and does nothing,
   * if there is or was a log already.
   *
   * @throws IllegalStateException if this node cannot tell yet
   */
  public boolean found() {
    Running current = current();
    checkState(current != null, "this node cannot take part yet: %s", status().state());
    try {
      return requireNonNull(current).member().found();
    } catch (StorageException e) {
      scope.fail(e);
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  /** Another machine has that seat now. */
  public void reseated(int seat) {
    if (running != null) {
      running.member().reseated(seat);
    }
  }

  private @Nullable Running current() {
    return scope.hasEnded() ? null : running;
  }

  private void open() {
    open(startOver());
  }

  private void open(Scope life) {
    long seed = life.random().nextLong();
    life.afterWrites(
        () -> opening.openAll(life, settings.segmentBytes(), seed),
        () -> {
          state = "opening";
          if (mayResume) {
            resume(life, opening.recovered());
          }
          running =
              new Running(
                  life,
                  settings,
                  opening.recovered(),
                  requireNonNull(machine),
                  need -> {
                    rebuild(need.reason(), () -> need);
                    reopenOnce(Rebuild::isRefused);
                  });
          running.expectGuest(expectsGuest);
          running.start();
        });
  }

  private void resume(Scope life, Running.Recovered disk) {
    mayResume = false;
    Voucher voucher = new Voucher(life, disk.state(), disk.log());
    Vouched.Life earlier = voucher.redeem();
    if (earlier != null) {
      LOG.info("The disk holds all that the last process promised, so this node is still proven");
      life.resume(earlier);
    } else {
      LOG.warn("The disk is not as the last process left it, so this node must catch up first");
      voucher.withdraw();
    }
  }

  /**
   * @param need may block
   */
  private void rebuild(String reason, Supplier<Need> need) {
    LOG.warn("Rebuilding the store from a sibling's, because {}", reason);
    Scope life = startOver();
    state = "rebuilding";
    List<Need> found = new ArrayList<>();
    life.afterWrites(
        () -> {
          opening.openState();
          found.add(need.get());
        },
        () -> {
          rebuild =
              new Rebuild(
                  life,
                  opening.state(),
                  opening.arrivals(),
                  found.getFirst(),
                  () -> {
                    LOG.info("The store is rebuilt");
                    open();
                  });
          rebuild.start();
        });
  }

  private void recover(StorageException cause) {
    String reason = String.valueOf(cause.getMessage());
    boolean unreadable = cause.kind() == StorageException.Kind.UNREADABLE;
    if (cause.kind() == StorageException.Kind.UNAVAILABLE
        || (unreadable && scope.peers().isEmpty())) {
      leave();
      if (!state.startsWith(FAILED)) {
        LOG.error("Storage failed; trying again every second: {}", reason);
      }
      state = FAILED + reason;
      scope.afterEnd(REOPEN_NANOS, this::open);
    } else if (scope.peers().isEmpty()) {
      state = "damaged: " + reason;
      throw new IllegalStateException(
          reason + "; with no sibling to repair it from, restore a backup", cause);
    } else {
      int leader = running != null ? running.member().leader() : NO_LEADER;
      int donor = scope.peers().contains(leader) ? scope.third(leader) : scope.peers().getFirst();
      rebuild(reason, () -> Need.faulty(reason, donor, opening.state(), world.storage()));
      if (unreadable) {
        reopenOnce(attempt -> !attempt.hasDonor());
      }
    }
  }

  /** Its terms go too, since they may be above those of the history that counts. */
  private void beginEmpty() {
    LOG.warn("Setting this node's data aside, because the domain has gone on with another history");
    startOver()
        .afterWrites(
            () -> {
              opening.close();
              Erasure.setAside(world.storage());
            },
            this::open);
  }

  private void giveWay() {
    if (scope.isTentative()) {
      LOG.warn("Starting over, because another process has run as this node since the last one");
      open();
      return;
    }
    leave();
    state = "another machine runs as node " + settings.node() + " too; stop one of them";
    LOG.error("Starting over, because {}", state);
    scope.afterEnd(SUPERSEDED_NANOS, this::open);
  }

  private void reopenOnce(Predicate<Rebuild> hopeless) {
    scope.schedule(
        REREAD_NANOS,
        () -> {
          if (rebuild != null && hopeless.test(rebuild)) {
            state = "opening";
            scope.end(this::open);
          } else {
            reopenOnce(hopeless);
          }
        });
  }

  private Scope startOver() {
    leave();
    return begin();
  }

  private Scope begin() {
    Scope life = new Scope(world, this::recover, heritage);
    heritage = null;
    scope = life;
    // Until the store has been closed, its failures belong to the last life.
    life.inBackground(() -> world.storage().store().onFailure(life::fail), () -> {});
    return life;
  }

  private void leave() {
    mayResume = false;
    Voucher.erase(world.storage().memory());
    if (scope.isTentative()) {
      scope.forgetSiblings();
    }
    closeMachine();
  }

  private void closeMachine() {
    rebuild = null;
    if (running != null) {
      lastTerm = running.member().term();
      running = null;
      try {
        requireNonNull(machine).close();
      } catch (StorageException _) {
        // The store is about to be reopened or replaced anyway.
      }
    }
  }

  private final class Inbox implements Siblings.Receiver {
    @Override
    public void receive(int peer, byte[] bytes) {
      Envelope message = Scope.parse(bytes);
      if (message == null) {
        if (!warnedOfMessage) {
          warnedOfMessage = true;
          LOG.warn("Ignoring messages from node {} that this release cannot read", peer);
        }
        return;
      }
      if (mayResume) {
        return;
      }
      if (peer == Guest.ADDRESS) {
        Running current = current();
        if (expectsGuest && current != null) {
          scope.run(() -> current.answerGuest(message));
        }
        return;
      }
      boolean counts = scope.admit(peer, message);
      scope.run(
          () -> {
            if (message.hasSuperseded()) {
              if (scope.isMeantBy(message.getSuperseded())) {
                scope.end(Replica.this::giveWay);
              }
            } else if (!counts) {
              scope.dismiss(peer, message);
            } else if (running != null && running.mayHaveForkedFrom(peer, message)) {
              LOG.warn("Starting over, because node {} has gone on without this one", peer);
              scope.end(Replica.this::open);
            } else if (running != null) {
              running.receive(peer, message);
              if (message.hasReport() && running.member().isOverruled()) {
                scope.end(Replica.this::beginEmpty);
              }
            } else if (rebuild != null) {
              rebuild.receive(peer, message);
            }
          });
    }

    @Override
    public void disconnected(int peer) {
      Running current = current();
      if (current != null && peer != Guest.ADDRESS) {
        current.member().disconnected(peer);
      }
    }
  }
}
