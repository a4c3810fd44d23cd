package org.lattice.domain.program;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.HistoryChoice;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.Span;
import org.lattice.document.WriterId;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.inbox.Dismissals;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.proto.LedgerProto.Denial;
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
  private final BlindOutsider outsider;

  /**
   * Who writes.
   *
   * @param key names the write among the account's others in the same conversation
   * @param waitMillis how long to wait for the host before answering that the write is held
   * @param repeatable whether the caller knows the key
   */
  public record Caller(
      String address, String token, String key, long waitMillis, boolean repeatable) {
    public Caller(String address, String token, String key, long waitMillis) {
      this(address, token, key, waitMillis, true);
    }
  }

  public record Posted(long message, Outcome outcome) {}

  private enum KeyUse {
    NONE,
    HELD_OR_REFUSED,
    SAVED
  }

  /** An answer that no later history can change. */
  private static final class Settled extends RuntimeException {
    Settled(RuntimeException answer) {
      super(null, answer, false, false);
    }
  }

  public Write(DomainAccess domain, Loop loop, Caller caller) {
    this.domain = domain;
    this.loop = loop;
    this.caller = caller;
    this.writer = new WriterId(caller.address(), id("writer"));
    this.outsider = new BlindOutsider(writer);
  }

  /** The id for a message that this write adds. */
  public long messageId() {
    return id("message");
  }

  WriterId writer() {
    return writer;
  }

  /** 0 unless it is saved. */
  long savedAt(Conversation document) {
    return isSaved(document) ? document.lastVersion(writer) : 0;
  }

  /** Whether an earlier try has used the key there. */
  public CompletableFuture<Boolean> isKeyTaken(String conversation) {
    return onceInvited(conversation, this::isRepeat);
  }

  /** A name for a conversation that this write creates. A repeat's is the same after a restore. */
  public String conversationName() {
    Services services = domain.services();
    return derive("conversation").toString().substring(0, NAME_LENGTH)
        + (caller.repeatable() || services == null ? "" : Epochs.nameSuffix(services.ledger()));
  }

  /** Makes the caller owner of a new conversation, and then applies the operations. */
  public CompletableFuture<Outcome> create(String conversation, List<Op> ops) {
    List<Op> all = new ArrayList<>(ops);
    all.addFirst(new Op.SetParticipant(caller.address(), Role.OWNER));
    Change change = new Change.Plain(all);
    return decide(
        conversation,
        change,
        () -> checkReply(conversation, all).thenCompose(_ -> createChecked(conversation, change)));
  }

  public CompletableFuture<Outcome> apply(String conversation, Change change) {
    return new Reads(domain, caller.address())
        .unlessTooLarge(
            conversation,
            applyToDocument(conversation, change),
            (_, copy) -> !copy.hosted() && isLeaving(change),
            services -> new BlindDeparture(services, caller, writer, conversation).start())
        .thenApply(outcome -> unlessMaybeSaved(conversation, outcome));
  }

  /** It is delivered all the same. But what a restore lost may hold its first try. */
  private Outcome unlessMaybeSaved(String conversation, Outcome outcome) {
    Services services = domain.services();
    if (outcome instanceof Outcome.Held
        && caller.repeatable()
        && services != null
        && services.copies().awaitsFirstCatchUp(Names.hostOf(conversation))) {
      throw Submission.unanswered();
    }
    return outcome;
  }

  private boolean isLeaving(Change change) {
    return new Change.Plain(List.of(new Op.RemoveParticipant(caller.address()))).equals(change);
  }

  private CompletableFuture<Outcome> applyToDocument(String conversation, Change change) {
    Change asked = unlikeCreation(conversation, change);
    long waitUntilNanos = loop.nanos() + caller.waitMillis() * MILLI;
    return decide(
            conversation,
            asked,
            () ->
                new Absence(domain, caller.address(), conversation)
                    .confirm(Absence::isReason, () -> applyChecked(conversation, asked, null)))
        .thenCompose(
            outcome ->
                isLeaving(asked)
                    ? new DismissalOutcome(
                            new Reads(domain, caller.address()), loop, writer, waitUntilNanos)
                        .after(conversation, outcome)
                    : completedFuture(outcome));
  }

  /**
   * Adds a message. A successor may have a copy of the one that this key added to its origin, so
   * there it gets another id than {@link #messageId}.
   */
  public CompletableFuture<Posted> post(String conversation, long parent, List<Span> spans) {
    return onceInvited(conversation, (_, document) -> messageIds(document))
        .thenCompose(ids -> post(conversation, parent, spans, ids));
  }

  /** Reads the document, once any invitation that is on its way has come. */
  private <T> CompletableFuture<T> onceInvited(
      String conversation, BiFunction<Services, Conversation, T> reader) {
    Predicate<Throwable> isOutside =
        cause -> DeniedException.hasCode(cause, DeniedException.NOT_FOUND);
    return new Absence(domain, caller.address(), conversation)
        .confirm(
            isOutside,
            () ->
                withDocument(
                    conversation,
                    (services, document) -> {
                      if (!isRepeat(services, document)
                          && !Reads.admits(services, document, caller.address())) {
                        throw DeniedException.notFound(conversation);
                      }
                      return completedFuture(reader.apply(services, document));
                    }))
        .exceptionallyCompose(
            failure ->
                isOutside.test(Absence.cause(failure))
                    ? withDocument(conversation, reader.andThen(CompletableFuture::completedFuture))
                    : failedFuture(failure));
  }

  private CompletableFuture<Posted> post(
      String conversation, long parent, List<Span> spans, List<Long> ids) {
    return apply(conversation, new Change.Plain(Change.post(ids.getFirst(), parent, spans)))
        .thenApply(outcome -> new Posted(ids.getFirst(), outcome))
        .exceptionallyCompose(
            failure ->
                ids.size() > 1
                        && DeniedException.hasCode(
                            Absence.cause(failure), DeniedException.KEY_REUSED)
                    ? post(conversation, parent, spans, List.of(ids.getLast()))
                    : failedFuture(failure));
  }

  /** That of a new write, and then the one that its first try may have had instead. */
  private List<Long> messageIds(Conversation document) {
    long apart = id("message in " + document.id());
    if (isSaved(document)) {
      return List.of(document.message(apart) == null ? messageId() : apart);
    }
    return document.attributes().containsKey(Successor.ORIGIN)
        ? List.of(apart, messageId())
        : List.of(messageId(), apart);
  }

  /**
   * For a call about a conversation that writes elsewhere. Its denial is its key's answer for good,
   * unless it only lacks room.
   */
  CompletableFuture<Outcome> keepingDenial(
      String conversation, Change request, Supplier<CompletableFuture<Outcome>> attempt) {
    Supplier<CompletableFuture<Outcome>> unlessDenied =
        () ->
            withDocument(
                    conversation,
                    (services, document) -> {
                      checkDenial(services, document, request);
                      return completedFuture(true);
                    })
                .thenCompose(_ -> attempt.get())
                .exceptionallyCompose(
                    failure ->
                        failedFuture(
                            Absence.cause(failure) instanceof DeniedException denied
                                    && denied.code().equals(DeniedException.OVER_QUOTA)
                                ? new Settled(denied)
                                : failure));
    return decide(conversation, request, unlessDenied);
  }

  private Change unlikeCreation(String conversation, Change change) {
    return change instanceof Change.Plain plain && isCreation(conversation, plain)
        ? new Change.Plain(1, plain.ops())
        : change;
  }

  /** On version 0, making oneself owner is how a conversation on one's own domain is created. */
  private boolean isCreation(String conversation, Change change) {
    return change instanceof Change.Plain plain
        && plain.base() == 0
        && plain.ops().getFirst().equals(new Op.SetParticipant(caller.address(), Role.OWNER))
        && Names.hostOf(conversation).equals(Names.domainOf(caller.address()));
  }

  /** Makes sure that no other try is applied, if this one is denied. */
  private CompletableFuture<Outcome> decide(
      String conversation, Change change, Supplier<CompletableFuture<Outcome>> attempt) {
    return attempt
        .get()
        .exceptionallyCompose(
            failure -> {
              Throwable cause = Absence.cause(failure);
              return caller.repeatable() && Denials.isDenial(cause)
                  ? isSavedButBarred(conversation)
                      .thenCompose(
                          saved -> saved ? failedFuture(cause) : deny(conversation, change, cause))
                  : failedFuture(cause);
            })
        .exceptionallyCompose(
            failure -> {
              Throwable cause = Absence.cause(failure);
              return failedFuture(
                  cause instanceof Settled ? requireNonNull(cause.getCause()) : cause);
            });
  }

  /** A restore may have lost the account since. Its first answer then awaits a new invitation. */
  private CompletableFuture<Boolean> isSavedButBarred(String conversation) {
    return domain.call(
        services -> {
          Ledger ledger = services.ledger();
          return Access.mayBeLost(ledger, ledger.conversation(conversation), caller.address())
              ? new Inspector(domain).read(conversation, this::isSaved)
              : completedFuture(false);
        });
  }

  private CompletableFuture<Outcome> deny(String conversation, Change change, Throwable cause) {
    return withDocument(
        conversation,
        (services, document) -> {
          ConversationCopy copy = services.ledger().conversation(conversation);
          if (copy.isErased()) {
            return failedFuture(
                cause); // No try can be applied, and a digest could give its text away.
          }
          if (!Absence.isReason(cause) && services.copies().mayHaveLost(copy)) {
            throw Submission.unanswered(); // What has yet to come back may hold the first try.
          }
          boolean stranger = !services.ledger().access().wasInvited(copy, caller.address());
          boolean blind = stranger || services.ledger().documents().isTooLarge(copy);
          long seen = blind ? copy.version() : document.version();
          CompletableFuture<Void> logged =
              isRepeat(services, document)
                  ? completedFuture(null)
                  : services
                      .leadership()
                      .request(Denials.command(copy, seen, writer, change, cause));
          return logged.thenApply(
              _ -> {
                checkDenial(services, document, change);
                throw Submission.unanswered(); // Another try got in first.
              });
        });
  }

  /** Gives the first answer again, if that was a denial. A try that was saved came before it. */
  private void checkDenial(Services services, Conversation document, Change change) {
    String conversation = document.id();
    ConversationCopy copy = services.ledger().conversation(conversation);
    Denial denial = isSaved(document) ? null : services.ledger().refusals().denial(copy, writer);
    if (denial != null && Denials.isOf(denial, change)) {
      throw new Settled(Denials.answer(denial));
    }
    if (denial != null) {
      boolean outside =
          denial.getRefusal().getCode().equals(DeniedException.NOT_FOUND)
              && !isCreation(conversation, change)
              && !services.ledger().access().lists(copy, caller.address());
      throw new Settled(outside ? DeniedException.notFound(conversation) : Submission.keyReused());
    }
  }

  private CompletableFuture<Outcome> createChecked(String conversation, Change change) {
    return withDocument(
        conversation,
        (services, document) -> {
          ConversationCopy copy = services.ledger().conversation(conversation);
          if (copy.version() > 0 && !isRepeat(services, document)) {
            throw exists(conversation);
          }
          checkDenial(services, document, change);
          return submit(services, document, change, creations(services, document, change))
              .thenApply(
                  outcome -> {
                    if (outcome instanceof Outcome.Refused refused
                        && refused.code().equals(Refusal.EXISTS)) {
                      throw new Settled(exists(conversation));
                    }
                    return outcome;
                  });
        });
  }

  /**
   * A creation says that the history is hidden, so that domains which come later know it. A node of
   * release 0.5.0 makes and recognises it only without that.
   */
  private List<Delta> creations(Services services, Conversation document, Change change) {
    List<Delta> all = new ArrayList<>(deltas(services, document, change));
    Delta plain = all.getFirst();
    List<Op> ops = new ArrayList<>(plain.ops());
    ops.add(1, HistoryChoice.HIDDEN.mark());
    try {
      Delta marked = Delta.of(writer, 1, 0, plain.baseHash(), ByteString.EMPTY, ops);
      all.add(services.ledger().format() >= Access.FORMAT_THAT_HIDES ? 0 : all.size(), marked);
    } catch (IllegalArgumentException _) {
      // A full delta has no room for it. Domains that are there already hide it all the same.
    }
    return all;
  }

  /**
   * A delta depends on the copy that it is made from. So if the key's first try turns up only
   * during the attempt, the request is held against that anew.
   */
  private CompletableFuture<Outcome> applyChecked(
      String conversation, Change change, @Nullable ReplyCheck passed) {
    return withDocument(
        conversation,
        (services, document) -> {
          KeyUse known = keyUse(services, document);
          return completedFuture(change)
              .thenCompose(_ -> applyTo(services, document, change, passed))
              .exceptionallyCompose(
                  failure ->
                      Absence.cause(failure) instanceof Settled
                              || DeniedException.hasCode(
                                  Absence.cause(failure), DeniedException.KEY_REUSED)
                          ? withDocument(
                              conversation,
                              (now, later) ->
                                  keyUse(now, later).compareTo(known) > 0
                                      ? applyChecked(conversation, change, passed)
                                      : failedFuture(failure))
                          : failedFuture(failure));
        });
  }

  private CompletableFuture<Outcome> applyTo(
      Services services, Conversation document, Change change, @Nullable ReplyCheck passed) {
    String conversation = document.id();
    if (services.ledger().conversation(conversation).isErased()) {
      throw DeniedException.notFound(
          conversation); // Its refusals stay, and would show that it was.
    }
    Outcome handedBack =
        isLeaving(change) ? DismissalOutcome.handedBack(services.ledger(), document, writer) : null;
    if (handedBack != null) {
      return completedFuture(handedBack);
    }
    checkDenial(services, document, change);
    boolean admitted = Reads.admits(services, document, caller.address());
    if (!isRepeat(services, document)) {
      if (!admitted) {
        throw DeniedException.notFound(conversation);
      }
      checkHistory(services.ledger(), document, change);
      // It must go by the very document from which the delta is made.
      ReplyCheck check =
          change instanceof Change.Plain plain && ReplyCheck.mayApply(plain.ops())
              ? ReplyCheck.of(
                  document,
                  RoleMarks.unmarked(services.ledger(), document, plain.ops(), caller.address()),
                  caller.address())
              : null;
      return check == null || check.equals(passed)
          ? submit(services, document, change, deltas(services, document, change))
          : check
              .confirm(domain, caller.address())
              .thenCompose(_ -> applyChecked(conversation, change, check));
    }
    if (!admitted) {
      return repeatFromOutside(services, document, change);
    }
    Outcome lost = new FirstTry(services.ledger(), document, writer).onLostBase(change.base());
    return lost != null
        ? completedFuture(lost)
        : submit(services, document, change, repeated(services, document, change));
  }

  /** An edit's answer tells how long the text was at its base. */
  private void checkHistory(Ledger ledger, Conversation document, Change change) {
    if (!(change instanceof Change.Plain plain)) {
      Reads.checkReadable(ledger, caller.address(), change.base(), document);
    } else if (HistoryChoice.in(plain.ops(), caller.address()) != null) {
      if (document.role(caller.address()) != Role.OWNER) {
        throw new DeniedException(
            Refusal.FORBIDDEN, "Only an owner may share or hide the history.");
      }
      if (ledger.format() < Access.FORMAT_THAT_HIDES) {
        throw new UnavailableException(
            "hiding a history needs this domain's upgrade to be finished");
      }
    }
  }

  /** The key's first request made a delta, so one that makes none is another request. */
  private List<Delta> repeated(Services services, Conversation document, Change change) {
    try {
      return deltas(services, document, change);
    } catch (DeniedException | NoSuchVersionException _) {
      // Another node may have made the first from versions that this one has yet to check.
      throw isSaved(document)
              || document.version() == services.ledger().conversation(document.id()).version()
          ? new Settled(Submission.keyReused())
          : Submission.unanswered();
    }
  }

  /**
   * One who has left gets the first answer to the very same write, and cannot probe with others.
   */
  private CompletableFuture<Outcome> repeatFromOutside(
      Services services, Conversation document, Change change) {
    ConversationCopy copy = services.ledger().conversation(document.id());
    Refusals refusals = services.ledger().refusals();
    Outcome unknown = change.base() > 0 ? refusalOfUnknownRequest(refusals, copy) : null;
    if (unknown != null) {
      return completedFuture(unknown);
    }
    Settled notFound = new Settled(DeniedException.notFound(document.id()));
    return completedFuture(change)
        .thenCompose(
            _ -> {
              List<Delta> deltas = deltas(services, document, change);
              Delta delta = deltas.getFirst();
              // A refusal covers any delta.
              if (change.base() > 0
                  && refusals.covering(copy, delta) != null
                  && deltas.stream()
                      .noneMatch(one -> one.link().equals(refusals.refusedLink(copy, one)))) {
                throw notFound;
              }
              return submit(services, document, change, deltas);
            })
        .exceptionally(
            failure -> {
              domain.requireCaller(); // A call that waited too long was not judged at all.
              throw Absence.cause(failure) instanceof UnavailableException unavailable
                  ? unavailable
                  : notFound;
            });
  }

  /**
   * Earlier releases did not always note which request they refused. Any then passes for it, which
   * shows nothing of the document.
   */
  private @Nullable Outcome refusalOfUnknownRequest(Refusals refusals, ConversationCopy copy) {
    List<Op> ops = List.of(new Op.RemoveParticipant(caller.address()));
    Delta any = Delta.of(writer, 1, copy.version(), copy.hash(), ByteString.EMPTY, ops);
    var refusal = refusals.covering(copy, any);
    return refusal != null
            && refusals.refusedLink(copy, any) == null
            && refusals.denial(copy, writer) == null
        ? new Outcome.Refused(refusal.getCode(), refusal.getReason())
        : null;
  }

  /** Fails if a creation would bring an outsider into a private reply. */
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
              writes && !isRepeat(services, document)
                  ? ReplyCheck.of(document, ops, caller.address())
                  : null;
          return check == null ? completedFuture(true) : check.confirm(domain, caller.address());
        });
  }

  private KeyUse keyUse(Services services, Conversation document) {
    if (isSaved(document)) {
      return KeyUse.SAVED;
    }
    return isRepeat(services, document) ? KeyUse.HELD_OR_REFUSED : KeyUse.NONE;
  }

  private boolean isRepeat(Services services, Conversation document) {
    ConversationCopy copy = services.ledger().conversation(document.id());
    return isSaved(document)
        || copy.outbox().lastNumber(writer) > 0
        || services.ledger().refusals().of(copy, writer) != null;
  }

  private <T> CompletableFuture<T> withDocument(
      String conversation, BiFunction<Services, Conversation, CompletableFuture<T>> write) {
    return outsider.start(new Reads(domain, caller.address()), conversation, write);
  }

  /** The delta of a new write, and then those that its first try may have made instead. */
  private List<Delta> deltas(Services services, Conversation document, Change change) {
    Reads.checkVersion(change.base(), document);
    List<Op> ops;
    List<Op> anchored;
    try {
      ops = change.ops(document);
      Change better = change.anchored(document);
      anchored =
          better.equals(change)
              ? new Dismissals(services.ledger(), document).complete(writer, ops)
              : better.ops(document);
    } catch (Refusal refusal) {
      throw new DeniedException(refusal.code(), refusal.getMessage());
    }
    ByteString baseHash = new FirstTry(services.ledger(), document, writer).baseHash(change.base());
    Delta plain = Delta.of(writer, 1, change.base(), baseHash, ByteString.EMPTY, ops);
    List<Op> marked = RoleMarks.on(anchored, caller.address());
    if (marked.equals(ops)) {
      return List.of(plain);
    }
    boolean isDue =
        RoleMarks.isDue(services.ledger(), document, anchored.getFirst(), caller.address());
    try {
      return Stream.of(isDue ? marked : anchored, marked, anchored, ops)
          .distinct()
          .map(form -> Delta.of(writer, 1, change.base(), baseHash, ByteString.EMPTY, form))
          .toList();
    } catch (IllegalArgumentException _) {
      return List.of(plain); // Anchoring takes a few more bytes, which a full delta lacks.
    }
  }

  private CompletableFuture<Outcome> submit(
      Services services, Conversation document, Change change, List<Delta> deltas) {
    return submit(document.id(), deltas)
        .thenApply(
            outcome -> {
              if (!(outcome instanceof Outcome.Saved)) {
                checkDenial(services, document, change); // Another try's may have overtaken it.
              }
              return outcome;
            });
  }

  /** Once the key is known to be taken, another delta can only be recognised, never applied. */
  private CompletableFuture<Outcome> submit(String conversation, List<Delta> deltas) {
    return new Submission(loop, caller.waitMillis())
        .submit(domain, caller.token(), conversation, deltas.getFirst())
        .exceptionallyCompose(
            failure ->
                deltas.size() > 1
                        && DeniedException.hasCode(
                            Absence.cause(failure), DeniedException.KEY_REUSED)
                    ? submit(conversation, deltas.subList(1, deltas.size()))
                    : failedFuture(failure));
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
