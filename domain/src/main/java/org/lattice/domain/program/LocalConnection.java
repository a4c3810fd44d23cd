package org.lattice.domain.program;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Levels;
import org.lattice.domain.gateway.ClientInput;
import org.lattice.domain.gateway.ClientLink;
import org.lattice.platform.Loop;
import org.lattice.protocol.Protocols;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Hello;

/**
 * A client's connection without a socket. Programs go through one, so they get the same checks,
 * limits and answers as editors do, and lose it when their token is revoked.
 */
public final class LocalConnection implements ClientLink {

  private final Loop loop;
  private final Listener listener;
  private final ArrayDeque<ByteString> frames = new ArrayDeque<>();
  private long frameBytes;
  private @Nullable ClientInput input;

  /** Called in a turn of its own for each frame. The last that the server sends has a Goodbye. */
  public interface Listener {
    /** Takes a ServerFrame. */
    void receive(ByteString frame);

    /** The server holds back history while this is large, and gives up if it keeps growing. */
    long unreadBytes();

    /** {@link #receive} has thrown, and the connection has ended. */
    default void fail() {}
  }

  /** The loop must outlive the store, or the Goodbye that its replacement causes would be lost. */
  LocalConnection(Loop loop, Listener listener) {
    this.loop = loop;
    this.listener = listener;
  }

  void open(Function<ClientLink, ClientInput> door, String token) {
    input = door.apply(this);
    tell(
        ClientMessage.newBuilder()
            .setHello(
                Hello.newBuilder()
                    .setProtocol(Protocols.CLIENT)
                    .setToken(token)
                    .setLevel(Levels.NEWEST)));
  }

  void tell(ClientMessage.Builder message) {
    if (input != null) {
      input.receive(ClientFrame.newBuilder().addMessages(message).build().toByteString());
    }
  }

  /** The listener hears nothing more. */
  void hangUp() {
    if (input != null) {
      input.closed();
      input = null;
    }
  }

  @Override
  public void send(ByteString frame) {
    frames.add(frame);
    frameBytes += frame.size();
    loop.execute(this::deliver);
  }

  @Override
  public void close() {
    // The Goodbye that came before it ends the call.
  }

  @Override
  public long queuedBytes() {
    return frameBytes + listener.unreadBytes();
  }

  @Override
  public boolean isProgram() {
    return true;
  }

  private void deliver() {
    ByteString frame = frames.remove();
    frameBytes -= frame.size();
    if (input != null && !loop.attempt(() -> listener.receive(frame))) {
      hangUp();
      listener.fail();
    }
  }
}
