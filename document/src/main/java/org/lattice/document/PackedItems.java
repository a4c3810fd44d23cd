package org.lattice.document;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A message's items as they are saved. Most messages of a long conversation never change again, so
 * they are loaded, sent to clients and saved again as bytes, without becoming a tree. Immutable.
 */
final class PackedItems extends Extent {
  private static final int BUFFER_BYTES = 512;
  private static final int OWN_BYTES = 128;

  private final ByteString leaves;

  /** As {@link ContentForm#encodeRuns} gives them, or empty if that was not worth keeping. */
  final ByteString runs;

  private PackedItems(int size, int live, int newest, ByteString leaves, ByteString runs) {
    this.size = size;
    this.live = live;
    this.newest = newest;
    this.leaves = leaves;
    this.runs = runs;
  }

  static PackedItems of(ItemTree items, ByteString runs) throws IOException {
    ByteString.Output bytes = ByteString.newOutput(BUFFER_BYTES);
    CodedOutputStream out = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
    AttributeTable table = new AttributeTable();
    List<Leaf> leaves = items.leaves();
    out.writeUInt32NoTag(leaves.size());
    for (Leaf leaf : leaves) {
      LeafForm.write(leaf, out, table);
    }
    out.flush();
    return new PackedItems(items.size(), items.live(), items.newest(), bytes.toByteString(), runs);
  }

  PackedItems withRuns(ByteString other) {
    return new PackedItems(size, live, newest, leaves, other);
  }

  int leavesBytes() {
    return leaves.size();
  }

  @Override
  long heapBytes() {
    return (long) OWN_BYTES + leaves.size() + runs.size();
  }

  Node unpack() {
    try {
      // The reader is much quicker on one array than on pieces.
      return readLeaves(CodedInputStream.newInstance(leaves.toByteArray()), new AttributeTable());
    } catch (IOException e) {
      throw new UncheckedIOException("items that passed their checksum cannot be read", e);
    }
  }

  private static Node readLeaves(CodedInputStream in, AttributeTable table) throws IOException {
    List<Leaf> leaves = new ArrayList<>();
    for (int left = in.readUInt32(); left > 0; left--) {
      leaves.add(LeafForm.read(in, table));
    }
    return Branch.above(leaves);
  }

  void writeTo(CodedOutputStream out) throws IOException {
    out.writeUInt32NoTag(size);
    out.writeUInt32NoTag(live);
    out.writeUInt32NoTag(newest);
    out.writeBytesNoTag(leaves);
    out.writeBytesNoTag(runs);
  }

  static PackedItems readFrom(CodedInputStream in) throws IOException {
    return new PackedItems(
        in.readUInt32(), in.readUInt32(), in.readUInt32(), in.readBytes(), in.readBytes());
  }
}
