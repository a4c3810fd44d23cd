package org.lattice.domain.follow;

import static java.util.stream.Collectors.toCollection;
import static org.lattice.domain.follow.Lines.isDeparture;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Levels;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Outbox;
import org.lattice.domain.ledger.Prerequisites;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.ledger.Signing;
import org.lattice.domain.link.Link;
import org.lattice.domain.link.PacedSender;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.schedule.Allowance;
import org.lattice.domain.schedule.Nanos;
import org.lattice.domain.tracing.Tracing;
import org.lattice.platform.Alarm;
import org.lattice.platform.meter.Probe;
import org.lattice.platform.meter.Stage;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Receipt;
import org.lattice.protocol.proto.FederationProto.Refusal;
import org.lattice.protocol.proto.FederationProto.Submission;
import org.lattice.protocol.proto.FederationProto.Traffic;
import org.lattice.trust.MerkleTree;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Sends the outbox to one host, until its history or its refusal answers each delta. A keystroke
 * leaves at once, while its outbox entry is still committing, unless it is one of a crowd's. A
 * backlog or a paste is paced.
 *
 * <p>The link repairs loss. A host may still drop a delta, which means "not now", so a writer who
 * gets no answer for seconds starts again.
 *
 * <p>{@link Lines} keeps the order of an author's writers. A departure waits for what its author's
 * other writers hold, or the host would refuse that.
 */
public final class Submitter {
  private static final int LIVE_PACKET_BYTES = 12 << 10;
  private static final int LIVE_RUN_BYTES = 4 << 10;
  private static final int LIVE_RUN = 16;
  private static final int CROWD_SIGNATURES_PER_SECOND = 100;
  private static final int CROWD_SIGNATURES_AT_ONCE = 8;
  private static final int SLICE_DELTAS = 64;
  private static final int WINDOW_DELTAS = 2048;
  private static final int MOST_REFUSAL_BYTES = 4 << 10;
  private static final long PATIENCE_NANOS = 2 * SECOND;
  private static final long LONGEST_PATIENCE_NANOS = 10 * SECOND;

  private final LeaderTerm term;
  private final SignerGate signerGate;
  private final Signing signing;
  private final Link link;
  private final Map<WriterProgress.Key, WriterProgress> writers = new LinkedHashMap<>();
  private final Lines lines = new Lines();
  private final Unapplied unapplied = new Unapplied();
  private final LinkedHashSet<WriterProgress> awaitingCredit = new LinkedHashSet<>();
  private final LinkedHashSet<WriterProgress> backlog = new LinkedHashSet<>();

  /** They try again when something of their conversation is answered. */
  private final LinkedHashSet<WriterProgress> awaitingOthers = new LinkedHashSet<>();

  private final PacedSender.Source backlogSource = this::sendSlice;
  private final Alarm retry;
  private final Stage waits;
  private final Allowance crowdSignatures;
  private final Alarm gathered;
  private @Nullable Batch live;
  private String lastConversation = "";

  /** Of the live batches that wait for their signature. */
  private int unsignedBytes;

  /** Deltas that will share a signature. */
  private final class Batch implements Signing.Batch {
    final Submission.Builder submission = Submission.newBuilder();
    final List<ByteString> leaves = new ArrayList<>();
    int bytes;
    boolean due;

    void add(WriterProgress writer, Delta delta) {
      String conversation = writer.key.conversation();
      var sent =
          submission.addDeltasBuilder().setConversation(conversation).setDelta(delta.bytes());
      WriterId follows = delta.number() == 1 ? lines.name(writer, delta) : null;
      if (follows != null) {
        sent.setFollows(follows.id());
      }
      ConversationCopy copy = term.ledger().conversation(conversation);
      sent.setAsks(copy.stop() != null);
      if (copy.hasGroups()) {
        sent.addAllGroups(term.ledger().groups().namedOf(copy, delta.writer().author()));
      }
      leaves.add(Leaves.delta(conversation, delta));
      bytes += conversation.length() + delta.bytes().size();
      writer.sent = delta.number();
      writer.mostSent = Math.max(writer.mostSent, writer.sent);
      writer.large |= delta.bytes().size() > LIVE_RUN_BYTES;
      waits.end(delta.writer().id() + delta.number());
      Tracing.mark(term.loop(), Probe.PACKED, delta);
    }

    Submission.Builder submission(Proof stem) {
      return submission
          .setSigner(stem.getSigner())
          .setSignature(stem.getSignature())
          .setTurns(stem.getTurns())
          .setSiblings(stem.getSiblings());
    }

