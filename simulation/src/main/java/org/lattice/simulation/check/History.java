package org.lattice.simulation.check;

import static org.lattice.simulation.check.BrokenPromise.require;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lattice.document.Attachment;
import org.lattice.document.Blanks;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.ErasedMessages;
import org.lattice.document.Excess;
import org.lattice.document.Group;
import org.lattice.document.LevelWish;
import org.lattice.document.Levels;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Ops;
import org.lattice.document.Prerequisite;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.RoleChangeMark;
import org.lattice.document.WriterId;
import org.lattice.document.proto.DocumentProto;
import org.lattice.domain.ledger.Stored;
import org.lattice.protocol.Version;

/**
 * The one true history of a conversation. The first host node to apply a version defines it, and
 * only with a delta that a client really sent. Everything else must agree with it for ever.
 */
public final class History {
  /** A base hash that no history ever had, for deltas that must not fit. */
  public static final ByteString NO_BRANCH = Conversation.firstHash("elsewhere.test/pad");

  private static final long PRESENT = Long.MAX_VALUE;

  private final String id;
  private final Predicate<String> hasAccount;
  private final Predicate<String> wasOld;
  private final Predicate<String> wentBack;
  private final Conversation document;
  private final GroupRights groups;
  private final OrderWatch order = new OrderWatch();
  private final List<Version> versions = new ArrayList<>();
  private final Map<WriterId, Map<Long, Delta>> submitted = new HashMap<>();
  private final Map<WriterId, Long> refusedFrom = new HashMap<>();

  private final Map<Delta, Verdict> unjustified = new LinkedHashMap<>();

  /** Refused before the host was restored from a backup, which may not hold the refusal. */
  private final Set<WriterId> revocable = new HashSet<>();

  private final Set<String> latecomers = new HashSet<>();
  private final Set<WriterId> refusedAtHome = new HashSet<>();
  private final Map<WriterId, Long> promisedThrough = new LinkedHashMap<>();

  /** For each address and each domain that ever took part: its last removal, or PRESENT. */
  private final Map<String, Long> removedAt = new HashMap<>();

  /** For each address, the version that last added it. */
  private final Map<String, Long> addedAt = new HashMap<>();

  private final Set<String> invitedTooEarly = new HashSet<>();
  private final Set<String> everInvitedTooEarly = new HashSet<>();
  private final Set<WriterId> toldRefused = new HashSet<>();

  // By domain.
  private final Map<String, Long> stored = new HashMap<>();
  private final Map<String, Long> shown = new HashMap<>();

  private boolean ended;
  private int savedOfMembers;

  /**
   * A node reports a refusal before the versions of the same log entry, and may fail in between.
   *
   * @param byVersion the last after that entry. The refusal must be deserved by then
   */
  record Verdict(String code, long byVersion) {}

  History(
      String id,
      Predicate<String> hasAccount,
      Predicate<String> wasOld,
      Predicate<String> wentBack,
      Teams teams) {
    this.groups = new GroupRights(id, teams);
    this.wasOld = wasOld;
    this.wentBack = wentBack;
    this.hasAccount = hasAccount;
    this.id = id;
    this.document = Conversation.empty(id);
  }

  public String id() {
    return id;
  }

  public long head() {
    return versions.size();
  }

  public int level() {
    return document.level();
  }

  boolean cameAfterRaise(String domain) {
    return latecomers.contains(domain);
  }

  boolean isRaise(long version) {
    return version > 0 && Levels.isRaise(at(version).entry().delta());
  }

  public boolean takesPart(String address) {
    return document.role(address) != null || admitting(address).findAny().isPresent();
  }

  /** The groups that surely admit the person now. */
  Stream<String> admitting(String person) {
    return groups.admitting(person, head(), Long.MAX_VALUE - 1);
  }

  GroupRights groups() {
    return groups;
  }

  /** How many deltas are by those who took part only through groups. */
  public int savedOfMembers() {
    return savedOfMembers;
  }

  /** The last version that an address or a domain may read. */
  public long readable(String reader) {
    long own = reader.equals(Names.hostOf(id)) ? head() : removedAt.getOrDefault(reader, 0L);
    return Math.min(
        head(),
        own < head() && Names.isAddress(reader) ? Math.max(own, groups.readable(reader)) : own);
  }

  /** The last version that any of a domain's nodes has applied. */
  public long stored(String domain) {
    return stored.getOrDefault(domain, 0L);
  }

