package org.lattice.domain.erasure;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.lattice.domain.ledger.BlankingPass;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.RecordsProto.BlankingJob;
import org.lattice.domain.proto.RecordsProto.BlankingRow;
import org.lattice.protocol.proto.ErasureProto.Blanking;
import org.lattice.protocol.proto.ErasureProto.BlankingNotice;
import org.lattice.protocol.proto.ErasureProto.BlankingReceipt;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.trust.MerkleTree;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * A host's part once it has marked messages as erased: it works out the blank history, signs that
 * for each member until the member has answered, and then drops its own.
 */
final class HostBlankings {
  private static final long FILES_MILLIS = 60_000;
  private static final int LARGE_BYTES = 4 << 10;

  private final ErasureTerm term;
  private final Ledger ledger;
  private final Blankings blankings;

  HostBlankings(ErasureTerm term, Blankings blankings) {
    this.term = term;
    this.ledger = term.ledger();
    this.blankings = blankings;
  }

  /** Does what is due. */
  void look(String conversation, BlankingRow row) {
    blankings.look(conversation, row);
    if (ledger.isRecovering() || (!row.getPlanned() && awaitsFiles(conversation, row))) {
      return;
    }
    if (!row.getPlanned()) {
      read(
          conversation,
          row,
          pass -> pass,
          pass -> blankings.log(conversation, Blankings.step(row).setPlan(pass.blanking())));
      return;
    }
    Supplier<BlankingNotice> signed = Suppliers.memoize(() -> signedPlan(conversation));
    boolean awaitsSome = false;

    for (Map.Entry<String, ErasureState> member : row.getHeardMap().entrySet()) {
      ErasureState state = member.getValue();
      if (state == ErasureState.PENDING || state == ErasureState.ERASING) {
        notify(member.getKey(), conversation, row, signed);
      }
      awaitsSome |= term.awaits(member.getKey(), state, row.getWaitsSinceMs());
    }
    if (!awaitsSome && blankings.mayDrop(conversation, row.getMark())) {
      read(
          conversation,
          row,
          pass -> pass.withFiles(ledger.conversation(conversation)),
          pass -> drop(conversation, row.getMark(), pass));
    }
  }

  /** The signed plan is costly, and goes only at the pace of {@link #look}. */
  void receipt(PeerChannel link, String conversation, BlankingReceipt receipt) {
    BlankingRow row = term.erasures().ofMessages(conversation);
    if (!ErasureWords.isReceipt(receipt.getState())) {
      link.blame("sent a malformed receipt of an erasure");
    } else if (row != null
        && ledger.conversation(conversation).members().domains().contains(link.peer())) {
      if (receipt.getMark() == row.getMark()
          && row.getHeardMap().get(link.peer()) != receipt.getState()) {
        blankings.heard(conversation, row, link.peer(), receipt.getState());
      }
      if (receipt.getState() != ErasureState.PENDING) {
        term.rounds().afterApplied(() -> notify(link.peer(), conversation));
      }
    }
  }

  /** Once it has the plan, an uploader's domain drops the only copy, which a hold may cover. */
  private boolean awaitsFiles(String conversation, BlankingRow row) {
    return (row.getMarkedMs() == 0
            || ledger.keyClock().steadyMillis() < row.getMarkedMs() + FILES_MILLIS)
        && !term.dueFiles(conversation, 1).isEmpty();
  }

  private void read(
      String id, BlankingRow row, UnaryOperator<BlankingPass> kind, Consumer<BlankingPass> then) {
    blankings.read(
        id,
        row.getMark(),
        0,
        document ->
            document.erased().mark() == row.getMark()
                ? kind.apply(new BlankingPass(ledger.store(), id, document.erased(), row.getMark()))
                : null,
        then);
  }

  private void drop(String conversation, long mark, BlankingPass pass) {
    if (blankings.mayDrop(conversation, mark) && !ledger.isRecovering()) {
      BlankingJob job = BlankingJob.newBuilder().setBlanking(pass.blanking()).setEnd(mark).build();
      blankings.drop(conversation, mark, job, pass);
    }
  }

  private void notify(String peer, String conversation) {
    BlankingRow row = ledger.holds(conversation) ? term.erasures().ofMessages(conversation) : null;
    if (row != null && row.getPlanned() && row.containsHeard(peer)) {
      notify(peer, conversation, row, () -> signedPlan(conversation));
    }
  }

  private void notify(
      String peer, String conversation, BlankingRow row, Supplier<BlankingNotice> signed) {
    PeerChannel link = term.open(peer);
    if (link != null) {
      ErasureState heard = row.getHeardOrThrow(peer);
      BlankingNotice.Builder notice =
          heard == ErasureState.PENDING ? signed.get().toBuilder() : BlankingNotice.newBuilder();
      notice
          .setMark(row.getMark())
          .setHeard(heard)
          .setDropped(row.getStage() != BlankingRow.Stage.HIDDEN)
          .setReadable(ledger.conversation(conversation).members().readable(peer, row.getMark()));
      link.out().addHostWordsBuilder().setConversation(conversation).setBlanking(notice);
      if (notice.getBlanking().getSerializedSize() > LARGE_BYTES) {
        link.flush(); // Several could overfill a packet.
      }
    }
  }

  private BlankingNotice signedPlan(String conversation) {
    Blanking plan = term.erasures().plan(conversation);
    Proof stem = ledger.signers().signAlone(new MerkleTree(plan.getLeavesList()));
    return BlankingNotice.newBuilder()
        .setBlanking(plan)
        .setStem(stem)
        .setSigner(requireNonNull(ledger.signers().find(stem.getSigner())).info())
        .build();
  }
}
