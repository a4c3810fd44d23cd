package org.lattice.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive segments of one conversation in about a fifth of the bytes, for the store and for
 * {@link WirePack}. Every entry and signature comes back exactly, in the same segments. See
 * journal/packed-history.md.
 *
 * <p>A pack is a zero byte, with which no segment can begin, its {@link Extent}, and its {@link
 * Columns}. Stores keep packs for ever, so the meaning of those must never change.
 */
public final class Pack {
  private static final int MOST_ENTRIES = 512;
  private static final int MOST_BYTES = 128 << 10;

  private Pack() {}

  /**
   * The versions in a pack or a segment.
   *
   * @param bytes of their entries and signatures, without compression
   */
  public record Extent(long after, long end, long bytes) {
    public long entries() {
      return end - after;
    }

    public Extent then(Extent next) {
      return new Extent(after, next.end, bytes + next.bytes);
    }

    /** Whether a pack of it is as quick to read as a full segment. */
    public boolean isSmall() {
      return entries() > 0 && entries() <= MOST_ENTRIES && bytes > 0 && bytes <= MOST_BYTES;
    }

    /** Whether one pack of both would be as quick to read as a full segment. */
    public boolean hasRoomFor(Extent next) {
      return next.after == end
          && next.end - after <= MOST_ENTRIES
          && bytes + next.bytes <= MOST_BYTES;
    }
  }

  /** No pack that has room for the entry after a version ends before this one. */
  public static long earliestWithRoom(long version) {
    return Math.max(0, version - MOST_ENTRIES);
  }

  public static boolean isPack(ByteString packOrSegment) {
    return packOrSegment.byteAt(0) == 0;
  }

  /** Null unless reading it has given exactly these segments back. */
  public static @Nullable ByteString of(List<PlainSegment> segments) {
    return of(segments, UnaryOperator.identity(), Pack::read);
  }

  interface Reader {
    List<PlainSegment> read(String conversation, ByteString pack) throws IOException;
  }

  static @Nullable ByteString of(
      List<PlainSegment> segments, UnaryOperator<ByteString> finish, Reader reader) {
    Extent extent = segments.stream().map(PlainSegment::extent).reduce(Extent::then).orElseThrow();
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    try {
      out.writeRawByte(0);
      out.writeUInt64NoTag(extent.after());
      out.writeUInt64NoTag(extent.entries());
      out.writeUInt64NoTag(extent.bytes());
      PackWriter.columns(segments).writeTo(out);
      out.flush();
      ByteString pack = finish.apply(bytes.toByteString());
      return reader.read(segments.getFirst().parts.conversation(), pack).equals(segments)
          ? pack
          : null;
    } catch (IOException | RuntimeException _) {
      return null; // A peer may send anything that parses, and it is stored before it is checked.
    }
  }

  public static List<PlainSegment> read(String conversation, ByteString pack) {
    CodedInputStream in = pack.newCodedInput();
    try {
      return read(conversation, readExtent(in), in, Integer.MAX_VALUE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static List<PlainSegment> read(
      String conversation, Extent extent, CodedInputStream columns, long mostColumnBytes)
      throws IOException {
    return PackReader.segments(conversation, extent, new Columns.Reader(columns, mostColumnBytes));
  }

  /** Cheap. */
  public static Extent extent(ByteString pack) {
    try {
      return readExtent(pack.newCodedInput());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Extent readExtent(CodedInputStream in) throws IOException {
    in.skipRawBytes(1);
    long after = in.readUInt64();
    return new Extent(after, after + in.readUInt64(), in.readUInt64());
  }
}
