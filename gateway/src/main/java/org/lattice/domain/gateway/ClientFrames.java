package org.lattice.domain.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.List;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Parses clients' frames into messages that hold little more than their bytes, and makes ours. */
final class ClientFrames {
  /** Kept, an unknown field can take a hundred times its size. */
  private static final Parser<ClientFrame> PARSER =
      DiscardUnknownFieldsParser.wrap(ClientFrame.parser());

  /** Longer than any hash, so that one which is cut to it still matches none. */
  private static final int LONGEST_HASH = 64;

  /** Far more than any message has, with those that share its piece. */
  private static final int MOST_FIELDS = 8192;

  private ClientFrames() {}

  /** Frames that are joined end to end are one frame. */
  static ByteString of(ServerMessage message) {
    return ServerFrame.newBuilder().addMessages(message).build().toByteString();
  }

  /** What a frame counts for while it is kept. */
  static int weight(ByteString frame) {
    return frame.size() + 64;
  }

  /**
   * The frame's first fields, up to the one that reaches so many bytes. Throws if a message among
   * them would take long to parse.
   */
  static ByteString firstFields(ByteString frame, int bytes) throws IOException {
    CodedInputStream in = frame.newCodedInput();
    int fields = 0;
    while (in.getTotalBytesRead() < bytes && !in.isAtEnd()) {
      fields = skipField(in, ClientFrame.getDescriptor(), fields);
    }
    return frame.substring(0, in.getTotalBytesRead());
  }

  /** Returns the count, with this field and those inside it. */
  private static int skipField(CodedInputStream in, Descriptor parent, int counted)
      throws IOException {
    int tag = in.readTag();
    FieldDescriptor field = parent.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
    int fields = counted + 1;
    if (fields > MOST_FIELDS) {
      throw new InvalidProtocolBufferException("a message has too many fields");
    } else if (field != null
        && field.getType() == FieldDescriptor.Type.MESSAGE
        && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
      int outer = in.pushLimit(in.readRawVarint32());
      while (in.getBytesUntilLimit() > 0) {
        fields = skipField(in, field.getMessageType(), fields);
      }
      in.popLimit(outer);
    } else if (tag == 0 || !in.skipField(tag)) {
      throw new InvalidProtocolBufferException("no field starts here");
    }
    return fields;
  }

  static List<ClientMessage> parse(ByteString frame) throws InvalidProtocolBufferException {
    return PARSER.parseFrom(frame).getMessagesList();
  }

  /** The length of the frame's first field, which is a frame itself. Throws if that is too long. */
  static int firstFieldBytes(ByteString frame, int most) throws IOException {
    CodedInputStream in = frame.substring(0, Math.min(most, frame.size())).newCodedInput();
    int tag = in.readTag();
    if (tag == 0 || !in.skipField(tag)) {
      throw new InvalidProtocolBufferException("no field starts here");
    }
    return in.getTotalBytesRead();
  }

  /** An Open is kept for as long as its conversation is open. */
  static Open toKeep(Open open) {
    return open.getHash().size() <= LONGEST_HASH
        ? open
        : open.toBuilder()
            .setHash(ByteString.copyFrom(open.getHash().substring(0, LONGEST_HASH).toByteArray()))
            .build();
  }
}
