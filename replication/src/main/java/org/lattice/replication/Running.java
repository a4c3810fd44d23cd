package org.lattice.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Alarm;
import org.lattice.platform.Storage;
import org.lattice.replication.ReplicatedLog.StateMachine;
import org.lattice.replication.ReplicatedLog.Status;
import org.lattice.replication.copy.Donor;
import org.lattice.replication.copy.Dump;
import org.lattice.replication.copy.Need;
import org.lattice.replication.log.CommitMark;
import org.lattice.replication.log.DiskLog;
import org.lattice.replication.log.EraNames;
import org.lattice.replication.log.FirstEntry;
import org.lattice.replication.log.NodeState;
import org.lattice.replication.log.Position;
import org.lattice.replication.log.SettledMark;
import org.lattice.replication.log.Voucher;
import org.lattice.replication.proto.ReplicationProto.DumpBlock;
import org.lattice.replication.proto.ReplicationProto.Envelope;
import org.lattice.replication.proto.ReplicationProto.Tail;
import org.lattice.replication.proto.ReplicationProto.TailRequest;
import org.lattice.replication.raft.Batches;
import org.lattice.replication.raft.Beginning;
import org.lattice.replication.raft.Member;
import org.lattice.replication.scope.Scope;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;

/** A replica whose store is open: it joins consensus to the state machine. */
final class Running implements Member.Owner, Donor.Owner {
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(10);
  private static final long TAIL_BYTES = 1 << 20;

  /** What was found on disk. */
  record Recovered(NodeState state, DiskLog log, Position settled, CommitMark mark) {}

  private final Logger logger;
  private final Scope scope;
  private final NodeState state;
  private final DiskLog log;
  private final StateMachine machine;
  private final Consumer<Need> rebuild;
  private final Applier applier;
  private final Retention retention;
  private final CommitMarker marker;
  private final Member member;
  private final Donor donor;
  private @Nullable Status published;
  private boolean sliceScheduled;
  private @Nullable Runnable afterApplying;

  /**
   * Entries wait while the store's disk is behind or a fork is being made, so that the loop never
   * does.
   */
  private boolean stalled;

  private long stalledNanos;
  private final Alarm resume;

  /** How often the state machine has been closed, for a fork or to be opened again. */
  private int closings;

  /** See {@link ReplicatedLog#appliedBefore}. */
  private long appliedBefore;

  /** The entry at which the state machine last asked to be opened again. */
  private long reopenedAt;

  /**
   * The log's end when the state machine was last opened again. That one has proposed none of that,
   * so in that term it leads only once all of it is applied.
   */
  private Position openedEnd = Position.START;

  /**
   * @param rebuild runs after the scope has ended
   */
  Running(
      Scope scope,
      ReplicaSettings settings,
      Recovered recovered,
      StateMachine machine,
      Consumer<Need> rebuild) {
    this.logger = settings.quiet() ? NOPLogger.NOP_LOGGER : LoggerFactory.getLogger(Running.class);
    this.scope = scope;
    this.machine = machine;
    this.rebuild = rebuild;
    resume = new Alarm(scope, this::advance);
    state = recovered.state;
    log = recovered.log;
    appliedBefore = log.last();
    member = new Member(scope, state, log, this);
    retention = new Retention(scope, settings, log, member);
    applier = new Applier(scope, settings, log, member, retention, recovered.settled);
    marker = new CommitMarker(scope, log, member, recovered.mark);
    donor = new Donor(scope, settings.sliceBytes(), this);
  }

  void start() {
    machine.open(applier.applied());
    member.start();
  }

  Member member() {
    return member;
  }

  void settle(long index) {
    applier.settle(index);
  }

  boolean forgetThrough(long index) {
    return applier.forgetThrough(index);
  }

  void barrier(Runnable task) {
    int before = closings;
    member.barrier(
        () -> {
          if (closings == before) {
            task.run();
          }
        });
  }

