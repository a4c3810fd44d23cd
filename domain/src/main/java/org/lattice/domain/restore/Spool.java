package org.lattice.domain.restore;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.lattice.domain.proto.WithdrawalsProto.Extent;

/**
 * Holds the histories and files that a restore takes from old data, until the node has logged them.
 * They may be far larger than its memory. Its calls block.
 */
public interface Spool {
  Extent append(ByteString bytes);

  ByteString read(Extent extent);

  /** The spool's own disk has failed, which says nothing about the old data. */
  final class Failure extends UncheckedIOException {
    public Failure(IOException cause) {
      super(cause);
    }
  }
}
