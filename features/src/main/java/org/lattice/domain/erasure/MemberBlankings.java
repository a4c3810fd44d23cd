package org.lattice.domain.erasure;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.ErasedMessages;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.domain.ledger.BlankingPass;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.FileCensus;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Veils;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.RecordsProto.BlankingJob;
import org.lattice.domain.proto.RecordsProto.BlankingRow;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.proto.ErasureProto.BlankingNotice;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.trust.Keyring;
import org.lattice.trust.MerkleTree;
import org.lattice.trust.Signer;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.Verifier;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * A follower's part in erasing messages. It makes the blank history from its own, and takes only
 * the signature from its host. So a host cannot use an erasure to change what a member has checked.
 */
final class MemberBlankings {
  /** A small notice costs none, since one person's erasure can bring tens of thousands. */
  private static final int BYTES_PER_FAVOUR = 16 << 10;

  private final ErasureTerm term;
  private final Ledger ledger;
  private final Blankings blankings;
  private final Keyring keyring;

  MemberBlankings(ErasureTerm term, Blankings blankings, Keyring keyring) {
    this.term = term;
    this.ledger = term.ledger();
    this.blankings = blankings;
    this.keyring = keyring;
  }

  /** Does what is due. A receipt that says PENDING asks for the host's signature. */
  void look(String conversation, BlankingRow row) {
    blankings.look(conversation, row);
    ErasureState state = term.state(conversation, row);
    if (state == ErasureState.PENDING) {
      term.backlog().expects(conversation, "its host has yet to sign its blank history");
    }
    boolean due = state == ErasureState.PENDING || state != heard(row);
    PeerChannel link = due ? term.open(Names.hostOf(conversation)) : null;
    if (link != null && !lacksWhatItKeeps(conversation, row, state)) {
      receipt(link, conversation, row.getMark(), state);
    }
  }

  void notice(PeerChannel link, String conversation, BlankingNotice notice) {
    if (!ErasureWords.isSound(notice)) {
      link.blame("sent a malformed notice of an erasure");
      return;
    }
    ConversationCopy copy = ledger.conversation(conversation);
    BlankingRow row = term.erasures().ofMessages(conversation);
    boolean hidden =
        copy.stop() == null
            || copy.isErased()
            || !BlankingPass.erasedBy(notice.getBlanking()).reach(copy.version())
            || Veils.ensure(ledger, term.rounds(), copy, notice.getMark());
    if (copy.forked()) {
      // It is the evidence against this host, and stays whole until the operator resumes it.
      if (hidden) {
        answer(link, conversation, notice, ErasureState.KEPT);
      }
    } else if (row != null && row.getMark() == notice.getMark()) {
      follow(link, copy, row, notice);
    } else if (notice.hasBlanking()
        && notice.getReadable() < notice.getMark()
        && Erasures.isLaterMark(copy, notice.getMark(), ledger.format())
        && !copy.isErased()) {
      openAfterLeaving(link, copy, notice);
    }
  }

  /** A restore may have brought the text back, after the host had heard that it was gone. */
  void reminded(PeerChannel link, String conversation, long mark) {
    ConversationCopy copy = ledger.conversation(conversation);
    if (mark > copy.erasureMark() && mark <= Limits.VERSIONS && !copy.forked()) {
      if (copy.version() > 0) {
        blankings.open(conversation, mark);
      } else {
        // The history is on its way. The host then repeats its notice.
        receipt(link, conversation, mark, ErasureState.PENDING);
      }
    }
  }

  private void openAfterLeaving(PeerChannel link, ConversationCopy copy, BlankingNotice notice) {
    ErasedMessages erased = BlankingPass.erasedBy(notice.getBlanking());
    if (!erased.reach(Math.max(copy.version(), notice.getReadable()))) {
      answer(link, copy.id(), notice, ErasureState.ERASED);
    } else if (copy.version() > 0 && copy.version() >= notice.getReadable()) {
      blankings.open(copy.id(), notice.getMark());
    }
  }

