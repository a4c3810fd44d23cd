package org.lattice.domain.standing;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Group;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Ops;
import org.lattice.document.Role;
import org.lattice.document.Roster;
import org.lattice.document.Standing;
import org.lattice.document.WriterId;
import org.lattice.domain.inbox.Dismissals;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.DomainLevels;
import org.lattice.domain.ledger.HandBacks;
import org.lattice.domain.ledger.Invitations;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.ledger.ReadAhead;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Hold;
import org.lattice.domain.proto.LedgerProto.Order;

/**
 * Compares what a history states of some addresses with what is true, and submits the difference as
 * this server's own delta. The rows go once that delta is held or answered.
 */
final class Reviews implements Standings.Table {
  private static final int ADDRESSES_PER_DELTA = 128;
  private static final int CONVERSATION_OFFSET = 1 + Long.BYTES;

  private final Ledger ledger;
  private final Rosters rosters;
  private final Keys table;
  private final Consumer<Command> leader;
  private final CurrentCopies current;
  private byte[] from;
  private @Nullable EarlyInvitations early;

  Reviews(
      Ledger ledger, Rosters rosters, Keys table, Consumer<Command> leader, CurrentCopies current) {
    this.current = current;
    this.ledger = ledger;
    this.rosters = rosters;
    this.table = table;
    this.leader = leader;
    this.from = table.of();
  }

  @Override
  public boolean rewind() {
    from = table.of();
    return !nextKeys().isEmpty();
  }

  @Override
  public boolean isAtHand(Runnable later) {
    List<byte[]> keys = nextKeys();
    if (keys.isEmpty()) {
      return true;
    }
    String id = conversation(keys.getFirst());
    return ledger.readAhead().has(Need.document(id), ReadAhead.Haste.BULK, later)
        && ledger.documents().mayAdvance(ledger.cache().glance(id), later);
  }

  @Override
  public boolean step() {
    List<byte[]> keys = nextKeys();
    if (keys.isEmpty()) {
      return false;
    }
    ConversationCopy copy = ledger.conversation(conversation(keys.getFirst()));
    if (copy.isErased()) {
      leader.accept(Stored.write(keys.stream().map(Stored::delete).toList()));
      return skip();
    }
    if (awaitsRest(copy, keys)) {
      return skip();
    }
    try {
      Roster roster = rosters.atHead(copy);
      if (roster == null) {
        return true;
      }
      if (handsBack(copy, roster, keys)
          || declines(copy, roster, keys)
          || awaitsDirectory(copy, keys)) {
        return skip();
      }
      Set<String> missing = missing(copy, roster, keys);
      if (mayAwaitRestore(roster, missing)) {
        return skip();
      }
      if (early == null || !early.isFor(copy.id(), missing)) {
        early = new EarlyInvitations(ledger, copy.id(), missing);
      }
      if (early.step(copy)) {
        return true;
      }
      // A part of the history may show as an editor someone who is now the only owner.
      String lost = missing.stream().filter(early::contains).findFirst().orElse(null);
      if (lost == null || copy.hosted() || current.isCurrent(copy, lost)) {
        review(copy, roster, keys, early);
      }
      early = null;
    } catch (Documents.FailedCheck failure) {
      leader.accept(failure.remedy());
    }
    from = Keys.next(keys.getLast());
    return true;
  }

  @Override
  public boolean skip() {
    List<byte[]> keys = nextKeys();
    early = null;
    from = keys.isEmpty() ? from : Keys.next(keys.getLast());
    return !keys.isEmpty();
  }

  /**
   * Lets the invitations count that waited for the copy to be current. Their rows stay till then.
   */
  private boolean awaitsRest(ConversationCopy copy, List<byte[]> keys) {
    List<String> awaited =
        keys.stream()
            .map(key -> address(copy, key))
            .filter(address -> ledger.invitations().isAwaited(address, copy.id()))
            .toList();
    if (!awaited.isEmpty() && copy.stop() == null && current.isCurrent(copy, awaited.getFirst())) {
      leader.accept(
          Stored.write(
              awaited.stream().map(address -> Invitations.arrived(address, copy.id())).toList()));
    }
    return !awaited.isEmpty();
  }

  /** Whether the rows must stay until someone's departure is on its way. */
  private boolean declines(ConversationCopy copy, Roster roster, List<byte[]> keys) {
    Declines declines = new Declines(ledger, leader, current);
    boolean more = false;
    for (byte[] key : keys) {
      more |= declines.step(copy, roster, address(copy, key), delta -> submit(copy, delta));
    }
    return more;
  }

