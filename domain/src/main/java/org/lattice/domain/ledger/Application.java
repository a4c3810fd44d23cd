package org.lattice.domain.ledger;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.PrivateReplies;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.LedgerProto.Append;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Cut;
import org.lattice.domain.proto.LedgerProto.Hold;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.platform.Store;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.FederationProto;

/**
 * One log entry's commands for one book. The outcome depends on nothing but that book and those
 * commands, so every node reaches the same one, whenever it last flushed.
 */
final class Application {
  private static final String DISPLACED =
      "The host's history has another edit in this one's place.";

  private final Ledger ledger;
  private final Book book;
  private final long index;
  private final long startVersion;

  /** Newly ordered versions that are not yet a segment of the book. */
  private List<Version> ordered = new ArrayList<>(0);

  private long orderedBytes;
  private @Nullable Cut cut;

  Application(Ledger ledger, Book book, long index) {
    this.ledger = ledger;
    this.book = book;
    this.index = index;
    this.startVersion = book.version;
  }

  long startVersion() {
    return startVersion;
  }

  void apply(Command command) {
    switch (command.getKindCase()) {
      case ORDER -> order(command.getOrder());
      case HOLD -> hold(command.getHold());
      case APPEND -> append(command.getAppend());
      case REFUSAL -> refusedByHost(command.getRefusal());
      case STOP -> stop(command.getStop());
      case RESUME -> resume(command.getResume());
      case ROOTS_AGREE -> rootsAgree();
      case CHECKED -> checked(command.getChecked());
      case ROWS, KIND_NOT_SET -> throw new IllegalStateException("unknown command at " + index);
    }
  }

  void finish() {
    closeSegment();
    if (cut != null) {
      long version = Math.max(cut.getGoodVersion(), book.checked);
      if (version < book.version) {
        putBack(OwnDeltas.lostByCut(ledger, book, version));
        ledger.library().cut(book, version);
      }
    }
  }

  /** Held deltas whose answer is being cut are unanswered again. */
  private void putBack(List<Delta> newestFirst) {
    Set<WriterId> writers = new LinkedHashSet<>();
    for (Delta delta : newestFirst) {
      if (!alreadyRefused(delta, book.timeMillis)) {
        book.outbox.putBack(delta);
        writers.add(delta.writer());
      }
    }
    writers.forEach(writer -> announce(listener -> listener.held(book, writer)));
  }

  private void order(Order order) {
    Delta delta = Stored.delta(order.getDelta());
    if (alreadyRefused(delta, order.getTimeMs())) {
      return;
    }
    Conversation document = ledger.documents().of(book);
    if (delta.number() != document.lastNumber(delta.writer()) + 1) {
      return; // A repeat, or early: its sender tries again until the history shows it.
    }
    Set<String> domainsBefore = document.domains();
    Entry entry;
    try {
      checkBase(document, delta);
      if (order.getKeyTimeMs() == 0) {
        entry = document.order(delta, order.getTimeMs()); // As release 0.1.0, which logged it.
      } else {
        checkAccounts(document, delta);
        entry = document.order(delta, order.getTimeMs(), order.getKeyTimeMs());
      }
    } catch (Refusal refusal) {
      refuse(delta, refusal, order.getTimeMs());
      return;
    }
    Version version =
        new Version(
            document.version(), entry, document.hash(), order.hasProof() ? order.getProof() : null);
    ordered.add(version);
    book.lastHashes.add(version.number(), version.hash());
    noteRecency(order.getRecency());
    orderedBytes += entry.bytes().size();
    if (!document.domains().equals(domainsBefore)) {
      updateMembers(document);
    }
    if (version.endsSegment() || Segment.isFull(ordered.size(), orderedBytes)) {
      closeSegment();
    }
  }

  private void checkBase(Conversation document, Delta delta) throws Refusal {
    long base = delta.baseVersion();
    if (book.lastHashes.has(base, delta.baseHash())) {
      return;
    }
    boolean outsider = document.version() > 0 && document.role(delta.writer().author()) == null;
    if (outsider || base > document.version()) {
      return; // The document refuses both, and an outsider learns nothing about its hashes.
    }
    ByteString hash =
        base > book.version
            ? ordered.get((int) (base - book.version - 1)).hash()
            : ledger.histories().hashAt(book, base);
    if (!hash.equals(delta.baseHash())) {
      throw new Refusal(Refusal.BAD_BASE, "the base hash is not that of version " + base);
    }
  }