  private void follow(
      PeerChannel link, ConversationCopy copy, BlankingRow row, BlankingNotice notice) {
    String id = copy.id();
    if (notice.getHeard() != heard(row)) {
      blankings.heard(id, row, ledger.domain(), notice.getHeard());
    }
    ErasureState state = term.state(id, row);
    if (state != ErasureState.PENDING) {
      if (notice.getDropped() || !lacksWhatItKeeps(id, row, state)) {
        answer(link, id, notice, state);
      }
    } else if (notice.hasStem()
        && notice.hasBlanking()
        && copy.version() >= notice.getReadable()
        && !copy.isBorrowed()
        && blankings.mayDrop(id, row.getMark())
        && blankings.wouldRead(id)
        && blankings.mayLog(id, notice.getBlanking())
        && link.grants(notice.getSerializedSize() / BYTES_PER_FAVOUR)
        && (hasOnlyRoot(notice) || isSigned(link, notice))) {
      long end = Math.min(row.getMark(), copy.version());
      blankings.read(
          id,
          end,
          notice.getSerializedSize(),
          document -> passFor(document, notice, end),
          (pass, census) -> drop(link, id, notice, pass, census));
    }
  }

  /** Its signature can then be checked only once this copy has made the leaves. */
  private static boolean hasOnlyRoot(BlankingNotice notice) {
    return !notice.getBlanking().getRoot().isEmpty();
  }

  private boolean isSigned(PeerChannel link, BlankingNotice notice) {
    List<ByteString> leaves = notice.getBlanking().getLeavesList();
    return isSigned(link, notice, new MerkleTree(leaves), leaves.getFirst());
  }

  private boolean isSigned(
      PeerChannel link, BlankingNotice notice, MerkleTree tree, ByteString firstLeaf) {
    Signer signer;
    try {
      signer = keyring.admit(notice.getSigner());
    } catch (UntrustedException _) {
      return false;
    }
    Proof first = tree.proof(0, notice.getStem());
    return signer.domain().equals(link.peer())
        && signer.id().equals(first.getSigner())
        && keyring.vouches(signer, ledger.keyClock().steadyMillis() - Signatures.GRACE_MILLIS)
        && new Verifier().verify(signer, firstLeaf, first);
  }

  /** Only a domain that has left, and so cannot read the mark, takes its host's list. */
  private @Nullable BlankingPass passFor(Conversation document, BlankingNotice notice, long end) {
    ErasedMessages erased = BlankingPass.erasedBy(notice.getBlanking());
    boolean holds =
        end == notice.getMark()
            ? erased.equals(document.erased())
            : document.participantsAt(ledger.domain()) == 0;
    return holds ? new BlankingPass(ledger.store(), document.id(), erased, end) : null;
  }

  private void drop(
      PeerChannel link, String id, BlankingNotice notice, BlankingPass pass, FileCensus census) {
    if (!blankings.mayDrop(id, notice.getMark())) {
      return;
    }
    if (!pass.matches(notice.getBlanking())) {
      term.backlog().waits(id, "its host has signed another blank history than this copy gives");
      // What came blank may be of a later erasure, whose mark has yet to arrive.
      if (ledger.conversation(id).hostsWordThrough() == 0) {
        link.blame("signed another blank history of " + id + " than its erasure leaves");
      }
      return;
    }
    if (hasOnlyRoot(notice) && !isSigned(link, notice, pass.tree(), pass.firstLeaf())) {
      return;
    }
    Proof stem = notice.getStem();
    term.rounds()
        .add(Stored.write(Stored.put(Keys.SIGNER.of(stem.getSigner()), notice.getSigner())));
    BlankingJob job =
        BlankingJob.newBuilder()
            .setBlanking(notice.getBlanking())
            .setStem(stem)
            .setEnd(census.end())
            .build();
    blankings.drop(id, notice.getMark(), job, pass, census);
  }

  /** The host keeps the files until it has heard that this domain keeps all. */
  private boolean lacksWhatItKeeps(String conversation, BlankingRow row, ErasureState state) {
    return state == ErasureState.KEPT
        && !ledger.conversation(conversation).locals().isEmpty()
        && term.awaitsFiles(
            Names.hostOf(conversation), conversation, row.getMark(), row.getMarkedMs());
  }

  private ErasureState heard(BlankingRow row) {
    return row.getHeardOrDefault(ledger.domain(), ErasureState.PENDING);
  }

  private static void answer(
      PeerChannel link, String conversation, BlankingNotice notice, ErasureState state) {
    if (notice.getHeard() != state) {
      receipt(link, conversation, notice.getMark(), state);
    }
  }

  private static void receipt(
      PeerChannel link, String conversation, long mark, ErasureState state) {
    MemberErasures.tell(link, conversation).getBlankingBuilder().setMark(mark).setState(state);
  }
}
