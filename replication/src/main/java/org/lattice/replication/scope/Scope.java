package org.lattice.replication.scope;

import com.google.common.collect.Maps;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Load;
import org.lattice.platform.Loop;
import org.lattice.platform.Siblings;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;
import org.lattice.platform.Timers;
import org.lattice.platform.Worker;
import org.lattice.platform.meter.Meters;
import org.lattice.replication.proto.ReplicationProto.Envelope;
import org.lattice.replication.proto.ReplicationProto.Superseded;
import org.lattice.replication.proto.ReplicationProto.Vouched;

/**
 * The outside world for one life of a replica. A storage failure or a need to rebuild ends the
 * life, and from then on none of its timers or callbacks runs and none of its messages is sent. So
 * the code inside handles no failures and cancels nothing.
 */
public final class Scope implements Timers {
  /** The version of the messages. */
  public static final int FORMAT = 1;

  /** The number of a copy that has no seat. */
  public static final int GUEST = 3;

  /**
   * What outlives a scope.
   *
   * @param lives by node
   */
  public record World(
      int node,
      int nodeCount,
      Loop loop,
      Siblings siblings,
      Storage storage,
      LogMemory memory,
      List<SiblingLives> lives) {
    public World(
        int node, int nodeCount, Loop loop, Siblings siblings, Storage storage, LogMemory memory) {
      List<SiblingLives> lives = Stream.generate(SiblingLives::new).limit(nodeCount).toList();
      this(node, nodeCount, loop, siblings, storage, memory, lives);
    }
  }

  private record Holder(LogMemory.Use use, int node) {}

  private final World world;
  private final List<Integer> peers;
  private final Consumer<StorageException> failed;
  private final boolean heir;
  private final Map<Holder, LogMemory.Share> shares = new HashMap<>();
  private long life;
  private long turn;

  /** It was resumed, and no sibling has answered it yet. Another may have run since it stopped. */
  private boolean tentative;

  private volatile boolean ended;
  private boolean stopped;

  /** The life of each sibling whose report ended this life's silence. Null until then. */
  private @Nullable Map<Integer, Long> joinedWith;

  /**
   * Begins a life.
   *
   * @param failed runs on the loop, as a task of its own, after a failure has ended the scope
   */
  public Scope(World world, Consumer<StorageException> failed) {
    this(world, failed, null);
  }

  /** With a heritage, the world must have its lives. */
  public Scope(World world, Consumer<StorageException> failed, @Nullable Heritage heritage) {
    this.world = world;
    this.failed = failed;
    heir = heritage != null;
    life = heritage == null ? world.loop.random().nextLong() : heritage.life();
    joinedWith = heritage == null ? null : heritage.joinedWith();
    peers = IntStream.range(0, world.nodeCount).filter(n -> n != world.node).boxed().toList();
  }

  /** Null unless this release can read it. */
  public static @Nullable Envelope parse(byte[] bytes) {
    try {
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
      input.enableAliasing(true);
      Envelope message = Envelope.parseFrom(input);
      return message.getFormat() == FORMAT ? message : null;
    } catch (IOException _) {
      return null;
    }
  }

  public int node() {
    return world.node;
  }

  /** What this life holds for a node, itself or a peer. It is given back when the life ends. */
  public synchronized LogMemory.Share share(LogMemory.Use use, int node) {
    var share = shares.computeIfAbsent(new Holder(use, node), _ -> world.memory.new Share(use));
    if (ended) {
      share.close();
    }
    return share;
  }

  /** Whether it began with a {@link Heritage}, and so is proven. */
  public boolean isHeir() {
    return heir;
  }

  /** Goes on with a proven life of an earlier process. Nothing may have been sent or admitted. */
  public void resume(Vouched.Life earlier) {
    life = earlier.getLife();
    turn = SiblingLives.turnAfter(earlier.getTurn(), random().nextInt());
    joinedWith = Map.copyOf(earlier.getJoinedWithMap());
    tentative = true;
    for (int node = 0; node < world.nodeCount; node++) {
      world.lives.get(node).become(earlier.getSiblings(node));
    }
  }

  public boolean isResumed() {
    return turn != 0;
  }

  /** What {@link #resume} needs. Only for a proven life. */
  public Vouched.Life describeLife() {
    return new Heritage(life, joinedWith == null ? Map.of() : joinedWith, world.lives)
        .describe()
        .setTurn(turn)
        .build();
  }

  /** Grows whenever {@link #describeLife} changes. */
  public long changesOfLives() {
    long changes = 0;
    for (SiblingLives lives : world.lives) {
      changes += lives.changes();
    }
    return changes;
  }

  /** Whether it was resumed, and may have been superseded before that. */
  public boolean isTentative() {
    return tentative;
  }

  /** Leaves the next life knowing no more of its siblings than a new process does. */
  public void forgetSiblings() {
    world.lives.forEach(lives -> lives.become(Vouched.Sibling.getDefaultInstance()));
  }

  /** Only for a proven life. */
  public Heritage bequeath() {
    return new Heritage(
        life,
        joinedWith == null ? Map.of() : joinedWith,
        world.lives.stream().map(SiblingLives::copy).toList());
  }

