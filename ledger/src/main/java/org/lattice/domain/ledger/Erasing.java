package org.lattice.domain.ledger;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.primitives.Longs;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.RecordsProto.ErasureRow;
import org.lattice.domain.proto.RecordsProto.ErasureStage;
import org.lattice.domain.proto.RecordsProto.ErasureStep;
import org.lattice.domain.proto.WithdrawalsProto.KeptBefore;
import org.lattice.platform.Store;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.protocol.proto.FederationProto;

/**
 * One log entry's commands for a conversation that is being erased.
 *
 * <pre>
 * UNERASED → CLOSED   its host has decided
 * CLOSED   → DROPPED  nothing holds it, and at the host the members have had time to copy it
 * </pre>
 */
final class Erasing {
  /** What the leader would otherwise go on working at. */
  private static final List<Keys> ENDED_BY_CLOSING =
      List.of(
          Keys.STOPPED,
          Keys.LACKING,
          Keys.SEAM,
          Keys.HOLE,
          Keys.LAST_ROLE,
          Keys.BLANKING,
          Keys.BLANKING_PLAN,
          Keys.VEIL,
          Keys.OWN_RETENTION);

  private static final List<Keys> ENDED_BY_DROPPING =
      List.of(Keys.FILE, Keys.FILE_DUE, Keys.BLANKING_JOB, Keys.OWED_JOB);

  private final Effects effects;
  private final Ledger ledger;
  private final ConversationCopy copy;
  private boolean dropping;

  Erasing(Effects effects) {
    this.effects = effects;
    this.ledger = effects.ledger;
    this.copy = effects.copy;
  }

  void apply(ErasureStep step) {
    ErasureRow row = ledger.erasures().of(copy.id());
    if (row == null) {
      if (step.hasClose()) {
        close(step.getClose());
      } else if (step.hasVeil()) {
        Veils.draw(effects, step.getVeil());
      } else if (step.hasRemains()) {
        Remains.erase(effects, step.getRemains());
      }
    } else if (step.hasHeard()) {
      ErasureStep.Heard heard = step.getHeard();
      store(row.toBuilder().putHeard(heard.getDomain(), heard.getState()), new Store.Batch());
    } else if (step.hasDrop()
        && !copy.isDropped()
        && step.getDrop() == LegalHolds.placed(ledger.store())) {
      drop(row);
    }
  }

  /** Any other command was on its way when the conversation was closed. No text of it is kept. */
  void turnDown(Command command) {
    if (command.hasOrder()) {
      refuse(Erasures.refusal(copy, Stored.delta(command.getOrder().getDelta())));
    } else if (command.hasRefusal() && copy.hosted()) {
      refuse(command.getRefusal());
    } else if (command.hasAppend()) {
      effects.announce(listener -> listener.misfit(copy));
    }
  }

  void finish() {
    if (dropping) {
      copy.retreatIndex = effects.index;
      copy.checked = 0;
      copy.endsAtCut = false;
      ledger.cache().drop(copy);
    }
  }

  private void close(ErasureStep.Close close) {
    if (close.getIfUnchanged() && copy.version != close.getErasure().getVersion()) {
      return;
    }
    if (copy.hosted()
        && copy.version > 0
        && Erasures.createdMillis(ledger, copy) != close.getErasure().getCreatedMs()) {
      return; // A restore had lost the erased one, and its id was used again.
    }
    if (!copy.hosted() && copy.isUntouched()) {
      if (!ledger.erasures().hasRoomForUnheld(copy.host())) {
        return;
      }
      byte[] count = Longs.toByteArray(ledger.erasures().unheld(copy.host()) + 1);
      ledger.store().write(new Store.Batch().put(Keys.UNHELD_ERASURES.of(copy.host()), count));
    }
    ErasureRow.Builder row =
        ErasureRow.newBuilder()
            .setErasure(close.getErasure())
            .setStage(ErasureStage.CLOSED)
            .setClosedMs(close.getSteadyMs())
            .setAwaited(close.getAwaited())
            .addAllOwners(close.getOwnersList());
    if (copy.hosted()) {
      row.getErasureBuilder().setVersion(copy.version);
      copy.members.domains().forEach(member -> row.putHeard(member, ErasureState.PENDING));
      KeptBefore restored = KeptRows.of(ledger.store(), copy.id());
      restored.getMembersList().forEach(member -> row.putHeard(member, ErasureState.PENDING));
      if (row.getOwnersCount() == 0) {
        row.addAllOwners(restored.getOwnersList());
      }
      row.removeHeard(ledger.domain());
    } else {
      row.putHeard(ledger.domain(), ErasureState.PENDING);
    }
    Set<String> locals = copy.locals;
    copy.locals = ImmutableSortedSet.of();
    copy.stop = null;
    copy.beforeLoan = null;
    effects.announce(listener -> listener.cut(copy, locals));
    for (WriterId writer : List.copyOf(copy.outbox.writers())) {
      var _ = copy.outbox.refused(writer, 0);
    }
    store(row, deleting(ENDED_BY_CLOSING));
    ledger.erasures().audit(copy, false, 0, row.getErasure().getBy());
    effects.announce(listener -> listener.stopChanged(copy));
    effects.announce(listener -> listener.misfit(copy));
  }

  private void drop(ErasureRow row) {
    long scrub = ledger.erasures().scrubs().getBegun() + 1;
    dropping = true;
    ledger.erasures().audit(copy, true, 0, row.getErasure().getBy());
    store(
        row.toBuilder().setStage(ErasureStage.DROPPED).setScrub(scrub),
        deleting(ENDED_BY_DROPPING).put(Keys.SCRUB_WANTED.of(), Longs.toByteArray(scrub)));
  }

  private void store(ErasureRow.Builder row, Store.Batch batch) {
    effects.touch();
    copy.erasure = row.getStage();
    byte[] due = Keys.ERASURE_DUE.of(copy.id());
    batch.put(Keys.ERASURE.of(copy.id()), row.build().toByteArray());
    boolean settled = copy.isDropped() && areFinal(copy, row.getHeardMap().values());
    ledger.store().write(settled ? batch.delete(due) : batch.put(due, Keys.NOTHING));
    effects.announce(listener -> listener.erased(copy));
  }

  /** A host leaves it to a member that keeps the text to say when that ends. */
  static boolean areFinal(ConversationCopy copy, Collection<ErasureState> heard) {
    return heard.stream()
        .allMatch(
            state -> state == ErasureState.ERASED || (state == ErasureState.KEPT && copy.hosted()));
  }

  private void refuse(FederationProto.Refusal refusal) {
    effects.touch();
    ledger.refusals().record(copy, refusal);
    effects.announce(listener -> listener.refused(copy, refusal));
  }

  private Store.Batch deleting(List<Keys> tables) {
    Store.Batch batch = new Store.Batch();
    for (Keys table : tables) {
      byte[] prefix = table.of(copy.id());
      ledger.store().scanSizes(prefix, Keys.end(prefix), (key, _) -> batch.delete(key).size() > 0);
    }
    return batch;
  }
}
