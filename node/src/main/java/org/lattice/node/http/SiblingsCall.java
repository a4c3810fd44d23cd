package org.lattice.node.http;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.passage.Tunnel;
import org.lattice.domain.proto.ForwardProto.Answering;
import org.lattice.domain.proto.ForwardProto.Asking;
import org.lattice.network.Addresses;
import org.lattice.platform.Loop;

/** A call that another node has passed on, at the node that answers it. Used on the node's loop. */
final class SiblingsCall implements Request.Caller {
  private final Loop loop;
  private final Tunnel tunnel;
  private final Router router;
  private final Traffic traffic;
  private @Nullable TunnelStream stream;
  private volatile boolean hungUp;
  private volatile boolean turnedAway;
  private volatile boolean owesCaller;
  private volatile String uploader = "";
  private CompletableFuture<ByteString> piece = new CompletableFuture<>();

  SiblingsCall(Loop loop, Tunnel tunnel, Router router, Traffic traffic) {
    this.loop = loop;
    this.tunnel = tunnel;
    this.router = router;
    this.traffic = traffic;
  }

  void listen() {
    tunnel.listen(this::receive, this::ended);
  }

  @Override
  public boolean hasHungUp() {
    return hungUp;
  }

  @Override
  public boolean wasTurnedAway() {
    return turnedAway;
  }

  @Override
  public void markAsOperator() {
    // The node that has its connection has done so.
  }

  @Override
  public void chargeTo(String account) {
    uploader = account;
    if (owesCaller) {
      loop.execute(() -> tellCaller(account));
    }
  }

  private void tellCaller(String account) {
    if (owesCaller && !tunnel.hasEnded()) {
      owesCaller = false;
      tunnel.send(Answering.newBuilder().setCaller(account).build());
    }
  }

  private void receive(ByteString item) {
    if (!loop.attempt(() -> take(Stored.parse(Asking.parser(), item.toByteArray())))) {
      tunnel.fail();
    }
  }

  private void take(Asking item) {
    switch (item.getKindCase()) {
      case REQUEST -> {
        Request request = Request.of(item.getRequest(), this::nextPiece, this);
        owesCaller = item.getRequest().getAsksCaller();
        int mostWholeBytes = item.getRequest().getMostWholeBytes();
        var _ =
            router
                .answer(request)
                .exceptionally(HttpConnection::explain)
                .thenAccept(response -> respond(request, response, mostWholeBytes));
      }
      case PIECE -> piece.complete(item.getPiece());
      case ABANDONED -> hungUp = true;
      case READ_AND_MEASURE -> requireNonNull(stream).begin(item.getReadAndMeasure());
      case TAKEN_BYTES -> requireNonNull(stream).taken(item.getTakenBytes());
      case KIND_NOT_SET -> {}
    }
  }

  private void respond(Request request, Response response, int mostWholeBytes) {
    owesCaller = false;
    if (tunnel.hasEnded()) {
      return;
    }
    Answering.Head.Builder head = Answering.Head.newBuilder().setStatus(response.status);
    if (response.account != null) {
      head.setAccount(response.account);
    }
    var memory =
        new ConnectionMemory(
            traffic,
            Objects.requireNonNullElse(response.account, Addresses.network(request.source())));
    switch (response.body) {
      case Response.Whole whole when whole.bytes().length <= mostWholeBytes ->
          head.setWhole(UnsafeByteOperations.unsafeWrap(whole.bytes()));
      case Response.Whole whole -> {
        response.headers.setInt(HttpHeaderNames.CONTENT_LENGTH, whole.bytes().length);
        stream =
            new TunnelStream(
                loop, tunnel, memory, new Response.Streamed(loop, ResponseStream::end));
        stream.write(whole.bytes());
      }
      case Response.Streamed streamed -> stream = new TunnelStream(loop, tunnel, memory, streamed);
      case Response.Upgrade _ -> throw new IllegalStateException("every node takes sockets itself");
    }
    tunnel.send(
        Answering.newBuilder()
            .setResponse(head.addAllHeaders(HeaderLines.of(response.headers)))
            .build());
    if (head.hasWhole()) {
      memory.onShed(loop, _ -> tunnel.fail());
      memory.setOutput(head.getWhole().size());
      tunnel.whenSent(memory::close);
    }
  }

  private CompletableFuture<ByteString> nextPiece() {
    CompletableFuture<ByteString> next = new CompletableFuture<>();
    loop.execute(
        () -> {
          piece = next;
          if (tunnel.hasEnded()) {
            ended();
          } else {
            tunnel.send(Answering.newBuilder().setWantsPiece(true).setUploader(uploader).build());
          }
        });
    return next;
  }

  private void ended() {
    piece.completeExceptionally(HttpException.unavailable("The caller has gone."));
    turnedAway = true;
    hungUp = true;
    if (stream != null) {
      stream.readerGone();
    }
  }
}
