package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;

/**
 * Checks signatures on a spare core just before the loop needs them. The loop never waits for it
 * and takes no verdict from it: it runs every check itself, and finds the good roots remembered.
 */
public final class Lookahead implements Ledger.Listener {
  private final Library library;
  private final Signatures signatures;
  private final Executor spareCore;

  public Lookahead(Ledger ledger, Executor spareCore) {
    this.library = ledger.library();
    this.signatures = ledger.signers().signaturesForAnyThread();
    this.spareCore = spareCore;
  }

  /** The job runs on another thread, or not at all. */
  public void check(Consumer<Signatures> job) {
    spareCore.execute(() -> job.accept(signatures));
  }

  @Override
  public void applying(Round round) {
    List<ByteString> watched = new ArrayList<>();
    for (Command command : round.getCommandsList()) {
      if (command.hasAppend() && !command.getAppend().getVerified()) {
        Book book = library.cached(command.getConversation());
        if (book != null && book.pinned()) {
          watched.add(command.getAppend().getSegment());
        }
      }
    }
    if (!watched.isEmpty()) {
      // The loop starts from the other end, so that the two meet instead of doing the same.
      spareCore.execute(() -> watched.reversed().forEach(this::verify));
    }
  }

  private void verify(ByteString segment) {
    try {
      signatures.verify(Segment.parseAgain(segment));
    } catch (BadHistoryException _) {
      // The loop finds the same, and acts on it.
    }
  }
}
