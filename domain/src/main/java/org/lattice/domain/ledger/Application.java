package org.lattice.domain.ledger;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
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
import org.lattice.document.RoleChangeMark;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.LedgerProto.Append;
import org.lattice.domain.proto.LedgerProto.BeforeLoan;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Cut;
import org.lattice.domain.proto.LedgerProto.Denial;
import org.lattice.domain.proto.LedgerProto.Hold;
import org.lattice.domain.proto.LedgerProto.LeadersHead;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.proto.LedgerProto.SeamProofs;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.domain.proto.LedgerProto.Verdict;
import org.lattice.platform.Store;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.FederationProto;

/**
 * One log entry's commands for one conversation. The outcome depends on nothing but its copy and
 * those commands, so every node reaches the same one, whenever it last flushed.
 */
final class Application {
  private static final String DISPLACED =
      "The host's history has another edit in this one's place.";

  private final Ledger ledger;
  private final ConversationCopy copy;
  private final long index;
  private final long startVersion;

  /** Of the log entry, which is decided by the rules of the release that wrote it. */
  private final int format;

  private final long roundMillis;

  /** Newly ordered versions that are not yet a segment of the copy. */
  private List<Version> ordered = new ArrayList<>(0);

  private long orderedBytes;
  private @Nullable Cut cut;

  /** The blocks that make whole the history that had been cut at the start version. */
  private List<Segment> mending = List.of();

  /** The host has contradicted the borrowed versions. */
  private boolean disowned;

