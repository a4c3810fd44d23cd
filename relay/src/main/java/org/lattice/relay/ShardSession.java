package org.lattice.relay;

import static java.util.concurrent.TimeUnit.HOURS;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import org.lattice.platform.Loop;
import org.lattice.relay.fault.Downlink;
import org.lattice.relay.fault.Parcel;

/** Takes the batches that another shard's {@link Forwarder} sends. */
final class ShardSession implements Session {
  private static final long MAX_DELAY_NANOS = HOURS.toNanos(24);

  private final Loop loop;
  private final Downlink downlink;
  private final SpreadClaims.Teller teller;
  private final PeerClock clock = new PeerClock();
  private final long[] arrivals = new long[Wire.MAX_FORWARDED_COPIES];
  private long batchNanos;

  ShardSession(Loop loop, Downlink downlink, SpreadClaims.Teller teller) {
    this.teller = teller;
    this.loop = loop;
    this.downlink = downlink;
  }

  @Override
  public void receive(int kind, ByteBuf body) throws ProtocolException {
    if (kind == Wire.CLOCK) {
      batchNanos = loop.nanos();
      clock.observe(Wire.readLong(body), batchNanos);
    } else if (kind == Wire.FORWARD && clock.isKnown()) {
      forward(body);
    } else if (kind == Wire.CLAIMED) {
      teller.tell(Wire.readName(body), Wire.readClaims(body, this));
    } else {
      throw Wire.unexpected(kind);
    }
  }

  @Override
  public void closed() {
    teller.leave();
  }

  private void forward(ByteBuf body) throws ProtocolException {
    int copies = Wire.readCopies(body, arrivals.length);
    for (int copy = 0; copy < copies; copy++) {
      long delay = clock.toOurs(Wire.readLong(body), batchNanos) - batchNanos;
      arrivals[copy] = batchNanos + Math.clamp(delay, 0, MAX_DELAY_NANOS);
    }
    Parcel parcel = new Parcel(Wire.readName(body), Wire.readName(body), Wire.readFrame(body));
    for (int copy = 0; copy < copies; copy++) {
      downlink.carry(parcel, arrivals[copy]);
    }
  }
}
