package org.lattice.domain.session;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.util.List;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Open;

/** Parses clients' frames into messages that hold little more than their bytes. */
final class ClientFrames {
  /** Kept, an unknown field can take a hundred times its size. */
  private static final Parser<ClientFrame> PARSER =
      DiscardUnknownFieldsParser.wrap(ClientFrame.parser());

  /** Longer than any hash, so that one which is cut to it still matches none. */
  private static final int LONGEST_HASH = 64;

  private ClientFrames() {}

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
