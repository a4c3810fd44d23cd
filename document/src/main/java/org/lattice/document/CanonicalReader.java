package org.lattice.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.lattice.document.proto.DocumentProto;

/**
 * Reads protobuf in its one canonical form: fields in number order, shortest varints, no defaults.
 * The caller asks for each field in turn, so whatever is unknown, repeated or out of order is left
 * over at the message's end. Anything wrong throws {@link IllegalArgumentException}.
 *
 * <p>Every node reads every keystroke, and the generated classes cost several times as much: they
 * accept other encodings, so their result has to be encoded again and compared.
 */
final class CanonicalReader {
  private static final int VARINT = 0;
  private static final int LENGTH_DELIMITED = 2;

  /** Eight bytes hold more than {@link Limits#MAX_INTEGER}. */
  private static final int MOST_VARINT_BITS = 56;

  private static final String[] ASCII =
      IntStream.range(0, 128).mapToObj(Character::toString).toArray(String[]::new);

  private final byte[] bytes;
  private int at;

  /** The end of the message that is being read. */
  private int limit;

  CanonicalReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  CanonicalReader(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.at = from;
    this.limit = to;
  }

  byte[] array() {
    return bytes;
  }

  int position() {
    return at;
  }

  int limit() {
    return limit;
  }

  /** Whether the next field is this message, string or bytes field. If so, it passes the tag. */
  boolean has(int field) {
    return takesTag(field << 3 | LENGTH_DELIMITED);
  }

  private boolean takesTag(int tag) {
    if (at < limit && bytes[at] == tag) {
      at++;
      return true;
    }
    return false;
  }

  /** Steps into the message after a tag. Pass the result to {@link #leave}. */
  int enter() {
    int outer = limit;
    int length = length();
    limit = at + length;
    return outer;
  }

  void leave(int outer) {
    if (at != limit) {
      throw notCanonical();
    }
    limit = outer;
  }

  /** 0 if the field is absent. */
  long integer(int field) {
    if (!takesTag(field << 3 | VARINT)) {
      return 0;
    }
    long value = varint();
    if (value == 0) {
      throw notCanonical();
    }
    return value;
  }

  /** Passes a string or bytes field, and returns its length: 0 if it is absent. */
  int skip(int field) {
    if (!has(field)) {
      return 0;
    }
    int length = length();
    if (length == 0) {
      throw notCanonical();
    }
    at += length;
    return length;
  }

  /** Passes a repeated field. */
  void skipAll(int field) {
    while (has(field)) {
      int length = length();
      at += length;
    }
  }

  String text(int field) {
    int length = skip(field);
    int start = at - length;
    if (length == 1 && bytes[start] >= 0) {
      return ASCII[bytes[start]];
    }
    String text = new String(bytes, start, length, UTF_8);
    // Decoding turns anything malformed into this character.
    if (text.indexOf('\uFFFD') >= 0 && !Utf8.isWellFormed(bytes, start, length)) {
      throw new IllegalArgumentException("text must be UTF-8");
    }
    return text;
  }

  /** A repeated field of operations. */
  List<Op> ops(int field) {
    if (!has(field)) {
      return List.of();
    }
    Op first = op();
    if (!has(field)) {
      return List.of(first);
    }
    List<Op> ops = new ArrayList<>();
    ops.add(first);
    do {
      ops.add(op());
    } while (has(field));
    return List.copyOf(ops);
  }

  private Op op() {
    int outer = enter();
    Op op = has(DocumentProto.Op.EDIT_FIELD_NUMBER) ? edit() : otherOp();
    leave(outer);
    return op;
  }

