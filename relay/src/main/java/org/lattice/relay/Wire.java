package org.lattice.relay;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import org.lattice.document.Names;
import org.lattice.network.Connection;
import org.lattice.network.Protocol;
import org.lattice.platform.RelayPort;
import org.lattice.platform.Senders;

/** The constants and fields of the relay's protocol, which docs/relay.md specifies. */
final class Wire {
  static final String NODE_GREETING = "node ";
  static final String SHARD_GREETING = "shard ";
  static final String CONTROL_GREETING = "control";

  // From a node.
  static final int SEND = 1;
  static final int CLAIM = 2;
  static final int RELEASE = 3;
  static final int CLAIM_SOME = 10;

  // To a node.
  static final int DELIVER = 4;
  static final int REFUSE = 5;
  static final int DIVIDES = 11;

  // From one shard to another.
  static final int CLOCK = 6;
  static final int FORWARD = 7;
  static final int CLAIMED = 12;

  // Between a controller and a shard.
  static final int REQUEST = 8;
  static final int REPLY = 9;

  static final int MAX_CLAIMS = 256;
  static final int CLAIM_BYTES = 3 * Long.BYTES;
  static final int MAX_SENT_COPIES = 4;
  static final int MAX_FORWARDED_COPIES = 2 * MAX_SENT_COPIES;
  private static final int MAX_HEADER_BYTES = 1024;

  static final Protocol PROTOCOL =
      new Protocol("lattice-relay/1", RelayPort.MAX_FRAME_BYTES + MAX_HEADER_BYTES, 16L << 20);

  private Wire() {}

  static void send(Connection connection, int kind, byte[] body) {
    ByteBuf out = connection.startFrame(1 + body.length);
    if (out != null) {
      out.writeByte(kind).writeBytes(body);
    }
  }

  static int nameBytes(String domain) {
    return 1 + domain.length();
  }

  static void writeName(ByteBuf out, String domain) {
    out.writeByte(domain.length()).writeCharSequence(domain, US_ASCII);
  }

  static String readName(ByteBuf in) throws ProtocolException {
    int length = require(in, 1).readUnsignedByte();
    String domain = require(in, length).readCharSequence(length, US_ASCII).toString();
    if (!Names.isDomain(domain)) {
      throw new ProtocolException("it sent a malformed domain name");
    }
    return domain;
  }

  static int readCopies(ByteBuf in, int max) throws ProtocolException {
    int copies = require(in, 1).readUnsignedByte();
    if (copies < 1 || copies > max) {
      throw new ProtocolException("it asked for " + copies + " copies of a frame");
    }
    return copies;
  }

  static long readLong(ByteBuf in) throws ProtocolException {
    return require(in, Long.BYTES).readLong();
  }

  /** Each claim's first key, end key and term. */
  static void writeClaims(ByteBuf out, List<? extends Claims.Claim<?>> claims) {
    for (Claims.Claim<?> claim : claims) {
      out.writeLong(claim.senders().from()).writeLong(claim.senders().to()).writeLong(claim.term());
    }
  }

  /** They are the rest of the message. */
  static <T> List<Claims.Claim<T>> readClaims(ByteBuf in, T holder) throws ProtocolException {
    List<Claims.Claim<T>> claims = new ArrayList<>();
    while (in.isReadable()) {
      claims.add(new Claims.Claim<>(holder, new Senders(readLong(in), readLong(in)), readLong(in)));
    }
    return claims;
  }

  /** The carried frame is always the rest of the message. */
  static byte[] readFrame(ByteBuf in) throws ProtocolException {
    if (in.readableBytes() > RelayPort.MAX_FRAME_BYTES) {
      throw new ProtocolException("it sent a frame of " + in.readableBytes() + " bytes");
    }
    byte[] frame = new byte[in.readableBytes()];
    in.readBytes(frame);
    return frame;
  }

  static ProtocolException unexpected(int kind) {
    return new ProtocolException("it sent a message of kind " + kind);
  }

  private static ByteBuf require(ByteBuf in, int bytes) throws ProtocolException {
    if (in.readableBytes() < bytes) {
      throw new ProtocolException("it sent a truncated message");
    }
    return in;
  }
}
