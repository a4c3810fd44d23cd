package org.lattice.relay;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.network.Addresses;
import org.lattice.network.Connection;
import org.lattice.network.Dialer;
import org.lattice.network.Endpoint;
import org.lattice.network.NettyLoop;
import org.lattice.network.Security;
import org.lattice.platform.RelayPort;
import org.lattice.platform.Senders;
import org.lattice.trust.pki.Subject;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's connection to its domain's shard. It dials by itself, and drops frames while it has no
 * connection. Its methods but {@link #problem} and {@link #isConnected} are called on the loop.
 */
public final class RelayClient implements RelayPort {
  private static final Logger log = LoggerFactory.getLogger(RelayClient.class);

  /** A relay of 0.3.0 answers nothing. If it did not hear us, the connection has ended by now. */
  private static final long SURELY_HEARD_NANOS = SECONDS.toNanos(20);

  /** Our domain, and the address of its shard. */
  public record Target(String domain, InetSocketAddress shard) {}

  private final NettyLoop loop;

  private final String address;
  private final Dialer dialer;
  private final Runnable writeLatest = this::writeLatest;
  private final Claims<Receiver> claims = new Claims<>();
  private @Nullable Connection connection;
  private volatile boolean divides;
  private volatile boolean claimsSome;

  /** A connection has ended, and the relay has not been seen to hear us since. It greets anyhow. */
  private volatile boolean unheard;

  // The latest frame waits, at most until the end of the turn, in case it is sent again.
  private byte @Nullable [] latest;
  private String latestDomain = "";
  private int copies;

  public RelayClient(NettyLoop loop, Security security, Target target) {
    this.loop = loop;
    this.address = Addresses.format(target.shard());
    String greeting = Wire.NODE_GREETING + target.domain();
    dialer =
        new Endpoint(loop, security, Wire.PROTOCOL, greeting).dial(target.shard(), new Events());
  }

  /** A client for each of some independent relays. */
  public static List<RelayClient> dial(
      NettyLoop loop, Security security, String domain, List<InetSocketAddress> shards) {
    return shards.stream()
        .map(shard -> new RelayClient(loop, security, new Target(domain, shard)))
        .toList();
  }

  /** As {@code host:port}. */
  public String address() {
    return address;
  }

  /** Why the relay brings no frames, or null if it does. */
  public @Nullable String problem() {
    String problem = dialer.problem();
    if (problem == null && unheard) {
      return "it has sent nothing but its greeting, so it may not hear this node";
    }
    return problem == null && claimsSome && !divides
        ? "it cannot divide this domain's frames among its shards; upgrade it to 0.4.0 or later"
        : problem;
  }

  @Override
  public boolean isConnected() {
    return dialer.problem() == null && !unheard;
  }

  @Override
  public boolean divides() {
    return divides;
  }

  @Override
  public void send(String domain, byte[] frame) {
    if (domain.equals(latestDomain)
        && Arrays.equals(frame, latest)
        && copies < Wire.MAX_SENT_COPIES) {
      copies++;
      return;
    }
    if (frame.length > MAX_FRAME_BYTES || !Names.isDomain(domain)) {
      log.error("Dropped a frame of {} bytes: too long, or not for a domain", frame.length);
      return;
    }
    if (latest == null) {
      loop.atEndOfTurn(writeLatest);
    }
    writeLatest();
    latest = frame;
    latestDomain = domain;
    copies = 1;
  }

  @Override
  public void claim(Senders senders, long term, Receiver receiver) {
    claims.release(receiver::equals);
    claims.add(receiver, senders, term);
    sendClaims();
  }

  @Override
  public void release(Receiver receiver) {
    claims.release(receiver::equals);
    sendClaims();
  }

  private void sendClaims() {
    List<Claims.Claim<Receiver>> all = claims.all();
    claimsSome = all.stream().anyMatch(claim -> !claim.senders().equals(Senders.ALL));
    if (claimsSome && divides) {
      ByteBuf out = startUrgent(1 + Wire.CLAIM_BYTES * all.size());
      if (out != null) {
        Wire.writeClaims(out.writeByte(Wire.CLAIM_SOME), all);
      }
    } else if (claimsSome || all.isEmpty()) {
      ByteBuf out = startUrgent(1);
      if (out != null) {
        out.writeByte(Wire.RELEASE);
      }
    } else {
      ByteBuf out = startUrgent(1 + Long.BYTES);
      if (out != null) {
        out.writeByte(Wire.CLAIM).writeLong(all.getLast().term());
      }
    }
  }

  /** A claim or release must not be lost. A new connection starts from the right state. */
  private @Nullable ByteBuf startUrgent(int bytes) {
    if (connection == null) {
      return null;
    }
    ByteBuf out = connection.startFrame(bytes);
    if (out == null) {
      connection.close("the relay is not keeping up");
    }
    return out;
  }

  private void writeLatest() {
    byte[] frame = latest;
    latest = null;
    if (frame == null || connection == null) {
      return;
    }
    ByteBuf out = connection.startFrame(2 + Wire.nameBytes(latestDomain) + frame.length);
    if (out != null) {
      Wire.writeName(out.writeByte(Wire.SEND).writeByte(copies), latestDomain);
      out.writeBytes(frame);
    }
  }

  private final class Events implements Connection.Listener {
    @Override
    public void opened(Connection opened, String greeting) throws ProtocolException {
      opened.requirePeer(Subject.Role.RELAY);
      if (!greeting.startsWith(Wire.SHARD_GREETING)) {
        throw new ProtocolException("it is not a relay shard");
      }
      connection = opened;
      loop.schedule(
          SURELY_HEARD_NANOS,
          () -> {
            if (opened.equals(connection)) {
              unheard = false;
            }
          });
      // A relay of 0.3.0 ignores the extra byte, and would hang up on a new kind of message.
      Wire.send(opened, Wire.RELEASE, new byte[1]);
      sendClaims();
      List.copyOf(claims.all()).forEach(claim -> loop.guard(claim.holder()::reconnected));
    }

    @Override
    public void received(Connection from, ByteBuf message) throws ProtocolException {
      int kind = message.readUnsignedByte();
      unheard = kind == Wire.REFUSE;
      switch (kind) {
        case Wire.DELIVER -> {
          String sender = Wire.readName(message);
          Receiver receiver = claims.winner(sender);
          if (receiver != null) {
            receiver.receive(sender, Wire.readFrame(message)).run();
          }
        }
        case Wire.DIVIDES -> {
          divides = true;
          if (claimsSome) {
            sendClaims();
          }
        }
        case Wire.REFUSE ->
            from.close("refused: " + message.toString(US_ASCII).replaceAll("[^ -~]", "?"));
        default -> throw Wire.unexpected(kind);
      }
    }

    @Override
    public void closed(Connection closed) {
      connection = null;
      unheard = true;
      divides = false;
    }
  }
}
