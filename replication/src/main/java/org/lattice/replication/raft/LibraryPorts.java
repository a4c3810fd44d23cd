package org.lattice.replication.raft;

import com.google.protobuf.ByteString;
import io.microraft.RaftEndpoint;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.replication.log.Entry;
import org.lattice.replication.log.NodeState;

/**
 * Everything that MicroRaft calls. The library swallows exceptions, so nothing here does any work:
 * it only notes what was asked, for {@link RaftCore} to do afterwards.
 */
final class LibraryPorts extends Clock
    implements RaftNodeExecutor, Transport, RaftStore, StateMachine {
  /** A node's number. */
  record Node(int number) implements RaftEndpoint {
    @Override
    public Object getId() {
      return number;
    }
  }

  /** Carries a payload through the library, which keeps the empty carrier until it compacts. */
  static final class Carrier {
    static final Carrier EMPTY = new Carrier(null);

    private @Nullable ByteString payload;

    Carrier(@Nullable ByteString payload) {
      this.payload = payload;
    }

    private @Nullable ByteString unload() {
      ByteString unloaded = payload;
      payload = null;
      return unloaded;
    }
  }

  private final NodeState state;
  private final Consumer<Entry> appended;
  private @Nullable RaftMessage sent;
  private long millis;

  LibraryPorts(NodeState state, Consumer<Entry> appended) {
    this.state = state;
    this.appended = appended;
  }

  /** The library's clock stands still, except that this makes its leader's lease run out. */
  void advanceClock(long byMillis) {
    millis += byMillis;
  }

  /** The message that the library sent last, if it has sent any since the last call. */
  @Nullable RaftMessage takeSent() {
    RaftMessage message = sent;
    sent = null;
    return message;
  }

  @Override
  public long millis() {
    return millis;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis);
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Clock withZone(ZoneId zone) {
    return this;
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  /** Only the blocking flush is submitted. The log reports what is on disk instead. */
  @Override
  public void submit(Runnable task) {}

  /** The library's timers count whole seconds. {@link Election} and {@link Leading} keep time. */
  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {}

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    sent = message;
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  /** Saved before the next message leaves. */
  @Override
  public void persistAndFlushTerm(RaftTermPersistentState term) {
    state.setTerm(
        term.getTerm(), term.getVotedFor() instanceof Node node ? node.number : NodeState.NO_VOTE);
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      ByteString payload = ((Carrier) entry.getOperation()).unload();
      appended.accept(new Entry(entry.getIndex(), entry.getTerm(), payload));
    }
  }

  /** An append always follows, and replaces the entries. */
  @Override
  public void truncateLogEntriesFrom(long index) {}

  /** Copies count only once the log reports them on disk. */
  @Override
  public void flush() {}

  @Override
  public Object getNewTermOperation() {
    return Carrier.EMPTY;
  }

  // Members are fixed. Entries are applied from the disk log, and the store is the snapshot, so the
  // library's snapshots are empty and only trim its memory.

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  @Override
  public Object runOperation(long index, Object operation) {
    return operation;
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {}

  @Override
  public void installSnapshot(long index, List<Object> chunks) {}
}
