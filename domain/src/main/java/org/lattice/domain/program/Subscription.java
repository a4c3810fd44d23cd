package org.lattice.domain.program;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.lattice.document.Conversation;
import org.lattice.domain.Domain;
import org.lattice.domain.Live;
import org.lattice.domain.UnavailableException;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Ledger;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Open;

/** What an editor would be sent about one conversation or about its inbox, for a program. */
public final class Subscription {
  /** Resuming from this is answered with DIVERGED. */
  private static final ByteString NO_HISTORYS_HASH = ByteString.copyFrom(new byte[32]);

  private final Domain domain;
  private final String token;
  private final ClientMessage request;
  private final long firstAmbiguous;

  /** Who follows which conversation. */
  public record Follower(String address, String token, String conversation) {}

  private Subscription(Domain domain, String token, ClientMessage request, long firstAmbiguous) {
    this.domain = domain;
    this.token = token;
    this.request = request;
    this.firstAmbiguous = firstAmbiguous;
  }

  /** The versions after a given one of today's history, or else after the newest. */
  public static CompletableFuture<Subscription> after(
      Domain domain, Follower follower, OptionalLong after) {
    return open(
        domain,
        follower,
        after.orElse(0),
        (live, document) -> at(live, document, after.orElse(document.version())));
  }

  /** Goes on from an event of an earlier stream, or ends as diverged if that may have been lost. */
  public static CompletableFuture<Subscription> resume(
      Domain domain, Follower follower, EventId last) {
    return open(
        domain,
        follower,
        last.witness(),
        (live, document) ->
            isLost(live.ledger(), document, last)
                ? Open.newBuilder().setHash(NO_HISTORYS_HASH)
                : at(live, document, last.version()));
  }

  public static Subscription toInbox(Domain domain, String token) {
    ClientMessage request = ClientMessage.newBuilder().setWatchInbox(true).build();
    return new Subscription(domain, token, request, Long.MAX_VALUE);
  }

  /** The id of a version that came in an update, which ends at the witness with this hash. */
  public EventId idOf(long version, long witness, ByteString hash) {
    return version < firstAmbiguous ? EventId.of(version) : EventId.of(version, witness, hash);
  }

  /** The id of the version that the stream starts after. */
  public EventId startId() {
    Open open = request.getOpen();
    return idOf(open.getVersion(), open.getVersion(), open.getHash());
  }

  /** The listener gets the frames of the client protocol, heartbeats included. Returns its end. */
  public Runnable start(Loop loop, Line.Listener listener) {
    Line line = new Line(loop, listener);
    line.open(domain, token);
    line.tell(request.toBuilder());
    return line::hangUp;
  }

  private static CompletableFuture<Subscription> open(
      Domain domain,
      Follower follower,
      long version,
      BiFunction<Live, Conversation, Open.Builder> place) {
    String conversation = follower.conversation();
    return AwaitedVersion.of(domain, follower.address(), conversation, version)
        .thenCompose(
            _ ->
                domain.call(
                    live -> { // Before the document is loaded, so that a refusal costs nothing.
                      String refusal = live.views().refusal(follower.address(), conversation);
                      if (refusal != null) {
                        throw new UnavailableException(refusal);
                      }
                      return new Reads(domain, follower.address())
                          .document(
                              conversation,
                              document -> {
                                Open.Builder open =
                                    place.apply(live, document).setConversation(conversation);
                                Book book = live.ledger().library().get(conversation);
                                return new Subscription(
                                    domain,
                                    follower.token(),
                                    ClientMessage.newBuilder().setOpen(open).build(),
                                    live.ledger().library().restores().firstAmbiguous(book));
                              });
                    }));
  }

  private static Open.Builder at(Live live, Conversation document, long version) {
    Reads.checkVersion(version, document);
    return Open.newBuilder()
        .setVersion(version)
        .setHash(Reads.hashAt(live, document.id(), version));
  }

  private static boolean isLost(Ledger ledger, Conversation document, EventId last) {
    Book book = ledger.library().get(document.id());
    if (last.witness() > document.version() && ledger.library().restores().any()) {
      if (!book.hosted() || ledger.isRecovering()) {
        throw new UnavailableException("the server is catching up after a restore");
      }
      return true;
    }
    if (last.hash().isEmpty()) {
      return last.version() >= ledger.library().restores().firstAmbiguous(book);
    }
    return last.witness() > document.version()
        || !last.equals(
            EventId.of(
                last.version(), last.witness(), ledger.histories().hashAt(book, last.witness())));
  }
}