  private Op otherOp() {
    long deleted = integer(DocumentProto.Op.DELETE_MESSAGE_FIELD_NUMBER);
    if (deleted != 0) {
      return new Op.DeleteMessage(deleted);
    }
    Op op;
    int outer;
    if (has(DocumentProto.Op.ADD_MESSAGE_FIELD_NUMBER)) {
      outer = enter();
      op =
          new Op.AddMessage(
              integer(DocumentProto.AddMessage.ID_FIELD_NUMBER),
              integer(DocumentProto.AddMessage.PARENT_FIELD_NUMBER));
    } else if (has(DocumentProto.Op.SET_PARTICIPANT_FIELD_NUMBER)) {
      outer = enter();
      op =
          new Op.SetParticipant(
              text(DocumentProto.Participant.ADDRESS_FIELD_NUMBER),
              Ops.role(integer(DocumentProto.Participant.ROLE_FIELD_NUMBER)));
    } else if (has(DocumentProto.Op.SET_ATTRIBUTE_FIELD_NUMBER)) {
      outer = enter();
      op =
          new Op.SetAttribute(
              text(DocumentProto.Attribute.KEY_FIELD_NUMBER),
              text(DocumentProto.Attribute.VALUE_FIELD_NUMBER));
    } else if (has(DocumentProto.Op.SET_STANDING_FIELD_NUMBER)) {
      outer = enter();
      op =
          new Op.SetStanding(
              text(DocumentProto.SetStanding.ADDRESS_FIELD_NUMBER),
              Ops.standing(integer(DocumentProto.SetStanding.STANDING_FIELD_NUMBER)));
    } else {
      String removed = text(DocumentProto.Op.REMOVE_PARTICIPANT_FIELD_NUMBER);
      if (removed.isEmpty()) {
        throw new IllegalArgumentException("an operation must have a kind");
      }
      return new Op.RemoveParticipant(removed);
    }
    leave(outer);
    return op;
  }

  private Op.Edit edit() {
    int outer = enter();
    long message = integer(DocumentProto.Edit.MESSAGE_FIELD_NUMBER);
    List<Step> steps = has(DocumentProto.Edit.STEPS_FIELD_NUMBER) ? List.of(step()) : List.of();
    if (at < limit) {
      steps = new ArrayList<>(steps);
      while (has(DocumentProto.Edit.STEPS_FIELD_NUMBER)) {
        steps.add(step());
      }
    }
    leave(outer);
    return new Op.Edit(message, steps);
  }

  private Step step() {
    int outer = enter();
    int keep = count(DocumentProto.Step.KEEP_FIELD_NUMBER);
    Step step;
    if (has(DocumentProto.Step.INSERT_FIELD_NUMBER)) {
      int stepEnd = enter();
      step =
          new Step.Insert(
              keep,
              text(DocumentProto.Insert.TEXT_FIELD_NUMBER),
              attributes(DocumentProto.Insert.ATTRIBUTES_FIELD_NUMBER));
      leave(stepEnd);
    } else if (has(DocumentProto.Step.FORMAT_FIELD_NUMBER)) {
      int stepEnd = enter();
      step =
          new Step.Format(
              keep,
              count(DocumentProto.Format.COUNT_FIELD_NUMBER),
              attributes(DocumentProto.Format.ATTRIBUTES_FIELD_NUMBER));
      leave(stepEnd);
    } else {
      step = new Step.Delete(keep, count(DocumentProto.Step.DELETE_FIELD_NUMBER));
    }
    leave(outer);
    return step;
  }

  Attributes attributes(int field) {
    if (at == limit) {
      return Attributes.NONE;
    }
    List<String> pairs = new ArrayList<>();
    while (has(field)) {
      int outer = enter();
      pairs.add(text(DocumentProto.Attribute.KEY_FIELD_NUMBER));
      pairs.add(text(DocumentProto.Attribute.VALUE_FIELD_NUMBER));
      leave(outer);
    }
    return Attributes.ofSorted(pairs);
  }

  /** Negative if it is too large, which no {@link Step} accepts. */
  int count(int field) {
    long count = integer(field);
    return count > Integer.MAX_VALUE ? -1 : (int) count;
  }

  private int length() {
    long length = varint();
    if (length > limit - at) {
      throw cutShort();
    }
    return (int) length;
  }

  private long varint() {
    long value = 0;
    for (int shift = 0; shift < MOST_VARINT_BITS; shift += 7) {
      if (at == limit) {
        throw cutShort();
      }
      int next = bytes[at++];
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        if (next == 0 && shift > 0) {
          throw notCanonical();
        }
        return value;
      }
    }
    throw new IllegalArgumentException("a number must be at most 2^53 - 1");
  }

  private static IllegalArgumentException cutShort() {
    return new IllegalArgumentException("it is cut short");
  }

  static IllegalArgumentException notCanonical() {
    return new IllegalArgumentException("the encoding is not canonical");
  }
}
