package org.lattice.relay.fault;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.lattice.relay.proto.RelayStats;

/** What became of a shard's frames. */
public final class Counters {
  /** Why a frame was dropped. The first four are injected. */
  public enum Drop {
    LOSS,
    SEND_LIMIT,
    RECEIVE_LIMIT,
    LINK_DOWN,
    MEMORY_LIMIT,
    UNCLAIMED,
    SLOW_RECEIVER,
    SHARD_UNREACHABLE
  }

  private final Map<Drop, Long> dropped = new EnumMap<>(Drop.class);
  private long acceptedFrames;
  private long acceptedBytes;
  private long deliveredFrames;
  private long deliveredBytes;

  void accepted(Parcel parcel) {
    acceptedFrames++;
    acceptedBytes += parcel.frame().length;
  }

  public void delivered(Parcel parcel) {
    deliveredFrames++;
    deliveredBytes += parcel.frame().length;
  }

  public void dropped(Drop reason) {
    dropped.merge(reason, 1L, Long::sum);
  }

  public RelayStats snapshot() {
    RelayStats.Builder stats =
        RelayStats.newBuilder()
            .setAcceptedFrames(acceptedFrames)
            .setAcceptedBytes(acceptedBytes)
            .setDeliveredFrames(deliveredFrames)
            .setDeliveredBytes(deliveredBytes);
    dropped.forEach((why, frames) -> stats.putDropped(why.name().toLowerCase(Locale.ROOT), frames));
    return stats.build();
  }
}
