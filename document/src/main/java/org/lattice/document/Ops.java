package org.lattice.document;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.lattice.document.proto.DocumentProto;

/** Converts operations to and from their protobuf messages. */
public final class Ops {
  private Ops() {}

  /** As {@link List#equals}, without an iterator. */
  static boolean equal(List<Op> some, List<Op> others) {
    if (some.size() != others.size()) {
      return false;
    }
    for (int i = 0; i < some.size(); i++) {
      if (!Objects.equals(some.get(i), others.get(i))) {
        return false;
      }
    }
    return true;
  }

  public static DocumentProto.Op encode(Op op) {
    DocumentProto.Op.Builder out = DocumentProto.Op.newBuilder();
    switch (op) {
      case Op.Edit edit -> {
        DocumentProto.Edit.Builder steps = DocumentProto.Edit.newBuilder();
        for (Step step : edit.steps()) {
          steps.addSteps(encode(step));
        }
        out.setEdit(steps.setMessage(edit.message()));
      }
      case Op.AddMessage add ->
          out.setAddMessage(
              DocumentProto.AddMessage.newBuilder().setId(add.id()).setParent(add.parent()));
      case Op.DeleteMessage delete -> out.setDeleteMessage(delete.id());
      case Op.SetParticipant set -> out.setSetParticipant(encode(set.address(), set.role()));
      case Op.RemoveParticipant remove -> out.setRemoveParticipant(remove.address());
      case Op.SetStanding set ->
          out.setSetStanding(
              DocumentProto.SetStanding.newBuilder()
                  .setAddress(set.address())
                  .setStanding(encode(set.standing())));
      case Op.SetAttribute set -> out.setSetAttribute(encode(set.key(), set.value()));
    }
    return out.build();
  }

  private static DocumentProto.Step encode(Step step) {
    DocumentProto.Step.Builder out = DocumentProto.Step.newBuilder().setKeep(step.keep());
    switch (step) {
      case Step.Insert insert ->
          out.setInsert(
              DocumentProto.Insert.newBuilder()
                  .setText(insert.text())
                  .addAllAttributes(encode(insert.attributes())));
      case Step.Delete delete -> out.setDelete(delete.count());
      case Step.Format format ->
          out.setFormat(
              DocumentProto.Format.newBuilder()
                  .setCount(format.count())
                  .addAllAttributes(encode(format.attributes())));
    }
    return out.build();
  }

  static List<DocumentProto.Attribute> encode(Attributes attributes) {
    List<DocumentProto.Attribute> out = new ArrayList<>(attributes.size());
    attributes.asMap().forEach((key, value) -> out.add(encode(key, value)));
    return out;
  }

  private static DocumentProto.Attribute encode(String key, String value) {
    return DocumentProto.Attribute.newBuilder().setKey(key).setValue(value).build();
  }

  static DocumentProto.Participant encode(String address, Role role) {
    return DocumentProto.Participant.newBuilder().setAddress(address).setRole(encode(role)).build();
  }

  static DocumentProto.Role encode(Role role) {
    return switch (role) {
      case READER -> DocumentProto.Role.READER;
      case CONTRIBUTOR -> DocumentProto.Role.CONTRIBUTOR;
      case EDITOR -> DocumentProto.Role.EDITOR;
      case OWNER -> DocumentProto.Role.OWNER;
    };
  }

  static DocumentProto.Standing encode(Standing standing) {
    return DocumentProto.Standing.valueOf(standing.name());
  }

  public static Op decode(DocumentProto.Op op) throws MalformedException {
    try {
      return switch (op.getKindCase()) {
        case EDIT -> decode(op.getEdit());
        case ADD_MESSAGE ->
            new Op.AddMessage(op.getAddMessage().getId(), op.getAddMessage().getParent());
        case DELETE_MESSAGE -> new Op.DeleteMessage(op.getDeleteMessage());
        case SET_PARTICIPANT ->
            new Op.SetParticipant(
                op.getSetParticipant().getAddress(), role(op.getSetParticipant().getRoleValue()));
        case REMOVE_PARTICIPANT -> new Op.RemoveParticipant(op.getRemoveParticipant());
        case SET_ATTRIBUTE ->
            new Op.SetAttribute(op.getSetAttribute().getKey(), op.getSetAttribute().getValue());
        case SET_STANDING ->
            new Op.SetStanding(
                op.getSetStanding().getAddress(), standing(op.getSetStanding().getStandingValue()));
        case KIND_NOT_SET -> throw new IllegalArgumentException("an operation must have a kind");
      };
    } catch (IllegalArgumentException e) {
      throw new MalformedException("operation", e);
    }
  }

  /** Decodes the operations of one delta or change. */
  public static List<Op> decodeAll(List<DocumentProto.Op> ops) throws MalformedException {
    Op[] out = new Op[ops.size()];
    for (int i = 0; i < out.length; i++) {
      out[i] = decode(ops.get(i));
    }
    return List.of(out);
  }

  private static Op.Edit decode(DocumentProto.Edit edit) {
    Step[] steps = new Step[edit.getStepsCount()];
    for (int i = 0; i < steps.length; i++) {
      steps[i] = decode(edit.getSteps(i));
    }
    return new Op.Edit(edit.getMessage(), List.of(steps));
  }

  private static Step decode(DocumentProto.Step step) {
    return switch (step.getActionCase()) {
      case INSERT ->
          new Step.Insert(
              step.getKeep(),
              step.getInsert().getText(),
              attributes(step.getInsert().getAttributesList()));
      case DELETE -> new Step.Delete(step.getKeep(), step.getDelete());
      case FORMAT ->
          new Step.Format(
              step.getKeep(),
              step.getFormat().getCount(),
              attributes(step.getFormat().getAttributesList()));
      case ACTION_NOT_SET -> throw new IllegalArgumentException("a step must have an action");
    };
  }

  static Attributes attributes(List<DocumentProto.Attribute> attributes) {
    if (attributes.isEmpty()) {
      return Attributes.NONE;
    }
    List<String> pairs = new ArrayList<>(2 * attributes.size());
    for (DocumentProto.Attribute attribute : attributes) {
      pairs.add(attribute.getKey());
      pairs.add(attribute.getValue());
    }
    return Attributes.ofSorted(pairs);
  }

  static Standing standing(long number) {
    for (Standing standing : Standing.values()) {
      if (encode(standing).getNumber() == number) {
        return standing;
      }
    }
    throw new IllegalArgumentException("a standing must be a known one");
  }

  static Role role(long number) {
    if (number == DocumentProto.Role.READER_VALUE) {
      return Role.READER;
    } else if (number == DocumentProto.Role.EDITOR_VALUE) {
      return Role.EDITOR;
    } else if (number == DocumentProto.Role.OWNER_VALUE) {
      return Role.OWNER;
    } else if (number == DocumentProto.Role.CONTRIBUTOR_VALUE) {
      return Role.CONTRIBUTOR;
    }
    throw new IllegalArgumentException("a participant must have a known role");
  }
}
