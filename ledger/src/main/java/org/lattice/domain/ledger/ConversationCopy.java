package org.lattice.domain.ledger;

import com.google.common.collect.ImmutableSortedSet;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.document.WriterId;
import org.lattice.domain.budget.Residence;
import org.lattice.domain.proto.LedgerProto.BeforeLoan;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.proto.LedgerProto.GoodJoin;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.domain.proto.RecordsProto.ErasureStage;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/**
 * One conversation as this node holds it in memory. Version 0 stands for one that it does not hold.
 *
 * <p>A copy reaches the store late and on its own, together with the index of the last log entry in
 * it. Entries up to that index are skipped for this copy when the log is applied again.
 *
 * <p>A copy may leave the {@link ConversationCache} between turns of the loop, unless it is pinned.
 */
public final class ConversationCopy {
  /** The format that last changed the meaning of its row. */
  private static final int ROW_FORMAT = 3;

  private static final int EMPTY_WEIGHT = 700;

  private final String id;
  private final String ownDomain;
  private final String host;
  private final boolean hosted;

  // The same on every node.
  long version;
  ByteString hash;
  long timeMillis;
  long changedIndex;
  long recency;
  long checked;
  Members members = Members.NONE;
  ImmutableSortedSet<String> locals = ImmutableSortedSet.of();
  boolean hasRefusals;
  @Nullable Stop stop;
  final Outbox outbox;

  /** The first version whose number may have been another entry's, or 0. See {@link Restores}. */
  long reorderedFrom;

  /** The log entry that last took back history that was valid, or 0. */
  long retreatIndex;

  /** Whether a cut has left its last block without signatures, on any node. See {@link Seam}. */
  boolean endsAtCut;

  /** The first version ordered here after a restore, and not recovered. 0 if there is none. */
  long freshVersion;

  /** Its log entry, which tells which restore that was. */
  long freshIndex;

  /** Set while a followed history ends in versions that only another follower has given. */
  @Nullable BeforeLoan beforeLoan;

  /** Followed entries from this time on must be rebased exactly. 0 while none has to be. */
  long exactFromMillis;

  /** So must those from the version that answered a held delta, whatever their time. Or 0. */
  long exactFromVersion;

  long ownChangeVersion;

  ErasureStage erasure = ErasureStage.UNERASED;

  long erasureMark;
  boolean hidesErased;
  long hostsWordThrough;

  // What the store has of it.
  int storedFormat = ROW_FORMAT;
  long storedIndex;
  long storedChangedIndex;
  long storedDocumentVersion;
  long storedDocumentWork;
  long packedVersion;
  long documentDueNanos;

  /** Its document is being encoded for the store. */
  boolean saving;

  /** It is being stored by the log entry that changed it. */
  boolean hurried;

  // What the store lacks.
  final Tail tail;
  int tailEntries;
  long tailBytes;
  long firstDirtyIndex;
  long lastDirtyIndex;
  long dirtyNanos;

  // This node's own.
  @Nullable Conversation document;

  /** While a large document waits to be loaded, or is in memory and not {@link #charged}. */
  Residence.@Nullable Place place;

  /** The document counts against accounts that have it open. */
  boolean charged;

  final LastHashes lastHashes = new LastHashes();
  final LastOwnDeltas lastOwnDeltas = new LastOwnDeltas();

  /** What the document weighed when it was last in memory. */
  long lastDocumentWeight;

  /** The leader checked the signatures of the versions after this one, up to the head. */
  long verifiedAfter;

  /** The same for the authors' signatures alone. It is never later. */
  long authorsVerifiedAfter;

  /** A sibling's word on its tail. See {@link JoinChecks}. */
  @Nullable GoodJoin goodJoin;

  /**
   * Segments that this node decoded and proposed, kept so that showing them need not decode again.
   */
  final List<Segment> proposed = new ArrayList<>(0);

  /** The domains whose keys it took on the host's word. Null until they are looked up. */
  @Nullable List<String> vouched;

  /** Null until they are looked up. */
  GroupAccess.@Nullable Known groups;

  /** Spares a keystroke the store: see {@link Access#isBarred}. Nobody is barred later. */
  final Set<String> unbarred = HashSet.newHashSet(1);

  /** While a log entry with commands for it is being applied. */
  @Nullable Application application;

  long countedOutboxBytes;
  private @Nullable Reader reader;
  int pins;
  long countedWeight;
  long consideredNanos;
  boolean used;

