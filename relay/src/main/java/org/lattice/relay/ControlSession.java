package org.lattice.relay;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import org.lattice.network.Connection;
import org.lattice.relay.fault.Counters;
import org.lattice.relay.proto.ControlReply;
import org.lattice.relay.proto.ControlRequest;

/** Answers a {@link RelayControl}. */
record ControlSession(Connection connection, FaultSwitch faults, Counters counters)
    implements Session {
  @Override
  public void receive(int kind, ByteBuf body) throws ProtocolException {
    if (kind != Wire.REQUEST) {
      throw Wire.unexpected(kind);
    }
    ControlRequest request;
    try {
      request = ControlRequest.parseFrom(Wire.readFrame(body));
    } catch (InvalidProtocolBufferException e) {
      throw new ProtocolException("it sent a malformed request");
    }
    ControlReply.Builder reply = ControlReply.newBuilder().setError(faults.apply(request));
    Wire.send(connection, Wire.REPLY, reply.setStats(counters.snapshot()).build().toByteArray());
  }
}
