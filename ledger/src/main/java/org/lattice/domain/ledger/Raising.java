package org.lattice.domain.ledger;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.LevelWish;
import org.lattice.document.Levels;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.Standing;
import org.lattice.platform.Store;

/** What only a host decides about {@linkplain Levels rule levels}, as it orders a delta. */
final class Raising {
  private Raising() {}

  /** Null unless the delta wants more than there is. Under 0.5.0's format a wish does nothing. */
  static @Nullable LevelWish newWishIn(Effects effects, Conversation document, Delta delta) {
    LevelWish wish = DomainLevels.own(effects.format) > Levels.FIRST ? LevelWish.in(delta) : null;
    return wish != null && wish.level() > document.level() ? wish : null;
  }

  /** Whether the raise must precede the delta that wishes for it. None can precede a creation. */
  static boolean comesBefore(Conversation document, Delta delta) {
    return document.version() > 0 && Levels.toRead(delta.ops()) > document.level();
  }

  /** For a delta whose author may know who takes part. */
  static void check(Ledger ledger, Conversation document, Delta delta, LevelWish wish)
      throws Refusal {
    if (wish.level() > Levels.SECOND) {
      throw wish.refusalFor(List.of(ledger.domain()));
    }
    if (wish.now()) {
      if (document.version() > 0 && document.role(delta.writer().author()) != Role.OWNER) {
        throw new Refusal(Refusal.FORBIDDEN, "Only an owner may leave a domain behind.");
      }
      return;
    }
    Set<String> laggards = new TreeSet<>();
    for (String address : document.participants().keySet()) {
      if (document.absent().get(address) != Standing.UNDELIVERED) {
        laggards.add(Names.domainOf(address));
      }
    }
    boolean invitesAfterRaise = comesBefore(document, delta);
    for (String address : invitedBy(delta)) {
      String domain = Names.domainOf(address);
      // A latecomer that has never been heard gets a standing if it turns out to be too old.
      if (!invitesAfterRaise || DomainLevels.of(ledger.store(), domain) != DomainLevels.UNHEARD) {
        laggards.add(domain);
      }
    }
    laggards.remove(ledger.domain());
    laggards.removeIf(domain -> DomainLevels.of(ledger.store(), domain) >= wish.level());
    if (!laggards.isEmpty()) {
      throw wish.refusalFor(laggards);
    }
  }

  /** After a delta in a raised conversation. Cheap for a keystroke. */
  static void reviewInvited(Effects effects, Delta delta) {
    if (delta.ops().size() > 1 || delta.ops().getFirst() instanceof Op.SetParticipant) {
      review(effects, invitedBy(delta));
    }
  }

  /** Has the standing stated of those whose domains cannot follow, once that is known. */
  static void review(Effects effects, Collection<String> addresses) {
    Store store = effects.ledger.store();
    String id = effects.copy.id();
    Map<String, Integer> levels = new HashMap<>();
    Store.Batch rows = new Store.Batch();
    for (String address : addresses) {
      if (effects.copy.isLocal(address)) {
        continue;
      }
      String domain = Names.domainOf(address);
      int level = levels.computeIfAbsent(domain, _ -> DomainLevels.of(store, domain));
      if (level == DomainLevels.UNHEARD) {
        rows.put(Keys.AWAITS_LEVEL.of(domain, id, address), Keys.NOTHING);
      } else if (level < Levels.SECOND) {
        Invitations.review(rows, address, id, effects.index);
      }
    }
    if (rows.size() > 0) {
      store.write(rows);
    }
  }

  private static List<String> invitedBy(Delta delta) {
    return delta.ops().stream()
        .<String>mapMulti(
            (op, addresses) -> {
              if (op instanceof Op.SetParticipant set) {
                addresses.accept(set.address());
              }
            })
        .toList();
  }
}