    @Override
    public MerkleTree tree() {
      return new MerkleTree(leaves);
    }

    /** A live batch leaves, in one frame with the round's segments if there are any. */
    @Override
    public void signed(MerkleTree tree, Proof stem) {
      if (link.out().hasSubmission()) {
        link.flush();
      }
      link.out().setSubmission(submission(stem));
      live = null;
      unsignedBytes = 0;
    }
  }

  public Submitter(LeaderTerm term, SignerGate signerGate, Signing signing, Link link) {
    this.term = term;
    this.signerGate = signerGate;
    this.signing = signing;
    this.link = link;
    this.waits = term.loop().meters().stage("wait_to_submit");
    this.crowdSignatures =
        new Allowance(CROWD_SIGNATURES_PER_SECOND, CROWD_SIGNATURES_AT_ONCE, term.loop().nanos());
    this.gathered = new Alarm(term.loop(), this::signGathered);
    this.retry = new Alarm(term.loop(), this::retry);
  }

  /**
   * Logs the command that holds a delta, if that must {@linkplain Unapplied take its place} first.
   * Returns whether it did.
   */
  public boolean holdInTurn(Command hold, Delta delta) {
    String id = hold.getConversation();
    if (!unapplied.add(id, delta)) {
      return false;
    }
    term.rounds().add(hold, () -> applied(id, delta));
    return true;
  }

  private void applied(String conversation, Delta delta) {
    unapplied.remove(conversation, delta);
    if (term.ledger().holds(conversation)) {
      ConversationCopy copy = term.ledger().conversation(conversation);
      if (copy.outbox().count(delta.writer()) > 0) {
        held(copy, delta.writer());
      }
    }
  }

  /** A delta that is about to enter the outbox. */
  public void hurry(ConversationCopy copy, Delta delta) {
    if (unapplied.hasChange(copy.id(), delta.writer().author())) {
      return;
    }
    WriterProgress writer = progress(copy.id(), delta.writer());
    waits.begin(delta.writer().id() + delta.number());
    if (copy.outbox().count(delta.writer()) == 0) {
      lineUp(writer, delta);
    }
    boolean next =
        writer.sent == 0
            ? copy.outbox().lastNumber(delta.writer()) == 0
            : delta.number() == writer.sent + 1;
    if (next
        && !mustWait(writer, delta)
        && delta.bytes().size() <= LIVE_RUN_BYTES
        && awaitingCredit.isEmpty()
        && hasCredit()) {
      if (writer.sent == 0) {
        writer.hurriedFirst = delta.number();
      }
      sendLive(writer, delta);
    }
  }

  /** The log has decided on a hurried first delta. A late repeat of a saved one is not held. */
  public void decided(ConversationCopy copy, WriterId id) {
    WriterProgress writer = writers.get(new WriterProgress.Key(copy.id(), id));
    if (writer != null && copy.outbox().find(id, 1) == null) {
      leaveLine(writer, false);
      wakeOthers(copy.id());
    }
  }

  /** A new leader finds an outbox. */
  public void found(ConversationCopy copy) {
    Outbox outbox = copy.outbox();
    for (Delta delta : outbox.inOrder()) {
      WriterProgress writer = progress(copy.id(), delta.writer());
      lineUp(writer, delta);
      lines.held(writer, outbox, delta.number());
    }
    List.copyOf(outbox.writers()).forEach(id -> held(copy, id));
  }

  public void held(ConversationCopy copy, WriterId id) {
    WriterProgress writer = progress(copy.id(), id);
    long placed = unapplied.clearThrough(writer);
    if (placed > 0) {
      lineUp(writer, copy.outbox().find(id, 1));
    }
    lines.held(writer, copy.outbox(), placed);
    long last = copy.outbox().lastNumber(id);
    if (last - copy.outbox().count(id) + 1 < writer.hurriedFirst) {
      // It overtook one that could not be hurried, and that had not reached the outbox yet.
      writer.hurriedFirst = 0;
      writer.sent = 0;
      writer.mostSent = 0;
    }
    if (last > writer.sent) {
      send(writer);
    }
  }

