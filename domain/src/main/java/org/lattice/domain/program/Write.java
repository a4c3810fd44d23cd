package org.lattice.domain.program;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.rewind.HeldVersions;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.platform.Loop;

/**
 * One write by a program: the only delta of a writer whose id comes from the caller's key. A repeat
 * is the same delta again, so it is applied at most once, through any node and for ever, and no
 * table of keys is needed.
 */
public final class Write {
  private static final int NAME_LENGTH = 24;

  private final DomainAccess domain;
  private final Loop loop;
  private final Caller caller;
  private final WriterId writer;

  /**
   * Who writes.
   *
   * @param key names the write among the account's others in the same conversation
   * @param waitMillis how long to wait for the host before answering that the write is held
   */
  public record Caller(String address, String token, String key, long waitMillis) {}

  public Write(DomainAccess domain, Loop loop, Caller caller) {
    this.domain = domain;
    this.loop = loop;
    this.caller = caller;
    this.writer = new WriterId(caller.address(), id("writer"));
  }

  /** The id for a message that this write adds. */
  public long messageId() {
    return id("message");
  }

  /** A name for a conversation that this write creates. */
  public String conversationName() {
    return derive("conversation").toString().substring(0, NAME_LENGTH);
  }

  /** Makes the caller owner of a new conversation, and then applies the operations. */
  public CompletableFuture<Outcome> create(String conversation, List<Op> ops) {
    List<Op> all = new ArrayList<>(ops);
    all.addFirst(new Op.SetParticipant(caller.address(), Role.OWNER));
    return checkReply(conversation, all).thenCompose(_ -> createChecked(conversation, all));
  }

  public CompletableFuture<Outcome> apply(String conversation, Change change) {
    return checkReply(conversation, change instanceof Change.Plain plain ? plain.ops() : List.of())
        .thenCompose(_ -> AwaitedVersion.of(domain, caller.address(), conversation, change.base()))
        .thenCompose(_ -> applyChecked(conversation, unlikeCreation(conversation, change)));
  }

  /** On version 0, making oneself owner is how a conversation on one's own domain is created. */
  private Change unlikeCreation(String conversation, Change change) {
    return change instanceof Change.Plain plain
            && plain.ops().getFirst().equals(new Op.SetParticipant(caller.address(), Role.OWNER))
            && Names.hostOf(conversation).equals(Names.domainOf(caller.address()))
        ? new Change.Plain(1, plain.ops())
        : change;
  }

  private CompletableFuture<Outcome> createChecked(String conversation, List<Op> all) {
    return withDocument(
        conversation,
        (services, document) -> {
          if (document.version() > 0 && !isSaved(document)) {
            throw exists(conversation);
          }
          return submit(services, document, new Change.Plain(all))
              .thenApply(
                  outcome -> {
                    if (outcome instanceof Outcome.Refused refused
                        && refused.code().equals(Refusal.EXISTS)) {
                      throw exists(conversation);
                    }
                    return outcome;
                  });
        });
  }

  private CompletableFuture<Outcome> applyChecked(String conversation, Change change) {
    return withDocument(
        conversation,
        (services, document) -> {
          if (Reads.admits(services, document, caller.address())) {
            return submit(services, document, change);
          }
          if (!isRepeat(services, document)) {
            throw DeniedException.notFound(conversation);
          }
          // One who has left still gets the first answer, but cannot probe the text with edits.
          return completedFuture(change)
              .thenCompose(_ -> submit(services, document, change))
              .exceptionally(
                  failure -> {
                    throw failure.getCause() instanceof UnavailableException unavailable
                        ? unavailable
                        : DeniedException.notFound(conversation);
                  });
        });
  }

  /** Fails if the operations would bring an outsider into a private reply. */
  private CompletableFuture<?> checkReply(String conversation, List<Op> ops) {
    if (!ReplyCheck.mayApply(ops)) {
      return completedFuture(true);
    }
    return withDocument(
        conversation,
        (services, document) -> {
          boolean writes =
              document.version() == 0 || Reads.admits(services, document, caller.address());
          ReplyCheck check =
              writes && !isRepeat(services, document) ? ReplyCheck.of(document, ops) : null;
          return check == null
              ? completedFuture(true)
              : Reads.startAsAnyone(
                  domain,
                  check.parent(),
                  parent -> {
                    check.run(parent, Reads.admits(services, parent, caller.address()));
                    return completedFuture(true);
                  });
        });
  }

  private boolean isRepeat(Services services, Conversation document) {
    ConversationCopy copy = services.ledger().conversation(document.id());
    return isSaved(document)
        || copy.outbox().lastNumber(writer) > 0
        || services.ledger().refusals().of(copy, writer) != null;
  }

  private <T> CompletableFuture<T> withDocument(
      String conversation, BiFunction<Services, Conversation, CompletableFuture<T>> write) {
    return domain.call(
        services ->
            Reads.startAsAnyone(domain, conversation, document -> write.apply(services, document)));
  }

  private CompletableFuture<Outcome> submit(
      Services services, Conversation document, Change change) {
    Reads.checkVersion(change.base(), document);
    List<Op> ops;
    try {
      ops = change.ops(document);
    } catch (Refusal refusal) {
      throw new DeniedException(refusal.code(), refusal.getMessage());
    }
    ByteString baseHash = HeldVersions.hashAt(services.ledger(), document.id(), change.base());
    Delta delta = Delta.of(writer, 1, change.base(), baseHash, ByteString.EMPTY, ops);
    return new Submission(loop, caller.waitMillis())
        .submit(domain, caller.token(), document.id(), delta);
  }

  private static DeniedException exists(String conversation) {
    return new DeniedException(Refusal.EXISTS, conversation + " exists already.");
  }

  private boolean isSaved(Conversation document) {
    return document.lastNumber(writer) > 0;
  }

  private long id(String purpose) {
    return Math.max(1, derive(purpose).asLong() & Limits.MAX_INTEGER);
  }

  /** Part of the API's contract: if this changed, a repeat across an upgrade would apply twice. */
  private HashCode derive(String purpose) {
    return Hashing.sha256()
        .hashString(
            String.join("\0", "lattice-write-1", purpose, caller.address(), caller.key()), UTF_8);
  }
}