  void fork(Fork fork) {
    applier.hold();
    Position base = log.position(applier.applied());
    Voucher voucher = member.voucher();
    // Otherwise an earlier start may have made the copy, and voted with it, on a disk now lost.
    boolean first = member.isProven() && !voucher.mayHaveForked(base.index());
    Consumer<ByteBuffer> vouch = first ? voucher.forChild(base, fork.origin()) : Voucher::erase;
    int format = SettledMark.format(scope.storage().store());
    EraNames names = state.names().through(NodeState.eraOf(base.term()));
    Consumer<Storage> prepare =
        child -> {
          prepare(child, fork, base, names, format);
          vouch.accept(child.memory());
          voucher.noteForksThrough(base.index()); // Once it is kept, the next process may start it.
        };
    AtomicBoolean made = new AtomicBoolean();
    afterApplying =
        () -> {
          closings++;
          machine.close();
          scope.inBackground(
              () -> made.set(fork.copy(prepare)),
              () -> {
                voucher.noteForksThrough(base.index());
                // A resumed life's child resumes too, and so takes a turn that siblings can check.
                forked(fork, first && made.get() && !scope.isResumed());
              });
        };
  }

  private static void prepare(Storage child, Fork fork, Position base, EraNames names, int format) {
    child.store().open();
    try {
      child.store().write(fork.childRows());
      FirstEntry.write(child, base, fork.origin(), names, format);
    } finally {
      child.store().close();
    }
  }

  private void forked(Fork fork, boolean childIsHeir) {
    scope.storage().store().write(fork.parentRows());
    applier.release();
    fork.done(childIsHeir ? scope.bequeath() : null);
    openAgain();
  }

  void reopen(long appliedIndex) {
    applier.hold();
    reopenedAt = applier.applied();
    appliedBefore = Math.max(appliedBefore, appliedIndex);
    afterApplying =
        () -> {
          closings++;
          machine.close();
          scope.inBackground(
              scope.storage().store()::flush,
              () -> {
                applier.rewind();
                openAgain();
              });
        };
  }

  long appliedBefore() {
    return appliedBefore;
  }

  private void openAgain() {
    openedEnd = new Position(log.last(), member.term());
    machine.open(applier.applied());
    published = null;
    advance();
  }

  /** Whether it has yet to apply again what it had applied. */
  private boolean isRewound() {
    return applier.applied() < reopenedAt;
  }

  private boolean isServing() {
    return member.isServing() && !isRewound();
  }

  private boolean isLeading() {
    return member.isLeading()
        && !isRewound()
        && !applier.isHeld()
        && (member.term() != openedEnd.term() || applier.applied() >= openedEnd.index());
  }

  /** If so, only the reports of a new start can tell. A later era has this node rebuilt anyway. */
  boolean mayHaveForkedFrom(int peer, Envelope message) {
    return scope.isStrangerTo(peer, message) && NodeState.eraOf(message.getTerm()) <= state.era();
  }

  void receive(int peer, Envelope message) {
    if (message.hasSliceRequest()) {
      donor.onRequest(peer, message.getSliceRequest());
    } else {
      member.receive(peer, message);
    }
  }

  void expectGuest(boolean expected) {
    retention.expectGuest(expected);
  }

  /** An unproven node may hold a lone restore, which must not spread. */
  void answerGuest(Envelope message) {
    if (message.hasTailRequest()) {
      retention.guestHolds(message.getTailRequest().getAfterIndex());
    }
    if (member.isProven() && message.hasSliceRequest()) {
      donor.onRequest(Guest.ADDRESS, message.getSliceRequest());
    } else if (member.isProven() && message.hasTailRequest()) {
      scope.send(Guest.ADDRESS, Envelope.newBuilder().setTail(tail(message.getTailRequest())));
    }
  }

  private Tail.Builder tail(TailRequest request) {
    Tail.Builder tail =
        Tail.newBuilder()
            .setRequest(request)
            .setFirstIndex(log.first())
            .setCommitIndex(member.commitIndex())
            .setSettledIndex(applier.settled().index())
            .setEra(state.era())
            .setOrigin(state.origin())
            .putAllEraNames(state.names().byEra())
            .setServing(member.isServing())
            .setLeading(member.leader() == scope.node());
    long after = request.getAfterIndex();
    return request.getWantsEntries() && after >= log.first()
        ? tail.addAllEntries(Batches.read(log, after, tail.getCommitIndex(), TAIL_BYTES))
        : tail;
  }