  private void checkAccounts(Conversation document, Delta delta) throws Refusal {
    for (int i = 0; i < delta.ops().size(); i++) {
      if (delta.ops().get(i) instanceof Op.SetParticipant set
          && isLocal(set.address())
          && mayInvite(document, delta)
          && !ledger.invitations().existedBefore(set.address(), index)) {
        throw new Refusal(Refusal.UNKNOWN_ACCOUNT, "There is no account " + set.address() + ".");
      }
    }
  }

  /** The document refuses anyone else, who so learns nothing about accounts. */
  private boolean mayInvite(Conversation document, Delta delta) {
    Role role = document.role(delta.writer().author());
    return document.version() == 0
        ? delta.creates() && isLocal(delta.writer().author())
        : role != null && role != Role.READER;
  }

  private void refuse(Delta delta, Refusal cause, long timeMillis) {
    touch();
    ledger.refusals().record(book, Refusals.refusal(book, delta, cause.code(), cause.getMessage()));
    alreadyRefused(delta, timeMillis);
  }

  private boolean alreadyRefused(Delta delta, long timeMillis) {
    FederationProto.Refusal refusal = ledger.refusals().covering(book, delta);
    if (refusal == null) {
      return false;
    }
    if (isLocal(refusal.getAuthor())) {
      ledger.refusals().keepText(book, delta, refusal.getReason(), timeMillis);
    }
    announce(listener -> listener.refused(book, refusal));
    return true;
  }

  private void updateMembers(Conversation document) {
    Set<String> known = book.members.domains();
    for (String domain : document.domains()) {
      if (!known.contains(domain)) {
        ledger.meet(domain);
      }
    }
    book.members =
        ledger.library().share(book.members.with(document.domains(), document.version()));
  }

  private void closeSegment() {
    if (!ordered.isEmpty()) {
      extend(new Segment(book.id(), book.hash(), ordered, null));
      ordered = new ArrayList<>(0);
      orderedBytes = 0;
    }
  }

  private void hold(Hold hold) {
    Delta delta = Stored.delta(hold.getDelta());
    if (alreadyRefused(delta, hold.getTimeMs()) || hold.getSeenVersion() > book.version) {
      return;
    }
    WriterId writer = delta.writer();
    long last = book.outbox.lastNumber(writer);
    if (last == 0 ? OwnDeltas.continues(ledger, book, hold, delta) : delta.number() == last + 1) {
      touch();
      book.outbox.add(delta);
      ledger.meet(book.host());
      announce(listener -> listener.held(book, writer));
    }
  }

  private void append(Append append) {
    closeSegment();
    Segment whole = Appends.segment(book, append);
    if (whole.end() <= book.version) {
      return;
    }
    if (book.forked()
        || cut != null
        || whole.after() > book.version
        || !whole.hashAt(book.version).equals(book.hash())) {
      announce(listener -> listener.misfit(book));
      return;
    }
    Segment segment = whole.suffix(book.version);
    if (book.hosted() && !recover(segment)) {
      announce(listener -> listener.misfit(book));
      return;
    }
    if (!append.getVerified()) {
      book.verifiedAfter = segment.end();
    }
    noteRecency(append.getRecency());
    extend(segment);
    if (!append.getOthersOnly()) {
      answerHeld(segment);
    }
    if (book.stop != null) {
      setStop(null);
    }
  }

  /** Takes out of the outbox what the segment brings. */
  private void answerHeld(Segment segment) {
    if (book.outbox.isEmpty()) {
      book.lastOwnDeltas.startAfter(segment.end());
      return;
    }
    long version = segment.after();
    // A reader needs it all decoded, and keeps that.
    for (Entry entry :
        book.pinned() ? Lists.transform(segment.versions(), Version::entry) : segment.entries()) {
      version++;
      Delta delta = entry.delta();
      if (isLocal(delta.writer().author())) {
        book.lastOwnDeltas.add(version, delta);
        for (Delta displaced : book.outbox.saved(delta)) {
          ledger.refusals().keepText(book, displaced, DISPLACED, book.timeMillis);
        }
      }
    }
  }

  /** Our key signed this segment. If it does not replay, that key was in other hands. */
  private boolean recover(Segment segment) {
    Members members = book.members;
    Conversation document = ledger.documents().of(book);
    try {
      for (Version version : segment.versions()) {
        Set<String> domainsBefore = document.domains();
        ledger.documents().replay(book, document, segment.prefix(version.number()));
        if (!document.domains().equals(domainsBefore)) {
          updateMembers(document);
        }
      }
      return true;
    } catch (BadHistoryException e) {
      book.members = members;
      book.lastHashes.clear();
      book.document = null;
      return false;
    }
  }

