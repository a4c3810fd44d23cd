package org.lattice.document;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lattice.document.proto.DocumentProto;

/** Deltas that every server rejects, by what is wrong with them. */
final class MalformedDeltas {
  private static final ByteString HASH = Conversation.firstHash(Host.ID);

  private MalformedDeltas() {}

  static DocumentProto.Delta.Builder header() {
    return DocumentProto.Delta.newBuilder()
        .setAuthor(Host.ALICE)
        .setWriter(1)
        .setNumber(1)
        .setBaseHash(HASH);
  }

  static DocumentProto.Delta.Builder valid() {
    return header().addOps(DocumentProto.Op.newBuilder().setDeleteMessage(1));
  }

  static Map<String, ByteString> all() {
    Map<String, ByteString> all = new LinkedHashMap<>();
    ByteString valid = bytes(valid());
    all.put("no bytes", ByteString.EMPTY);
    all.put("cut short", valid.substring(0, valid.size() - 1));
    all.put("an unknown field", valid.concat(hex("4001")));
    all.put("a field twice", bytes(header()).concat(valid));
    all.put("fields out of order", valid.concat(hex("2001")));
    all.put("a default written out", bytes(header()).concat(hex("3200" + "3a021801")));
    all.put("a padded varint", withOp("188100"));
    all.put("two kinds in one operation", withOp("12020801" + "1801"));
    all.put("no operations", bytes(header()));
    all.put("an upper-case author", bytes(valid().setAuthor("Alice@a.example")));
    all.put("writer 0", bytes(valid().setWriter(0)));
    all.put("writer 2^53", bytes(valid().setWriter(1L << 53)));
    all.put("base version 2^64 - 1", bytes(valid().setBaseVersion(-1)));
    all.put("a short base hash", bytes(valid().setBaseHash(HASH.substring(1))));
    all.put("a link in a first delta", bytes(valid().setPrevious(HASH.substring(16))));
    all.put("no link in a second delta", bytes(valid().setNumber(2)));
    all.put("an operation without a kind", withOp(""));
    all.put("message 0", withOp("1800"));
    all.put("a participant without a role", withOp("22050a03614062"));
    all.put("an unknown role", withOp("22070a036140621005"));
    all.put("an edit without steps", withOp("0a020801"));
    all.put("a step without an action", withStep("0801"));
    all.put("keeping 2^31 items", withStep("088080808008" + "1801"));
    all.put("an empty insert", withStep("1200"));
    all.put("an empty delete", withStep("1800"));
    all.put("a format without attributes", withStep("22020801"));
    all.put("invalid UTF-8", withText("ff"));
    all.put("overlong UTF-8", withText("c0af"));
    all.put("half a surrogate pair", withText("eda0bd"));
    all.put("a surrogate pair encoded by halves", withText("eda0bdedb880"));
    all.put("an inserted attribute without a value", withAttributes("bold", ""));
    all.put("attributes out of order", withAttributes("link", "1", "bold", "1"));
    all.put("an attribute twice", withAttributes("bold", "1", "bold", "1"));
    all.put("a control on text", withAttributes("!invite", "1"));
    all.put("an unknown control", withOp("32070a022178120131"));
    all.put("a control with another value", withOp("320b0a06217469746c65120132"));
    all.put("a space in an attribute key", withAttributes("a b", "1"));
    return all;
  }

  static ByteString withText(String textHex) {
    return withStep(field("12", field("0a", textHex)));
  }

  static ByteString withAttributes(String... keysAndValues) {
    DocumentProto.Insert.Builder insert = DocumentProto.Insert.newBuilder().setText("x");
    for (int i = 0; i < keysAndValues.length; i += 2) {
      insert.addAttributesBuilder().setKey(keysAndValues[i]).setValue(keysAndValues[i + 1]);
    }
    return with(insert);
  }

  static ByteString with(DocumentProto.Insert.Builder insert) {
    DocumentProto.Edit.Builder edit = DocumentProto.Edit.newBuilder().setMessage(1);
    edit.addStepsBuilder().setInsert(insert);
    return bytes(header().addAllOps(List.of(DocumentProto.Op.newBuilder().setEdit(edit).build())));
  }

  private static ByteString withStep(String stepHex) {
    return withOp(field("0a", "0801" + field("12", stepHex)));
  }

  private static ByteString withOp(String opHex) {
    return bytes(header()).concat(hex(field("3a", opHex)));
  }

  private static String field(String tagHex, String valueHex) {
    return tagHex + HexFormat.of().toHexDigits((byte) (valueHex.length() / 2)) + valueHex;
  }

  private static ByteString bytes(DocumentProto.Delta.Builder delta) {
    return delta.build().toByteString();
  }

  private static ByteString hex(String hex) {
    return ByteString.fromHex(hex);
  }
}
