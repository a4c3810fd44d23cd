package org.lattice.domain.program;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.lattice.domain.Domain;
import org.lattice.domain.Live;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerFrame;

/** What an editor would be sent about one conversation or about its inbox, for a program. */
public final class Subscription {
  private final Domain domain;
  private final String token;
  private final ClientMessage.Builder request;

  /** Gets the frames of the client protocol, heartbeats included. */
  public interface Subscriber {
    void receive(ServerFrame frame);

    /** The server holds back history while this is large, and gives up if it keeps growing. */
    long unreadBytes();
  }

  private Subscription(Domain domain, String token, ClientMessage.Builder request) {
    this.domain = domain;
    this.token = token;
    this.request = request;
  }

  /** The versions after a given one, or else after the newest. */
  public static CompletableFuture<Subscription> toConversation(
      Domain domain, String address, String token, String conversation, OptionalLong after) {
    Function<Live, CompletableFuture<Subscription>> prepare =
        live ->
            new Reads(domain, address)
                .document(
                    conversation,
                    document -> {
                      long version = after.orElse(document.version());
                      Reads.checkVersion(version, document);
                      Open.Builder open =
                          Open.newBuilder()
                              .setConversation(conversation)
                              .setVersion(version)
                              .setHash(Reads.hashAt(live, conversation, version));
                      return new Subscription(
                          domain, token, ClientMessage.newBuilder().setOpen(open));
                    });
    return domain.call(prepare);
  }

  public static Subscription toInbox(Domain domain, String token) {
    return new Subscription(domain, token, ClientMessage.newBuilder().setWatchInbox(true));
  }

  /** Returns what ends it. */
  public Runnable start(Loop loop, Subscriber subscriber) {
    Line line = new Line(loop, subscriber::receive, subscriber::unreadBytes);
    line.open(domain, token);
    line.tell(request);
    return line::hangUp;
  }
}
