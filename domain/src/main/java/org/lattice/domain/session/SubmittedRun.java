package org.lattice.domain.session;

import static org.lattice.document.Refusal.BAD_SEQUENCE;
import static org.lattice.document.Refusal.notParticipant;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Excess;
import org.lattice.document.LevelWish;
import org.lattice.document.Levels;
import org.lattice.document.WriterId;
import org.lattice.domain.budget.Pool;
import org.lattice.domain.current.HostQuestion;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.DomainLevels;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Denial;
import org.lattice.domain.proto.LedgerProto.Hold;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.schedule.Nanos;
import org.lattice.domain.tracing.Tracing;
import org.lattice.platform.meter.Probe;
import org.lattice.platform.meter.Stage;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ClientProto.Deferred;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.Held;
import org.lattice.protocol.proto.ClientProto.Refused;
import org.lattice.protocol.proto.ClientProto.Saved;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.FederationProto.Refusal;

/**
 * A run of one writer's unanswered deltas from one connection.
 *
 * <p>Every answer is read from committed state: Held from the outbox, Saved from checked history,
 * Refused from the host's refusal. So a repeat gets the same answer from any node at any time, and
 * passing a delta to the leader needs no reply, only repeating until the state shows it.
 */
final class SubmittedRun {
  private static final int WINDOW_DELTAS = 1024;
  private static final int WINDOW_BYTES = 1 << 20;
  private static final long RESEND_NANOS = 500 * MILLI;
  private static final long LONGEST_RESEND_NANOS = 4 * SECOND;
  private static final long ORPHAN_NANOS = 3 * SECOND;
  private static final int DEFER_MILLIS = 1000;

  /** Holding a delta reads the history that this node has not checked yet. */
  private static final int MOST_UNCHECKED = 2048;

  private static final String NOT_HERE = "this server does not hold the conversation";
  private static final String TO_HELD = "submit_to_held";
  private static final String TO_SAVED = "submit_to_saved";

  final Session session;
  final WriterId writer;

  /** It began behind a delta that had been handed back, which may explain a gap before it. */
  boolean afterDeferral;

  private final SessionParts parts;
  private final Quotas quotas;
  private final View view;
  private final ConversationCopy copy;
  private final TreeMap<Long, Delta> pending = new TreeMap<>();

  /** The last number that is in the history or the outbox. */
  private long known;

  private long sent;
  private long held;
  private long progressNanos;
  private int resends;

  /** The first pending delta is not at or before this version. */
  private long searched;

  /** The delta whose wait is being measured, and when that began. */
  private long timed;

  private long timedNanos;

  /** The last delta whose text must be kept before the refusal is passed on, or 0. */
  private long refusedThrough;

  /** Null until it invites someone. */
  private Strangers.@Nullable Check invitations;

  /** Null until the host is asked. */
  private @Nullable HostQuestion question;

  /** What it takes while its author has never been invited, and so holds no document. */
  private Pool.@Nullable Claim asStranger;

  /** Whether this node is known to have applied all that was committed before the run began. */
  private boolean synced;

  private boolean searching;
  private boolean closed;

  SubmittedRun(SessionParts parts, Quotas quotas, View view, Session session, WriterId writer) {
    this.parts = parts;
    this.quotas = quotas;
    this.view = view;
    this.copy = view.copy();
    this.session = session;
    this.writer = writer;
    this.progressNanos = parts.loop().nanos();
    if (wasInvited()) {
      view.holders().add(writer.author());
    } else {
      asStranger = view.holders().claimForStranger(writer.author());
    }
  }

  /** Whether it is answered from the document. A creator's soon is. */
  boolean needsDocument() {
    return asStranger == null || copy.version() == 0;
  }

  boolean takes(long number) {
    return !pending.isEmpty() && number >= pending.firstKey() && number <= pending.lastKey() + 1;
  }

