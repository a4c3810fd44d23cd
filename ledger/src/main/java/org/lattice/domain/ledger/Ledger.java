package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.LeadersHead;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.proto.ShardProto.Holding;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.KeyRange;
import org.lattice.platform.Store;
import org.lattice.platform.Worker;
import org.lattice.platform.meter.Counter;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.proto.FederationProto.Refusal;
import org.lattice.replication.log.SettledMark;
import org.lattice.replication.log.StoreFormat;
import org.lattice.trust.Keyring;

/**
 * The domain's replicated state. It changes only by applying committed log entries, so whatever a
 * listener hears of is on two disks and may be shown, pushed or acknowledged.
 */
public final class Ledger {
  private final String domain;
  private final int shard;
  private final HeldRows store;
  private final Worker aside;
  private final KeyClock keyClock;
  private final Signers signers;
  private final Vouchings vouchings;
  private final HostClocks hostClocks;
  private final Hallmarks hallmarks;
  private final Histories histories;
  private final Packer packer;
  private final Twins twins;
  private final ReadAhead readAhead;
  private final NextEntry nextEntry;
  private final ConversationCache cache;
  private final Documents documents;
  private final Refusals refusals;
  private final Invitations invitations;
  private final Newcomers newcomers;
  private final Access access;
  private final Divergences divergences;
  private final GroupAccess groups;
  private final Erasures erasures;
  private final EntryDecider decider;
  private final Parking parking;
  private final Announcer announcer;
  private final Keyring trust;
  private final Counter signatureChecks;

  /** Those of the peers in the store that have been needed. Users may invite any name at all. */
  private final Set<String> peers = new HashSet<>();

  /** The copies whose outbox is not empty. They stay in memory. */
  private final Set<ConversationCopy> outboxes = new LinkedHashSet<>();

  private int format = StoreFormat.UNRAISED;
  private long outboxBytes;
  private long appliedIndex;
  private long countedChecks;

  /** Hears of a log entry's effects once all of them have happened. */
  public interface Listener {
    /** The exception: this comes before any effect. */
    default void applying(Round round) {}

    default void appended(ConversationCopy copy, Segment segment) {}

    /** A followed history has brought these deltas of this domain's, while it had some held. */
    default void answered(ConversationCopy copy, List<Delta> deltas) {}

    /** A logged segment did not continue the history, and was dropped. */
    default void misfit(ConversationCopy copy) {}

    /** The writer's outbox grew. */
    default void held(ConversationCopy copy, WriterId writer) {}

    /** A writer was refused, or sent a delta that its refusal covers. */
    default void refused(ConversationCopy copy, Refusal refusal) {}

    /** The conversation was stopped or resumed. Its history may have been cut. */
    default void stopChanged(ConversationCopy copy) {}

    /** The history has lost its end, at which these addresses of this domain took part. */
    default void cut(ConversationCopy copy, Set<String> localsBefore) {}

    /** The conversation's erasure has begun, or come a step further. */
    default void erased(ConversationCopy copy) {}

    /** A hosted history has been held against the leader's. */
    default void compared(ConversationCopy copy, LeadersHead head) {}

    /** An account may have joined or left one of this domain's groups. With null, any may have. */
    default void regrouped(String group, @Nullable String address) {}

    /** A command that wrote rows or carried a ticket. */
    default void applied(Command command) {}
  }

  /** {@code settled} hears how far the store is complete. */
  public Ledger(
      Settings settings,
      ScopedLoop loop,
      Worker aside,
      Store whole,
      Keyring keyring,
      LongConsumer settled) {
    this(settings, loop, aside, whole, keyring, settled, null);
  }

  /** One of the {@link Twins} checks with the {@code borrowed} signers, and so parses none. */
  Ledger(
      Settings settings,
      ScopedLoop loop,
      Worker aside,
      Store whole,
      Keyring keyring,
      LongConsumer settled,
      @Nullable Signatures borrowed) {
    this.domain = settings.domain();
    this.shard = settings.shard();
    EntryStore entryStore = new EntryStore(whole);
    this.store = new HeldRows(entryStore, domain, shard);
    this.aside = loop.guard(aside);
    this.trust = keyring;
    this.signatureChecks =
        loop.meters().counter("signature_checks", "Ed25519 checks of batch signatures.");
    this.keyClock = new KeyClock(loop, store, keyring);
    this.signers = new Signers(store, keyring, keyClock::steadyMillis);
    this.vouchings = new Vouchings(store, keyring);
    this.hostClocks = new HostClocks(domain, store, keyring, signers, keyClock);
    this.hallmarks = new Hallmarks(store, () -> cache().restores().any());
    this.readAhead = new ReadAhead(loop, whole, this);
    this.packer = new Packer(settings, loop, this.aside, store, this);
    StoredBlocks blocks = new StoredBlocks(store, loop, settings.commons(), packer::written);
    this.histories =
        new Histories(
            store, blocks, signers, hallmarks, new ServedBlocks(loop, settings.commons()));
    this.cache = new ConversationCache(settings, loop, aside, store, histories, settled);
    this.nextEntry = new NextEntry(domain, readAhead, cache);
    this.parking = new Parking(store);
    this.announcer = new Announcer(loop);
    this.documents =
        new Documents(
            store, cache, histories, requireNonNullElse(borrowed, signers.signatures()), parking);
    this.twins = new Twins(domain, store, keyring, signers.signaturesForAnyThread());
    this.refusals = new Refusals(store);
    this.invitations = new Invitations(store);
    this.newcomers = new Newcomers(store, histories);
    this.groups = new GroupAccess(domain, store, this::announce);
    this.access = new Access(store, invitations, newcomers, groups);
    this.divergences = new Divergences(store, histories);
    this.erasures = new Erasures(domain, store, hallmarks);
    this.decider = new EntryDecider(this, entryStore, store, cache);
  }

