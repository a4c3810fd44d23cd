package org.lattice.domain.members;

import static java.util.Objects.requireNonNullElse;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.proto.ShardProto.Stamp;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;
import org.lattice.platform.Worker;
import org.lattice.replication.log.FirstEntry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The map that one node goes by. It is on the disk first, so a restart never makes the node hear a
 * copy that has lost its seat. It changes on the root's loop, and any thread may look.
 */
public final class OwnMap {
  /** The origin at a root that has data, and no epoch since it was restored. */
  public static final long UNNAMED = -1;

  private static final Logger LOG = LoggerFactory.getLogger(OwnMap.class);
  private static final long SAVING_NANOS = 5 * SECOND;

  private final Loop loop;
  private final Worker worker;
  private final MapFiles files;
  private final List<Member> configured;
  private final Runnable changed;
  private final Alarm overdue;
  private volatile ShardMap map;
  private volatile boolean unsaved;

  /** The same, or one that is on its way to the disk. */
  private ShardMap latest;

  private boolean saving;
  private long rootsOrigin;
  private @Nullable ShardMap rootsMap;

  /** The origin that this node has been told to give up, though its root may still have it. */
  private long formerOrigin;

  /** The node may have data, and does not know yet of which origin. */
  private boolean awaitsRoot;

  /** Its copy of the root may yet show that a restore has left the map behind. */
  private boolean rootUnread;

  /** Its root's log was unused at this start, so the map did not come of what that store shows. */
  private boolean rootNeverRan;

  /** An origin that a sibling has found in its own root. */
  private long vouchedOrigin;

  private volatile boolean inDoubt = true;

  /**
   * Blocks.
   *
   * @param first the map with which a domain begins, with the nodes of this one's configuration
   * @param founder whether that gives this node a seat
   */
  public OwnMap(Loop loop, Storage storage, ShardMap first, boolean founder, Runnable changed) {
    this.loop = loop;
    this.worker = storage.urgent();
    this.files = new MapFiles(storage.beside());
    this.configured = first.members();
    this.changed = changed;
    this.overdue = new Alarm(loop, this::giveUpWaiting);
    this.latest = complete(requireNonNullElse(files.read(), first));
    this.map = latest;
    this.awaitsRoot = !map.hasChanged() && founder;
    this.rootUnread = founder;
    this.rootNeverRan = founder && map.hasChanged() && isUnused(storage);
  }

  private static boolean isUnused(Storage storage) {
    try {
      return FirstEntry.isAlone(storage.disk());
    } catch (StorageException _) {
      return false;
    }
  }

  /** Release 0.4.0 could change a map before that, which then keeps {@link #UNNAMED} for good. */
  public static boolean isNamed(Stamp stamp) {
    return stamp.getOrigin() != 0 && (stamp.getOrigin() != UNNAMED || stamp.getVersion() > 0);
  }

  /** Whether a map with that stamp is of that setup. */
  public static boolean names(Stamp stamp, long setup) {
    return isNamed(stamp) && (stamp.getOrigin() == setup || stamp.getOrigin() == UNNAMED);
  }

  public ShardMap get() {
    return map;
  }

  /**
   * Those that the domain has removed, if the rest are too few to tell of a restore. A restore
   * takes their numbers and addresses again.
   */
  public List<Member> formerFounders() {
    List<Member> removed =
        configured.stream()
            .filter(one -> one.getNode() < ShardMap.SEATS && map.member(one.getNode()) == null)
            .toList();
    return removed.size() > 1 ? removed : List.of();
  }

  /** From this node's copy of the root, which may be behind. Its origin is 0 if it is empty. */
  public void fromRoot(ShardMap stored) {
    rootsOrigin = stored.stamp().getOrigin();
    rootsMap = stored;
    if (replacesMap(stored.stamp())
        || (rootsOrigin != 0
            && rootsOrigin == latest.stamp().getOrigin()
            && (isNews(stored) || !latest.hasChanged()))) {
      take(stored);
    }
    rootNeverRan = false;
    stopAwaitingRoot();
  }

  /** Its own root serves, so the founders that overruled it were the ones with wrong disks. */
  void rootServes() {
    if (rootsMap != null && rootsOrigin == formerOrigin && isNamed(rootsMap.stamp())) {
      formerOrigin = 0;
      fromRoot(rootsMap);
    }
  }

