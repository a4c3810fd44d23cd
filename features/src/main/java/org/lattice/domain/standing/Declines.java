package org.lattice.domain.standing;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.lattice.document.Delta;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.Roster;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.Blocks;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Declining;
import org.lattice.domain.ledger.Departures;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.protocol.Version;

/**
 * Leaves, for one of this domain's accounts, a conversation to which someone blocked has added it.
 */
record Declines(Ledger ledger, Consumer<Command> leader, CurrentCopies current) {
  /** Bounds what a host that refuses them all can cost. */
  private static final int MOST_HEIRS_TRIED = 3;

  /** Two clocks and a link date an invitation, so a block that was lifted spares so much more. */
  private static final long DOUBT_MILLIS = 600_000;

  /** Returns whether more is to be done. The roster is at the copy's head. */
  boolean step(ConversationCopy copy, Roster roster, String address, Consumer<Delta> submit) {
    long version = Blocks.declinedAt(ledger.store(), copy.id(), address);
    if (version == 0 || version > copy.version()) {
      return false;
    }
    boolean wasOvertaken = wasOvertaken(copy, address, version);
    if (wasOvertaken && (Access.isLeaving(copy, address) || !isCurrent(copy, address))) {
      return true;
    }
    long base = wasOvertaken ? Declining.lastInvitation(ledger, copy, address, version) : version;
    ByteString hash = ledger.histories().hashAt(copy, base);
    Delta plain = Declining.of(address, base, hash, null);
    var refusal = ledger.refusals().of(copy, plain.writer());
    if (refusal != null && !refusal.getCode().equals(Refusal.LAST_OWNER)) {
      return false;
    }
    long own = roster.lastVersionsOf(address, 1).stream().findFirst().orElse(0);
    if (own > version && Declining.is(Departures.deltaAt(ledger, copy, own))) {
      return false;
    }
    if (Access.isLeaving(copy, address)) {
      return true; // The host may yet refuse it.
    }
    boolean inHindsight = Blocks.wasDeclinedInHindsight(ledger.store(), copy.id(), address);
    long invitation =
        inHindsight ? Blocks.firstDeclinedAt(ledger.store(), copy.id(), address) : version;
    if (own > invitation) {
      // They went on to write in it, so a restore has brought back a block that they had lifted.
      admit(copy, address);
      return true;
    }
    if (inHindsight) {
      if (Restores.areWithdrawing(ledger) || (copy.hosted() && ledger.isRecovering())) {
        return true;
      }
      if (!wasBlocked(copy, address, invitation)) {
        admit(copy, address);
        return true;
      }
    }
    if (!wasOvertaken && !isCurrent(copy, address)) { // Each yes is given only once.
      return true;
    }
    Optional<Delta> departure =
        refusal == null
            ? Optional.of(plain)
            : Departures.heirs(ledger, roster, address)
                .filter(_ -> roster.role(address) == Role.OWNER)
                .limit(MOST_HEIRS_TRIED)
                .map(heir -> Declining.of(address, base, hash, heir))
                .filter(delta -> !Reviews.isTaken(ledger, copy, roster, delta.writer()))
                .findFirst();
    departure.ifPresent(submit);
    return departure.isPresent();
  }

  /**
   * Whether the host has refused a departure since someone else had set the account's role. Before
   * format 5, the row stays with the first invitation if that person is blocked too.
   */
  private boolean wasOvertaken(ConversationCopy copy, String address, long version) {
    Delta first = Declining.of(address, version, ledger.histories().hashAt(copy, version), null);
    var refusal = ledger.refusals().of(copy, first.writer());
    return refusal != null && refusal.getCode().equals(Refusal.FORBIDDEN);
  }

  private boolean isCurrent(ConversationCopy copy, String address) {
    return copy.hosted() || current.isCurrent(copy, address);
  }

  /** Where no old data says, the history does: a block would have taken the account out. */
  private boolean wasBlocked(ConversationCopy copy, String address, long version) {
    Version invitation = Departures.versionAt(ledger, copy, version);
    long onHostsClock = invitation.entry().timeMillis();
    long invited = current.onOwnClock(copy.host(), onHostsClock);
    long restored = ledger.invitations().beganMillis();
    boolean followsCatchUp = followsCatchUp(copy, address);
    boolean isNew = followsCatchUp && restored > ledger.keyClock().wallMillis();
    // A catch-up may miss what the host had lost, so arriving after it is not enough.
    OptionalLong caughtUp =
        followsCatchUp
            ? ledger.cache().restores().caughtUpMillis(copy.host(), ledger.appliedIndex())
            : OptionalLong.empty();
    return Blocks.against(ledger.store(), address, invitation.writer().author())
        .map(row -> Blocks.stoodSince(row, ledger.appliedIndex()))
        .anyMatch(
            since -> {
              long doubt = since.equals(OptionalLong.of(Long.MAX_VALUE)) ? DOUBT_MILLIS : 0;
              return isNew
                  || (caughtUp.isPresent() && onHostsClock >= caughtUp.getAsLong() + doubt)
                  || since.orElse(Long.MAX_VALUE) <= invited
                  || (!copy.hosted() && invited >= restored + doubt);
            });
  }

  /** Shows an invitation to be newer than a restore that a fast clock has dated. */
  private boolean followsCatchUp(ConversationCopy copy, String address) {
    long arrived =
        Math.min(
            ledger.invitations().invitedIndex(address, copy.id()),
            Blocks.firstArrivedAt(ledger.store(), copy.id(), address));
    return !copy.hosted()
        && !Restores.lieBetween(arrived, ledger.appliedIndex())
        && ledger.cache().restores().hadCaughtUp(copy.host(), arrived);
  }

  private void admit(ConversationCopy copy, String address) {
    leader.accept(Stored.write(Stored.delete(Keys.DECLINED.of(copy.id(), address))));
  }
}
