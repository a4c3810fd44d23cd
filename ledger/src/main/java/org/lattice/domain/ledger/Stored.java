package org.lattice.domain.ledger;

import static com.google.protobuf.CodedOutputStream.computeBytesSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32Size;
import static com.google.protobuf.CodedOutputStream.computeUInt64Size;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.lattice.document.Delta;
import org.lattice.document.MalformedException;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.LedgerProto.Rows;
import org.lattice.platform.Store;
import org.lattice.protocol.Segment;
import org.lattice.replication.log.StoreFormat;

/**
 * Reads and writes what this domain's own nodes logged or stored. Those bytes are checksummed and
 * were valid when written, so a failure to parse them is a bug.
 */
public final class Stored {
  /**
   * The newest version of the log's entries, the store's rows and the siblings' notes. What is
   * written has the {@linkplain Ledger#format active} one.
   */
  public static final int FORMAT = StoreFormat.NEWEST;

  /**
   * The earliest format that a leader writes: that of 0.5.0, which a domain has until it finishes
   * an upgrade from there. Earlier ones are still read.
   */
  public static final int EARLIEST_WRITTEN_FORMAT = 5;

  private static final int OLDEST_FORMAT = 1;

  private Stored() {}

  public static void checkFormat(int format) {
    if (format < OLDEST_FORMAT || format > FORMAT) {
      throw new IllegalStateException(
          "found data of format " + format + ", but this release reads " + FORMAT + ": upgrade it");
    }
  }

  public static <T> T parse(Parser<T> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  public static Delta delta(ByteString bytes) {
    try {
      return Delta.parse(bytes);
    } catch (MalformedException e) {
      throw new IllegalStateException(e);
    }
  }

  public static Segment segment(ByteString bytes) {
    return Segment.parseAgain(bytes);
  }

  /** For arrays that nobody changes afterwards. */
  public static ByteString wrap(byte[] bytes) {
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** The names that follow a prefix in the keys that start with it. */
  public static List<String> names(Store store, byte[] prefix) {
    List<String> names = new ArrayList<>();
    store.scan(
        Keys.next(prefix), Keys.end(prefix), (key, _) -> names.add(Keys.name(key, prefix.length)));
    return names;
  }

  public static Row put(byte[] key, ByteString value) {
    return Row.newBuilder().setKey(wrap(key)).setValue(value).build();
  }

  public static Row delete(byte[] key) {
    return Row.newBuilder().setKey(wrap(key)).build();
  }

  /** A log entry of commands that are already encoded. */
  static byte[] round(int format, List<ByteString> commands, long timeMillis) {
    int size =
        computeUInt32Size(Round.FORMAT_FIELD_NUMBER, format)
            + computeUInt64Size(Round.TIME_MS_FIELD_NUMBER, timeMillis);
    for (ByteString command : commands) {
      size += computeBytesSize(Round.COMMANDS_FIELD_NUMBER, command);
    }
    byte[] entry = new byte[size];
    CodedOutputStream out = CodedOutputStream.newInstance(entry);
    try {
      out.writeUInt32(Round.FORMAT_FIELD_NUMBER, format);
      for (ByteString command : commands) {
        out.writeBytes(Round.COMMANDS_FIELD_NUMBER, command);
      }
      out.writeUInt64(Round.TIME_MS_FIELD_NUMBER, timeMillis);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return entry;
  }

  public static Command write(List<Row> rows) {
    return Command.newBuilder().setRows(Rows.newBuilder().addAllRows(rows)).build();
  }

  public static Command write(Row row) {
    return write(List.of(row));
  }
}