  public int refusals() {
    return refusedFrom.size();
  }

  public ByteString hashAt(long version) {
    return version == 0 ? Conversation.firstHash(id) : at(version).hash();
  }

  /** Whether it is the version's hash, or stands in for one that is erased. */
  public boolean isHashAt(long version, ByteString hash) {
    return hashAt(version).equals(hash) || (Blanks.isStandIn(hash) && erased().covers(version));
  }

  public ErasedMessages erased() {
    return document.erased();
  }

  /** Whether its host has erased all of it. Nothing is promised of it from then on. */
  public boolean isEnded() {
    return ended;
  }

  void end() {
    ended = true;
    promisedThrough.clear();
  }

  /** Whether it is the version's content, but for the text of messages that were erased later. */
  boolean isContentAt(long version, ByteString content) {
    ByteString original = contentAt(version);
    return original.equals(content)
        || (erased().covers(version)
            && withoutErased(version, original).equals(withoutErased(version, content)));
  }

  private DocumentProto.Content withoutErased(long version, ByteString content) {
    var rest = Stored.parse(DocumentProto.Content.parser(), content.toByteArray()).toBuilder();
    rest.getMessagesBuilderList().stream()
        .filter(message -> erased().covers(version, message.getId()))
        .forEach(DocumentProto.Message.Builder::clearRuns);
    return rest.build();
  }

  /** Whether they are the version's operations, of which only erased ones may be blank. */
  boolean areOpsAt(long version, List<DocumentProto.Op> ops) {
    Entry entry = at(version).entry();
    Entry blank =
        erased().covers(version) ? Blanks.of(entry, id -> erased().covers(version, id)) : entry;
    return ops.size() == entry.ops().size()
        && IntStream.range(0, ops.size())
            .allMatch(
                i ->
                    ops.get(i).equals(Ops.encode(entry.ops().get(i)))
                        || ops.get(i).equals(Ops.encode(blank.ops().get(i))));
  }

  /** Whether some erased text names the file, and no other does. */
  boolean isErased(String digest) {
    Set<Boolean> namings = new HashSet<>();
    for (Version version : versions) {
      for (Op op : version.entry().ops()) {
        if (op instanceof Op.Edit edit
            && Attachment.namedBy(List.of(op)).anyMatch(file -> file.digest().equals(digest))) {
          namings.add(erased().covers(version.number(), edit.message()));
        }
      }
    }
    return namings.equals(Set.of(true));
  }

  public ByteString contentAt(long version) {
    if (version == head()) {
      return document.content();
    }
    Conversation earlier = Conversation.empty(id);
    while (earlier.version() < version) {
      replay(earlier, at(earlier.version() + 1));
    }
    return earlier.content();
  }

  /** The version that last added the address. */
  long addedAt(String address) {
    return addedAt.getOrDefault(address, 0L);
  }

  /** Whether the document passes the test at this version or a later one. */
  boolean holdsSomeTimeFrom(long version, Predicate<Conversation> test) {
    Conversation then = Conversation.empty(id);
    while (then.version() < head()) {
      replay(then, at(then.version() + 1));
      if (then.version() >= version && test.test(then)) {
        return true;
      }
    }
    return false;
  }

  public Conversation document() {
    return document;
  }

  Version at(long version) {
    require(version <= head(), "%s: version %d was shown before its host had it", id, version);
    return versions.get((int) version - 1);
  }

  /** Before {@link #submitted}, for a client that keeps the order of changes of access. */
  void submittedInTurn(Object client, Delta delta) {
    if (!submitted.getOrDefault(delta.writer(), Map.of()).containsKey(delta.number())) {
      order.sent(client, delta, document);
    }
  }

  void submitted(Delta delta) {
    groups.submitted(delta);
    submitted
        .computeIfAbsent(delta.writer(), _ -> new HashMap<>())
        .putIfAbsent(delta.number(), delta);
  }

  /** Promises 1, 2 and 3. */
  void applied(String domain, Version version) {
    long number = version.number();
    if (number == head() + 1 && domain.equals(Names.hostOf(id))) {
      extend(version);
      // A domain that has gone back may have lost a delta that it held, which then comes late.
      Delta delta = version.entry().delta();
      if (!wentBack.test(Names.domainOf(delta.writer().author()))) {
        order.saved(delta, document, id);
      }
    }
    require(
        isHashAt(number, version.hash())
            && (!version.entry().delta().isBlank()
                || areOpsAt(number, Lists.transform(version.entry().ops(), Ops::encode))),
        "%s: %s has another version %d",
        id,
        domain,
        number);
    require(
        number <= readable(domain), "%s: %s got version %d after its removal", id, domain, number);
    stored.merge(domain, number, Math::max);
  }

