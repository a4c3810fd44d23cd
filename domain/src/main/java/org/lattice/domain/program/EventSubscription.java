package org.lattice.domain.program;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.lattice.document.Blanks;
import org.lattice.document.Conversation;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.gateway.ClientInput;
import org.lattice.domain.gateway.ClientLink;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.ErasedHashes;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.rewind.HeldVersions;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** What an editor would be sent about one conversation or about its inbox, for a program. */
public final class EventSubscription {
  private static final ByteString DIVERGED =
      ServerFrame.newBuilder()
          .addMessages(
              ServerMessage.newBuilder()
                  .setClosed(Closed.newBuilder().setCause(Closed.Cause.DIVERGED)))
          .build()
          .toByteString();

  private final String token;
  private final ClientMessage request;
  private final long firstAmbiguous;

  /** Who follows which conversation. */
  public record Follower(String address, String token, String conversation) {}

  private EventSubscription(String token, ClientMessage request, long firstAmbiguous) {
    this.token = token;
    this.request = request;
    this.firstAmbiguous = firstAmbiguous;
  }

  /** The versions after a given one of today's history, or else after the newest. */
  public static CompletableFuture<EventSubscription> after(
      DomainAccess domain, Follower follower, OptionalLong after) {
    return open(
        domain,
        follower,
        (services, document) -> at(services, document, follower, after.orElse(document.version())));
  }

  /** Goes on from an event of an earlier stream, or ends as diverged if that may have been lost. */
  public static CompletableFuture<EventSubscription> resume(
      DomainAccess domain, Follower follower, EventId last) {
    return open(
            domain,
            follower,
            (services, document) -> {
              Reads.checkVersion(last.witness(), document);
              Reads.checkShown(services.ledger(), follower.address(), last.version(), document);
              return isLost(services.ledger(), document, last)
                  ? diverged()
                  : at(services, document, follower, last.version());
            })
        .exceptionallyCompose(
            failure ->
                Absence.cause(failure) instanceof NoSuchVersionException
                        && (!last.hash().isEmpty() || domain.logStatus().era() > 0)
                    ? open(domain, follower, (_, _) -> diverged())
                    : CompletableFuture.failedFuture(failure));
  }

  public static EventSubscription toInbox(String token) {
    ClientMessage request = ClientMessage.newBuilder().setWatchInbox(true).build();
    return new EventSubscription(token, request, Long.MAX_VALUE);
  }

  public boolean isOfInbox() {
    return request.hasWatchInbox();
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
  public Runnable start(
      Loop loop, Function<ClientLink, ClientInput> door, LocalConnection.Listener listener) {
    LocalConnection connection = new LocalConnection(loop, listener);
    connection.open(door, token);
    if (request.hasOpen() && request.getOpen().getHash().isEmpty()) {
      connection.send(DIVERGED);
    } else {
      connection.tell(request.toBuilder());
    }
    return connection::hangUp;
  }

  private static CompletableFuture<EventSubscription> open(
      DomainAccess domain,
      Follower follower,
      BiFunction<Services, Conversation, Open.Builder> place) {
    String conversation = follower.conversation();
    return domain.call(
        services -> { // Before the document is loaded, so that a refusal costs nothing.
          String refusal = services.views().refusal(follower.address(), conversation);
          if (refusal != null) {
            throw new UnavailableException(refusal);
          }
          Reads reads = new Reads(domain, follower.address());
          return reads
              .prepare(conversation)
              .thenCompose(
                  _ ->
                      reads.document(
                          conversation,
                          document -> {
                            Open.Builder open =
                                place.apply(services, document).setConversation(conversation);
                            ConversationCopy copy = services.ledger().conversation(conversation);
                            return new EventSubscription(
                                follower.token(),
                                ClientMessage.newBuilder().setOpen(open).build(),
                                services.ledger().cache().restores().firstAmbiguous(copy));
                          }));
        });
  }

  private static Open.Builder at(
      Services services, Conversation document, Follower follower, long version) {
    Reads.checkShown(services.ledger(), follower.address(), version, document);
    return Open.newBuilder()
        .setVersion(version)
        .setHash(HeldVersions.baseHash(services.ledger(), document, version));
  }

  /** It has no hash to resume from, and is never sent. */
  private static Open.Builder diverged() {
    return Open.newBuilder();
  }

  private static boolean isLost(Ledger ledger, Conversation document, EventId last) {
    ConversationCopy copy = ledger.conversation(document.id());
    if (last.hash().isEmpty()) {
      return last.version() >= ledger.cache().restores().firstAmbiguous(copy);
    }
    return !last.names(Blanks.UNKNOWN)
        && !ErasedHashes.isOurs(ledger, document, last.witness(), last::names);
  }
}
