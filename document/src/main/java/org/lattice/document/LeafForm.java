package org.lattice.document;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/**
 * A {@link Leaf} as it is saved: column by column. Marks exist only on clients, which never save.
 */
final class LeafForm {
  private LeafForm() {}

  static void write(Leaf leaf, CodedOutputStream out, AttributeTable table) throws IOException {
    out.writeUInt32NoTag(leaf.size);
    out.writeBoolNoTag(leaf.isPlainText());
    if (leaf.isPlainText()) {
      out.writeRawBytes(leaf.latin, 0, leaf.size);
    } else {
      writeDifferences(out, leaf.items(0, leaf.size), leaf.size);
    }
    out.writeBoolNoTag(leaf.isUniform());
    if (leaf.isUniform()) {
      out.writeUInt32NoTag(leaf.newest);
      out.writeUInt32NoTag(leaf.onlyWriter);
    } else {
      writeDifferences(out, leaf.versions, leaf.size);
      writeDifferences(out, leaf.writers, leaf.size);
    }
    out.writeBoolNoTag(leaf.hasAttributes());
    for (int i = 0; leaf.hasAttributes() && i < leaf.size; i++) {
      table.write(out, leaf.attributes(i));
    }
  }

  static Leaf read(CodedInputStream in, AttributeTable table) throws IOException {
    int size = in.readUInt32();
    if (size < 0 || size > Leaf.MAX_ITEMS) {
      throw new IOException("a leaf of " + size + " items");
    }
    Leaf leaf =
        in.readBool() ? new Leaf(in.readRawBytes(size)) : new Leaf(readDifferences(in, size));
    if (in.readBool()) {
      leaf.newest = in.readUInt32();
      leaf.onlyWriter = in.readUInt32();
    } else {
      leaf.versions = readDifferences(in, size);
      leaf.writers = readDifferences(in, size);
    }
    if (in.readBool()) {
      Attributes[] attributes = new Attributes[size];
      for (int i = 0; i < size; i++) {
        attributes[i] = table.read(in);
      }
      leaf.setAttributes(attributes);
    }
    leaf.summarize();
    return leaf;
  }

  private static void writeDifferences(CodedOutputStream out, int[] column, int size)
      throws IOException {
    for (int i = 0; i < size; i++) {
      out.writeSInt32NoTag(column[i] - (i == 0 ? 0 : column[i - 1]));
    }
  }

  private static int[] readDifferences(CodedInputStream in, int size) throws IOException {
    int[] column = new int[size];
    for (int i = 0; i < size; i++) {
      column[i] = in.readSInt32() + (i == 0 ? 0 : column[i - 1]);
    }
    return column;
  }
}