  void refusedByHost(WriterId writer, long number, Verdict verdict) {
    require(
        number > document.lastNumber(writer),
        "%s: delta %d of %s was applied, then refused",
        id,
        number,
        writer);
    if (Objects.equals(refusedFrom.put(writer, number), number)) {
      return;
    }
    if (!Names.isServer(writer.author())) {
      unjustified.put(sent(writer, number), verdict);
    }
    justifyRefusals();
  }

  /** The author's own domain may refuse a wish, and a restore of that may lose the refusal. */
  void wishRefused(WriterId writer, long number) {
    require(
        LevelWish.in(sent(writer, number)) != null,
        "%s: delta %d of %s wants no level, but was refused as outdated",
        id,
        number,
        writer);
    refuseAtHome(writer, number);
  }

  /** So it may refuse someone whose place in a group a restore has lost. */
  void memberRefused(WriterId writer, long number) {
    require(
        number > document.lastNumber(writer),
        "%s: delta %d of %s was applied, then refused",
        id,
        number,
        writer);
    refuseAtHome(writer, number);
  }

  /** So may it refuse a delta that no host could take. Any other must be the host's refusal. */
  void excessRefused(WriterId writer, long number) {
    if (!Names.isServer(writer.author()) && Excess.of(sent(writer, number)) != null) {
      refuseAtHome(writer, number);
    }
  }

  void prerequisiteRefused(WriterId writer, long number) {
    require(
        lacksPrerequisite(sent(writer, number)),
        "%s: delta %d of %s follows none that was refused",
        id,
        number,
        writer);
    refuseAtHome(writer, number);
  }

  private boolean lacksPrerequisite(Delta delta) {
    String author = delta.writer().author();
    return Prerequisite.of(delta).stream()
        .anyMatch(
            named ->
                refusedFrom.getOrDefault(new WriterId(author, named.writer()), Long.MAX_VALUE)
                    <= named.number());
  }

  private void refuseAtHome(WriterId writer, long number) {
    if (refusedFrom.putIfAbsent(writer, number) == null) {
      refusedAtHome.add(writer);
    }
  }

  boolean wantsKnownLevel(WriterId writer, long number) {
    if (Names.isServer(writer.author())) {
      return true; // Its erasure needs the second.
    }
    LevelWish wish = LevelWish.in(sent(writer, number));
    return wish != null && wish.level() <= Levels.NEWEST;
  }

  boolean isRefusedFrom(WriterId writer, long number) {
    return refusedFrom.getOrDefault(writer, 0L) == number
        && document.lastNumber(writer) == number - 1;
  }

  /** A server said that it holds these deltas, so they must be answered without their writer. */
  void promised(WriterId writer, long number) {
    promisedThrough.merge(writer, number, Math::max);
  }

  /** A writer whose held deltas are neither saved nor refused yet. */
  Optional<WriterId> unanswered() {
    return promisedThrough.entrySet().stream()
        .filter(promise -> document.lastNumber(promise.getKey()) < promise.getValue())
        .map(Map.Entry::getKey)
        .filter(writer -> !refusedFrom.containsKey(writer))
        .findFirst();
  }

  /** Whether neither its listing nor any one group has admitted the address ever since. */
  boolean wasOutside(String address, long since, long sinceNanos) {
    // One delta may remove someone and add them again. They are shown it, and then turned away.
    boolean removedThen =
        since > 0
            && since <= head()
            && at(since).entry().ops().contains(new Op.RemoveParticipant(address));
    return (document.role(address) == null || addedAt(address) > since || removedThen)
        && groups.admitting(address, since, sinceNanos).findAny().isEmpty();
  }

  /** Whether the address was last invited before it had an account. */
  boolean isInvitedTooEarly(String address) {
    return invitedTooEarly.contains(address);
  }

  /** The writers whose refusal has reached a client, and so their own domain's log. */
  Set<WriterId> toldRefused() {
    return toldRefused;
  }

