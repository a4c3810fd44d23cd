package org.lattice.domain.link;

import org.jspecify.annotations.Nullable;
import org.lattice.platform.RelayPort;
import org.lattice.protocol.proto.FederationProto.Envelope;
import org.lattice.trust.Seals;

/** An envelope that the relay's thread encodes and seals, once for all its copies. */
final class Sealed implements RelayPort.Draft {
  private final Seals seals;
  private final String peer;
  private final Envelope envelope;
  private final int bytes;
  private byte @Nullable [] frame;

  Sealed(Seals seals, String peer, Envelope envelope) {
    this.seals = seals;
    this.peer = peer;
    this.envelope = envelope;
    this.bytes = Seals.OVERHEAD_BYTES + envelope.getSerializedSize();
  }

  @Override
  public int bytes() {
    return bytes;
  }

  @Override
  public byte @Nullable [] frame() {
    if (frame == null) {
      frame = seals.seal(peer, envelope.toByteString());
    }
    return frame;
  }
}
