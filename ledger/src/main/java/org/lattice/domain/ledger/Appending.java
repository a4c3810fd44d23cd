package org.lattice.domain.ledger;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.Limits;
import org.lattice.document.Op;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.LedgerProto.Append;
import org.lattice.domain.proto.LedgerProto.BeforeLoan;
import org.lattice.domain.proto.LedgerProto.Cut;
import org.lattice.domain.proto.LedgerProto.SeamProofs;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.domain.proto.LedgerProto.Verdict;
import org.lattice.platform.Store;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/**
 * One log entry's commands about history that was ordered elsewhere, or before a restore: taking
 * it, stopping at it, and cutting it again.
 */
final class Appending {
  private static final String DISPLACED =
      "The host's history has another edit in this one's place.";

  private final Effects effects;
  private final Ledger ledger;
  private final ConversationCopy copy;
  private final long startVersion;
  private final long roundMillis;
  private @Nullable Cut cut;

  /** The blocks that make whole the history that had been cut at the start version. */
  private List<Segment> mending = List.of();

  /** The host has contradicted the borrowed versions. */
  private boolean disowned;

  Appending(Effects effects, long startVersion, long roundMillis) {
    this.effects = effects;
    this.ledger = effects.ledger;
    this.copy = effects.copy;
    this.startVersion = startVersion;
    this.roundMillis = roundMillis;
  }