  void add(Delta delta) {
    Delta same = pending.get(delta.number());
    if (same != null) {
      if (same.bytes().equals(delta.bytes())) {
        held = Math.min(held, delta.number() - 1);
        pump();
      } else {
        conflict(delta);
      }
      return;
    }
    String limit = quotas.take(session, delta);
    if (limit != null) {
      defer(delta.number(), limit);
      return;
    }
    if (pending.isEmpty() || sent <= known) {
      progressNanos = parts.loop().nanos();
    }
    pending.put(delta.number(), delta);
    Tracing.mark(parts.loop(), Probe.AT_SHARD, delta);
    stage(TO_SAVED).begin(writer.id() + delta.number());
    if (!copy.hosted()) {
      stage(TO_HELD).begin(writer.id() + delta.number());
    }
    pump();
  }

  /** One of the writer's entries. */
  void found(Version version) {
    Delta entered = version.entry().delta();
    if (pending.isEmpty() || pending.firstKey() != entered.number()) {
      return;
    }
    Delta delta = pending.pollFirstEntry().getValue();
    quotas.release(session, delta);
    stage(TO_SAVED).end(writer.id() + delta.number());
    searched = version.number();
    if (!Blanks.isOf(entered, delta)) {
      conflict(delta);
      return;
    }
    Saved.Builder saved =
        Saved.newBuilder()
            .setConversation(copy.id())
            .setWriter(writer.id())
            .setNumber(delta.number())
            .setVersion(version.number())
            .setHash(version.hash())
            .setGatherMs(parts.leadership().gatherMillis(copy.host()));
    session.send(ServerMessage.newBuilder().setSaved(saved));
  }

  /** Gives the answers that are due, and passes on what the leader has not been sent. */
  void pump() {
    if (closed || pending.isEmpty() || session.isClosed()) {
      close();
      return;
    }
    if (copy.isErased()) {
      // That is final, so the answer needs no log, in which the text would be stored again.
      sendRefused(Erasures.refusal(copy, pending.firstEntry().getValue()));
      close();
      return;
    }
    if (asStranger != null
        && (wasInvited() || Access.mayBeLost(parts.ledger(), copy, writer.author()))) {
      String full = view.holders().refusal(writer.author());
      if (full != null) {
        defer(full);
        return;
      }
      asStranger.set(0);
      asStranger = null;
      view.holders().add(writer.author());
      view.load();
    }
    Conversation document = document();
    if (document == null || copy.version() - seenVersion(document) > MOST_UNCHECKED) {
      view.submissions().postpone(this);
      return;
    }
    long saved = document.lastNumber(writer);
    if (pending.firstKey() <= saved && !searching) {
      searching = true;
      parts.inSteps(() -> searching = search());
    }
    Refusal refusal = parts.ledger().refusals().of(copy, writer);
    if (refusal != null) {
      if (pending.firstKey() >= Math.max(refusal.getNumber(), saved + 1)) {
        refuse(refusal, document);
      }
      return;
    }
    long now = Math.max(saved, copy.outbox().lastNumber(writer));
    if (now > known) {
      resends = 0;
      progressNanos = parts.loop().nanos();
    }
    known = now;
    if (known > saved) {
      reportHeld();
    }
    forward(document);
  }

  /** A stranger has written nothing in it, and is told nothing that depends on it. */
  private @Nullable Conversation document() {
    return asStranger == null ? view.document() : Conversation.empty(copy.id());
  }

  /** The version up to which the document tells what the writer has saved. */
  private long seenVersion(Conversation document) {
    return asStranger == null ? document.version() : copy.version();
  }

  /** Gives the host, and how long one delta has been pending, as far as earlier calls have seen. */
  void reportWait(ObjLongConsumer<String> waits) {
    if (!pending.isEmpty()) {
      long now = parts.loop().nanos();
      if (!pending.containsKey(timed)) {
        timed = pending.lastKey();
        timedNanos = now;
      }
      waits.accept(copy.host(), now - timedNanos);
    }
  }

  void sendAgain() {
    sent = 0;
    pump();
  }

  void retry() {
    if (closed || pending.isEmpty()) {
      close();
      return;
    }
    long idle = parts.loop().nanos() - progressNanos;
    if (!copy.isErased()
        && pending.firstKey() > known + 1
        && idle > ORPHAN_NANOS
        && (asStranger != null || (view.document() != null && copy.unchecked() == 0))
        && parts.ledger().refusals().covering(copy, pending.firstEntry().getValue()) == null) {
      answerOrphan(idle);
    } else if (sent > known && idle > patienceNanos()) {
      resends++; // A leader that is only slow would be slowed further.
      progressNanos = parts.loop().nanos();
      sendAgain();
    } else {
      pump();
    }
  }