  /** This life leaves its silence, having heard from those peers. */
  public void join(Set<Integer> heard) {
    joinedWith = Maps.toMap(heard, peer -> world.lives.get(peer).current());
  }

  /** Returns whether a message is from the life of that peer which counts. */
  public boolean admit(int peer, Envelope message) {
    tentative &= !message.hasReport();
    boolean counts = world.lives.get(peer).admit(message, joinedWith == null);
    if (counts && joinedWith == null && message.hasReport()) {
      world.lives.get(third(peer)).hearOf(message.getReport().getThirdLife());
    }
    return counts;
  }

  /**
   * Tells a sender that does not count to start over. One that was excused finds that out itself. A
   * tentative life tells nobody, since it may be the one that is out of date.
   */
  public void dismiss(int peer, Envelope message) {
    boolean excused = joinedWith != null && !joinedWith.containsKey(peer);
    if (!tentative && (!excused || world.lives.get(peer).current() != SiblingLives.NONE)) {
      var sender = Superseded.newBuilder().setLife(message.getLife()).setTurn(message.getTurn());
      send(peer, Envelope.newBuilder().setSuperseded(sender));
    }
  }

  public boolean isMeantBy(Superseded word) {
    return word.getLife() == life && (!word.hasTurn() || word.getTurn() == turn);
  }

  /** Whether the sender and this life have both joined, and neither knows what the other holds. */
  public boolean isStrangerTo(int peer, Envelope message) {
    return message.getJoined() == Envelope.Joined.WITHOUT_YOU
        && joinedWith != null
        && joinedWith.getOrDefault(peer, SiblingLives.NONE) != message.getLife();
  }

  /** A random number that this life and the peer's both know. */
  public long sharedWith(int peer) {
    return life ^ world.lives.get(peer).current();
  }

  /** None, or two. A guest has three. */
  public List<Integer> peers() {
    return peers;
  }

  /** The node that is neither this one nor the given peer. */
  public int third(int peer) {
    return 3 - world.node - peer;
  }

  public Storage storage() {
    return world.storage;
  }

  public Meters meters() {
    return world.loop.meters();
  }

  public Load newLoad() {
    return new Load(world.loop);
  }

  @Override
  public long nanos() {
    return world.loop.nanos();
  }

  public RandomGenerator random() {
    return world.loop.random();
  }

  public boolean hasEnded() {
    return ended;
  }

  /** Ends the scope, and has the loop run what comes next. Only the first call counts. */
  public synchronized void end(Runnable next) {
    if (!ended) {
      ended = true;
      shares.values().forEach(LogMemory.Share::close);
      world.loop.execute(unlessStopped(next));
    }
  }

  /** For what follows the scope's end after a while. */
  public void afterEnd(long delayNanos, Runnable next) {
    world.loop.schedule(delayNanos, unlessStopped(next));
  }

  private Runnable unlessStopped(Runnable next) {
    return () -> {
      if (!stopped) {
        next.run();
      }
    };
  }

  /**
   * Ends the scope, and nothing follows it. Once its jobs are over, a last one closes its files.
   */
  public synchronized void stop(Runnable close, Runnable closed) {
    ended = true;
    stopped = true;
    shares.values().forEach(LogMemory.Share::close);
    new Scope(world, _ -> closed.run()).afterWrites(close, closed);
  }

  /** May be called on any thread. */
  public void fail(StorageException cause) {
    end(() -> failed.accept(cause));
  }

  /** Runs a task now. Any exception but a storage failure goes on to stop the process. */
  public void run(Runnable task) {
    if (ended) {
      return;
    }
    try {
      task.run();
    } catch (StorageException e) {
      fail(e);
    } catch (RuntimeException | Error e) {
      ended = true;
      throw e;
    }
  }

  public void execute(Runnable task) {
    world.loop.execute(() -> run(task));
  }

  @Override
  public Loop.Timer schedule(long delayNanos, Runnable task) {
    return world.loop.schedule(delayNanos, () -> run(task));
  }

  public void urgently(Runnable job, Runnable done) {
    submit(world.storage.urgent(), job, done);
  }

  public void inBackground(Runnable job, Runnable done) {
    submit(world.storage.background(), job, done);
  }

  /** Lets urgent jobs end, an earlier life's too, and then runs a job in the background. */
  public void afterWrites(Runnable job, Runnable done) {
    urgently(() -> {}, () -> inBackground(job, done));
  }

  private void submit(Worker worker, Runnable job, Runnable done) {
    worker.submit(
        job,
        () -> run(done),
        cause ->
            run(
                () -> {
                  throw cause;
                }));
  }

  public void flush() {
    world.siblings.flush();
  }

  public void send(int node, Envelope.Builder message) {
    if (ended) {
      return;
    }
    if (joinedWith != null) {
      message.setJoined(
          joinedWith.containsKey(node) ? Envelope.Joined.WITH_YOU : Envelope.Joined.WITHOUT_YOU);
    }
    if (message.hasReport()) {
      message.getReportBuilder().setThirdLife(world.lives.get(third(node)).current());
    }
    world.siblings.send(
        node, message.setFormat(FORMAT).setLife(life).setTurn(turn).build().toByteArray());
  }
}