  private void noteRecency(long recency) {
    book.recency = Math.max(book.recency, recency);
  }

  private void extend(Segment segment) {
    touch();
    ledger.library().append(book, segment);
    if (book.hosted()) {
      book.changedIndex = index;
    }
    if (!segment.outline().messagesOnly()) {
      updateLocals(segment);
    }
    announce(listener -> listener.appended(book, segment));
  }

  private void updateLocals(Segment segment) {
    Set<String> locals = null;
    Store.Batch rows = new Store.Batch();
    boolean reviews = false;
    for (Version version : segment.versions()) {
      for (Op op : version.entry().ops()) {
        if (op instanceof Op.SetParticipant set && isLocal(set.address())) {
          locals = locals != null ? locals : new TreeSet<>(book.locals);
          // Only history that will fail its check can pass the limit.
          if (locals.size() < Limits.PARTICIPANTS) {
            locals.add(set.address());
            ledger.invitations().invite(rows, set.address(), book.id(), index);
          }
        } else if (op instanceof Op.RemoveParticipant remove && isLocal(remove.address())) {
          locals = locals != null ? locals : new TreeSet<>(book.locals);
          locals.remove(remove.address());
        } else if (op instanceof Op.SetParticipant set && isUndeliverable(set.address())) {
          Invitations.review(rows, set.address(), book.id(), index);
          reviews = true;
        } else if (op instanceof Op.SetStanding set && isLocal(set.address())) {
          // It may have been out of date by the time that the host took it.
          Invitations.review(rows, set.address(), book.id(), index);
          reviews = true;
        } else if (op instanceof Op.SetAttribute set && set.key().equals(PrivateReplies.PARENT)) {
          noteReply(set.value());
        }
      }
    }
    if (locals != null || reviews) {
      ledger.store().write(rows);
    }
    if (locals != null) {
      book.locals = ImmutableSortedSet.copyOf(locals);
      ledger.meet(book.host());
    }
  }

  private boolean isUndeliverable(String address) {
    return book.hosted() && !ledger.trusts(Names.domainOf(address));
  }

  private void noteReply(String parent) {
    String conversation = PrivateReplies.conversationIn(parent);
    if (conversation != null) {
      byte[] key = Keys.REPLY.of(conversation, book.id());
      ledger.store().write(new Store.Batch().put(key, Keys.NOTHING));
    }
  }

  private void refusedByHost(FederationProto.Refusal refusal) {
    WriterId writer = Refusals.writer(refusal);
    if (book.hosted() && ledger.documents().of(book).lastNumber(writer) >= refusal.getNumber()) {
      return; // The leader decided on it while another delta of that number was on its way.
    }
    List<Delta> refused = book.outbox.refused(writer, refusal.getNumber());
    touch();
    ledger.refusals().record(book, refusal);
    refused.forEach(
        delta -> ledger.refusals().keepText(book, delta, refusal.getReason(), book.timeMillis));
    announce(listener -> listener.refused(book, refusal));
  }

  private void stop(Stop stop) {
    if (stop.hasCut()) {
      Cut asked = stop.getCut();
      if (asked.getBadVersion() > book.version
          || !ledger.histories().hashAt(book, asked.getBadVersion()).equals(asked.getBadHash())) {
        return;
      }
      touch();
      cut = asked;
    }
    if (!book.forked()) {
      setStop(stop);
    }
  }

  private void resume(boolean evenForked) {
    if (book.stop != null && !book.stop.getRootConflict() && (evenForked || !book.forked())) {
      setStop(null);
    }
  }

  private void rootsAgree() {
    if (book.stop != null && book.stop.getRootConflict()) {
      setStop(null);
    }
  }

  private void setStop(@Nullable Stop stop) {
    touch();
    book.stop = stop;
    byte[] key = Keys.STOPPED.of(book.id());
    Store.Batch batch = new Store.Batch();
    ledger.store().write(stop == null ? batch.delete(key) : batch.put(key, Keys.NOTHING));
    announce(listener -> listener.stopChanged(book));
  }

  private void checked(long version) {
    if (version > book.checked && version <= book.version && book.stop == null) {
      touch();
      book.checked = version;
    }
  }

  private boolean isLocal(String address) {
    return book.isLocal(address);
  }

  private void touch() {
    ledger.library().touch(book, index);
  }

  private void announce(Consumer<Ledger.Listener> event) {
    ledger.announce(event);
  }
}