  public void answered(ConversationCopy copy, List<Delta> deltas) {
    for (Delta delta : deltas) {
      WriterProgress writer = writers.get(new WriterProgress.Key(copy.id(), delta.writer()));
      if (writer == null) {
        continue;
      }
      long number = delta.number();
      lines.forget(writer, change -> change <= number);
      leaveLine(writer, true);
      long last = copy.outbox().lastNumber(delta.writer());
      writer.sent = Math.max(writer.sent, number);
      writer.attempts = 0;
      writer.waitingSinceNanos = term.loop().nanos();
      if (last == 0 && writer.sent == number) {
        remove(writer);
      } else if (last > writer.sent) {
        send(writer);
      }
    }
    wakeOthers(copy.id());
  }

  private void wakeOthers(String conversation) {
    if (!awaitingOthers.isEmpty()) {
      for (WriterProgress writer : List.copyOf(awaitingOthers)) {
        if (writer.key.conversation().equals(conversation)) {
          awaitingOthers.remove(writer);
          send(writer);
        }
      }
    }
  }

  /** A refusal has been applied to the outbox. */
  public void dropped(ConversationCopy copy, WriterId id) {
    WriterProgress writer = writers.get(new WriterProgress.Key(copy.id(), id));
    if (writer != null) {
      lines.forget(writer, change -> copy.outbox().find(id, change) == null);
      if (copy.outbox().find(id, 1) == null) {
        leaveLine(writer, false);
      }
      wakeOthers(copy.id());
    }
  }

  /** Returns false if the refusal cannot be believed, so that the rest need not be checked. */
  public boolean refused(Refusal refusal) {
    WriterProgress writer =
        writers.get(new WriterProgress.Key(refusal.getConversation(), Refusals.writer(refusal)));
    if (writer == null || writer.refusalLogged) {
      return true;
    }
    if (refusal.getNumber() < 1 || refusal.getSerializedSize() > MOST_REFUSAL_BYTES) {
      link.blame("sent a malformed refusal");
      return false;
    }
    Proof proof = refusal.getProof();
    var signer = signerGate.find(proof.getSigner());
    if (signer == null) {
      link.out().addSignerRequests(proof.getSigner());
      return false;
    }
    Signatures signatures = term.ledger().signers().signatures();
    if (!signerGate.vouches(signer, term.loop().wallMillis())
        || !signatures.signed(link.peer(), Leaves.refusal(refusal), proof)) {
      link.blame("sent a refusal without a valid signature");
      return false;
    }
    writer.refusalLogged = true;
    term.rounds()
        .add(
            Command.newBuilder()
                .setConversation(refusal.getConversation())
                .setRefusal(refusal)
                .build());
    return true;
  }

  public void receipt(Receipt receipt) {
    var id = new WriterId(receipt.getAuthor(), receipt.getWriter());
    WriterProgress writer = writers.get(new WriterProgress.Key(receipt.getConversation(), id));
    if (writer == null || !isStopped(writer)) {
      return;
    }
    long last = outbox(writer).lastNumber(id);
    long saved = Math.clamp(receipt.getNumber(), 0, last);
    writer.behindGap = saved < last && outbox(writer).find(id, saved + 1) == null;
    if (writer.behindGap) {
      pass(writer, last);
    } else if (saved > writer.receipted) {
      writer.receipted = saved;
      pass(writer, saved);
    }
  }

  private void pass(WriterProgress writer, long last) {
    writer.passed = Math.max(writer.passed, last);
    lines.forget(writer, number -> number <= last);
    sendFromFirst(lines.pass(writer));
    wakeOthers(writer.key.conversation());
  }

  /** Sends everything again. */
  public void connected() {
    lines.hostKeepsOrder(false);
    backlog.clear();
    awaitingCredit.clear();
    // The host may have lost what it gave receipts for, so such a conversation lines up anew.
    Set<String> doubted =
        writers.values().stream()
            .filter(writer -> writer.receipted > 0 || writer.behindGap)
            .map(writer -> writer.key.conversation())
            .collect(toCollection(LinkedHashSet::new));
    for (WriterProgress writer : List.copyOf(writers.values())) {
      if (doubted.contains(writer.key.conversation())) {
        remove(writer);
        lines.leave(writer, true);
      } else {
        writer.attempts = 0;
        startAgain(writer);
      }
    }
    doubted.forEach(id -> found(term.ledger().conversation(id)));
  }

  public void hostKeepsOrder() {
    lines.hostKeepsOrder(true);
  }

  public void granted() {
    while (!awaitingCredit.isEmpty() && hasCredit()) {
      send(awaitingCredit.removeFirst());
    }
  }

  public long waitingDeltas() {
    return writers.values().stream()
        .mapToLong(writer -> outbox(writer).count(writer.key.writer()))
        .sum();
  }

