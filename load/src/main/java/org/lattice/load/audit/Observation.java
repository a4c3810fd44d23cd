package org.lattice.load.audit;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.lattice.load.plan.Draws;

/**
 * One thing that a client sent or received, cut down to what the audit needs. Hashes are cut to 64
 * bits, which is ample against accidents.
 *
 * @param client its index in the plan; negative for creators and fillers
 */
record Observation(
    Kind kind,
    int conversation,
    int client,
    long micros,
    int version,
    int number,
    long detail,
    long hash) {
  static final int BYTES = 1 + 4 * Integer.BYTES + 3 * Long.BYTES;

  private static final Kind[] KINDS = Kind.values();

  /** Each kind says what it keeps in {@code number}, {@code detail} and {@code hash}. */
  enum Kind {
    /** The client wants the conversation from this time on. */
    OPENING,
    /** Nothing; the content hash; the history hash. */
    SNAPSHOT,
    RESUMED,
    /** How many changes; the sum of their fingerprints; the history hash. */
    UPDATE,
    /** The delta's number; its writer; its digest. */
    SENT,
    /** The delta's number; its writer; the history hash. */
    SAVED,
    /** The client's document as the run ended. Nothing; the content hash; nothing. */
    FINAL
  }

  static long shorten(ByteString hash) {
    long value = 0;
    for (int i = 0; i < Math.min(Long.BYTES, hash.size()); i++) {
      value = value << 8 | (hash.byteAt(i) & 0xff);
    }
    return value;
  }

  /** Stands for "this version is that delta". Sums of these let one comparison check an update. */
  static long fingerprint(long version, long writer, long number) {
    return Draws.mix(writer + (version << 32) + number);
  }

  @SuppressWarnings("EnumOrdinal") // The file lasts only as long as this process.
  void writeTo(ByteBuffer out) {
    out.put((byte) kind.ordinal()).putInt(conversation).putInt(client).putLong(micros);
    out.putInt(version).putInt(number).putLong(detail).putLong(hash);
  }

  static Observation readFrom(ByteBuffer in) {
    return new Observation(
        KINDS[in.get()],
        in.getInt(),
        in.getInt(),
        in.getLong(),
        in.getInt(),
        in.getInt(),
        in.getLong(),
        in.getLong());
  }
}
