package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Stop;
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

  private final Office office;
  private final Set<String> examined = new HashSet<>();

  /** A signed head, and the hash that its history has at a version where ours has another. */
  record Conflict(SignedHead head, long version, ByteString hash) {}

  Forks(Office office) {
    this.office = office;
  }

  /** Whether the head names a version that we hold, with another hash. */
  boolean contradicts(Book book, Head head) {
    return !head.getHash().isEmpty()
        && head.getVersion() > 0
        && head.getVersion() <= book.version()
        && !office.ledger().histories().hashAt(book, head.getVersion()).equals(head.getHash());
  }

  /** Returns false if the host did not sign the head. {@code proven} may run later. */
  boolean examine(Book book, Conflict conflict, Consumer<Book> proven) {
    SignedHead head = conflict.head();
    Signer signer = office.admissions().find(head.getProof().getSigner());
    long atMillis = office.loop().wallMillis() - Signatures.GRACE_MILLIS;
    ByteString leaf = Leaves.head(book.id(), head.getVersion(), head.getHash());
    if (book.hosted()
        || conflict.version() == 0
        || signer == null
        || !office.admissions().vouches(signer, atMillis)
        || !office.ledger().signers().signatures().signed(book.host(), leaf, head.getProof())) {
      return false;
    }
    String id = book.id();
    if (examined.size() < MOST_EXAMINED && examined.add(id)) {
      office.chores().add(() -> step(office.book(id), conflict, proven) || !examined.remove(id));
    }
    return true;
  }

  /** Returns whether more of our own history must be checked. */
  private boolean step(Book book, Conflict conflict, Consumer<Book> proven) {
    Documents documents = office.ledger().documents();
    if (conflict.version() > book.version()) {
      return false;
    }
    if (documents.of(book).version() < conflict.version()) {
      try {
        documents.advance(book);
        return true;
      } catch (Documents.FailedCheck failure) {
        office.rounds().add(failure.remedy());
        return false;
      }
    }
    if (!office.ledger().histories().hashAt(book, conflict.version()).equals(conflict.hash())) {
      String reason =
          book.host() + " signed two different histories, up to version " + conflict.version();
      Stop.Builder stop = Stop.newBuilder().setReason(reason).setFork(conflict.head());
      office.rounds().add(Command.newBuilder().setConversation(book.id()).setStop(stop).build());
      proven.accept(book);
    }
    return false;
  }
}
