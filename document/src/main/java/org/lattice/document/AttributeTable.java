package org.lattice.document;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Saves a set of attributes in full at its first use, and by number while it is still in use. */
final class AttributeTable {
  /** A message may have millions, and a map of them all would take more room than the message. */
  private static final int MOST_REMEMBERED = 1 << 16;

  private final List<Attributes> byNumber = new ArrayList<>(List.of(Attributes.NONE));
  private final Map<Attributes, Integer> numbers = new HashMap<>();
  private int written;
  private Attributes last = Attributes.NONE;
  private int lastNumber;

  void write(CodedOutputStream out, Attributes attributes) throws IOException {
    if (!attributes.equals(last)) {
      if (numbers.size() == MOST_REMEMBERED) {
        numbers.clear();
      }
      last = attributes;
      lastNumber = last.isEmpty() ? 0 : numbers.computeIfAbsent(last, _ -> written + 1);
    }
    out.writeUInt32NoTag(lastNumber);
    if (lastNumber > written) {
      written++;
      out.writeUInt32NoTag(attributes.size());
      attributes.forEach(
          (array, at, keyBytes, valueBytes) -> {
            out.writeUInt32NoTag(keyBytes);
            out.writeRawBytes(array, at, keyBytes);
            out.writeUInt32NoTag(valueBytes);
            out.writeRawBytes(array, at + keyBytes, valueBytes);
          });
    }
  }

  Attributes read(CodedInputStream in) throws IOException {
    int number = in.readUInt32();
    if (number == byNumber.size()) {
      List<String> pairs = new ArrayList<>();
      for (int left = in.readUInt32(); left > 0; left--) {
        pairs.add(in.readString());
        pairs.add(in.readString());
      }
      byNumber.add(Attributes.ofSorted(pairs));
    }
    return byNumber.get(number);
  }
}
