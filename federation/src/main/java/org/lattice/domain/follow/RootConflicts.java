package org.lattice.domain.follow;

import static java.util.Objects.requireNonNull;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Vouchings;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.trust.Trust;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.pki.Roots;

/**
 * Stops each conversation that took a key on its host's word, once the operator trusts a root for
 * that domain which did not certify the key. Nothing is dropped. It goes on when the roots agree.
 */
public final class RootConflicts {
  private static final int ROWS_PER_STEP = 128;

  private final LeaderTerm term;
  private final BackgroundWork background;
  private final Trust trust;
  private final Set<String> conflicting = new HashSet<>();
  private @Nullable Roots examined;
  private byte[] next = Keys.VOUCHED.of();

  public RootConflicts(LeaderTerm term, SignerGate signerGate, BackgroundWork background) {
    this.term = term;
    this.background = background;
    this.trust = signerGate.trust();
  }

  /** Looks now, and whenever the operator's roots change. */
  public void start() {
    if (trust.roots().isSame(examined)) {
      term.loop().schedule(SECOND, this::start);
      return;
    }
    boolean first = examined == null;
    examined = trust.roots();
    if (first) {
      background.add(this::step);
    } else {
      // After an empty write, the rows of the rounds that are under way are there to be read.
      term.rounds().add(Stored.write(List.of()), () -> background.add(this::step));
    }
  }

  private boolean step() {
    List<byte[]> keys = new ArrayList<>();
    term.ledger()
        .store()
        .scan(
            next,
            Keys.end(Keys.VOUCHED.of()),
            (key, _) -> keys.add(key) && keys.size() < ROWS_PER_STEP);
    keys.forEach(key -> examine(Vouchings.Reliance.of(key)));
    if (keys.size() == ROWS_PER_STEP) {
      next = Keys.next(keys.getLast());
      return true;
    }
    for (String id : Stored.names(term.ledger().store(), Keys.STOPPED.of())) {
      Stop stop = conflicting.contains(id) ? null : term.ledger().conversation(id).stop();
      if (stop != null && stop.getRootConflict()) {
        term.rounds().add(Command.newBuilder().setConversation(id).setRootsAgree(true).build());
      }
    }
    conflicting.clear();
    next = Keys.VOUCHED.of();
    start();
    return false;
  }

  private void examine(Vouchings.Reliance reliance) {
    String id = reliance.conversation();
    if (trust.domains().contains(reliance.domain())
        && !isTrusted(reliance.signer())
        && conflicting.add(id)) {
      String reason =
          "%s vouched for a root of %s other than the one that is now trusted here"
              .formatted(Names.hostOf(id), reliance.domain());
      Stop.Builder stop = Stop.newBuilder().setReason(reason).setRootConflict(true);
      term.rounds().add(Command.newBuilder().setConversation(id).setStop(stop).build());
    }
  }

  private boolean isTrusted(ByteString id) {
    try {
      var _ = trust.rootOf(requireNonNull(term.ledger().signers().find(id)));
      return true;
    } catch (UntrustedException e) {
      return false;
    }
  }
}
