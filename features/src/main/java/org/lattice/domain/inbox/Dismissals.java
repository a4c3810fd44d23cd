package org.lattice.domain.inbox;

import java.util.List;
import java.util.Optional;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Roster;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Departures;
import org.lattice.domain.ledger.Ledger;

/**
 * Leaving a conversation in which one has never written. The last owner cannot go, so a guest who
 * was made that hands it back in the same delta, to someone who could have taken over.
 */
public final class Dismissals {
  /** One who has dismissed so many invitations in a row is taken not to have written before. */
  private static final int MOST_IN_A_ROW = 16;

  private final Ledger ledger;
  private final Roster roster;
  private final ConversationCopy copy;

  public Dismissals(Ledger ledger, Roster roster) {
    this.ledger = ledger;
    this.roster = roster;
    this.copy = ledger.conversation(roster.id());
  }

  /** What a writer's only delta should do, or did, if it is asked for these operations. */
  public List<Op> complete(WriterId writer, List<Op> ops) {
    String address = writer.author();
    Op leave = new Op.RemoveParticipant(address);
    if (!ops.equals(List.of(leave))) {
      return ops;
    }
    Delta first =
        roster.lastNumber(writer) > 0
            ? Departures.deltaAt(ledger, copy, roster.lastVersion(writer))
            : copy.outbox().find(writer, 1);
    if (first != null) {
      return Departures.is(first) ? first.ops() : ops;
    }
    return Optional.ofNullable(ledger.refusals().refusedHeir(copy, writer))
        .or(() -> heirOf(address))
        .map(heir -> List.of(new Op.SetParticipant(heir, Role.OWNER), leave))
        .orElse(ops);
  }

  /** Whether the account has done more in it than dismiss invitations. */
  boolean hasWritten(String address) {
    return !roster.lastVersionsOf(address, MOST_IN_A_ROW).stream()
        .map(version -> Departures.deltaAt(ledger, copy, version))
        .allMatch(Departures::is);
  }

  /** The same, by what is held. That may change who could take over. */
  private boolean isWriting(String address) {
    return copy.outbox().writers().stream()
        .filter(writer -> writer.author().equals(address))
        .flatMap(writer -> copy.outbox().after(writer, 0).stream())
        .anyMatch(delta -> !Departures.is(delta));
  }

  /** Whom the account's dismissal must make owner, if anyone. */
  public Optional<String> heirOf(String address) {
    return roster.role(address) != Role.OWNER || hasWritten(address) || isWriting(address)
        ? Optional.empty()
        : Departures.heirs(ledger, roster, address)
            .findFirst()
            .filter(heir -> roster.role(heir) != Role.OWNER);
  }
}
