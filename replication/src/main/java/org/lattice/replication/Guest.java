package org.lattice.replication;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;
import org.lattice.platform.Loop;
import org.lattice.platform.Siblings;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;
import org.lattice.replication.copy.Need;
import org.lattice.replication.copy.Rebuild;
import org.lattice.replication.log.LogFiles;
import org.lattice.replication.log.Voucher;
import org.lattice.replication.proto.ReplicationProto.Envelope;
import org.lattice.replication.proto.ReplicationProto.TailRequest;
import org.lattice.replication.scope.Scope;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy on a machine that is to take over a seat. It copies a seat's store, and then keeps the
 * committed entries that follow it, without applying them. It only ever asks, so no seat counts on
 * it for anything. Used on the loop.
 *
 * <p>At any moment its storage is a true old disk. So it may be abandoned, or be started as a
 * {@link Replica}, which is then proven as usual. That needs a seat that owes nothing: both others
 * hold all that its last holder acknowledged.
 */
public final class Guest {
  /** Where the seats' {@link Siblings} find it. */
  public static final int ADDRESS = Scope.GUEST;

  /** Begins the state of a guest that has not got past a failure of its storage. */
  public static final String FAILED = "storage failed: ";

  private static final Logger LOG = LoggerFactory.getLogger(Guest.class);
  private static final long PAUSE_NANOS = SECONDS.toNanos(1);

  /** A guest that waits renews its store, rather than leave more to be applied at its start. */
  private static final int MOST_FLUSHES_BEHIND = 16;

  /**
   * How far a guest is.
   *
   * @param copiedBytes of the store. Both this and the total are 0 unless one is being copied
   * @param entriesBehind 0 until it has a store
   * @param ready its disk has all that was committed a second ago, so as a seat it would soon vote
   * @param state a few words for operators
   */
  public record Progress(
      long copiedBytes, long totalBytes, long entriesBehind, boolean ready, String state) {}

  private final ReplicaSettings settings;
  private final Scope.World world;
  private final Opening opening;
  private Scope scope;
  private @Nullable Rebuild rebuild;
  private @Nullable Trail trail;
  private String state = "opening";

  /** The furthest that it has come before a failure. Starting over is no progress. */
  private @Nullable Progress failed;

  /** Whose files the store consists of, once this process has copied one. */
  private int donor = ADDRESS;

  /** The settings' own node is ignored. */
  public Guest(ReplicaSettings settings, Loop loop, Siblings seats, Storage storage) {
    this.settings = settings;
    world = new Scope.World(ADDRESS, settings.nodeCount(), loop, seats, storage, settings.memory());
    opening = new Opening(storage);
    scope = new Scope(world, this::recover);
  }

  public void start() {
    Voucher.erase(world.storage().memory());
    world.siblings().listen(this::receive);
    open();
  }

  /** For good. {@code closed} runs on the loop, once the storage is no longer in use. */
  public void stop(Runnable closed) {
    state = "stopped";
    failed = null;
    rebuild = null;
    trail = null;
    scope.stop(opening::close, closed);
  }

  public Progress progress() {
    Progress now = progressOfThisTry();
    if (now.ready()) {
      failed = null;
    }
    return failed == null || now.copiedBytes() > failed.copiedBytes() ? now : failed;
  }

  private Progress progressOfThisTry() {
    if (rebuild != null) {
      return new Progress(rebuild.doneBytes(), rebuild.totalBytes(), 0, false, rebuild.describe());
    }
    if (trail == null || scope.hasEnded()) {
      return new Progress(0, 0, 0, false, state);
    }
    String following = trail.hearsASeat() ? "following" : "waiting to hear from a proven seat";
    return new Progress(0, 0, trail.entriesBehind(), trail.isReady(), following);
  }

  private void receive(int seat, byte[] bytes) {
    Envelope message = Scope.parse(bytes);
    scope.run(
        () -> {
          if (message != null && message.hasTail() && trail != null) {
            trail.onTail(seat, message.getTail());
          } else if (message != null && message.hasSlice() && rebuild != null) {
            rebuild.receive(seat, message);
          }
        });
  }

  private Scope startOver(String state) {
    this.state = state;
    rebuild = null;
    trail = null;
    scope = new Scope(world, this::recover);
    return scope;
  }

  private void open() {
    Scope life = startOver("opening");
    long seed = life.random().nextLong();
    life.afterWrites(
        () -> {
          openState();
          opening.openAll(life, settings.segmentBytes(), seed);
          opening.state().setLacking(opening.recovered().log().last() == 0);
          // Left open, it would compact files that a later copy could keep.
          world.storage().store().close();
        },
        () -> {
          long replayBytes = MOST_FLUSHES_BEHIND * settings.flushBytes();
          trail = new Trail(life, opening.recovered(), replayBytes, donor, this::copy);
          trail.poll();
        });
  }

  /** It is lacking until it is known to have a whole store. */
  private void openState() {
    opening.openState();
    opening.state().setLacking(true);
  }

  private void copy(Need need) {
    LOG.info("This guest copies a seat's store, because {}", need.reason());
    Scope life = startOver("rebuilding");
    life.afterWrites(
        () -> {
          openState();
          LogFiles.eraseAll(world.storage().disk());
        },
        () -> {
          rebuild = new Rebuild(life, opening.state(), opening.arrivals(), need, this::copied);
          rebuild.start();
          keepExpected();
        });
  }

  private void copied() {
    donor = requireNonNull(rebuild).donor();
    failed = null;
    open();
  }

  /** Has every seat keep its log meanwhile. */
  private void keepExpected() {
    for (int seat : scope.peers()) {
      scope.send(seat, Envelope.newBuilder().setTailRequest(TailRequest.getDefaultInstance()));
    }
    scope.schedule(PAUSE_NANOS, this::keepExpected);
  }

  private void recover(StorageException cause) {
    String reason = String.valueOf(cause.getMessage());
    if (failed == null) {
      LOG.warn("This guest's storage has failed, and it will keep trying: {}", reason);
    }
    Progress furthest = progress();
    failed = new Progress(furthest.copiedBytes(), furthest.totalBytes(), 0, false, FAILED + reason);
    Runnable next =
        cause.kind() == StorageException.Kind.UNAVAILABLE
            ? this::open
            : () -> copy(Need.obsolete(reason, 0, 0, 0));
    Scope pause = startOver(FAILED + reason);
    pause.schedule(PAUSE_NANOS, () -> pause.end(next));
  }
}