  private List<WriterId> dismissals(ConversationCopy copy, List<byte[]> keys) {
    return keys.stream()
        .flatMap(key -> HandBacks.due(ledger.store(), copy.id(), address(copy, key)).stream())
        .toList();
  }

  private boolean handsBack(ConversationCopy copy, Roster roster, List<byte[]> keys) {
    List<WriterId> due = dismissals(copy, keys);
    due.forEach(dismissal -> handBack(copy, roster, dismissal));
    return !due.isEmpty();
  }

  private void handBack(ConversationCopy copy, Roster roster, WriterId dismissal) {
    List<WriterId> tries = HandBacks.writersAfter(dismissal);
    if (tries.stream().anyMatch(one -> roster.lastNumber(one) > 0)
        || !isUnderWay(copy, roster, dismissal, tries)) {
      settle(copy, dismissal);
    }
  }

  /** Makes the next try, if the last has been refused for a change of role. */
  private boolean isUnderWay(
      ConversationCopy copy, Roster roster, WriterId dismissal, List<WriterId> tries) {
    WriterId refused = dismissal;
    for (WriterId next : tries) {
      if (!isTaken(ledger, copy, roster, next)) {
        return mends(copy, roster, refused, next);
      }
      if (!HandBacks.crossedARole(ledger, copy, next)) {
        return copy.outbox().lastNumber(next) > 0 && copy.stop() == null;
      }
      refused = next;
    }
    return false;
  }

  private boolean mends(ConversationCopy copy, Roster roster, WriterId refused, WriterId next) {
    var heir = new Dismissals(ledger, roster).heirOf(refused.author());
    Role role = roster.role(refused.author());
    boolean fits =
        ledger.refusals().refusedHeir(copy, refused) == null
            ? heir.isPresent()
            : role != null && role != Role.OWNER;
    if (fits) {
      submit(copy, HandBacks.of(ledger, copy, next, heir.orElse(null)));
    }
    // The refusal may have overtaken the change of role.
    return fits || (copy.stop() == null && !current.isCurrent(copy, refused.author()));
  }

  private void settle(ConversationCopy copy, WriterId dismissal) {
    leader.accept(Stored.write(Stored.delete(HandBacks.key(copy.id(), dismissal))));
  }

  /**
   * A domain without any account may have started empty by mistake. The rows stay until it has one.
   */
  private boolean mayAwaitRestore(Roster roster, Set<String> missing) {
    if (missing.stream().noneMatch(address -> holdsOffTakeover(roster, address))) {
      return false;
    }
    List<byte[]> accounts = new ArrayList<>(1);
    ledger
        .store()
        .scan(Keys.ACCOUNT.of(), Keys.end(Keys.ACCOUNT.of()), (key, _) -> !accounts.add(key));
    return accounts.isEmpty();
  }

  /** Calling an owner undelivered would let an editor take over. */
  private boolean awaitsDirectory(ConversationCopy copy, List<byte[]> keys) {
    return keys.stream()
        .map(key -> Names.domainOf(address(copy, key)))
        .anyMatch(domain -> ledger.mayTrust(domain) && !ledger.trusts(domain));
  }

  /** Some rows of one conversation. */
  private List<byte[]> nextKeys() {
    List<byte[]> keys = new ArrayList<>();
    ledger
        .store()
        .scan(
            from,
            Keys.end(table.of()),
            (key, _) ->
                (keys.isEmpty() || conversation(key).equals(conversation(keys.getFirst())))
                    && keys.add(key)
                    && keys.size() < ADDRESSES_PER_DELTA);
    return keys;
  }

  /** Those who would be called unknown. An operator who disables an account has settled it. */
  private Set<String> missing(ConversationCopy copy, Roster roster, List<byte[]> keys) {
    Set<String> missing = new TreeSet<>();
    for (byte[] key : keys) {
      String address = address(copy, key);
      if (roster.role(address) != null
          && !Group.is(address)
          && Names.isAt(address, ledger.domain())
          && !roster.absent().containsKey(address)
          && ledger.invitations().standing(address, copy.id()) == Standing.UNKNOWN
          && ledger.invitations().standing(address) != Standing.DISABLED) {
        missing.add(address);
      }
    }
    return missing;
  }

  /**
   * Whether calling the address unknown would let someone else take over. For one whose account was
   * only lost, that could not be undone.
   */
  private static boolean holdsOffTakeover(Roster roster, String address) {
    Role role = roster.role(address);
    return role == Role.OWNER || (isBetween(role) && roster.isOrphaned());
  }

