package org.lattice.protocol.export;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.lattice.protocol.proto.ExportProto.Page;
import org.lattice.trust.proto.TrustProto.Vouching;

/** Writes the pages of export.proto. A file is its pages, end to end. */
public final class ExportPages {
  static final int FORMAT = 1;

  /** Only pages that need it have it, so that earlier releases can audit all other files. */
  static final int FORMAT_WITH_VOUCHINGS = 2;

  private ExportPages() {}

  /** A page of segments that reaches a version, with the signer info that they name. */
  public static byte[] encode(
      String conversation,
      List<ByteString> signers,
      List<Vouching> vouchings,
      List<ByteString> segments,
      long version,
      boolean last) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      Page.newBuilder()
          .setFormat(vouchings.isEmpty() ? FORMAT : FORMAT_WITH_VOUCHINGS)
          .addAllVouchings(vouchings)
          .setConversation(conversation)
          .addAllSigners(signers)
          .addAllSegments(segments)
          .setVersion(version)
          .setLast(last)
          .build()
          .writeDelimitedTo(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
