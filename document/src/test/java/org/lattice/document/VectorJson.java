package org.lattice.document;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Values in the shapes that vectors/README.md describes. */
final class VectorJson {
  private VectorJson() {}

  /** Takes keys and values by turns. */
  static Map<String, Object> object(Object... fields) {
    Map<String, Object> object = new LinkedHashMap<>();
    for (int i = 0; i < fields.length; i += 2) {
      object.put((String) fields[i], fields[i + 1]);
    }
    return object;
  }

  static String hex(ByteString bytes) {
    return HexFormat.of().formatHex(bytes.toByteArray());
  }

  static List<String> hex(List<Op> ops) {
    return ops.stream().map(op -> hex(Ops.encode(op).toByteString())).toList();
  }

  static Object of(Op op) {
    return switch (op) {
      case Op.Edit edit -> {
        List<Object> steps = edit.steps().stream().map(VectorJson::of).toList();
        yield object("kind", "edit", "message", edit.message(), "steps", steps);
      }
      case Op.AddMessage add ->
          object("kind", "addMessage", "id", add.id(), "parent", add.parent());
      case Op.DeleteMessage delete -> object("kind", "deleteMessage", "id", delete.id());
      case Op.SetParticipant set ->
          object("kind", "setParticipant", "address", set.address(), "role", of(set.role()));
      case Op.RemoveParticipant remove ->
          object("kind", "removeParticipant", "address", remove.address());
      case Op.SetStanding set -> object("kind", "setStanding", "address", set.address());
      case Op.SetAttribute set ->
          object("kind", "setAttribute", "key", set.key(), "value", set.value());
    };
  }

  private static Object of(Step step) {
    return switch (step) {
      case Step.Insert(int keep, String text, Attributes attributes) ->
          object("keep", keep, "insert", text, "attributes", attributes.asMap());
      case Step.Delete(int keep, int count) -> object("keep", keep, "delete", count);
      case Step.Format(int keep, int count, Attributes attributes) ->
          object("keep", keep, "format", count, "attributes", attributes.asMap());
    };
  }

  static Object of(VisibleEdit edit) {
    return switch (edit) {
      case VisibleEdit.Splice(int position, int count, String text, Attributes attributes) ->
          object(
              "position",
              position,
              "delete",
              count,
              "insert",
              text,
              "attributes",
              attributes.asMap());
      case VisibleEdit.Format(int position, int count, Attributes attributes) ->
          object("position", position, "format", count, "attributes", attributes.asMap());
    };
  }

  static String of(Role role) {
    return role.name().toLowerCase(Locale.ROOT);
  }
}