  private static boolean isBetween(@Nullable Role role) {
    return role == Role.EDITOR || role == Role.CONTRIBUTOR;
  }

  private static String address(ConversationCopy copy, byte[] key) {
    return Keys.name(key, CONVERSATION_OFFSET + copy.id().length() + 1);
  }

  private void review(
      ConversationCopy copy, Roster roster, List<byte[]> keys, EarlyInvitations unprovable) {
    Set<String> written = roster.authorDomains();
    List<Op> ops = new ArrayList<>();
    Hasher id = Hashing.sha256().newHasher();
    for (byte[] key : keys) {
      String address = address(copy, key);
      Standing standing = toState(copy, roster, address, written);
      if (standing != null
          && !(unprovable.contains(address) && holdsOffTakeover(roster, address))) {
        ops.add(new Op.SetStanding(address, standing));
        id.putBytes(key).putBytes(Ops.encode(ops.getLast()).toByteArray());
      }
    }
    if (ops.isEmpty() && roster.isOrphaned()) {
      ops.addAll(disabledEditors(copy, roster));
      id.putBytes(keys.getFirst());
      ops.forEach(op -> id.putBytes(Ops.encode(op).toByteArray()));
    }
    // Every try, by any leader, is the same delta.
    WriterId writer =
        new WriterId(
            Names.serverOf(ledger.domain()), Math.max(1, id.hash().asLong() & Limits.MAX_INTEGER));
    if (ops.isEmpty() || isTaken(ledger, copy, roster, writer)) {
      leader.accept(Stored.write(keys.stream().map(Stored::delete).toList()));
    } else {
      submit(
          copy, Delta.of(writer, 1, 0, Conversation.firstHash(copy.id()), ByteString.EMPTY, ops));
    }
  }

  /** Those would keep a reader from taking over. Each statement leads to another review. */
  private List<Op> disabledEditors(ConversationCopy copy, Roster roster) {
    Invitations invitations = ledger.invitations();
    return copy.locals().stream()
        .filter(one -> isBetween(roster.role(one)) && !roster.absent().containsKey(one))
        .filter(one -> invitations.standing(one, copy.id()) == Standing.DISABLED)
        .limit(ADDRESSES_PER_DELTA)
        .<Op>map(one -> new Op.SetStanding(one, Standing.DISABLED))
        .toList();
  }

  /** Whether a writer's only delta is saved, held or refused. */
  static boolean isTaken(Ledger ledger, ConversationCopy copy, Roster roster, WriterId writer) {
    return roster.lastNumber(writer) > 0
        || copy.outbox().lastNumber(writer) > 0
        || ledger.refusals().of(copy, writer) != null;
  }

  /** Null if the history says enough. */
  private @Nullable Standing toState(
      ConversationCopy copy, Roster roster, String address, Set<String> written) {
    Role role = roster.role(address);
    Standing stated = roster.absent().getOrDefault(address, Standing.PRESENT);
    String domain = Names.domainOf(address);
    Standing actual = stated;
    if (domain.equals(ledger.domain())) {
      actual = ledger.invitations().standing(address, copy.id());
    } else if (!ledger.trusts(domain) && !written.contains(domain)) {
      actual = Standing.UNDELIVERED;
    } else if (isOutdated(copy, domain) && !written.contains(domain)) {
      actual = Standing.OUTDATED;
    }
    // Each statement moves its conversation to the top of inboxes, so offboarding makes few.
    boolean needless =
        table == Keys.LATE_REVIEW && actual == Standing.DISABLED && role != Role.OWNER;
    boolean locked = domain.equals(ledger.domain()) && ledger.invitations().isLocked(address);
    return role == null || actual == stated || needless || locked ? null : actual;
  }

  private boolean isOutdated(ConversationCopy copy, String domain) {
    int level = DomainLevels.of(ledger.store(), domain);
    return level != DomainLevels.UNHEARD && copy.members().outrun(level);
  }

  private void submit(ConversationCopy copy, Delta delta) {
    Command.Builder command = Command.newBuilder().setConversation(copy.id());
    if (copy.hosted()) {
      command.setOrder(Order.newBuilder().setDelta(delta.bytes()));
    } else {
      command.setHold(Hold.newBuilder().setDelta(delta.bytes()).setSeenVersion(copy.version()));
    }
    leader.accept(command.build());
  }

  private static String conversation(byte[] key) {
    return Keys.name(key, CONVERSATION_OFFSET);
  }
}