  private long patienceNanos() {
    long first = RESEND_NANOS + 4 * MILLI * parts.leadership().gatherMillis(copy.host());
    return Nanos.backoff(first, resends, LONGEST_RESEND_NANOS);
  }

  /** Hands every delta back. */
  void defer(String reason) {
    if (!pending.isEmpty()) {
      defer(pending.firstKey(), reason);
    }
    close();
  }

  /**
   * The first delta's predecessor is not here, and has not come. Another connection may yet bring
   * it. But where history has been lost, the client may have been told that it was saved.
   */
  private void answerOrphan(long idleNanos) {
    Delta first = pending.firstEntry().getValue();
    Ledger ledger = parts.ledger();

    boolean lost =
        ledger.cache().restores().any()
            && (!afterDeferral
                || first.baseVersion() > copy.version()
                || !Blanks.agree(
                    ledger.histories().hashAt(copy, first.baseVersion()), first.baseHash()));
    if (lost && holdsAllOfHost()) {
      deny(
          first.number(),
          copy.version(),
          BAD_SEQUENCE,
          "The edits before this one were lost when the server was restored.");
    }
    if (!lost || idleNanos > 2 * ORPHAN_NANOS) {
      defer(first.number(), "the writer's earlier deltas are missing");
    }
  }

  /** Logs this domain's own refusal, unless the writer has a delta held, or after that version. */
  private void deny(long number, long seenVersion, String code, String reason) {
    Denial.Builder denial =
        Denial.newBuilder()
            .setSeenVersion(seenVersion)
            .setRefusal(Refusals.refusal(copy, writer, number, code, reason));
    parts
        .leadership()
        .send(Command.newBuilder().setConversation(copy.id()).setDenial(denial).build());
  }

  /** Only a host's log can refuse a stranger, since an invitation may be on its way into it. */
  private boolean isLeftToTheLog() {
    return copy.hosted() && !parts.ledger().access().isBarred(copy, writer.author());
  }

  private boolean wasInvited() {
    return parts.ledger().access().wasInvited(copy, writer.author());
  }

  /** Whether the copy is known to lack nothing that the host had when this was first called. */
  private boolean holdsAllOfHost() {
    if (question == null) {
      question =
          parts
              .copies()
              .ask(copy, writer.author(), this::awaitsHost, parts.loop().guard(this::pump));
    }
    return question.isFinal(copy.version()) && !mayBeWithheld();
  }

  private boolean mayBeWithheld() {
    return !wasInvited()
        && pending.firstEntry().getValue().baseVersion() > 0
        && DomainLevels.mayBeWithheld(parts.ledger(), copy);
  }

  private boolean awaitsHost() {
    return !closed && (question == null || !question.isFinal(copy.version()));
  }

  /** Drops the deltas from this number on, for the client to send again. */
  void defer(long number, String reason) {
    var dropped = pending.tailMap(number, true);
    dropped.values().forEach(delta -> quotas.release(session, delta));
    dropped.clear();
    Deferred.Builder deferred =
        Deferred.newBuilder()
            .setConversation(copy.id())
            .setWriter(writer.id())
            .setNumber(number)
            .setReason(reason)
            .setRetryMs(DEFER_MILLIS);
    session.handedBack.add(deferred);
    session.send(ServerMessage.newBuilder().setDeferred(deferred));
    if (pending.isEmpty()) {
      close();
    }
  }

  void close() {
    if (!closed) {
      closed = true;
      pending.values().forEach(delta -> quotas.release(session, delta));
      pending.clear();
      session.runs.remove(this);
      view.submissions().remove(this);
      if (asStranger != null) {
        asStranger.set(0);
      } else {
        view.holders().remove(writer.author());
      }
    }
  }

