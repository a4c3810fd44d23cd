package org.lattice.document;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Saves each distinct set of attributes once: in full at its first use, by number after that. */
final class AttributeTable {
  private final List<Attributes> byNumber = new ArrayList<>(List.of(Attributes.NONE));
  private final Map<Attributes, Integer> numbers = new HashMap<>(Map.of(Attributes.NONE, 0));
  private int lastWritten;

  void write(CodedOutputStream out, Attributes attributes) throws IOException {
    if (!byNumber.get(lastWritten).equals(attributes)) {
      lastWritten = numbers.computeIfAbsent(attributes, _ -> byNumber.size());
    }
    out.writeUInt32NoTag(lastWritten);
    if (lastWritten == byNumber.size()) {
      byNumber.add(attributes);
      out.writeUInt32NoTag(attributes.size());
      for (int i = 0; i < attributes.size(); i++) {
        out.writeStringNoTag(attributes.key(i));
        out.writeStringNoTag(attributes.value(i));
      }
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