  /** Whether the address has sent its own departure, which the host had not answered by then. */
  boolean wasLeaving(String address, long since, Set<WriterId> refusedByThen) {
    Op departure = new Op.RemoveParticipant(address);
    return submitted.values().stream()
        .flatMap(deltas -> deltas.values().stream())
        .filter(delta -> delta.writer().author().equals(address))
        .filter(delta -> delta.ops().getLast().equals(departure))
        .anyMatch(
            delta ->
                document.lastNumber(delta.writer()) < delta.number()
                    ? !refusedByThen.contains(delta.writer())
                        || !toldRefused.contains(delta.writer())
                    : document.lastVersion(delta.writer()) > since);
  }

  long shown(String domain) {
    return shown.getOrDefault(domain, 0L);
  }

  void show(String domain, long version) {
    shown.merge(domain, version, Math::max);
  }

  /** A restore loses what only that domain knew: its outbox, its refusals and what it had shown. */
  void restored(String domain) {
    stored.remove(domain);
    shown.remove(domain);
    promisedThrough
        .keySet()
        .removeIf(
            writer ->
                Names.domainOf(writer.author()).equals(domain) || refusedFrom.containsKey(writer));
    toldRefused.clear();
    refusedAtHome.stream()
        .filter(writer -> Names.isAt(writer.author(), domain))
        .forEach(revocable::add);
    if (domain.equals(Names.hostOf(id))) {
      revocable.addAll(refusedFrom.keySet());
    }
  }

  private void extend(Version version) {
    Delta delta = version.entry().delta();
    if (Names.isServer(delta.writer().author())) {
      submitted(delta); // No client sends it, and the document lets it do little.
    }
    require(
        sent(delta.writer(), delta.number()).bytes().equals(delta.bytes()),
        "%s: %s was altered",
        id,
        delta);
    require(
        delta.number() == document.lastNumber(delta.writer()) + 1,
        "%s: %s was applied twice, or out of turn",
        id,
        delta);
    if (delta.number() >= refusedFrom.getOrDefault(delta.writer(), Long.MAX_VALUE)) {
      require(revocable.remove(delta.writer()), "%s: %s was refused, then applied", id, delta);
      refusedFrom.remove(delta.writer());
    }
    // A host cannot tell the hashes of an erased span, and the planted one is no branch's.
    require(
        hasBase(delta)
            || (delta.baseHash().equals(NO_BRANCH) && erased().covers(delta.baseVersion())),
        "%s: %s was written against another history",
        id,
        delta);
    checkControls(delta);
    document.limitGroups(groups.namings(delta, head()).getFirst());
    replay(document, version);
    document.limitGroups(null);
    versions.add(version);
    groups.extend(delta, document);
    for (Op op : delta.ops()) {
      if (op instanceof Op.SetParticipant set && !Group.is(set.address())) {
        var _ =
            hasAccount.test(set.address())
                ? invitedTooEarly.remove(set.address())
                : invitedTooEarly.add(set.address());
        everInvitedTooEarly.addAll(invitedTooEarly);
      } else if (op instanceof Op.SetStanding set) {
        require(deserves(set), "%s: %s is wrongly called %s", id, set.address(), set.standing());
      }
    }
    justifyRefusals();
    if (level() > Levels.FIRST) {
      latecomers.addAll(Sets.difference(document.domains(), removedAt.keySet()));
    }
    Set<String> present = new HashSet<>(document.participants().keySet());
    present.addAll(document.domains());
    // A first delta may add its author and remove them again.
    if (head() == 1) {
      removedAt.put(delta.writer().author(), head());
    }
    removedAt.replaceAll((reader, at) -> at == PRESENT && !present.contains(reader) ? head() : at);
    for (String reader : present) {
      if (!Objects.equals(removedAt.put(reader, PRESENT), PRESENT)
          || (Names.isAddress(reader) && delta.ops().contains(new Op.RemoveParticipant(reader)))) {
        addedAt.put(reader, head());
      }
    }
  }

  /** Apart from the document's own checks, which the servers share. */
  private void checkControls(Delta delta) {
    String author = delta.writer().author();
    Role role = document.role(author);
    if (level() == Levels.FIRST || Names.isServer(author) || role == Role.OWNER) {
      return;
    }
    savedOfMembers += role == null ? 1 : 0;
    require(
        role != null || !GroupRights.isBanned(document, author), "%s: %s passed a ban", id, delta);
    require(!groups.intrudes(delta, document), "%s: %s passed the inviters", id, delta);
    for (Op op : delta.ops()) {
      long message =
          op instanceof Op.Edit edit
              ? edit.message()
              : op instanceof Op.DeleteMessage delete ? delete.id() : 0;
      require(
          !document.attributes().containsKey("!lock." + message),
          "%s: %s passed a lock",
          id,
          delta);
    }
  }

