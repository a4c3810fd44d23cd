package org.lattice.protocol;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/**
 * The streams of numbers and byte strings in a {@link Pack}, in their order. Each is compressed on
 * its own, so that like is coded with like.
 */
enum Columns {
  /**
   * For each entry and each operation, flags that say what is not as {@link Predictions} has it.
   */
  ENTRY_FLAGS,
  OP_FLAGS,
  WRITERS,
  /** How far each base is behind the version before. */
  LAGS,
  /** The time since the entry before: its low byte, which is noise, and the rest, which is not. */
  LOW_TIMES,
  HIGH_TIMES,
  /** How far from its cursor a writer typed, and how far a rebase moved that. */
  POSITIONS,
  SIZES,
  TEXT,
  /** Names, counts, and whole operations of the rarer kinds. */
  REST,
  /** Signatures, and the hashes that cannot be computed. */
  EVIDENCE;

  private static final int COUNT = values().length;
  private static final int LEAST_COMPRESSED_BYTES = 24;
  private static final int BUFFER_BYTES = 256;

  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setMagicless(true).setContentSize(false));
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdDecompressCtx().setMagicless(true));

  @SuppressWarnings("EnumOrdinal") // The order is the format.
  private int place() {
    return ordinal();
  }

  /** Fills the columns. */
  static final class Writer {
    private final ByteArrayOutputStream[] bytes = new ByteArrayOutputStream[COUNT];
    private final CodedOutputStream[] streams = new CodedOutputStream[COUNT];

    Writer() {
      for (int i = 0; i < COUNT; i++) {
        bytes[i] = new ByteArrayOutputStream();
        streams[i] = CodedOutputStream.newInstance(bytes[i], BUFFER_BYTES);
      }
    }

    CodedOutputStream to(Columns column) {
      return streams[column.place()];
    }

    /** Each is its size if it is compressed, or else 0, and then its bytes. */
    void writeTo(CodedOutputStream out) throws IOException {
      for (int i = 0; i < COUNT; i++) {
        streams[i].flush();
        byte[] plain = bytes[i].toByteArray();
        byte[] frame =
            plain.length < LEAST_COMPRESSED_BYTES ? plain : COMPRESSOR.get().compress(plain);
        boolean compressed = frame.length < plain.length;
        out.writeUInt32NoTag(compressed ? plain.length : 0);
        out.writeByteArrayNoTag(compressed ? frame : plain);
      }
    }
  }

  /** Empties them. */
  static final class Reader {
    private final CodedInputStream[] streams = new CodedInputStream[COUNT];

    /** Fails if the compressed ones state more than {@code mostBytes} between them. */
    Reader(CodedInputStream in, long mostBytes) throws IOException {
      long stated = 0;
      for (int i = 0; i < COUNT; i++) {
        int size = in.readUInt32();
        stated += Integer.toUnsignedLong(size);
        SegmentParts.check(stated <= mostBytes, "its columns are too large");
        byte[] stored = in.readByteArray();
        streams[i] =
            CodedInputStream.newInstance(
                size == 0 ? stored : DECOMPRESSOR.get().decompress(stored, size));
      }
    }

    CodedInputStream from(Columns column) {
      return streams[column.place()];
    }
  }
}