  void append(Append append) {
    Segment whole = Appends.segment(copy, append);
    if (whole.end() <= copy.version) {
      return;
    }
    if (copy.forked()
        || cut != null
        || disowned
        || whole.after() > copy.version
        || !Blanks.agree(whole.hashAt(copy.version), copy.hash())) {
      effects.announce(listener -> listener.misfit(copy));
      return;
    }
    Segment segment = whole.suffix(copy.version);
    if (copy.hosted() && !new Ordering(effects).recover(segment)) {
      effects.announce(listener -> listener.misfit(copy));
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
      if (!append.getAuthorsVerified()) {
        copy.authorsVerifiedAfter = segment.end();
      }
    }
    if (copy.exactFromMillis == 0
        && !copy.hosted()
        && Conversation.mayHoldMisplacements(segment.end())) {
      copy.exactFromMillis = roundMillis;
    }
    if (append.getOnHostsWord() && !copy.hosted()) {
      copy.hostsWordThrough = segment.end();
      effects.announce(listener -> listener.erased(copy)); // Readers hear it before the versions.
    }
    effects.noteRecency(append.getRecency());
    effects.extend(segment, false);
    if (effects.format >= 3 && !segment.outline().messagesOnly()) {
      ledger.invitations().recall(ledger.domain(), copy, segment, effects.format, effects.index);
      if (effects.format >= 4) {
        long latestMillis = effects.format >= 5 ? roundMillis : Long.MAX_VALUE;
        ledger.invitations().awaitRest(copy, segment, effects.index, latestMillis);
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
      if (copy.isLocal(delta.writer().author())) {
        own.add(delta);
        if (copy.exactFromVersion == 0
            && effects.format >= 3
            && Conversation.mayHoldMisplacements(version)
            && copy.outbox.find(delta.writer(), delta.number()) != null) {
          copy.exactFromVersion = version;
        }
        copy.lastOwnDeltas.add(version, delta);
        int changes = copy.outbox.changes().size();
        for (Delta displaced : copy.outbox.saved(delta)) {
          ledger.refusals().keepText(copy, displaced, DISPLACED, copy.timeMillis);
        }
        if (copy.outbox.changes().size() < changes) {
          copy.ownChangeVersion = version;
        }
      }
    }
    effects.announce(listener -> listener.answered(copy, own));
  }

  void finish() {
    long version = copy.version;
    Set<String> locals = copy.locals;
    if (cut != null && copy.hosted()) {
      if (copy.version == cut.getBadVersion()) {
        copy.changedIndex = effects.index;
        copy.retreatIndex = effects.index;
        copy.endsAtCut = cut.getGoodVersion() > 0;
        Retreat.to(ledger, copy, cut.getGoodVersion());
      }
    } else if (cut != null || disowned) {
      cutFollowed();
    }
    if (copy.version < version) {
      copy.changedIndex = effects.index;
      if (effects.format >= Newcomers.FIRST_FORMAT) {
        ledger.newcomers().cut(copy);
        ledger.groups().cut(copy);
        new MessageErasing(effects).cut();
      }
      effects.announce(listener -> listener.cut(copy, locals));
    } else if (!mending.isEmpty()) {
      ledger.cache().mend(copy, startVersion, mending);
    }
  }

  private void cutFollowed() {
    long version = cut == null ? copy.version : Math.max(cut.getGoodVersion(), copy.checked);
    if (cut != null && effects.format >= 3) {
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
      if (effects.format >= 3) {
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
              && copy.isLocal(address)
              && locals.size() < Limits.PARTICIPANTS) {
            locals.add(address);
          }
        }
      }
      at = segment.end();
    }
    copy.locals = ImmutableSortedSet.copyOf(locals);
  }

  void judge(Verdict verdict) {
    if (copy.isBorrowed() && verdict.getUpheldVersion() == 0) {
      effects.touch();
      disowned = true;
    } else if (copy.isBorrowed() && verdict.getUpheldVersion() == copy.version && !disowned) {
      keepLoan();
    }
  }

  private void keepLoan() {
    effects.touch();
    copy.beforeLoan = null;
    effects.announce(listener -> listener.stopChanged(copy));
  }

  private void dropLoan(BeforeLoan before) {
    copy.beforeLoan = null;
    copy.retreatIndex = effects.index;
    copy.timeMillis = before.getTimeMs();
    copy.locals = ImmutableSortedSet.copyOf(before.getLocalsList());
    copy.checked = Math.min(copy.checked, before.getVersion());
    effects.announce(listener -> listener.stopChanged(copy));
  }

  /** Held deltas whose answer is being cut are unanswered again. */
  private void putBack(List<Delta> newestFirst) {
    Set<WriterId> writers = new LinkedHashSet<>();
    for (Delta delta : newestFirst) {
      if (!effects.alreadyRefused(delta, copy.timeMillis)) {
        copy.outbox.putBack(delta);
        writers.add(delta.writer());
      }
    }
    writers.forEach(writer -> effects.announce(listener -> listener.held(copy, writer)));
  }

  void stop(Stop stop) {
    if (stop.hasCut()) {
      Cut asked = stop.getCut();
      if (asked.getBadVersion() > copy.version
          || !ledger.histories().hashAt(copy, asked.getBadVersion()).equals(asked.getBadHash())) {
        return;
      }
      effects.touch();
      cut = asked;
    }
    if (copy.hosted()) {
      effects.announce(listener -> listener.stopChanged(copy)); // A recovery found a later branch.
    } else if (!copy.forked()) {
      setStop(stop);
    }
  }

  void resume(boolean byOperator) {
    if (copy.stop != null && !copy.stop.getRootConflict() && (byOperator || !copy.forked())) {
      // An operator's word drops the evidence. Only the host's agreement makes the copy live.
      setStop(
          byOperator && effects.format >= 3
              ? Stop.newBuilder().setReason(copy.stop.getReason()).build()
              : null);
    }
    if (byOperator && copy.exactFromMillis != 0) {
      effects.touch();
      copy.exactFromMillis = 0;
      copy.exactFromVersion = Long.MAX_VALUE;
    }
  }

  void rootsAgree() {
    if (copy.stop != null && copy.stop.getRootConflict()) {
      setStop(null);
    }
  }

  private void setStop(@Nullable Stop stop) {
    effects.touch();
    copy.stop = stop;
    byte[] key = Keys.STOPPED.of(copy.id());
    Store.Batch batch = new Store.Batch();
    ledger.store().write(stop == null ? batch.delete(key) : batch.put(key, Keys.NOTHING));
    effects.announce(listener -> listener.stopChanged(copy));
  }

  void checked(long version) {
    if (version > copy.checked && version <= copy.version && copy.stop == null) {
      effects.touch();
      copy.checked = version;
    }
  }
}
