package org.lattice.protocol;

import static com.google.protobuf.CodedOutputStream.computeBytesSize;
import static com.google.protobuf.CodedOutputStream.computeStringSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeUInt64Size;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static org.lattice.protocol.proto.FederationProto.Run.ENTRIES_FIELD_NUMBER;
import static org.lattice.protocol.proto.FederationProto.Segment.AFTER_FIELD_NUMBER;
import static org.lattice.protocol.proto.FederationProto.Segment.AFTER_HASH_FIELD_NUMBER;
import static org.lattice.protocol.proto.FederationProto.Segment.CONVERSATION_FIELD_NUMBER;
import static org.lattice.protocol.proto.FederationProto.Segment.HEAD_FIELD_NUMBER;
import static org.lattice.protocol.proto.FederationProto.Segment.RUN_FIELD_NUMBER;
import static org.lattice.protocol.proto.FederationProto.Segment.ZSTD_RUN_FIELD_NUMBER;
import static org.lattice.protocol.proto.FederationProto.SignedEntry.ENTRY_FIELD_NUMBER;
import static org.lattice.protocol.proto.FederationProto.SignedEntry.PROOF_FIELD_NUMBER;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The fields of a {@code Segment} message, as views of its bytes. Every node takes each keystroke's
 * segment apart at least once, and the generated classes would copy it three times over to do so.
 *
 * @param body a {@code Run}, or a Zstandard frame of one
 * @param head an encoded proof, or empty
 */
record SegmentParts(
    String conversation,
    long after,
    ByteString afterHash,
    ByteString body,
    boolean compressed,
    ByteString head) {
  private static final int CONVERSATION =
      CONVERSATION_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int AFTER = AFTER_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int AFTER_HASH = AFTER_HASH_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int RUN = RUN_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int ZSTD_RUN = ZSTD_RUN_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int HEAD = HEAD_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int ENTRIES = ENTRIES_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int ENTRY = ENTRY_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int PROOF = PROOF_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;

  /** A {@code SignedEntry}. The proof is encoded, or empty. */
  record Signed(ByteString entry, ByteString proof) {
    private int size() {
      return computeBytesSize(ENTRY_FIELD_NUMBER, entry)
          + (proof.isEmpty() ? 0 : computeBytesSize(PROOF_FIELD_NUMBER, proof));
    }
  }

  /** Fields must come in order, and once, so that every parser finds the same in them. */
  static SegmentParts read(ByteString bytes) throws IOException {
    CodedInputStream in = reader(bytes);
    String conversation = "";
    long after = 0;
    ByteString afterHash = ByteString.EMPTY;
    ByteString body = ByteString.EMPTY;
    ByteString head = ByteString.EMPTY;
    boolean compressed = false;
    for (int last = 0, tag = in.readTag(); tag != 0; last = tag, tag = in.readTag()) {
      check(tag > last, "its fields are out of order");
      switch (tag) {
        case CONVERSATION -> conversation = in.readStringRequireUtf8();
        case AFTER -> after = in.readUInt64();
        // A copy, because a hash can outlive the segment by far.
        case AFTER_HASH -> afterHash = UnsafeByteOperations.unsafeWrap(in.readByteArray());
        case RUN, ZSTD_RUN -> {
          body = in.readBytes();
          compressed = tag == ZSTD_RUN;
        }
        case HEAD -> head = in.readBytes();
        default -> check(in.skipField(tag), "it has a stray tag");
      }
    }
    return new SegmentParts(conversation, after, afterHash, body, compressed, head);
  }

  /** Fails past {@code most} entries. */
  static List<Signed> readRun(ByteString run, int most) throws IOException {
    List<Signed> entries = new ArrayList<>(1);
    CodedInputStream in = reader(run);
    while (!in.isAtEnd()) {
      check(entries.size() < most, "it has too many entries");
      check(in.readTag() == ENTRIES, "its run has unknown fields");
      int outer = in.pushLimit(in.readRawVarint32());
      check(in.readTag() == ENTRY, "an entry is missing");
      ByteString entry = in.readBytes();
      int tag = in.readTag();
      ByteString proof = tag == PROOF ? in.readBytes() : ByteString.EMPTY;
      check((tag == 0 || tag == PROOF) && in.isAtEnd(), "an entry has unknown fields");
      in.popLimit(outer);
      entries.add(new Signed(entry, proof));
    }
    return entries;
  }

  static byte[] writeRun(List<Signed> entries) {
    int size = 0;
    for (Signed signed : entries) {
      size += 1 + computeUInt32SizeNoTag(signed.size()) + signed.size();
    }
    byte[] run = new byte[size];
    CodedOutputStream out = CodedOutputStream.newInstance(run);
    try {
      for (Signed signed : entries) {
        out.writeUInt32NoTag(ENTRIES);
        out.writeUInt32NoTag(signed.size());
        out.writeBytes(ENTRY_FIELD_NUMBER, signed.entry);
        if (!signed.proof.isEmpty()) {
          out.writeBytes(PROOF_FIELD_NUMBER, signed.proof);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return run;
  }

  SegmentParts withBody(ByteString other, boolean isFrame) {
    return new SegmentParts(conversation, after, afterHash, other, isFrame, head);
  }

  SegmentParts withHead(ByteString proof) {
    return new SegmentParts(conversation, after, afterHash, body, compressed, proof);
  }

  ByteString write() {
    int bodyField = compressed ? ZSTD_RUN_FIELD_NUMBER : RUN_FIELD_NUMBER;
    byte[] bytes =
        new byte
            [computeStringSize(CONVERSATION_FIELD_NUMBER, conversation)
                + (after == 0 ? 0 : computeUInt64Size(AFTER_FIELD_NUMBER, after))
                + computeBytesSize(AFTER_HASH_FIELD_NUMBER, afterHash)
                + computeBytesSize(bodyField, body)
                + (head.isEmpty() ? 0 : computeBytesSize(HEAD_FIELD_NUMBER, head))];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    try {
      out.writeString(CONVERSATION_FIELD_NUMBER, conversation);
      if (after != 0) {
        out.writeUInt64(AFTER_FIELD_NUMBER, after);
      }
      out.writeBytes(AFTER_HASH_FIELD_NUMBER, afterHash);
      out.writeBytes(bodyField, body);
      if (!head.isEmpty()) {
        out.writeBytes(HEAD_FIELD_NUMBER, head);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  private static CodedInputStream reader(ByteString bytes) {
    CodedInputStream in = bytes.newCodedInput();
    in.enableAliasing(true);
    return in;
  }

  static void check(boolean holds, String problem) throws InvalidProtocolBufferException {
    if (!holds) {
      throw new InvalidProtocolBufferException(problem);
    }
  }
}
