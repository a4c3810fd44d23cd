package org.lattice.domain.inner;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.InnerProto.Batch;
import org.lattice.domain.proto.InnerProto.Event;
import org.lattice.domain.proto.InnerProto.Inner;
import org.lattice.domain.schedule.Batcher;
import org.lattice.platform.Loop;
import org.lattice.platform.Siblings;

/**
 * One end of a stream of events between two leaders. A turn's events leave as one batch. Nothing is
 * sent again: after a loss the session is over, and the next begins as a new leader's does.
 */
final class InnerSession {
  /** Each end sends a batch at least this often, so that a lost last one is noticed too. */
  static final long TICK_NANOS = 100 * MILLI;

  /** In ticks of this end, so that its own pause is not blamed on the other. */
  private static final int MOST_SILENT_TICKS = 20;

  private static final int BATCH_BYTES = 1 << 20;

  /** Well below what the mesh queues before it drops messages, which would end the session. */
  private static final long BEHIND_BYTES = 8 << 20;

  final int address;
  final long id;
  private final Loop loop;
  private final Siblings mesh;
  private final Consumer<Batch.Builder> stamp;
  private final Batcher sender;
  private Batch.Builder next = Batch.newBuilder();
  private int nextBytes;
  private long sent;
  private long received;
  private long addedBytes;
  private long receivedBytes;
  private long deliveredBytes;
  private long deliveredNanos;
  private int silentTicks;
  private boolean over;

  // What had been added at some recent time, until the other end has received it.
  private long timedBytes;
  private long timedNanos;

  /** {@code stamp} adds this end's state to each batch. */
  InnerSession(Loop loop, Siblings mesh, int address, long id, Consumer<Batch.Builder> stamp) {
    this.loop = loop;
    this.mesh = mesh;
    this.address = address;
    this.id = id;
    this.stamp = stamp;
    this.sender = new Batcher(loop, 0, this::sendAny);
    this.timedNanos = loop.nanos();
    this.deliveredNanos = timedNanos;
  }

  /** The segments in it share the message's bytes. */
  static Inner parse(byte[] message) {
    CodedInputStream input = Stored.wrap(message).newCodedInput();
    input.enableAliasing(true);
    try {
      return Inner.parseFrom(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean isOver() {
    return over;
  }

  /** Whether so much awaits the other end that whatever a peer repeats should be dropped. */
  boolean isBehind() {
    return addedBytes - deliveredBytes > BEHIND_BYTES;
  }

  /** The other end has received every event that was added before this time. */
  long deliveredNanos() {
    return deliveredNanos;
  }

  void end() {
    over = true;
  }

  void add(Event.Builder builder) {
    if (over) {
      return;
    }
    Event event = builder.build();
    next.addEvents(event);
    nextBytes += event.getSerializedSize();
    addedBytes += event.getSerializedSize();
    if (nextBytes >= BATCH_BYTES) {
      send();
    } else {
      sender.request();
    }
  }

  void tick() {
    over |= ++silentTicks > MOST_SILENT_TICKS;
    send();
  }

  /** Whether this is the next batch. One that shows a gap ends the session. */
  boolean takes(Batch batch) {
    over |= batch.getNumber() > received + 1;
    if (over || batch.getNumber() <= received) {
      return false;
    }
    received++;
    receivedBytes += batch.getEventsList().stream().mapToLong(Event::getSerializedSize).sum();
    deliveredBytes = batch.getReceivedBytes();
    if (deliveredBytes >= timedBytes) {
      deliveredNanos = timedNanos;
      timedBytes = addedBytes;
      timedNanos = loop.nanos();
    }
    silentTicks = 0;
    return true;
  }

  void send() {
    if (!over) {
      stamp.accept(next.setSession(id).setNumber(++sent).setReceivedBytes(receivedBytes));
      mesh.send(address, Inner.newBuilder().setBatch(next).build().toByteArray());
    }
    next = Batch.newBuilder();
    nextBytes = 0;
  }

  private void sendAny() {
    if (nextBytes > 0) {
      send();
    }
  }
}