  private boolean hasCredit() {
    return link.hasRoom(Traffic.LIVE, unsignedBytes);
  }

  private WriterProgress progress(String conversation, WriterId writer) {
    retry.roughlyWithin(PATIENCE_NANOS);
    return writers.computeIfAbsent(
        new WriterProgress.Key(conversation, writer),
        key -> new WriterProgress(key, term.loop().nanos()));
  }

  /** Sends the outbox's deltas after the last one sent. */
  private void send(WriterProgress writer) {
    if (!link.isConnected()) {
      link.wantConnection();
      return;
    }
    if (backlog.contains(writer)) {
      return;
    }
    if (!hasCredit()) {
      awaitingCredit.add(writer);
      return;
    }
    List<Delta> unsent = unsent(writer, LIVE_RUN + 1);
    int bytes = unsent.stream().mapToInt(delta -> delta.bytes().size()).sum();

    if (unsent.size() <= LIVE_RUN && bytes <= LIVE_RUN_BYTES) {
      unsent.forEach(delta -> sendLive(writer, delta));
    } else {
      backlog.add(writer);
      link.addSource(backlogSource, Traffic.URGENT);
    }
  }

  private List<Delta> unsent(WriterProgress writer, int limit) {
    Outbox outbox = outbox(writer);
    WriterId id = writer.key.writer();
    // A host that has not answered may only be slow, so it is first sent just a few again.
    long window = writer.attempts > 0 ? LIVE_RUN : WINDOW_DELTAS;
    // In a stopped copy no answer would move the window on.
    long windowEnd =
        isStopped(writer) && !writer.behindGap
            ? Long.MAX_VALUE
            : outbox.lastNumber(id) - outbox.count(id) + window;
    List<Delta> unsent = new ArrayList<>();
    for (Delta delta : outbox.after(id, writer.sent)) {
      if (unsent.size() == limit || delta.number() > windowEnd || mustWait(writer, delta)) {
        break;
      }
      unsent.add(delta);
    }
    return unsent;
  }

  private void lineUp(WriterProgress writer, @Nullable Delta delta) {
    if (delta != null && delta.number() == 1 && !isDeparture(delta)) {
      lines.join(writer, delta, delta.bytes().size() <= LIVE_RUN_BYTES);
    }
  }

  private void leaveLine(WriterProgress writer, boolean saved) {
    sendFromFirst(lines.leave(writer, saved));
  }

  private void sendFromFirst(List<WriterProgress> due) {
    for (WriterProgress next : due) {
      next.sent = 0;
      next.waitingSinceNanos = term.loop().nanos();
      send(next);
    }
  }

  private boolean mustWait(WriterProgress writer, Delta delta) {
    if (delta.number() > unapplied.clearThrough(writer)) {
      return true;
    }
    // A host that has gone back to an older release would drop the whole submission.
    if (lines.waitsInLine(writer) || Levels.toRead(delta.ops()) > link.level()) {
      return true;
    }
    if (lines.waitsForOthers(writer, delta) || waitsToDepart(writer, delta)) {
      awaitingOthers.add(writer);
      return true;
    }
    return delta.number() == 1 && writer.mostSent == 0 && refusesUnmet(writer, delta);
  }

  /** No leader has sent such a delta, since each waits for the answers before it. */
  private boolean refusesUnmet(WriterProgress writer, Delta delta) {
    ConversationCopy copy = term.ledger().conversation(writer.key.conversation());
    var cause = Prerequisites.unmet(term.ledger(), copy, delta);
    if (cause != null && !writer.refusalLogged && copy.outbox().count(delta.writer()) > 0) {
      writer.refusalLogged = true;
      Refusal refusal = Refusals.refusal(copy, delta, cause.code(), cause.getMessage());
      term.rounds()
          .add(Command.newBuilder().setConversation(copy.id()).setRefusal(refusal).build());
    }
    return cause != null;
  }

  private boolean waitsToDepart(WriterProgress writer, Delta delta) {
    if (!isDeparture(delta)) {
      return false;
    }
    Outbox outbox = outbox(writer);
    for (WriterId id : outbox.writers()) {
      WriterProgress other = writers.get(new WriterProgress.Key(writer.key.conversation(), id));
      // Two departures do not wait for each other.
      if (id.author().equals(delta.writer().author())
          && !id.equals(delta.writer())
          && !isDeparture(outbox.after(id, 0).iterator().next())
          && (other == null || !hasHadItsTurn(other))) {
        return true;
      }
    }
    return false;
  }

