package org.lattice.node.http;

import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.lattice.domain.passage.Tunnel;
import org.lattice.domain.proto.ForwardProto.Answering;
import org.lattice.platform.Loop;

/**
 * A body whose reader is at another node. It waits here, counted as if the reader were here too,
 * and crosses only as fast as that reader takes it.
 */
final class TunnelStream extends QueuedStream {

  private final Loop node;
  private final Tunnel tunnel;
  private final Consumer<ResponseStream> writer;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  private long roomBytes;

  /** What the tunnel has been given, and may have yet to send. */
  private long leavingBytes;

  private boolean owesLength;
  private boolean measuring;

  /** The tunnel is used on the {@code node}'s loop. */
  TunnelStream(Loop node, Tunnel tunnel, ConnectionMemory memory, Response.Streamed body) {
    super(Objects.requireNonNullElse(body.loop(), node), memory);
    this.node = node;
    this.tunnel = tunnel;
    this.writer = body.writer();
    memory.onShed(loop, this::shed);
  }

  /** On the node's loop, as are the next two. */
  void begin(boolean measure) {
    loop.execute(
        () -> {
          owesLength = measure;
          runWriter(() -> writer.accept(this));
        });
    taken(Forwarding.WINDOW_BYTES);
  }

  void taken(long bytes) {
    loop.execute(
        () -> {
          roomBytes += bytes;
          send();
        });
  }

  void readerGone() {
    loop.execute(this::abort);
  }

  @Override
  public boolean holdForLength() {
    measuring = owesLength;
    return measuring;
  }

  @Override
  public void setLength(long bytes) {
    owesLength = false;
    cross(Answering.newBuilder().setLength(bytes));
  }

  @Override
  public void whenClosed(Runnable task) {
    var _ = closed.thenRun(() -> loop.execute(task));
  }

  @Override
  public void abort() {
    super.abort();
    node.execute(tunnel::close);
    closed.complete(null);
  }

  @Override
  void send() {
    if (ended) {
      return;
    }
    if (owesLength && !measuring) {
      setLength(-1);
    }
    long before = leavingBytes;
    while (!isEmpty() && hasRoom()) {
      ByteBuffer piece = takePiece();
      roomBytes -= piece.remaining();
      leavingBytes += piece.remaining();
      cross(Answering.newBuilder().setPiece(UnsafeByteOperations.unsafeWrap(piece)));
    }
    long given = leavingBytes - before;
    if (given > 0) {
      node.execute(() -> tunnel.whenSent(() -> loop.execute(() -> left(given))));
    }
    count();
    if (isEmpty() && ending) {
      ended = true;
      cross(Answering.newBuilder().setEnd(true));
    } else if (hasRoom()) {
      askForMore();
    }
  }

  @Override
  long leavingBytes() {
    return leavingBytes;
  }

  private boolean hasRoom() {
    return roomBytes > 0 && leavingBytes < ConnectionMemory.PIECE_BYTES;
  }

  private void left(long bytes) {
    leavingBytes -= bytes;
    send();
  }

  private void cross(Answering.Builder item) {
    Answering built = item.build();
    node.execute(() -> tunnel.send(built));
  }
}