  // Others' records of it, which every edit would otherwise look up. Each may be out of date.
  public @Nullable Object busy;
  public @Nullable Object recent;
  public @Nullable Object news;

  /** Who shows a copy on this node. Finding it through the copy spares each edit a look-up. */
  public interface Reader {
    /** The history grew. */
    void refresh();

    /** The writer's outbox grew. */
    void held(WriterId writer);

    /** The document takes more or less memory, at the same version. */
    void reweigh();

    /** The document is about to leave memory, since no account is charged for it. */
    void unloading();

    /** Whether someone has had it open for long enough that the host holds nothing back. */
    boolean isWatched();
  }

  ConversationCopy(String id, String ownDomain, OutboxShares outboxShares) {
    this.id = id;
    this.ownDomain = ownDomain;
    this.host = Names.hostOf(id).intern();
    this.hosted = host.equals(ownDomain);
    this.hash = ByteString.EMPTY;
    this.outbox = new Outbox(id, host, outboxShares);
    this.tail = new Tail(id);
  }

  public String id() {
    return id;
  }

  public String host() {
    return host;
  }

  public boolean hosted() {
    return hosted;
  }

  public long version() {
    return version;
  }

  public ByteString hash() {
    return version == 0 ? Conversation.firstHash(id) : hash;
  }

  /** The host's time of the last entry. */
  public long timeMillis() {
    return timeMillis;
  }

  /**
   * When it last grew, on the {@link Timekeeper}'s scale. 0 if that was under an earlier release.
   */
  public long recency() {
    return recency;
  }

  /** The log index of its last entry. 0 for a followed one that no format 3 has extended. */
  public long changedIndex() {
    return changedIndex;
  }

  /** The log index of its first change that the store lacks, or 0. */
  public long firstDirtyIndex() {
    return firstDirtyIndex;
  }

  /** Some node has checked a followed history up to this version. */
  public long checked() {
    return checked;
  }

  /** Of a hosted conversation. */
  public Members members() {
    return members;
  }

  /** Whether any of the {@link #locals} is a group. */
  public boolean hasGroups() {
    String first = locals.ceiling("_");
    return first != null && Group.is(first);
  }

  /** This domain's participants. In a followed conversation this is unchecked: only a hint. */
  public Set<String> locals() {
    return locals;
  }

  public Outbox outbox() {
    return outbox;
  }

  public @Nullable Stop stop() {
    return stop;
  }

  /** Whether the host signed two histories, or vouched for a root that conflicts with ours. */
  public boolean forked() {
    return stop != null && (stop.hasFork() || stop.getRootConflict());
  }

  /** Whether its host has ended it. It then takes no history, and admits nobody. */
  public boolean isErased() {
    return erasure != ErasureStage.UNERASED;
  }

  /** Whether an erasure has taken its history too. */
  public boolean isDropped() {
    return erasure == ErasureStage.DROPPED;
  }

  /** The version that last erased messages, or 0. A domain that has left may not have it. */
  public long erasureMark() {
    return erasureMark;
  }

  /** The last version that came without its author's signature, and was never checked. Or 0. */
  public long hostsWordThrough() {
    return hostsWordThrough;
  }

  /** No user may read a version before this, since its erased text is still in the history. */
  public long hiddenBefore() {
    return hidesErased ? Math.min(erasureMark, version) : 0;
  }

  /** Whether its last versions came from another follower, and the host has not confirmed them. */
  public boolean isBorrowed() {
    return beforeLoan != null;
  }

  public boolean endsAtCut() {
    return endsAtCut;
  }

  /** The last version that is not borrowed. */
  public long versionBeforeLoan() {
    return beforeLoan == null ? version : beforeLoan.getVersion();
  }

  /** The log entry that last took back history that was valid, and so may have been shown. */
  public long retreatIndex() {
    return retreatIndex;
  }

  /** How many versions this node must check before it can show the head. */
  public long unchecked() {
    return version - (document == null ? storedDocumentVersion : document.version());
  }

  /** About what its document takes, or will take once loaded. 0 if this node never had it. */
  public long documentWeight() {
    return document == null ? lastDocumentWeight : document.weight();
  }

  /** About what it takes besides its document. */
  public long ownWeight() {
    return EMPTY_WEIGHT
        + 80L * locals.size()
        + members.weight()
        + lastHashes.weight()
        + lastOwnDeltas.weight();
  }

