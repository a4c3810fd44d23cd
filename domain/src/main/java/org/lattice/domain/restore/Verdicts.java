package org.lattice.domain.restore;

import static org.lattice.domain.account.AccountRows.hasLeft;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.Links;
import org.lattice.domain.account.Resources;
import org.lattice.domain.host.EndedRoles;
import org.lattice.domain.ledger.Blocks;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LegalHolds;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.domain.proto.WithdrawalsProto.Withdrawal;
import org.lattice.domain.proto.WithdrawalsProto.Witness;

/**
 * What a finding does. One from data that is <i>proven</i> later than all that the domain holds is
 * taken as it is. Any other can only take access away.
 */
final class Verdicts {
  private Verdicts() {}

  /** {@code place} is above that of every finding which has been logged. */
  static void add(Withdrawal found, boolean proven, long place, AccountChange change) {
    switch (found.getKindCase()) {
      case ACCOUNT -> account(found.getAccount(), proven, change);
      case ENDED_TOKEN -> change.end(found.getEndedToken());
      case LIMITED_TOKEN -> {
        // Its secret must not come back without its limits. A domain that has both has lost
        // nothing.
        if (!change.guarded().isLimited(found.getLimitedToken())) {
          change.end(found.getLimitedToken());
        }
      }
      case VALID_TOKEN -> {
        Withdrawal.Token token = found.getValidToken();
        TokenRow row = change.guarded().token(token.getKey());
        if (!change.guarded().knows(token.getKey())) {
          change.suspend(token.getKey(), token.getGeneration());
        } else if (token.getUnsubscribed() && row != null) {
          long generation =
              proven ? Math.max(row.getGeneration(), token.getGeneration()) : row.getGeneration();
          change.putToken(token.getKey(), row.toBuilder().clearPush(), generation);
        } else if (proven) {
          change.carryOver(token.getKey(), token.getGeneration());
        }
      }
      case PARTICIPANT -> {
        Withdrawal.Participant one = found.getParticipant();
        var last = one.getLast().toBuilder().setInDoubt(!proven).build();
        change.write(EndedRoles.row(one.getConversation(), last, place));
      }
      case BLOCK -> {
        if (found.getBlock().getBehind()) {
          second(found.getBlock(), place, change);
        } else {
          block(found.getBlock(), proven, place, change);
        }
      }
      case RECORD -> record(found.getRecord(), proven, place, change);
      case LEAVER -> {
        byte[] key = found.getLeaver().toByteArray();
        if (change.read(key) != null) {
          change.write(Stored.delete(key));
        }
      }
      case KIND_NOT_SET -> throw new IllegalStateException("a finding of no kind");
    }
  }

  private static void record(Row found, boolean proven, long place, AccountChange change) {
    if (Keys.GROUP.has(found.getKey())) {
      GroupVerdicts.add(found, proven, place, change);
      return;
    }
    byte[] key = found.getKey().toByteArray();
    byte[] row = change.read(key);
    ByteString held = row == null ? null : Stored.wrap(row);
    ByteString merged =
        held == null ? found.getValue() : Fates.merge(found.getKey(), held, found.getValue());
    if (!merged.equals(held)) {
      change.write(Stored.put(key, merged));
      if (Keys.LEGAL_HOLD.has(found.getKey())) {
        change.write(LegalHolds.placing(place));
      }
    }
  }

  /** The list stays as in the backup. This decides only the invitations that come back. */
  private static void block(
      Withdrawal.Block found, boolean proven, long place, AccountChange change) {
    byte[] key = found.getKey().toByteArray();
    byte[] row = change.read(key);
    if (row == null) {
      return;
    }
    Blocks.Note known = Blocks.note(row, place);
    long since = found.getStoodSinceMs();
    Witness sole = found.hasWitness() ? found.getWitness() : null;
    if (known != null && !proven) {
      since = Math.max(since, known.sinceMillis());
      sole = known.sole();
    }
    boolean sure =
        since == Long.MAX_VALUE
            || (known != null && found.hasWitness() && seconds(known.sole(), found.getWitness()));
    var note = new Blocks.Note(since, sure ? null : sole);
    change.write(Stored.put(key, Stored.wrap(Blocks.with(row, note, place))));
  }