  private Delta sent(WriterId writer, long number) {
    Delta delta = submitted.getOrDefault(writer, Map.of()).get(number);
    if (delta == null) {
      throw new BrokenPromise("%s: nobody sent delta %d of %s".formatted(id, number, writer));
    }
    return delta;
  }

  /** Whether the domain can tell the version from a lost one by neither number nor hash. */
  boolean isAmbiguous(String domain, long version, ByteString hash) {
    return wentBack.test(domain) && erased().covers(version) && !Blanks.isStandIn(hash);
  }

  private boolean hasBase(Delta delta) {
    return delta.baseVersion() <= head() && isHashAt(delta.baseVersion(), delta.baseHash());
  }

  private void justifyRefusals() {
    unjustified
        .entrySet()
        .removeIf(refusal -> deserves(refusal.getKey(), refusal.getValue().code()));
    unjustified.forEach(
        (delta, verdict) ->
            require(
                head() < verdict.byVersion(),
                "%s: %s was refused as %s for no reason",
                id,
                delta,
                verdict.code()));
  }

  private boolean deserves(Op.SetStanding set) {
    return switch (set.standing()) {
      case PRESENT, DISABLED -> true;
      case OUTDATED -> level() > Levels.FIRST && wasOld.test(Names.domainOf(set.address()));
      default -> everInvitedTooEarly.contains(set.address()) || groups.wasKeptOut(set.address());
    };
  }

  private boolean deserves(Delta delta, String code) {
    if (code.equals(Refusal.UNKNOWN_ACCOUNT)) {
      return delta.ops().stream()
          .anyMatch(
              op ->
                  op instanceof Op.SetParticipant set
                      && Names.domainOf(set.address()).equals(Names.hostOf(id))
                      && !Group.is(set.address())
                      && !hasAccount.test(set.address()));
    }
    if (code.equals(Refusal.FORBIDDEN)
        && (groups.intrudes(delta, document) || GroupRights.addsBanned(delta, document))) {
      return true;
    }
    if (code.equals(Refusal.REMOVED)) {
      List<Op> ops = delta.ops();
      return IntStream.range(1, ops.size())
          .anyMatch(
              i ->
                  ops.get(i - 1).equals(RoleChangeMark.OP)
                      && ops.get(i) instanceof Op.SetParticipant set
                      && document.role(set.address()) == null);
    }
    LevelWish wish = LevelWish.in(delta);
    if (wish != null && wish.level() > document.level()) {
      boolean byOwner = document.role(delta.writer().author()) == Role.OWNER;
      if (code.equals(Refusal.OUTDATED)
          || (code.equals(Refusal.FORBIDDEN) && wish.now() && !byOwner)) {
        return true;
      }
    }
    if (code.equals(Refusal.TOO_LARGE) && Excess.of(delta) != null) {
      return true; // It is refused before any check that could give another code.
    }
    if (code.equals(Prerequisite.REFUSED)) {
      return lacksPrerequisite(delta);
    }
    if (code.equals(Refusal.EXISTS)) {
      return delta.creates() && document.version() > 0;
    }
    for (List<String> named : groups.namings(delta, head())) {
      // A host that has not finished its upgrade still counts unknown groups.
      for (boolean skips : List.of(true, false)) {
        try {
          Conversation trial = Conversation.load(document.save());
          trial.limitGroups(named);
          trial.skipUnknownGroups(skips);
          var _ = trial.order(delta, document.keyTimeMillis());
        } catch (Refusal refusal) {
          if (refusal.code().equals(code)) {
            return true;
          }
        }
      }
    }
    return code.equals(Refusal.BAD_BASE)
        && (!hasBase(delta)
            || isAmbiguous(Names.hostOf(id), delta.baseVersion(), delta.baseHash()));
  }

  private void replay(Conversation target, Version version) {
    require(
        version.number() == 1 || !version.entry().delta().creates(),
        "%s: version %d creates it again",
        id,
        version.number());
    try {
      target.replay(version.entry());
    } catch (Refusal refusal) {
      throw new BrokenPromise(id + ": version " + version.number() + " is " + refusal.code());
    }
    require(
        target.hash().equals(version.hash()), "%s: the chain breaks at %d", id, version.number());
  }
}
