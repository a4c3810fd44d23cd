package org.lattice.domain.restore;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.proto.WithdrawalsProto.Extent;

/** A spool for a node that has found nothing, or that has no real disk. */
public final class MemorySpool implements Spool {
  private final List<ByteString> pieces = new ArrayList<>();

  @Override
  public Extent append(ByteString bytes) {
    pieces.add(bytes);
    return Extent.newBuilder().setOffset(pieces.size() - 1).setLength(bytes.size()).build();
  }

  @Override
  public ByteString read(Extent extent) {
    return pieces.get(Math.toIntExact(extent.getOffset()));
  }
}