  /** The weight that using its document would bring into memory. */
  public long unloadedWeight() {
    return document == null ? lastDocumentWeight : 0;
  }

  /** Whether someone on this node is using it. */
  public boolean pinned() {
    return pins > 0;
  }

  public @Nullable Reader reader() {
    return reader;
  }

  public void setReader(@Nullable Reader reader) {
    this.reader = reader;
  }

  public void pin() {
    pins++;
  }

  public void unpin() {
    pins--;
  }

  /** Whether the address is of this node's domain. */
  boolean isLocal(String address) {
    return Names.isAt(address, ownDomain);
  }

  /** Whether to take a version that the host may have misplaced under release 0.2.0. */
  boolean excuses(Version version) {
    if (exactFromMillis == 0 || version.number() <= checked) {
      return true;
    }
    return version.entry().keyTimeMillis() < exactFromMillis
        && (exactFromVersion == 0 || version.number() < exactFromVersion);
  }

  /**
   * The version at which a change of people last left the outbox, or 0 since the copy was loaded.
   * Beside an older document, the outbox would hide that change.
   */
  public long ownChangeVersion() {
    return ownChangeVersion;
  }

  /** Whether no log entry has ever changed it, so that no disk has anything of it. */
  public boolean isUntouched() {
    return version == 0 && storedIndex == 0 && !dirty();
  }

  boolean dirty() {
    return firstDirtyIndex != 0;
  }

  long storedVersion() {
    return version - tailEntries;
  }

  long weight() {
    return ownWeight() + (document == null ? 0 : document.weight());
  }

  void restore(ConversationRow row, Members parsedMembers) {
    Stored.checkFormat(row.getFormat());
    storedFormat = row.getFormat();
    version = row.getVersion();
    hash = row.getHash();
    timeMillis = row.getTimeMs();
    changedIndex = row.getChangedIndex();
    recency = row.getRecency();
    checked = row.getChecked();
    members = parsedMembers;
    locals = ImmutableSortedSet.copyOf(row.getLocalsList());
    hasRefusals = row.getHasRefusals();
    stop = row.hasStop() ? row.getStop() : null;
    storedIndex = row.getAppliedIndex();
    storedChangedIndex = changedIndex;
    storedDocumentVersion = row.getDocumentVersion();
    packedVersion = row.getPackedVersion();
    lastDocumentWeight = row.getDocumentWeight();
    reorderedFrom = row.getReorderedFrom();
    freshVersion = row.getFreshVersion();
    freshIndex = row.getFreshIndex();
    retreatIndex = row.getRetreatIndex();
    endsAtCut = row.getEndsAtCut();
    erasure = row.getErasure();
    erasureMark = row.getErasureMark();
    hidesErased = row.getHidesErased();
    hostsWordThrough = row.getHostsWordThrough();
    beforeLoan = row.hasBeforeLoan() ? row.getBeforeLoan() : null;
    exactFromMillis = row.getExactFromMs();
    exactFromVersion = row.getExactFromVersion();
    verifiedAfter = version;
    authorsVerifiedAfter = version;
    lastOwnDeltas.startAfter(version);
  }

  ConversationRow row() {
    ConversationRow.Builder row =
        ConversationRow.newBuilder()
            .setFormat(ROW_FORMAT)
            .setVersion(version)
            .setHash(hash)
            .setTimeMs(timeMillis)
            .setAppliedIndex(storedIndex)
            .setChangedIndex(changedIndex)
            .setRecency(recency)
            .setChecked(checked)
            .setDocumentVersion(storedDocumentVersion)
            .setPackedVersion(packedVersion)
            .setDocumentWeight(documentWeight())
            .setReorderedFrom(reorderedFrom)
            .setFreshVersion(freshVersion)
            .setFreshIndex(freshIndex)
            .setRetreatIndex(retreatIndex)
            .setEndsAtCut(endsAtCut)
            .setErasure(erasure)
            .setErasureMark(erasureMark)
            .setHidesErased(hidesErased)
            .setHostsWordThrough(hostsWordThrough)
            .setExactFromMs(exactFromMillis)
            .setExactFromVersion(exactFromVersion)
            .setMembers(members.bytes())
            .addAllLocals(locals)
            .setHasRefusals(hasRefusals)
            .setHasOutbox(!outbox.isEmpty());
    if (stop != null) {
      row.setStop(stop);
    }
    if (beforeLoan != null) {
      row.setBeforeLoan(beforeLoan);
    }
    return row.build();
  }
}