  /** Starts from a store that is complete up to a log index. */
  public void open(long index) {
    appliedIndex = index;
    format = SettledMark.format(store);
    decider.open(index);
    packer.formatIs(format);
    store.open(aside);
    cache.restores().open();
    divergences.open();
    parking.open();
    cache.applied(index, List.of());
    OutdatedDocuments.rebuild(this);
    for (String id : new TreeSet<>(Stored.names(store, Keys.OUTBOX.of()))) {
      countOutbox(cache.get(id));
    }
  }

  /**
   * Returns the split that this entry calls for, if any. The ledger must then be closed.
   *
   * @throws Parking.Fault if the entry cannot be applied to one conversation
   */
  public @Nullable Split apply(long index, byte[] entry) {
    Round round = nextEntry.take(index, entry);
    Stored.checkFormat(round.getFormat());
    if (round.getFormat() > format) {
      format = round.getFormat();
      newcomers.formatRaised(format, round.getTimeMs());
      SettledMark.raiseFormat(store, format);
      packer.formatIs(format);
    }
    announcer.applying(round);
    List<ConversationCopy> copies = new ArrayList<>(round.getCommandsCount());
    Split split = decider.decide(index, round, copies);
    appliedIndex = index;
    announcer.tellAll();
    cache.applied(index, copies);
    countSignatureChecks();
    return split;
  }

  /**
   * Whether those who work on this ledger may have lost track of it, and should start afresh: a
   * listener has thrown, or commands that the leader waits for were dropped by an unparking.
   */
  public boolean callsForFreshStart() {
    return decider.hasUnparked() || announcer.callsForFreshStart();
  }

  public int shard() {
    return shard;
  }

  /** They stay the same for as long as this ledger is open. */
  public KeyRange keys() {
    return store.keys();
  }

  public Holding holding() {
    return store.holding();
  }

  /** Whether this shard may answer for a conversation. The id must be well formed. */
  public boolean holds(String conversation) {
    return store.holds(conversation);
  }

  public boolean holdsRow(byte[] key) {
    return store.holdsRow(key);
  }

  /** Whether the store still has rows that a split gave to another shard. */
  public boolean isShedding() {
    return store.isShedding();
  }

  /** Has the store's files written anew, without what has been deleted. */
  public void shrinkStore() {
    store.shrink();
  }

  /**
   * Whether the store's files have yet to lose what a split or {@link #shrinkStore} meant them to.
   */
  public boolean isStoreBloated() {
    return HeldRows.isBloated(store);
  }

  /** Those of a store that no ledger has open. */
  public static KeyRange keysOf(Store store, int shard) {
    return HeldRows.keysOf(store, shard);
  }

  /** What makes a copy of this store, or this one, hold only those keys, as that shard. */
  public static Store.Batch narrowing(Holding holding) {
    return HeldRows.narrowing(holding);
  }

  public void listen(Listener listener) {
    announcer.listeners.add(listener);
  }

  /** For one that must hear of all that any other does, even if the store fails in between. */
  public void listenFirst(Listener listener) {
    announcer.listeners.addFirst(listener);
  }

  public void forget(Listener listener) {
    announcer.listeners.remove(listener);
  }

  public GroupAccess groups() {
    return groups;
  }

  public String domain() {
    return domain;
  }

  /**
   * The active format: the highest that any applied entry had. Until it has risen, a sibling may
   * run the release before, and this node may go back to it, so nothing of a later format is
   * written, logged or sent. What an entry does goes by its own format instead, since the store may
   * be ahead of it.
   */
  public int format() {
    return format;
  }