  private void forward(Conversation document) {
    long from = Math.max(sent, known);
    if (pending.firstKey() > from + 1 || pending.lastKey() <= from) {
      return;
    }
    boolean outsider =
        !wasInvited() && !(copy.hosted() && pending.firstEntry().getValue().creates());
    if (outsider && !holdsAllOfHost()) { // The invitation may be on its way.
      if (parts.loop().nanos() - progressNanos > ORPHAN_NANOS) {
        defer(pending.firstKey(), NOT_HERE);
      }
      return;
    }
    String full =
        copy.hosted()
            ? null
            : parts
                .ledger()
                .cache()
                .outboxShares()
                .refusal(copy, pending.higherEntry(from).getValue());
    if (full != null) {
      defer(from + 1, full);
      return;
    }
    if (outsider && !(synced && isLeftToTheLog())) {
      // The host would take a barred account's delta, and it must not be told apart from a
      // stranger.
      if (!synced) {
        parts.barrier(
            () -> {
              synced = true;
              pump();
            });
      } else if (copy.outbox().lastNumber(writer) == 0) {
        var refusal = notParticipant();
        deny(known + 1, seenVersion(document), refusal.code(), refusal.getMessage());
      }
      return;
    }
    // The outbox's limits see only what has been committed, so little more may be on its way.
    int bytes = 0;
    if (!copy.hosted() && from > known) {
      for (Delta delta : pending.subMap(known, false, from, true).values()) {
        bytes += delta.bytes().size();
      }
    }
    for (Delta delta : pending.tailMap(from, false).values()) {
      if (delta.number() > known + WINDOW_DELTAS || bytes > WINDOW_BYTES) {
        break;
      }
      if (quotas.strangers.limits(delta, session.tokenKey()) && !mayInvite(delta, document)) {
        break;
      }
      if (!isWithinLimits(delta, document) || !mayWish(delta, document)) {
        break;
      }
      send(delta, document);
      bytes += delta.bytes().size();
    }
  }

  /** Otherwise it waits, and is refused once the writer's earlier deltas are saved. */
  private boolean mayInvite(Delta delta, Conversation document) {
    if (invitations == null) {
      invitations = quotas.strangers.new Check(session.tokenKey(), parts.loop().guard(this::pump));
    }
    if (invitations.admits(document, delta)) {
      return true;
    }
    String reason = invitations.refusal(delta);
    if (reason != null && delta.number() == document.lastNumber(writer) + 1) {
      deny(delta.number(), seenVersion(document), Strangers.CODE, reason);
    }
    return false;
  }

  /** The host, or this shard's leader, may run a release that such a delta would end. */
  private boolean isWithinLimits(Delta delta, Conversation document) {
    var excess = Excess.of(delta);
    if (excess != null && delta.number() == document.lastNumber(writer) + 1) {
      deny(delta.number(), seenVersion(document), excess.code(), excess.getMessage());
    }
    return excess == null;
  }

  /** A host refuses a wish that it cannot grant, unless it does not know of rule levels yet. */
  private boolean mayWish(Delta delta, Conversation document) {
    LevelWish wish = LevelWish.in(delta);
    if (wish == null || wish.level() <= document.level()) {
      return true;
    }
    String deaf = DomainLevels.deafTo(parts.ledger(), copy, delta);
    if (deaf != null
        && delta.number() == document.lastNumber(writer) + 1
        && !mayBeSavedUnseen(delta, document)) {
      var refusal = wish.refusalFor(List.of(deaf));
      deny(delta.number(), seenVersion(document), refusal.code(), refusal.getMessage());
    }
    return deaf == null;
  }

  /** It may be in history that a restore has yet to get back, or behind a raise. */
  private boolean mayBeSavedUnseen(Delta delta, Conversation document) {
    return parts.ledger().cache().restores().any()
        && (!holdsAllOfHost()
            || (!isLoggable(delta)
                && (copy.stop() != null || copy.version() > seenVersion(document))));
  }

  /** Until the upgrade is finished, a sibling may be unable to parse it. */
  private boolean isLoggable(Delta delta) {
    return Levels.toRead(delta.ops()) <= DomainLevels.own(parts.ledger().format());
  }

