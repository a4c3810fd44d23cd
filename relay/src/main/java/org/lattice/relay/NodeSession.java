package org.lattice.relay;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.List;
import org.lattice.network.Connection;
import org.lattice.platform.Senders;
import org.lattice.relay.fault.Parcel;
import org.lattice.relay.fault.Uplink;

/** Serves one node of one of the shard's domains. */
final class NodeSession implements Session, Mailboxes.Claimant {
  private final Connection connection;
  private final String domain;
  private final Uplink uplink;
  private final Mailboxes mailboxes;
  private final Runnable claimsChanged;

  NodeSession(
      Connection connection,
      String domain,
      Uplink uplink,
      Mailboxes mailboxes,
      Runnable claimsChanged) {
    this.claimsChanged = claimsChanged;
    this.connection = connection;
    this.domain = domain;
    this.uplink = uplink;
    this.mailboxes = mailboxes;
  }

  @Override
  public void receive(int kind, ByteBuf body) throws ProtocolException {
    switch (kind) {
      case Wire.SEND -> {
        int copies = Wire.readCopies(body, Wire.MAX_SENT_COPIES);
        Parcel parcel = new Parcel(domain, Wire.readName(body), Wire.readFrame(body));
        for (int copy = 0; copy < copies; copy++) {
          uplink.send(parcel);
        }
      }
      case Wire.CLAIM -> claim(List.of(new Claims.Claim<>(this, Senders.ALL, Wire.readLong(body))));
      case Wire.CLAIM_SOME -> {
        if (body.readableBytes() > Wire.MAX_CLAIMS * Wire.CLAIM_BYTES) {
          throw new ProtocolException("it made over " + Wire.MAX_CLAIMS + " claims");
        }
        claim(Wire.readClaims(body, this));
      }
      case Wire.RELEASE -> {
        claim(List.of());
        if (body.isReadable()) {
          Wire.send(connection, Wire.DIVIDES, new byte[0]);
        }
      }
      default -> throw Wire.unexpected(kind);
    }
  }

  private void claim(List<Claims.Claim<NodeSession>> claims) {
    mailboxes.release(domain, this);
    claims.forEach(claim -> mailboxes.claim(domain, this, claim.senders(), claim.term()));
    claimsChanged.run();
  }

  @Override
  public void closed() {
    claim(List.of());
  }

  @Override
  public boolean take(Parcel parcel) {
    ByteBuf out = connection.startFrame(1 + Wire.nameBytes(parcel.from()) + parcel.frame().length);
    if (out == null) {
      return false;
    }
    Wire.writeName(out.writeByte(Wire.DELIVER), parcel.from());
    out.writeBytes(parcel.frame());
    return true;
  }
}
