package org.lattice.node.api;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.proto.DocumentProto;
import org.lattice.protocol.proto.ClientProto.Change;
import org.lattice.protocol.proto.ClientProto.Update;

/** One version as JSON. Each operation is an object with a {@code type}. */
record ChangeBody(long version, String author, long timeMs, List<Record> ops) {
  private record Edit(String type, long message, List<Step> steps) {}

  private record Step(
      int keep,
      @Nullable String insert,
      @Nullable Integer delete,
      @Nullable Integer format,
      @Nullable Map<String, String> attributes) {}

  private record OnMessage(String type, long message, @Nullable Long parent) {}

  private record OnParticipant(String type, String address, @Nullable String role) {}

  private record OnStanding(String type, String address, String status) {}

  private record OnAttribute(String type, String key, String value) {}

  static List<ChangeBody> all(Update update) {
    return IntStream.range(0, update.getChangesCount()).mapToObj(i -> of(update, i)).toList();
  }

  private static ChangeBody of(Update update, int index) {
    Change change = update.getChanges(index);
    return new ChangeBody(
        update.getVersion() - update.getChangesCount() + index + 1,
        change.getAuthor(),
        change.getTimeMs(),
        change.getOpsList().stream().map(ChangeBody::op).toList());
  }

  private static Record op(DocumentProto.Op op) {
    String type = Bodies.name(op.getKindCase());
    return switch (op.getKindCase()) {
      case EDIT ->
          new Edit(
              type,
              op.getEdit().getMessage(),
              op.getEdit().getStepsList().stream().map(ChangeBody::step).toList());
      case ADD_MESSAGE -> {
        long parent = op.getAddMessage().getParent();
        yield new OnMessage(type, op.getAddMessage().getId(), parent == 0 ? null : parent);
      }
      case DELETE_MESSAGE -> new OnMessage(type, op.getDeleteMessage(), null);
      case SET_PARTICIPANT ->
          new OnParticipant(
              type,
              op.getSetParticipant().getAddress(),
              Bodies.name(op.getSetParticipant().getRole()));
      case REMOVE_PARTICIPANT -> new OnParticipant(type, op.getRemoveParticipant(), null);
      case SET_STANDING ->
          new OnStanding(
              type,
              op.getSetStanding().getAddress(),
              Bodies.name(op.getSetStanding().getStanding()));
      case SET_ATTRIBUTE ->
          new OnAttribute(type, op.getSetAttribute().getKey(), op.getSetAttribute().getValue());
      case KIND_NOT_SET -> throw new IllegalStateException("a checked operation has a kind");
    };
  }

  private static Step step(DocumentProto.Step step) {
    List<DocumentProto.Attribute> attributes =
        step.hasInsert()
            ? step.getInsert().getAttributesList()
            : step.getFormat().getAttributesList();
    Map<String, String> byKey = new TreeMap<>();
    attributes.forEach(attribute -> byKey.put(attribute.getKey(), attribute.getValue()));
    return new Step(
        step.getKeep(),
        step.hasInsert() ? step.getInsert().getText() : null,
        step.hasDelete() ? step.getDelete() : null,
        step.hasFormat() ? step.getFormat().getCount() : null,
        byKey.isEmpty() ? null : byKey);
  }
}