  /** A stopped copy takes no history, so its outbox keeps what the host has saved. */
  private boolean isStopped(WriterProgress writer) {
    return term.ledger().conversation(writer.key.conversation()).stop() != null;
  }

  private boolean hasHadItsTurn(WriterProgress writer) {
    return isStopped(writer) && writer.passed >= outbox(writer).lastNumber(writer.key.writer());
  }

  /**
   * The host and every reader check each signature. So keystrokes that keep coming quickly in one
   * conversation share them. See journal/a-crowds-signatures.md.
   */
  private void sendLive(WriterProgress writer, Delta delta) {
    boolean crowd = writer.key.conversation().equals(lastConversation);
    lastConversation = writer.key.conversation();
    if (live != null && live.bytes >= LIVE_PACKET_BYTES) {
      sign();
      live = null;
      crowd = false;
    }
    live = live == null ? new Batch() : live;
    unsignedBytes += delta.bytes().size();
    live.add(writer, delta);
    if (live.due || !crowd || crowdSignatures.take(1, term.loop().nanos())) {
      sign();
    } else {
      gathered.within(SECOND / CROWD_SIGNATURES_PER_SECOND);
    }
  }

  private void signGathered() {
    var _ = crowdSignatures.take(1, term.loop().nanos());
    sign();
  }

  private void sign() {
    if (live != null && !live.due) {
      live.due = true;
      gathered.cancel();
      signing.now(live);
    }
  }

  private boolean sendSlice(int packetBytes) {
    Batch slice = new Batch();
    while (!backlog.isEmpty() && slice.bytes < packetBytes && slice.leaves.size() < SLICE_DELTAS) {
      WriterProgress writer = backlog.removeFirst();
      for (Delta delta : unsent(writer, SLICE_DELTAS + 1)) {
        if (slice.bytes >= packetBytes || slice.leaves.size() == SLICE_DELTAS) {
          backlog.add(writer);
          break;
        }
        slice.add(writer, delta);
      }
      writer.waitingSinceNanos = term.loop().nanos();
    }
    if (!slice.leaves.isEmpty()) {
      Proof stem = term.ledger().signers().signAlone(new MerkleTree(slice.leaves));
      link.sendPaced(
          Packet.newBuilder().setSubmission(slice.submission(stem)),
          Traffic.URGENT,
          backlog.isEmpty());
    }
    return !backlog.isEmpty();
  }

  private void retry() {
    if (!link.isConnected() || writers.isEmpty()) {
      return;
    }
    long now = term.loop().nanos();
    long first = PATIENCE_NANOS + 4 * Nanos.MILLI * link.gatherMillis() + link.roundTripNanos();
    for (WriterProgress writer : List.copyOf(writers.values())) {
      long patience = Nanos.backoff(first, writer.attempts, LONGEST_PATIENCE_NANOS);
      if (writer.large) {
        // On a thin link its entry takes as long to come back, and a repeat would block the link.
        patience += 2 * link.slowestNanos();
      }
      if (link.isLost()) {
        writer.waitingSinceNanos = now;
      } else if (now - writer.waitingSinceNanos >= patience
          && !backlog.contains(writer)
          && !awaitingCredit.contains(writer)) {
        writer.attempts += writer.mostSent > 0 ? 1 : 0;
        long tried = writer.mostSent;
        startAgain(writer);
        // An earlier release gives no receipts, so one try counts as a turn.
        if (tried > 0 && !lines.hostKeepsOrder() && isStopped(writer)) {
          pass(writer, tried);
        }
      }
    }
    retry.roughlyWithin(PATIENCE_NANOS / 4);
  }

  private void startAgain(WriterProgress writer) {
    if (outbox(writer).count(writer.key.writer()) == 0) {
      remove(writer);
      leaveLine(writer, false);
      return;
    }
    writer.sent = isStopped(writer) ? writer.receipted : 0;
    writer.waitingSinceNanos = term.loop().nanos();
    retry.roughlyWithin(PATIENCE_NANOS);
    send(writer);
  }

  private void remove(WriterProgress writer) {
    writers.remove(writer.key, writer);
    awaitingOthers.remove(writer);
    awaitingCredit.remove(writer);
    backlog.remove(writer);
    lines.forget(writer, _ -> true);
  }

  private Outbox outbox(WriterProgress writer) {
    return term.ledger().conversation(writer.key.conversation()).outbox();
  }
}
