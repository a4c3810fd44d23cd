package org.lattice.domain.erasure;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.lattice.document.Blanks;
import org.lattice.document.ErasedMessages;
import org.lattice.domain.ledger.BlankingPass;
import org.lattice.domain.ledger.FileCensus;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Members;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.RecordsProto.BlankingJob;
import org.lattice.domain.proto.RecordsProto.BlankingRow;
import org.lattice.platform.LruMap;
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
  private static final int MOST_ROOTS = 4096;

  private final ErasureTerm term;
  private final Ledger ledger;
  private final Blankings blankings;
  private final Map<Reach, BlankingNotice> signedRoots = new LruMap<>(MOST_ROOTS);

  private record Reach(String conversation, long mark, long end) {}

  HostBlankings(ErasureTerm term, Blankings blankings) {
    this.term = term;
    this.ledger = term.ledger();
    this.blankings = blankings;
  }

  /** Does what is due. */
  void look(String conversation, BlankingRow row) {
    blankings.look(conversation, row);
    if (ledger.isRecovering()) {
      return;
    }
    if (!row.getPlanned()) {
      read(
          conversation,
          row,
          row.getMark(),
          (pass, _) -> logPlan(conversation, row, pass.blanking()));
      return;
    }
    Supplier<BlankingNotice> signed = Suppliers.memoize(() -> signedPlan(conversation));
    Supplier<ErasedMessages> erased =
        Suppliers.memoize(() -> BlankingPass.erasedBy(term.erasures().plan(conversation)));
    Members members = ledger.conversation(conversation).members();
    boolean awaitsSome = false;

    for (Map.Entry<String, ErasureState> member : row.getHeardMap().entrySet()) {
      ErasureState state = member.getValue();
      if (state == ErasureState.PENDING || state == ErasureState.ERASING) {
        notify(member.getKey(), conversation, row, signed);
      }
      // One that left before the erased text was written has nothing to copy.
      awaitsSome |=
          state == ErasureState.PENDING
              && row.getStage() == BlankingRow.Stage.HIDDEN
              && erased.get().reach(members.readable(member.getKey(), row.getMark()))
              && term.awaits(conversation, member.getKey(), state, row.getWaitsSinceMs());
    }
    if (!awaitsSome && blankings.mayDrop(conversation, row.getMark())) {
      read(
          conversation,
          row,
          row.getMark(),
          (pass, census) -> drop(conversation, row.getMark(), pass, census));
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

  private void logPlan(String conversation, BlankingRow row, Blanking plan) {
    if (blankings.mayLog(conversation, plan)) {
      blankings.log(conversation, Blankings.step(row).setPlan(plan));
    }
  }

  private void read(
      String id, BlankingRow row, long end, BiConsumer<BlankingPass, FileCensus> then) {
    blankings.read(
        id,
        row.getMark(),
        0,
        document ->
            document.erased().mark() == row.getMark()
                ? new BlankingPass(ledger.store(), id, document.erased(), end)
                : null,
        then);
  }

  private void drop(String conversation, long mark, BlankingPass pass, FileCensus census) {
    BlankingJob job = BlankingJob.newBuilder().setBlanking(pass.blanking()).setEnd(mark).build();
    if (blankings.mayDrop(conversation, mark)
        && !ledger.isRecovering()
        && blankings.mayLog(conversation, job.getBlanking())) {
      blankings.drop(conversation, mark, job, pass, census);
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
      if (!notice.getBlanking().getRoot().isEmpty()) {
        addSignedRoot(peer, conversation, row, notice);
      }
      if (heard == ErasureState.PENDING
          && row.getStage() == BlankingRow.Stage.HIDDEN
          && term.awaitsFiles(peer, conversation, row.getMark(), row.getWaitsSinceMs())) {
        // Unsigned, the plan has a domain that has left hide the text, and has none drop it.
        notice.clearStem().clearSigner();
      }
      notice
          .setMark(row.getMark())
          .setHeard(heard)
          .setDropped(row.getStage() != BlankingRow.Stage.HIDDEN)
          .setReadable(ledger.conversation(conversation).members().readable(peer, row.getMark()));
      link.out().addHostWordsBuilder().setConversation(conversation).setBlanking(notice);
      link.flushAfterLarge(notice.getBlanking().getSerializedSize());
    }
  }

  /** One that is too large goes without its leaves, and each member then needs its own root. */
  private BlankingNotice signedPlan(String conversation) {
    Blanking plan = term.erasures().plan(conversation);
    return (BlankingPass.fitsWhole(plan)
            ? signing(new MerkleTree(plan.getLeavesList())).setBlanking(plan)
            : BlankingNotice.newBuilder()
                .setBlanking(plan.toBuilder().clearLeaves().setRoot(Blanks.NO_HASH)))
        .build();
  }

  /** The notice stays unsigned until the history has been read as far as that member has it. */
  private void addSignedRoot(
      String peer, String conversation, BlankingRow row, BlankingNotice.Builder notice) {
    long end = ledger.conversation(conversation).members().readable(peer, row.getMark());
    Reach reach = new Reach(conversation, row.getMark(), end);
    BlankingNotice known = signedRoots.get(reach);
    if (known != null && known.getSigner().equals(ledger.signers().own().info())) {
      notice.mergeFrom(known);
    } else if (BlankingPass.erasedBy(notice.getBlanking()).reach(end)) {
      read(
          conversation,
          row,
          end,
          (pass, _) -> {
            Blanking.Builder root = Blanking.newBuilder().setRoot(pass.tree().rootHash());
            signedRoots.put(reach, signing(pass.tree()).setBlanking(root).build());
            notify(peer, conversation);
          });
    }
  }

  private BlankingNotice.Builder signing(MerkleTree tree) {
    Proof stem = ledger.signers().signAlone(tree);
    return BlankingNotice.newBuilder()
        .setStem(stem)
        .setSigner(requireNonNull(ledger.signers().find(stem.getSigner())).info());
  }
}
