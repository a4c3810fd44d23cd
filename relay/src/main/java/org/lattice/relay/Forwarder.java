package org.lattice.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.network.Connection;
import org.lattice.platform.Loop;
import org.lattice.relay.fault.Carrier;
import org.lattice.relay.fault.Counters;
import org.lattice.relay.fault.Counters.Drop;
import org.lattice.relay.fault.Downlink;
import org.lattice.relay.fault.Parcel;
import org.lattice.relay.fault.TickTimer;
import org.lattice.trust.pki.Subject;

/**
 * Carries frames to one other shard, in batches. Each copy travels with the time when it is due, so
 * a batch can wait out part of an injected delay without adding to it.
 */
final class Forwarder implements Carrier, Connection.Listener {
  private static final long LONGEST_WAIT_NANOS = MILLISECONDS.toNanos(8);
  private static final long MAX_BATCH_BYTES = 8 << 20;

  /** So that no domain can make a message that is too long, and end the connection. */
  private static final int MOST_TOLD_CLAIMS = 4096;

  private record Copy(Parcel parcel, long arrivalNanos) {}

  private final Loop loop;
  private final Counters counters;

  private final int shard;
  private final Consumer<Forwarder> connected;
  private final TickTimer alarm;
  private final List<Copy> batch = new ArrayList<>();
  private long batchBytes;
  private @Nullable Connection connection;

  Forwarder(Loop loop, Counters counters, int shard, Consumer<Forwarder> connected) {
    this.connected = connected;
    this.loop = loop;
    this.counters = counters;

    this.shard = shard;
    this.alarm = new TickTimer(loop, Downlink.TICK_NANOS, this::flush);
  }

  @Override
  public void carry(Parcel parcel, long arrivalNanos) {
    if (batchBytes >= MAX_BATCH_BYTES) {
      flush();
    }
    // Without a connection one batch is kept, which bridges the moment when shards start.
    if (batchBytes >= MAX_BATCH_BYTES) {
      counters.dropped(Drop.SHARD_UNREACHABLE);
      return;
    }
    batch.add(new Copy(parcel, arrivalNanos));
    batchBytes += parcel.weight();
    long now = loop.nanos();
    alarm.ringAt(now + Math.min(LONGEST_WAIT_NANOS, (arrivalNanos - now) / 4));
  }

  @Override
  public void opened(Connection opened, String greeting) throws ProtocolException {
    opened.requirePeer(Subject.Role.RELAY);
    if (!greeting.equals(Wire.SHARD_GREETING + shard)) {
      throw new ProtocolException("it says it is \"" + greeting + "\", not shard " + shard);
    }
    connection = opened;
    connected.accept(this);
    flush();
  }

  /** This must not be lost, and a new connection begins with it. */
  void tell(String domain, List<? extends Claims.Claim<?>> all) {
    if (connection == null) {
      return;
    }
    var claims = all.subList(Math.max(0, all.size() - MOST_TOLD_CLAIMS), all.size());
    ByteBuf out =
        connection.startFrame(1 + Wire.nameBytes(domain) + Wire.CLAIM_BYTES * claims.size());
    if (out == null) {
      connection.close("the other shard is not keeping up");
    } else {
      Wire.writeName(out.writeByte(Wire.CLAIMED), domain);
      Wire.writeClaims(out, claims);
    }
  }

  @Override
  public void received(Connection from, ByteBuf message) throws ProtocolException {
    throw Wire.unexpected(message.readUnsignedByte());
  }

  @Override
  public void closed(Connection closed) {
    connection = null;
  }

  private void flush() {
    long now = loop.nanos();
    if (connection == null) {
      expire(now - Mailboxes.STORE_NANOS);
      return;
    }
    ByteBuf clock = batch.isEmpty() ? null : connection.startFrame(1 + Long.BYTES);
    if (clock != null) {
      clock.writeByte(Wire.CLOCK).writeLong(now);
    }
    int start = 0;
    while (start < batch.size()) {
      int end = start + 1;
      int limit = Math.min(batch.size(), start + Wire.MAX_FORWARDED_COPIES);
      while (end < limit && batch.get(end).parcel().equals(batch.get(start).parcel())) {
        end++;
      }
      write(connection, batch.subList(start, end));
      start = end;
    }
    batch.clear();
    batchBytes = 0;
  }

  private void expire(long oldestNanos) {
    int expired = 0;
    while (expired < batch.size() && batch.get(expired).arrivalNanos() < oldestNanos) {
      batchBytes -= batch.get(expired++).parcel().weight();
      counters.dropped(Drop.SHARD_UNREACHABLE);
    }
    batch.subList(0, expired).clear();
    if (!batch.isEmpty()) {
      alarm.ringAt(batch.getFirst().arrivalNanos() + Mailboxes.STORE_NANOS);
    }
  }

  private void write(Connection to, List<Copy> copies) {
    Parcel parcel = copies.getFirst().parcel();
    int names = Wire.nameBytes(parcel.from()) + Wire.nameBytes(parcel.to());
    ByteBuf out = to.startFrame(2 + Long.BYTES * copies.size() + names + parcel.frame().length);
    if (out == null) {
      copies.forEach(_ -> counters.dropped(Drop.SHARD_UNREACHABLE));
      return;
    }
    out.writeByte(Wire.FORWARD).writeByte(copies.size());
    copies.forEach(copy -> out.writeLong(copy.arrivalNanos()));
    Wire.writeName(out, parcel.from());
    Wire.writeName(out, parcel.to());
    out.writeBytes(parcel.frame());
  }
}