  private void send(Delta delta, Conversation document) {
    if (!isLoggable(delta)) {
      return;
    }
    Command.Builder command =
        Command.newBuilder().setConversation(copy.id()).setToken(session.tokenKey());
    if (copy.hosted()) {
      command.setOrder(Order.newBuilder().setDelta(delta.bytes()));
    } else {
      command.setHold(
          Hold.newBuilder()
              .setDelta(delta.bytes())
              // Another node may refuse an invitation or a wish, unless the log has it first.
              .setCommitFirst(
                  session.isProgram()
                      || LevelWish.in(delta) != null
                      || quotas.strangers.limits(delta, session.tokenKey()))
              .setSeenVersion(seenVersion(document))
              .setSeenNumber(document.lastNumber(writer))
              .setTimeMs(parts.loop().wallMillis()));
    }
    sent = delta.number();
    parts.leadership().send(command.build());
  }

  private void reportHeld() {
    long number = Math.min(known, pending.lastKey());
    Delta ours = pending.get(number);
    if (number <= held || ours == null) {
      return;
    }
    // Each delta names the one before it, so one comparison covers them all.
    Delta theirs = copy.outbox().find(writer, number);
    if (theirs != null && !theirs.bytes().equals(ours.bytes())) {
      conflict(ours);
    } else if (theirs != null) {
      held = number;
      stage(TO_HELD).end(writer.id() + number);
      Held.Builder answer =
          Held.newBuilder().setConversation(copy.id()).setWriter(writer.id()).setNumber(number);
      answer.setGatherMs(parts.leadership().gatherMillis(copy.host()));
      session.send(ServerMessage.newBuilder().setHeld(answer));
    }
  }

  /** Looks through one more segment for deltas that were saved before they were sent again. */
  private boolean search() {
    Conversation document = closed ? null : view.document();
    if (document == null || pending.isEmpty() || pending.firstKey() > document.lastNumber(writer)) {
      parts.loop().execute(this::pump);
      return false;
    }
    Delta first = pending.firstEntry().getValue();
    searched = Math.max(searched, first.baseVersion());
    if (first.number() == document.lastNumber(writer)) {
      searched = Math.max(searched, document.lastVersion(writer) - 1);
    }
    if (searched >= document.version()) {
      conflict(first);
      return false;
    }
    Segment segment = parts.ledger().histories().after(copy, searched);
    for (Version version : segment.versionsAfter(searched)) {
      if (version.number() <= document.version()) {
        if (version.writer().equals(writer)) {
          found(version);
        }
        searched = version.number();
      }
    }
    return true;
  }

  /** Answers once the ledger has kept the text of the deltas that were here when it was refused. */
  private void refuse(Refusal refusal, Conversation document) {
    if (refusedThrough == 0) {
      refusedThrough = pending.lastKey();
    }
    while (!pending.isEmpty()) {
      Delta first = pending.firstEntry().getValue();
      ByteString link =
          isLoggable(first) ? parts.ledger().refusals().refusedLink(copy, first) : first.link();
      if (link == null) {
        break;
      }
      if (!link.equals(first.link())) {
        conflict(first);
        return;
      }
      quotas.release(session, pending.pollFirstEntry().getValue());
      progressNanos = parts.loop().nanos();
    }
    pending.tailMap(sent, false).values().forEach(delta -> send(delta, document));
    if (pending.isEmpty() || pending.firstKey() > refusedThrough) {
      refusedThrough = 0;
      sendRefused(refusal);
    }
    if (pending.isEmpty()) {
      close();
    }
  }

  private void sendRefused(Refusal refusal) {
    Refused.Builder refused =
        Refused.newBuilder()
            .setConversation(copy.id())
            .setWriter(writer.id())
            .setNumber(refusal.getNumber())
            .setCode(refusal.getCode())
            .setReason(refusal.getReason());
    session.send(ServerMessage.newBuilder().setRefused(refused));
  }

  private Stage stage(String name) {
    return parts.loop().meters().stage(name);
  }

  private void conflict(Delta delta) {
    session.goodbye(
        Goodbye.Cause.BAD_REQUEST,
        "delta " + delta.number() + " of this writer was submitted before with other content");
  }
}
