package org.lattice.replication.copy;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.lattice.replication.proto.ReplicationProto.DumpBlock;

/** Passes a dump on, and finds its end from its blocks. It holds none of them in memory. */
public final class DumpCopy {
  private DumpCopy() {}

  /**
   * Returns once the last block has been written.
   *
   * @throws EOFException if the input ends before that
   */
  public static void transfer(InputStream in, OutputStream out) throws IOException {
    if (!pass(in, out, DumpFormat.PREAMBLE_BYTES).startsWith(DumpFormat.MAGIC)) {
      throw new IOException("this is not a copy of a store");
    }
    int field;
    do {
      int length = pass(in, out, DumpFormat.BLOCK_HEAD_BYTES).asReadOnlyByteBuffer().getInt();
      field = WireFormat.getTagFieldNumber(pass(in, out, 1).byteAt(0));
      long rest = Integer.toUnsignedLong(length - 1);
      if (ByteStreams.limit(in, rest).transferTo(out) < rest) {
        throw new EOFException();
      }
    } while (field != DumpBlock.END_FIELD_NUMBER);
  }

  private static ByteString pass(InputStream in, OutputStream out, int count) throws IOException {
    byte[] bytes = new byte[count];
    ByteStreams.readFully(in, bytes);
    out.write(bytes);
    return ByteString.copyFrom(bytes);
  }
}
