package org.lattice.document;

import org.lattice.document.proto.DocumentProto;

/**
 * An operation with its bytes in a delta. A client makes one at each keystroke, so that sending a
 * long backlog only joins them.
 */
public final class EncodedOp {
  final Op op;
  final byte[] field;

  public EncodedOp(Op op) {
    this.op = op;
    this.field = DocumentProto.Delta.newBuilder().addOps(Ops.encode(op)).build().toByteArray();
  }

  public Op op() {
    return op;
  }

  /** What it adds to a delta. */
  public int bytes() {
    return field.length;
  }
}