  /** From a copy of the root for which the map has no seat. */
  public void fromIdleRoot(ShardMap stored) {
    if (replacesMap(stored.stamp())) {
      take(stored);
    }
    rootNeverRan = false;
  }

  /** Its copy of the root may have lost its seat, and then waits in vain for a sibling's store. */
  void stopAwaitingRoot() {
    awaitsRoot = false;
    rootUnread = false;
    weighDoubt();
  }

  /** A node that was left out of a restore must not bring its map back. */
  void fromNode(ShardMap told) {
    if (!awaitsRoot && isKin(told.stamp()) && isNews(told)) {
      take(told);
    }
  }

  /** For a node whose disk is from before a restore, or from before its first leader. */
  void overrule(ShardMap told) {
    Stamp own = latest.stamp();
    // The other founders may be about to get the restore that this one has.
    boolean restoredSince =
        own.getOrigin() == UNNAMED && own.getRestores() > told.stamp().getRestores();
    if (!awaitsRoot && isNamed(told.stamp()) && !restoredSince) {
      formerOrigin = latest.stamp().getOrigin();
      take(told);
    }
  }

  boolean isConfigured(Member member) {
    return configured.stream()
        .anyMatch(one -> one.getNode() == member.getNode() && one.getUrl().equals(member.getUrl()));
  }

  /** Whether a node with that stamp may be of this domain, as it was last set up or restored. */
  boolean isKin(Stamp other) {
    long own = latest.stamp().getOrigin();
    return own == 0 || other.getOrigin() == 0 || own == other.getOrigin();
  }

  /** An emptied node may have been given any map, so only its root shows whose node it is. */
  boolean isRooted() {
    return rootsOrigin != 0 && rootsOrigin == map.stamp().getOrigin();
  }

  /** Whether the node has yet to learn its origin, or no root is known to agree with its map. */
  boolean isInDoubt() {
    return inDoubt;
  }

  /** Whether a newer map has long been on its way to the disk. */
  public boolean isUnsaved() {
    return unsaved;
  }

  void vouchedFor(long origin) {
    vouchedOrigin = origin;
    weighDoubt();
  }

  private void weighDoubt() {
    long origin = map.stamp().getOrigin();
    boolean unsure = rootUnread || (rootsOrigin != 0 && !isRooted());
    inDoubt = origin == 0 || (unsure && origin != vouchedOrigin);
  }

  /** A store lags its log, so a root may open as its restore left it, long after it was named. */
  private boolean replacesMap(Stamp roots) {
    Stamp own = latest.stamp();
    long origin = roots.getOrigin();
    return origin != 0
        && origin != formerOrigin
        && origin != own.getOrigin()
        && (isNamed(roots) || rootNeverRan || roots.getRestores() != own.getRestores());
  }

  /** The file also keeps the name of a restore, for as long as the root's store may lack it. */
  private static boolean needsFile(ShardMap one) {
    return one.hasChanged() || (one.stamp().getRestores() > 0 && isNamed(one.stamp()));
  }

  private boolean isNews(ShardMap other) {
    return ShardMap.isNewer(other.stamp(), latest.stamp());
  }

  private ShardMap complete(ShardMap given) {
    return given.hasChanged() ? given : given.withMembers(configured);
  }

  private void take(ShardMap next) {
    latest = complete(next);
    if (!saving) {
      save();
    }
  }

  private void save() {
    ShardMap next = latest;
    saving = true;
    if ((needsFile(next) || needsFile(map)) && !next.row().equals(map.row())) {
      if (!unsaved) {
        overdue.within(SAVING_NANOS);
      }
      worker.submit(
          () -> files.write(next), () -> saved(next), _ -> loop.schedule(SECOND, this::save));
    } else {
      saved(next);
    }
  }

  private void giveUpWaiting() {
    unsaved = true;
    LOG.error("This node cannot write the domain's map, and takes no part until it can");
  }

  private void saved(ShardMap next) {
    overdue.clear();
    unsaved = false;
    saving = false;
    map = next;
    weighDoubt();
    changed.run();
    if (!latest.equals(next) && !saving) {
      save();
    }
  }
}