  /** All that is left to do for a finding which others cover. */
  static void second(Withdrawal.Block found, long place, AccountChange change) {
    byte[] key = found.getKey().toByteArray();
    byte[] row = change.read(key);
    Blocks.Note known = row == null ? null : Blocks.note(row, place);
    if (row != null
        && known != null
        && found.hasWitness()
        && seconds(found.getWitness(), known.sole())) {
      change.write(
          Stored.put(key, Stored.wrap(Blocks.withStoodSince(row, known.sinceMillis(), place))));
    }
  }

  /**
   * A log goes on without a node that has lost its seat, so the longer copy must show both seated.
   */
  private static boolean seconds(@Nullable Witness shorter, @Nullable Witness longer) {
    return shorter != null
        && longer != null
        && shorter.getLog() == longer.getLog()
        && shorter.getNode() != longer.getNode()
        && (longer.getSeatsCount() == 0
            || longer.getSeatsList().containsAll(List.of(shorter.getNode(), longer.getNode())));
  }

  private static void account(Withdrawal.Account found, boolean proven, AccountChange change) {
    AccountRow old = found.getRow();
    AccountRow now = change.guarded().get(found.getName());
    if (proven && !found.getApart() && old.getGeneration() >= now.getGeneration()) {
      change.put(found.getName(), old.toBuilder());
      Resources.keepUser(change, found.getName(), old);
      return;
    }
    boolean unlinked = mayBeUnlinked(now, old);
    boolean ended =
        mayBeBarred(now, old)
            || (!now.getDisabled() && (old.getDisabled() || mayHaveEnded(now, old)));
    if (unlinked || (ended && !wasEnabledSince(now, found, change.epochs()))) {
      AccountRow.Builder locked = unlinked ? now.toBuilder().clearIdentity() : now.toBuilder();
      if (change.guarded().find(found.getName()) == null
          && old.hasIdentity()
          && (proven || Links.holder(change, old.getIdentity()) == null)) {
        // Otherwise its person would sign in as a newcomer.
        locked.setIdentity(old.getIdentity());
      }
      if (hasLeft(old) && !old.getLeftAs().isEmpty()) {
        locked.setLeftAs(old.getLeftAs());
      }
      String why =
          old.getDisabled()
              ? "it is disabled in old data"
              : "old data has another password, or has ended its tokens";
      change.put(
          found.getName(),
          locked
              .clearPasswordHash()
              .setGeneration(Math.max(old.getGeneration(), now.getGeneration()) + 1)
              .setDisabled(true)
              .setLeft(hasLeft(now) || hasLeft(old))
              .clearDeactivated()
              .setLock(
                  unlinked ? "locked and unlinked: old data lacks its link" : "locked: " + why));
    }
  }

  /**
   * Enabling follows the end of every credential, so it settles what an earlier epoch had ended. An
   * operator may have gone back to that epoch's disks, so the clocks must not say otherwise.
   */
  private static boolean wasEnabledSince(
      AccountRow now, Withdrawal.Account old, List<Long> epochs) {
    int ended = epochs.indexOf(old.getEpoch());
    int enabled = epochs.indexOf(now.getEnabled().getEpoch());
    return (enabled == epochs.size() - 1 || (ended >= 0 && ended < enabled))
        && now.getEnabled().getTimeMs() > old.getRow().getChangedMs()
        && !hasLeft(old.getRow());
  }

  /** Whether provisioning could enable an account that the operator may have disabled since. */
  private static boolean mayBeBarred(AccountRow now, AccountRow old) {
    return now.getDeactivated()
        && old.getDisabled()
        && !old.getDeactivated()
        && old.getGeneration() >= now.getGeneration();
  }

  private static boolean mayBeUnlinked(AccountRow now, AccountRow old) {
    return now.hasIdentity()
        && !now.getIdentity().equals(old.getIdentity())
        && (old.getGeneration() > now.getGeneration()
            || (old.getGeneration() == now.getGeneration() && old.hasIdentity()));
  }

  /** Generations only rise, so data with an earlier one never had the present credentials. */
  private static boolean mayHaveEnded(AccountRow now, AccountRow old) {
    return old.getGeneration() > now.getGeneration()
        || (old.getGeneration() == now.getGeneration()
            && !now.getPasswordHash().isEmpty()
            && !now.getPasswordHash().equals(old.getPasswordHash()));
  }
}
