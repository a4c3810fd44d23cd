package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import org.lattice.protocol.Outline;
import org.lattice.protocol.Segment;
import org.lattice.trust.crypto.Hashes;

/**
 * The segments of one conversation that the store lacks, oldest first.
 *
 * <p>They wait for seconds, so every collection moves them, at a cost for each object. Most are
 * lone keystrokes: some thirty objects when decoded, and six when not. Those are packed into one.
 */
final class Tail extends AbstractList<Segment> implements RandomAccess {
  private static final int OUTLINE_BYTES = 3 * Long.BYTES + 1 + 2 * Hashes.BYTES;

  private final String conversation;

  /** Each is a segment, or the array that one was packed into. */
  private final List<Object> items = new ArrayList<>(0);

  Tail(String conversation) {
    this.conversation = conversation;
  }

  @Override
  public Segment get(int index) {
    Object item = items.get(index);
    return item instanceof byte[] packed ? unpack(packed) : (Segment) item;
  }

  @Override
  public int size() {
    return items.size();
  }

  @Override
  public boolean add(Segment segment) {
    return items.add(segment);
  }

  @Override
  public void clear() {
    items.clear();
  }

  /**
   * Packs the newest lone entries, once they have been shown. Longer segments belong to busy
   * conversations, whose tails are soon flushed, and whose inner hashes take decoding.
   */
  void compact() {
    for (int i = items.size() - 1; i >= 0; i--) {
      if (!(items.get(i) instanceof Segment segment) || segment.size() > 1) {
        return;
      }
      items.set(i, pack(segment));
    }
  }

  private static byte[] pack(Segment lone) {
    Outline outline = lone.outline();
    ByteBuffer out = ByteBuffer.allocate(OUTLINE_BYTES + lone.bytes().size());
    out.putLong(outline.after()).putLong(outline.timeMillis()).putLong(outline.entryBytes());
    out.put((byte) (outline.messagesOnly() ? 1 : 0));
    outline.afterHash().copyTo(out);
    outline.endHash().copyTo(out);
    lone.bytes().copyTo(out);
    return out.array();
  }

  private Segment unpack(byte[] packed) {
    ByteBuffer in = ByteBuffer.wrap(packed);
    long after = in.getLong();
    long timeMillis = in.getLong();
    long entryBytes = in.getLong();
    boolean messagesOnly = in.get() != 0;
    // Copies, because a hash can outlive its segment by far.
    ByteString afterHash = ByteString.copyFrom(in, Hashes.BYTES);
    ByteString endHash = ByteString.copyFrom(in, Hashes.BYTES);
    return new Segment(
        conversation,
        new Outline(after, afterHash, after + 1, endHash, timeMillis, entryBytes, messagesOnly),
        UnsafeByteOperations.unsafeWrap(packed, OUTLINE_BYTES, in.remaining()));
  }
}
