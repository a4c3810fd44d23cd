package org.lattice.protocol.export;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.protocol.proto.ExportProto.Page;
import org.lattice.trust.proto.TrustProto.Vouching;

/** Writes and reads the pages of export.proto. A file is its pages, end to end. */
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

  /**
   * Passes a file on, without checking its history. Returns once the last page has been written.
   *
   * @throws EOFException if the input ends, or stops being pages, before that
   */
  public static void transfer(InputStream in, OutputStream out) throws IOException {
    Page page;
    do {
      page = next(in);
      if (page == null) {
        throw new EOFException();
      }
      page.writeDelimitedTo(out);
    } while (!page.getLast());
  }

  /** Null unless a whole page follows. */
  static @Nullable Page next(InputStream in) throws IOException {
    try {
      // Not parseDelimitedFrom, which accepts a page that is cut between two fields.
      int first = in.read();
      int size = first < 0 ? -1 : CodedInputStream.readRawVarint32(first, in);
      byte[] bytes = in.readNBytes(Math.max(0, size));
      return bytes.length == size ? Page.parseFrom(bytes) : null;
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }
}