  /** Whether no leader has logged anything yet, here or before a backup that was restored. */
  public boolean isBlank() {
    return store.get(Keys.EPOCH.of()) == null && store.get(Keys.RESTORED.of()) == null;
  }

  /** Listeners have heard every effect of the entries after this one. */
  public long unheardIndex() {
    return decider.unheardIndex();
  }

  public long appliedIndex() {
    return appliedIndex;
  }

  /** How many entries this node has added to histories since it started. */
  public long entries() {
    return decider.historyEntries();
  }

  /** The trusted domains that share or shared a conversation with this one, in order. */
  public Set<String> peers() {
    Set<String> trusted = new TreeSet<>(trust.domains());
    trusted.removeIf(other -> !isPeer(other));
    return trusted;
  }

  /** Whether the domain shares or shared a conversation with this one. */
  public boolean isPeer(String other) {
    if (peers.contains(other)) {
      return true;
    }
    boolean stored = store.get(Keys.PEER.of(other)) != null;
    if (stored && trusts(other)) {
      peers.add(other);
    }
    return stored;
  }

  /** Whether the operator has a root for the domain. No other is worth a link. */
  public boolean trusts(String other) {
    return trust.domains().contains(other);
  }

  /** Whether it is trusted, or a directory that has yet to be read may list it. */
  public boolean mayTrust(String other) {
    return !trust.isComplete() || trusts(other);
  }

  /** Whether it is trusted, and neither blocked nor retired. */
  public boolean federatesWith(String other) {
    return trusts(other) && !trust.blocked(other);
  }

  /** Whether the domain was restored from a backup, and its conversations take no edits yet. */
  public boolean isRecovering() {
    return store.get(Keys.RECOVERY.of()) != null;
  }

  /** Whether a recovery may yet bring back history of this hosted conversation. */
  public boolean isRecovering(ConversationCopy copy) {
    return isRecovering() && !Epochs.isNewSinceRestore(this, copy.id());
  }

  /**
   * The domains whose report a recovery lacks, in order. A backup cannot know whom the domain met
   * later, so every trusted one counts.
   */
  public List<String> unreported() {
    if (!isRecovering()) {
      return List.of();
    }
    Set<String> awaited = new TreeSet<>(trust.domains());
    awaited.remove(domain);
    Stored.names(store, Keys.RECOVERY.of()).forEach(awaited::remove);
    return List.copyOf(awaited);
  }

  public Set<ConversationCopy> copiesWithOutbox() {
    return outboxes;
  }

  public long outboxBytes() {
    return outboxBytes;
  }

  public Store store() {
    return store;
  }

  /** This node's copy of a conversation, at version 0 if it holds none. */
  public ConversationCopy conversation(String id) {
    return cache.get(id);
  }

  public ConversationCache cache() {
    return cache;
  }

  public ReadAhead readAhead() {
    return readAhead;
  }

  public NextEntry nextEntry() {
    return nextEntry;
  }

  public Twins twins() {
    return twins;
  }

  public Histories histories() {
    return histories;
  }

  public JoinChecks joinChecks() {
    return histories.joins;
  }

  public Documents documents() {
    return documents;
  }

  public Refusals refusals() {
    return refusals;
  }

  public Invitations invitations() {
    return invitations;
  }

  Newcomers newcomers() {
    return newcomers;
  }

  public Access access() {
    return access;
  }

  public Divergences divergences() {
    return divergences;
  }

  public Parking parking() {
    return parking;
  }

  public Erasures erasures() {
    return erasures;
  }

  public Signers signers() {
    return signers;
  }

  public Vouchings vouchings() {
    return vouchings;
  }

  public HostClocks hostClocks() {
    return hostClocks;
  }

  public Hallmarks hallmarks() {
    return hallmarks;
  }

  public KeyClock keyClock() {
    return keyClock;
  }

  void announce(Consumer<Listener> event) {
    announcer.add(null, event);
  }

  void announce(ConversationCopy copy, Consumer<Listener> event) {
    announcer.add(copy.id(), event);
  }

  void meet(String peer) {
    if (!peer.equals(domain) && !isPeer(peer)) {
      store.write(new Store.Batch().put(Keys.PEER.of(peer), Keys.NOTHING));
    }
  }

  private void countSignatureChecks() {
    long checks = signers.verifier.signatureChecks();
    signatureChecks.add(checks - countedChecks);
    countedChecks = checks;
  }

  void countOutbox(ConversationCopy copy) {
    long bytes = copy.outbox.bytes();
    if (bytes > 0 && copy.countedOutboxBytes == 0) {
      outboxes.add(copy);
    } else if (bytes == 0 && copy.countedOutboxBytes > 0) {
      outboxes.remove(copy);
    }
    outboxBytes += bytes - copy.countedOutboxBytes;
    copy.countedOutboxBytes = bytes;
  }
}