  Application(Ledger ledger, ConversationCopy copy, long index, Round round) {
    this.ledger = ledger;
    this.copy = copy;
    this.index = index;
    this.format = round.getFormat();
    this.roundMillis = round.getTimeMs();
    this.startVersion = copy.version;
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
      case DENIAL -> deny(command.getDenial());
      case STOP -> stop(command.getStop());
      case RESUME -> resume(command.getResume());
      case ROOTS_AGREE -> rootsAgree();
      case VERDICT -> judge(command.getVerdict());
      case CHECKED -> checked(command.getChecked());
      case LEADERS_HEAD -> compare(command.getLeadersHead());
      case ROWS, SPLIT, KIND_NOT_SET ->
          throw new IllegalStateException("unknown command at " + index);
    }
  }

  void finish() {
    closeSegment();
    long version = copy.version;
    Set<String> locals = copy.locals;
    if (cut != null && copy.hosted()) {
      if (copy.version == cut.getBadVersion()) {
        copy.changedIndex = index;
        copy.retreatIndex = index;
        copy.endsAtCut = cut.getGoodVersion() > 0;
        Retreat.to(ledger, copy, cut.getGoodVersion());
      }
    } else if (cut != null || disowned) {
      cutFollowed();
    }
    if (copy.version < version) {
      copy.changedIndex = index;
      announce(listener -> listener.cut(copy, locals));
    } else if (!mending.isEmpty()) {
      ledger.cache().mend(copy, startVersion, mending);
    }
  }

  private void cutFollowed() {
    long version = cut == null ? copy.version : Math.max(cut.getGoodVersion(), copy.checked);
    if (cut != null && format >= 3) {
      copy.checked = version; // What is left of a block has no signatures to check again.
    }
    BeforeLoan before = copy.beforeLoan;
    long localsVersion = copy.version;
    if (before != null && (disowned || version <= before.getVersion())) {
      localsVersion = before.getVersion();
      version = Math.min(version, before.getVersion());
      dropLoan(before);
    }
    if (version < copy.version) {
      putBack(OwnDeltas.lostByCut(ledger, copy, version));
      if (format >= 3) {
        listRemovedAgain(version, localsVersion);
      }
      // A loan begins where a block ends.
      copy.endsAtCut = version > 0 && (before == null || version != before.getVersion());
      ledger.cache().cut(copy, version);
    }
  }

  /** Those whom the cut versions only added stay listed, since the document has the last word. */
  private void listRemovedAgain(long after, long through) {
    Set<String> locals = new TreeSet<>(copy.locals);
    for (long at = after; at < through; ) {
      Segment segment = ledger.histories().after(copy, at);
      for (Version version : segment.prefix(Math.min(through, segment.end())).versionsAfter(at)) {
        for (Op op : version.entry().ops()) {
          if (op instanceof Op.RemoveParticipant(String address)
              && isLocal(address)
              && locals.size() < Limits.PARTICIPANTS) {
            locals.add(address);
          }
        }
      }
      at = segment.end();
    }
    copy.locals = ImmutableSortedSet.copyOf(locals);
  }

  private void judge(Verdict verdict) {
    if (copy.isBorrowed() && verdict.getUpheldVersion() == 0) {
      touch();
      disowned = true;
    } else if (copy.isBorrowed() && verdict.getUpheldVersion() == copy.version && !disowned) {
      keepLoan();
    }
  }

  private void keepLoan() {
    touch();
    copy.beforeLoan = null;
    announce(listener -> listener.stopChanged(copy));
  }

  private void dropLoan(BeforeLoan before) {
    copy.beforeLoan = null;
    copy.retreatIndex = index;
    copy.timeMillis = before.getTimeMs();
    copy.locals = ImmutableSortedSet.copyOf(before.getLocalsList());
    copy.checked = Math.min(copy.checked, before.getVersion());
    announce(listener -> listener.stopChanged(copy));
  }

  /** Held deltas whose answer is being cut are unanswered again. */
  private void putBack(List<Delta> newestFirst) {
    Set<WriterId> writers = new LinkedHashSet<>();
    for (Delta delta : newestFirst) {
      if (!alreadyRefused(delta, copy.timeMillis)) {
        copy.outbox.putBack(delta);
        writers.add(delta.writer());
      }
    }
    writers.forEach(writer -> announce(listener -> listener.held(copy, writer)));
  }

  private void order(Order order) {
    Delta delta = Stored.delta(order.getDelta());
    if (alreadyRefused(delta, order.getTimeMs())) {
      return;
    }
    Conversation document = ledger.documents().of(copy);
    if (delta.number() != document.lastNumber(delta.writer()) + 1) {
      return; // A repeat, or early: its sender tries again until the history shows it.
    }
    Set<String> domainsBefore = document.domains();
    document.rebaseAsSecondRelease(format == 2);
    Entry entry;
    try {
      checkBase(document, delta);
      if (format == 1) {
        entry = document.orderAsFirstRelease(delta, order.getTimeMs());
      } else {
        if (!order.getRepeated()) {
          checkAccounts(document, delta);
        }
        if (format >= 3) {
          checkDomains(document, delta);
          checkRoleChanges(document, delta);
        }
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
    copy.lastHashes.add(version.number(), version.hash());
    noteRecency(order.getRecency());
    if (format >= 3 && Restores.lieBetween(copy.freshIndex, index)) {
      copy.freshVersion = version.number();
      copy.freshIndex = index;
    }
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
    if (copy.lastHashes.has(base, delta.baseHash())) {
      return;
    }
    boolean outsider = document.version() > 0 && document.role(delta.writer().author()) == null;
    if (outsider || base > document.version()) {
      return; // The document refuses both, and an outsider learns nothing about its hashes.
    }
    ByteString hash =
        base > copy.version
            ? ordered.get((int) (base - copy.version - 1)).hash()
            : ledger.histories().hashAt(copy, base);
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

  private void checkDomains(Conversation document, Delta delta) throws Refusal {
    if (copy.members.count() + delta.ops().size() <= Members.MOST || !mayInvite(document, delta)) {
      return;
    }
    Set<String> added = new HashSet<>();
    for (Op op : delta.ops()) {
      if (op instanceof Op.SetParticipant set) {
        added.add(Names.domainOf(set.address()));
      }
    }
    added.removeIf(copy.members.domains()::contains);
    if (!added.isEmpty() && copy.members.count() + added.size() > Members.MOST) {
      throw new Refusal(
          Refusal.TOO_LARGE,
          "A conversation may have had participants of at most " + Members.MOST + " domains.");
    }
  }

  private void checkRoleChanges(Conversation document, Delta delta) throws Refusal {
    if (delta.ops().contains(RoleChangeMark.OP) && mayInvite(document, delta)) {
      RoleChangeMark.check(document, delta);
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
    ledger.refusals().record(copy, Refusals.refusal(copy, delta, cause.code(), cause.getMessage()));
    alreadyRefused(delta, timeMillis);
  }

  private boolean alreadyRefused(Delta delta, long timeMillis) {
    FederationProto.Refusal refusal = ledger.refusals().covering(copy, delta);
    if (refusal == null) {
      return false;
    }
    if (isLocal(refusal.getAuthor())) {
      keep(delta, refusal, timeMillis);
    }
    announce(listener -> listener.refused(copy, refusal));
    return true;
  }

  private void updateMembers(Conversation document) {
    Set<String> known = copy.members.domains();
    for (String domain : document.domains()) {
      if (!known.contains(domain)) {
        ledger.meet(domain);
      }
    }
    copy.members = ledger.cache().share(copy.members.with(document.domains(), document.version()));
  }

  private void closeSegment() {
    if (!ordered.isEmpty()) {
      extend(new Segment(copy.id(), copy.hash(), ordered, null));
      ordered = new ArrayList<>(0);
      orderedBytes = 0;
    }
  }

  private void hold(Hold hold) {
    Delta delta = Stored.delta(hold.getDelta());
    if (alreadyRefused(delta, hold.getTimeMs()) || hold.getSeenVersion() > copy.version) {
      return;
    }
    WriterId writer = delta.writer();
    long last = copy.outbox.lastNumber(writer);
    if (last == 0 ? OwnDeltas.continues(ledger, copy, hold, delta) : delta.number() == last + 1) {
      touch();
      copy.outbox.add(delta);
      ledger.meet(copy.host());
      announce(listener -> listener.held(copy, writer));
    }
  }

  private void append(Append append) {
    closeSegment();
    Segment whole = Appends.segment(copy, append);
    if (whole.end() <= copy.version) {
      return;
    }
    if (copy.forked()
        || cut != null
        || disowned
        || whole.after() > copy.version
        || !whole.hashAt(copy.version).equals(copy.hash())) {
      announce(listener -> listener.misfit(copy));
      return;
    }
    Segment segment = whole.suffix(copy.version);
    if (copy.hosted() && !recover(segment)) {
      announce(listener -> listener.misfit(copy));
      return;
    }
    if (copy.endsAtCut && append.hasSeam()) {
      mend(whole, append.getSeam());
    }
    if (append.getBorrowed() && !copy.isBorrowed()) {
      copy.beforeLoan =
          BeforeLoan.newBuilder()
              .setVersion(copy.version)
              .setTimeMs(copy.timeMillis)
              .addAllLocals(copy.locals)
              .build();
    } else if (!append.getBorrowed() && copy.isBorrowed()) {
      keepLoan(); // The host's own segment continues it.
    }
    if (!append.getVerified()) {
      copy.verifiedAfter = segment.end();
    }
    if (copy.exactFromMillis == 0
        && !copy.hosted()
        && Conversation.mayHoldMisplacements(segment.end())) {
      copy.exactFromMillis = roundMillis;
    }
    noteRecency(append.getRecency());
    extend(segment);
    if (format >= 3 && !segment.outline().messagesOnly()) {
      ledger.invitations().recall(ledger.domain(), copy, segment, index);
      if (format >= 4) {
        ledger.invitations().awaitRest(copy, segment, index);
      }
    }
    if (!append.getOthersOnly()) {
      answerHeld(segment);
      ledger.cache().weigh(copy);
    }
    if (copy.stop != null) {
      setStop(null);
    }
  }

  /** It changes only how this node stores the history, so an earlier release may leave it out. */
  private void mend(Segment crossing, SeamProofs proofs) {
    try {
      mending = Seam.mend(ledger.histories().after(copy, copy.version - 1), crossing, proofs);
    } catch (BadHistoryException _) {
      // The block stays as the cut left it.
    }
  }

  /** Takes out of the outbox what the segment brings. */
  private void answerHeld(Segment segment) {
    if (copy.outbox.isEmpty()) {
      copy.lastOwnDeltas.startAfter(segment.end());
      return;
    }
    List<Delta> own = new ArrayList<>(segment.size());
    long version = segment.after();
    // A reader needs it all decoded, and keeps that.
    for (Entry entry :
        copy.pinned() ? Lists.transform(segment.versions(), Version::entry) : segment.entries()) {
      version++;
      Delta delta = entry.delta();
      if (isLocal(delta.writer().author())) {
        own.add(delta);
        if (copy.exactFromVersion == 0
            && format >= 3
            && Conversation.mayHoldMisplacements(version)
            && copy.outbox.find(delta.writer(), delta.number()) != null) {
          copy.exactFromVersion = version;
        }
        copy.lastOwnDeltas.add(version, delta);
        for (Delta displaced : copy.outbox.saved(delta)) {
          ledger.refusals().keepText(copy, displaced, DISPLACED, copy.timeMillis);
        }
      }
    }
    announce(listener -> listener.answered(copy, own));
  }

  /** Our key signed this segment. If it does not replay, that key was in other hands. */
  private boolean recover(Segment segment) {
    Members members = copy.members;
    Conversation document = ledger.documents().of(copy);
    try {
      for (Version version : segment.versions()) {
        Set<String> domainsBefore = document.domains();
        ledger.documents().replay(copy, document, segment.prefix(version.number()));
        if (!document.domains().equals(domainsBefore)) {
          updateMembers(document);
        }
      }
      return true;
    } catch (BadHistoryException e) {
      copy.members = members;
      copy.lastHashes.clear();
      copy.document = null;
      return false;
    }
  }

  private void noteRecency(long recency) {
    copy.recency = Math.max(copy.recency, recency);
  }

  private void extend(Segment segment) {
    touch();
    if (format >= 3 || copy.hosted()) {
      // Earlier releases gave out a followed version's bare number, even after a restore.
      ledger.cache().restores().extending(copy);
    }
    ledger.cache().append(copy, segment);
    copy.changedIndex = index;
    if (!segment.outline().messagesOnly()) {
      updateLocals(segment);
    }
    announce(listener -> listener.appended(copy, segment));
  }

  private void updateLocals(Segment segment) {
    Set<String> locals = null;
    Store.Batch rows = new Store.Batch();
    boolean reviews = false;
    for (Version version : segment.versions()) {
      for (Op op : version.entry().ops()) {
        if (op instanceof Op.SetParticipant set && isLocal(set.address())) {
          locals = locals != null ? locals : new TreeSet<>(copy.locals);
          // Only history that will fail its check can pass the limit.
          if (locals.size() < Limits.PARTICIPANTS) {
            locals.add(set.address());
            ledger.invitations().invite(rows, set.address(), copy.id(), index);
          }
        } else if (op instanceof Op.RemoveParticipant remove && isLocal(remove.address())) {
          locals = locals != null ? locals : new TreeSet<>(copy.locals);
          locals.remove(remove.address());
        } else if (op instanceof Op.SetParticipant set && isUndeliverable(set.address())) {
          Invitations.review(rows, set.address(), copy.id(), index);
          reviews = true;
        } else if (op instanceof Op.SetStanding set && isLocal(set.address())) {
          // It may have been out of date by the time that the host took it.
          Invitations.review(rows, set.address(), copy.id(), index);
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
      copy.locals = ImmutableSortedSet.copyOf(locals);
      ledger.cache().weigh(copy);
      ledger.meet(copy.host());
    }
  }

  private boolean isUndeliverable(String address) {
    return copy.hosted() && !ledger.trusts(Names.domainOf(address));
  }

  private void noteReply(String parent) {
    String conversation = PrivateReplies.conversationIn(parent);
    if (conversation != null) {
      byte[] key = Keys.REPLY.of(conversation, copy.id());
      ledger.store().write(new Store.Batch().put(key, Keys.NOTHING));
    }
  }

  private void refusedByHost(FederationProto.Refusal refusal) {
    WriterId writer = Refusals.writer(refusal);
    if (copy.hosted() && ledger.documents().of(copy).lastNumber(writer) >= refusal.getNumber()) {
      return; // The leader decided on it while another delta of that number was on its way.
    }
    List<Delta> refused = copy.outbox.refused(writer, refusal.getNumber());
    touch();
    ledger.refusals().record(copy, refusal);
    refused.forEach(delta -> keep(delta, refusal, copy.timeMillis));
    announce(listener -> listener.refused(copy, refusal));
  }

  private void deny(Denial denial) {
    closeSegment();
    FederationProto.Refusal refusal = denial.getRefusal();
    WriterId writer = Refusals.writer(refusal);
    if (ledger.refusals().of(copy, writer) == null
        && !OwnDeltas.mayHaveWritten(ledger, copy, denial.getSeenVersion(), writer)) {
      touch();
      ledger.refusals().deny(copy, denial);
      announce(listener -> listener.refused(copy, refusal));
    }
  }

  private void keep(Delta delta, FederationProto.Refusal refusal, long timeMillis) {
    if (format < 3) {
      ledger.refusals().keepText(copy, delta, refusal.getReason(), timeMillis);
    } else {
      ledger.refusals().keepFirst(copy, delta, refusal.getReason(), timeMillis);
    }
  }

  private void stop(Stop stop) {
    if (stop.hasCut()) {
      Cut asked = stop.getCut();
      if (asked.getBadVersion() > copy.version
          || !ledger.histories().hashAt(copy, asked.getBadVersion()).equals(asked.getBadHash())) {
        return;
      }
      touch();
      cut = asked;
    }
    if (copy.hosted()) {
      announce(listener -> listener.stopChanged(copy)); // A recovery found a later branch.
    } else if (!copy.forked()) {
      setStop(stop);
    }
  }

  private void resume(boolean byOperator) {
    if (copy.stop != null && !copy.stop.getRootConflict() && (byOperator || !copy.forked())) {
      // An operator's word drops the evidence. Only the host's agreement makes the copy live.
      setStop(
          byOperator && format >= 3
              ? Stop.newBuilder().setReason(copy.stop.getReason()).build()
              : null);
    }
    if (byOperator && copy.exactFromMillis != 0) {
      touch();
      copy.exactFromMillis = 0;
      copy.exactFromVersion = Long.MAX_VALUE;
    }
  }

  private void rootsAgree() {
    if (copy.stop != null && copy.stop.getRootConflict()) {
      setStop(null);
    }
  }

  private void setStop(@Nullable Stop stop) {
    touch();
    copy.stop = stop;
    byte[] key = Keys.STOPPED.of(copy.id());
    Store.Batch batch = new Store.Batch();
    ledger.store().write(stop == null ? batch.delete(key) : batch.put(key, Keys.NOTHING));
    announce(listener -> listener.stopChanged(copy));
  }

  private void compare(LeadersHead head) {
    ledger.divergences().compare(copy, head);
    announce(listener -> listener.compared(copy, head));
  }

  private void checked(long version) {
    if (version > copy.checked && version <= copy.version && copy.stop == null) {
      touch();
      copy.checked = version;
    }
  }

  private boolean isLocal(String address) {
    return copy.isLocal(address);
  }

  private void touch() {
    ledger.cache().touch(copy, index);
  }

  private void announce(Consumer<Ledger.Listener> event) {
    ledger.announce(event);
  }
}
