package org.lattice.replication.log;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the log.
 *
 * @param payload null in the entry that opens a term
 */
public record Entry(long index, int term, @Nullable ByteString payload) {
  public int payloadBytes() {
    return payload == null ? 0 : payload.size();
  }
}