  Status status() {
    if (applier.isHeld() || isRewound()) {
      String why = applier.applied() <= reopenedAt ? "opening again" : "splitting";
      return new Status(member.term(), member.leader(), false, false, why);
    }
    return new Status(member.term(), member.leader(), isLeading(), isServing(), member.describe());
  }

  long eraId() {
    return state.names().id(NodeState.eraOf(member.term()));
  }

  Replica.Figures figures() {
    return new Replica.Figures(
        log.last(),
        member.commitIndex(),
        applier.applied(),
        applier.settled().index(),
        log.bytesBetween(log.first(), log.last()),
        member.lags());
  }

  Dump dump() {
    return new Dump(scope.storage().store().view(), describeStore());
  }

  @Override
  public boolean isUndisputedFor(int peer) {
    return peer == Guest.ADDRESS || member.isUndisputedFor(peer);
  }

  @Override
  public boolean leavesToLeader(int peer) {
    return machine.hasDiverged()
        && member.leader() != peer
        && scope.peers().contains(member.leader());
  }

  @Override
  public long settledBytesSince(long index) {
    return index < log.first()
        ? Long.MAX_VALUE
        : log.bytesBetween(index, applier.settled().index());
  }

  @Override
  public long historyId() {
    return machine.historyId();
  }

  @Override
  public Beginning beginning() {
    return machine.beginning();
  }

  @Override
  public boolean isProven() {
    return member.isProven();
  }

  @Override
  public Position last() {
    return log.position(log.last());
  }

  @Override
  public int term() {
    return member.term();
  }

  @Override
  public boolean isLacking() {
    return state.isLacking();
  }

  @Override
  public DumpBlock.Head describeStore() {
    return DumpBlock.Head.newBuilder()
        .setSettledIndex(applier.settled().index())
        .setSettledTerm(applier.settled().term())
        .setAppliedIndex(Math.max(applier.applied(), reopenedAt))
        .setFormat(SettledMark.format(scope.storage().store()))
        .setEra(state.era())
        .setOrigin(state.origin())
        .putAllEraNames(state.names().byEra())
        .build();
  }

  @Override
  public long applied() {
    return applier.applied();
  }

  @Override
  public void advance() {
    // First, so that a deposed leader hears of it before it sees another's entries.
    publish();

    boolean wasStalled = stalled;
    boolean paused =
        applier.applied() < member.commitIndex() && scope.storage().store().isBackedUp();
    stalled = paused || applier.isHeld();
    if (!wasStalled && stalled) {
      stalledNanos = scope.nanos();
    }
    if (stalled) {
      member.cannotApply(scope.nanos() - stalledNanos);
    }
    if (paused) {
      resume.within(PAUSE_NANOS);
    } else {
      applier.applySlice(machine, this::advance);
    }
    Runnable next = afterApplying;
    if (next != null) {
      afterApplying = null;
      next.run();
    }
    publish();
    member.releaseBarriers();
    marker.advance();
    if (applier.applied() < member.commitIndex()
        && !paused
        && !applier.isWaiting()
        && !applier.isHeld()
        && !sliceScheduled) {
      sliceScheduled = true;
      scope.execute(
          () -> {
            sliceScheduled = false;
            advance();
          });
    }
  }

  private void publish() {
    if (!scope.hasEnded()
        && !applier.isHeld()
        && (published == null
            || published.term() != member.term()
            || published.leader() != member.leader()
            || published.leading() != isLeading()
            || published.serving() != isServing())) {
      published = status();
      logger.info(
          "Term {}, leader {}, {}: {}",
          published.term(),
          published.leader() == ReplicatedLog.NO_LEADER ? "unknown" : published.leader(),
          published.serving() ? "serving" : "not serving",
          published.state());
      machine.changed(published);
    }
  }

  @Override
  public boolean isCostlyToReplace() {
    return machine.isCostlyToReplace();
  }

  @Override
  public void seemsCutOff() {
    machine.seemsCutOff();
  }

  @Override
  public void needRebuild(int leader, long minIndex, int minEra) {
    String reason =
        minEra > state.era()
            ? "the domain was restored or went on without this node"
            : "the leader's log no longer reaches back to this node";
    Need need = Need.obsolete(reason, scope.third(leader), minIndex, minEra);
    scope.end(() -> rebuild.accept(need));
  }
}
