package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Entry;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.Histories;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.SignedHead;
import org.lattice.trust.Signer;

/**
 * Decides whether a conflict is a fork, which only an operator can lift. That takes two valid
 * signatures, and ours may not have been checked yet: then it is just a bad copy, and is dropped.
 */
final class Forks {
  private static final int MOST_EXAMINED = 256;

  private final LeaderTerm term;
  private final SignerGate signerGate;
  private final BackgroundWork background;
  private final Set<String> examined = new HashSet<>();

  /**
   * A signed head, and the hash that its history has at a version where ours has another.
   *
   * @param entry its entry there, if either hash is a stand-in
   */
  record Conflict(SignedHead head, long version, ByteString hash, @Nullable Entry entry) {
    Conflict(SignedHead head, long version, ByteString hash) {
      this(head, version, hash, null);
    }

    boolean isWith(Histories histories, ConversationCopy copy) {
      if (entry == null) {
        return !Blanks.agree(histories.hashAt(copy, version), hash);
      }
      return !Blanks.agree(histories.after(copy, version - 1).at(version).entry(), entry);
    }
  }

  Forks(LeaderTerm term, SignerGate signerGate, BackgroundWork background) {
    this.term = term;
    this.signerGate = signerGate;
    this.background = background;
  }

  /** Whether the head names a version that we hold, with another hash. */
  boolean contradicts(ConversationCopy copy, Head head) {
    return !head.getHash().isEmpty()
        && head.getVersion() > 0
        && head.getVersion() <= copy.version()
        && !Blanks.agree(term.ledger().histories().hashAt(copy, head.getVersion()), head.getHash());
  }

  /** Returns false if the host did not sign the head. {@code proven} may run later. */
  boolean examine(ConversationCopy copy, Conflict conflict, Consumer<ConversationCopy> proven) {
    SignedHead head = conflict.head();
    Signer signer = signerGate.find(head.getProof().getSigner());
    long atMillis = term.loop().wallMillis() - Signatures.GRACE_MILLIS;
    ByteString leaf = Leaves.head(copy.id(), head.getVersion(), head.getHash());
    if (copy.hosted()
        || conflict.version() == 0
        || signer == null
        || !signerGate.vouches(signer, atMillis)
        || !term.ledger().signers().signatures().signed(copy.host(), leaf, head.getProof())) {
      return false;
    }
    String id = copy.id();
    if (examined.size() < MOST_EXAMINED && examined.add(id)) {
      BooleanSupplier end = () -> !examined.remove(id);
      background.add(
          () -> step(term.ledger().conversation(id), conflict, proven) || end.getAsBoolean(), end);
    }
    return true;
  }

  /** Returns whether more of our own history must be checked. */
  private boolean step(
      ConversationCopy copy, Conflict conflict, Consumer<ConversationCopy> proven) {
    Documents documents = term.ledger().documents();
    if (conflict.version() > copy.version()) {
      return false;
    }
    if (!term.ledger().cache().hasRoomFor(copy)) {
      return true;
    }
    if (documents.of(copy).version() < conflict.version()) {
      try {
        documents.advance(copy);
        return true;
      } catch (Documents.FailedCheck failure) {
        term.rounds().add(failure.remedy());
        return false;
      }
    }
    if (conflict.isWith(term.ledger().histories(), copy)) {
      String reason =
          copy.host() + " signed two different histories, up to version " + conflict.version();
      Stop.Builder stop = Stop.newBuilder().setReason(reason).setFork(conflict.head());
      term.rounds().add(Command.newBuilder().setConversation(copy.id()).setStop(stop).build());
      proven.accept(copy);
    }
    return false;
  }
}
