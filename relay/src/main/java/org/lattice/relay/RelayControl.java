package org.lattice.relay;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.lattice.network.Addresses;
import org.lattice.network.Connection;
import org.lattice.network.Dialer;
import org.lattice.network.Endpoint;
import org.lattice.network.NettyLoop;
import org.lattice.network.Security;
import org.lattice.relay.fault.Impairment;
import org.lattice.relay.proto.ControlReply;
import org.lattice.relay.proto.ControlRequest;
import org.lattice.relay.proto.Heal;
import org.lattice.relay.proto.LinkDown;
import org.lattice.relay.proto.RelayStats;
import org.lattice.trust.pki.Subject;

/**
 * Injects faults into one shard and reads its counters. Every shard must be given the same faults.
 * A call returns once it has taken effect, and waits for a shard that is starting or restarting.
 */
public final class RelayControl implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 30;

  private record Call(ControlRequest request, CompletableFuture<ControlReply> reply) {}

  private final InetSocketAddress shard;

  private final NettyLoop loop = new NettyLoop("relay-control", this::fail);
  private final Dialer dialer;
  private @Nullable Call call;

  /** With TLS, {@code security} must hold the relay's own certificate. */
  public RelayControl(InetSocketAddress shard, Security security) {
    this.shard = shard;

    dialer =
        new Endpoint(loop, security, Wire.PROTOCOL, Wire.CONTROL_GREETING)
            .dial(shard, new Events());
  }

  public void impair(Impairment impairment) throws IOException {
    ask(ControlRequest.newBuilder().setImpair(impairment.encode()));
  }

  /** Ends delay, loss and limits. Links that are down stay down. */
  public void unimpair() throws IOException {
    impair(Impairment.NONE);
  }

  public void linkDown(Collection<String> domains, boolean hold) throws IOException {
    ask(
        ControlRequest.newBuilder()
            .setLinkDown(LinkDown.newBuilder().addAllDomains(domains).setHold(hold)));
  }

  public void heal(Collection<String> domains) throws IOException {
    ask(ControlRequest.newBuilder().setHeal(Heal.newBuilder().addAllDomains(domains)));
  }

  public RelayStats stats() throws IOException {
    return ask(ControlRequest.newBuilder()).getStats();
  }

  @Override
  public void close() {
    loop.close();
  }

  private synchronized ControlReply ask(ControlRequest.Builder request) throws IOException {
    Call next = new Call(request.build(), new CompletableFuture<>());
    loop.execute(() -> begin(next));
    String who = "the relay shard at " + Addresses.format(shard);
    try {
      ControlReply reply = next.reply().get(TIMEOUT_SECONDS, SECONDS);
      if (!reply.getError().isEmpty()) {
        throw new IOException(who + " refused: " + reply.getError());
      }
      return reply;
    } catch (TimeoutException e) {
      throw new IOException(who + " did not answer: " + loop.call(this::abandon), e);
    } catch (ExecutionException e) {
      throw new IOException("could not ask " + who, e);
    } catch (InterruptedException e) {
      loop.execute(this::abandon);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while asking " + who);
    }
  }

  private void begin(Call next) {
    call = next;
    Connection connection = dialer.connection();
    if (connection != null) {
      Wire.send(connection, Wire.REQUEST, next.request().toByteArray());
    }
  }

  /** Hangs up, so that a late answer is not taken for the next call's, and says what was wrong. */
  private String abandon() {
    call = null;
    Connection connection = dialer.connection();
    if (connection == null) {
      return String.valueOf(dialer.problem());
    }
    connection.close("a call was abandoned");
    return "it is connected but silent";
  }

  private void fail(Throwable cause) {
    if (call != null) {
      call.reply().completeExceptionally(cause);
    }
  }

  private final class Events implements Connection.Listener {
    @Override
    public void opened(Connection connection, String greeting) throws ProtocolException {
      connection.requirePeer(Subject.Role.RELAY);
      if (call != null) {
        // Every request can safely be repeated.
        Wire.send(connection, Wire.REQUEST, call.request().toByteArray());
      }
    }

    @Override
    public void received(Connection connection, ByteBuf message) throws ProtocolException {
      int kind = message.readUnsignedByte();
      if (kind != Wire.REPLY || call == null) {
        throw Wire.unexpected(kind);
      }
      try {
        call.reply().complete(ControlReply.parseFrom(Wire.readFrame(message)));
        call = null;
      } catch (InvalidProtocolBufferException e) {
        throw new ProtocolException("it sent a malformed reply");
      }
    }

    @Override
    public void closed(Connection connection) {}
  }
}
