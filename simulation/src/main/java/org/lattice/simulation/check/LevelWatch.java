package org.lattice.simulation.check;

import static org.lattice.simulation.check.BrokenPromise.require;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.lattice.document.Levels;
import org.lattice.domain.ledger.DomainLevels;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.protocol.proto.FederationProto.Refusal;
import org.lattice.simulation.SimulatedNode;

/** Knows when each domain was at the first rule level, which alone excuses leaving it out. */
final class LevelWatch {
  private final LongSupplier nanos;

  /** By domain, its nodes' copies of shards whose last log entry was of that level. */
  private final Multimap<String, String> oldCopies = HashMultimap.create();

  private final Map<String, Long> upgradedNanos = new HashMap<>();

  private Round latest = Round.getDefaultInstance();

  LevelWatch(LongSupplier nanos) {
    this.nanos = nanos;
  }

  void applying(SimulatedNode node, Ledger ledger, Round round) {
    latest = round;
    String copy = node + "/" + ledger.shard();
    if (DomainLevels.own(round.getFormat()) == Levels.FIRST) {
      oldCopies.put(ledger.domain(), copy);
    } else if (oldCopies.remove(ledger.domain(), copy)) {
      upgradedNanos.put(ledger.domain(), nanos.getAsLong());
    }
  }

  boolean wasEverOld(String domain) {
    return oldCopies.containsKey(domain) || upgradedNanos.containsKey(domain);
  }

  boolean wasOldSince(String domain, long sinceNanos) {
    return oldCopies.containsKey(domain)
        || upgradedNanos.getOrDefault(domain, Long.MIN_VALUE) >= sinceNanos;
  }

  /** For the domain that refuses a wish: each that it names was old, or is unknown to it. */
  void checkNamed(Ledger refuser, Refusal refusal) {
    String reason = refusal.getReason();
    for (String named :
        reason.substring(reason.indexOf(" at ") + 4, reason.length() - 1).split(", ", -1)) {
      require(
          wasEverOld(named)
              || (!named.equals(refuser.domain())
                  && (DomainLevels.of(refuser.store(), named) == DomainLevels.UNHEARD
                      || isJustHeard(named))),
          "%s: a wish was refused for %s, which could follow",
          refusal.getConversation(),
          named);
    }
  }

  /** A refusal is announced after its round, in which a later command may log the level. */
  private boolean isJustHeard(String domain) {
    Row heard = DomainLevels.declared(domain, Levels.NEWEST);
    return latest.getCommandsList().stream()
        .anyMatch(command -> command.getRows().getRowsList().contains(heard));
  }
}
