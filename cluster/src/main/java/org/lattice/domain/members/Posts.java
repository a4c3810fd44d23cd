package org.lattice.domain.members;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.proto.MusterProto.Claim;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;
import org.lattice.replication.Erasure;
import org.lattice.replication.ReplicatedLog;
import org.lattice.replication.log.SettledMark;
import org.lattice.replication.scope.Heritage;

/**
 * Gives a node the posts that the map asks of it, keeps their reports, and has those erased that it
 * no longer needs. Used on the root's loop.
 *
 * <p>A folder counts for what its store says, and never for being there. One of another setup than
 * a serving root's is set aside, whole. One of the same that the map lacks may elect a leader and
 * tell the root of itself, as a root that went back must hear of it, but it does not serve.
 */
public final class Posts {
  private static final long LOOK_NANOS = 250 * MILLI;
  private static final long MOVING_LOOK_NANOS = 25 * MILLI;

  /** After so long without a report, a copy's loop counts as held up. */
  private static final int MOST_SILENT_SECONDS = 5;

  private final int node;
  private final Loop loop;
  private final Supplier<ShardMap> map;
  private final Roll roll;
  private final Owner owner;
  private final SortedMap<Integer, Watch> posts = new TreeMap<>();
  private final SortedMap<Integer, CopyReport> reports = new TreeMap<>();

  /** Those that have storage, and no post until the map says where their seats are. */
  private final Set<Integer> stored = new TreeSet<>();

  private final Map<Integer, Heritage> heritages = new HashMap<>();

  /** By seated shard, the keys that its store held when it was last opened. */
  private final Map<Integer, KeyRange> held = new HashMap<>();

  /** By shard other than the root, what its store said when it was last read. */
  private final Map<Integer, Claim> contents = new HashMap<>();

  /** Those whose data has been set aside, or is about to be. */
  private final Set<Integer> aside = ConcurrentHashMap.newKeySet();

  /** That of the map which the root's data is known to fit. With a seat, its log judges that. */
  private long rootsOrigin;

  private boolean rootIsRead;

  /** The node. */
  public interface Owner {
    /** Once for each shard. Its state machine starts before any later task on its loop. */
    Post open(int shard, @Nullable Heritage heritage);

    /** On the shard's loop. */
    ReplicatedLog.Status status(int shard);

    /** On the shard's loop. What the state machine adds to a seat's report. */
    CopyReport use(int shard);

    void reportsChanged();

    /** The root has no seat here, and its store has this map. */
    void foundIdleRoot(ShardMap stored);

    /** The answer of {@link #isSetAside} has changed. */
    void foldersChanged();
  }

  public Posts(int node, Loop loop, Supplier<ShardMap> map, Roll roll, Owner owner) {
    this.node = node;
    this.loop = loop;
    this.map = map;
    this.roll = roll;
    this.owner = owner;
  }

  public Collection<CopyReport> reports() {
    return reports.values();
  }

  /** These have storage, and so has the root. Those that get no seat are only read. */
  public void start(Set<Integer> others) {
    stored.add(ShardMap.ROOT);
    stored.addAll(others);
    stored.forEach(this::open);
    posts.forEach(
        (shard, watch) -> {
          if (map.get().seating(shard) == null) {
            watch.read();
          }
        });
  }

  /** Any thread may ask. */
  public boolean isSetAside(int shard) {
    return aside.contains(shard) && !map.get().expects(shard);
  }

  /** Null unless the shard's storage has been read, and cannot run by this node's map. */
  public @Nullable Claim idle(int shard) {
    return map.get().seating(shard) == null ? contents.get(shard) : null;
  }

  public void contains(int shard, Claim claim) {
    contents.put(shard, claim);
  }

  /** {@code heritage} comes from the fork that has just made the storage. */
  public void found(int shard, @Nullable Heritage heritage) {
    stored.add(shard);
    if (heritage != null) {
      heritages.put(shard, heritage);
    }
  }

  public void holds(int shard, KeyRange keys) {
    held.put(shard, keys);
    rootIsRead |= shard == ShardMap.ROOT;
    follow();
  }

  /** For whenever the map has changed, or storage has been found. */
  public void follow() {
    ShardMap now = map.get();
    held.keySet().removeIf(shard -> !hasSeat(now.seating(shard)));
    if (hasSeat(now.shard(ShardMap.ROOT))) {
      rootsOrigin = now.stamp().getOrigin();
    }
    stored.stream().filter(shard -> now.seating(shard) != null).forEach(this::open);
    for (ShardMap.Shard shard : now.shards()) {
      if (shard.hasGuest(node) || (hasSeat(shard) && !mayYetFork(now, shard))) {
        open(shard.number());
      }
    }
    posts.forEach(
        (shard, watch) -> {
          ShardMap.Shard placed = now.seating(shard);
          if (shard == ShardMap.ROOT && node < ShardMap.SEATS && !hasSeat(placed) && !rootIsRead) {
            rootIsRead = true;
            watch.readRoot();
          }
          if (isSetAside(shard) || mayBeForeignRoot(shard)) {
            watch.follow(new ShardMap.Shard(shard, KeyRange.NONE, List.of(), null));
          } else if (placed != null) {
            watch.follow(placed);
          }
        });
  }

  private boolean hasSeat(ShardMap.@Nullable Shard shard) {
    return shard != null && shard.nodes().contains(node);
  }

  /**
   * An empty copy takes the place of the one that a split would make here. So none is started while
   * this node may yet apply that split, or the shard could be left on a single disk.
   */
  private boolean mayYetFork(ShardMap now, ShardMap.Shard child) {
    return posts.keySet().stream()
        .filter(shard -> hasSeat(now.shard(shard)))
        .anyMatch(shard -> held.getOrDefault(shard, KeyRange.ALL).contains(child.keys().from()));
  }

  private void open(int shard) {
    if (!posts.containsKey(shard)) {
      posts.put(shard, new Watch(shard, owner.open(shard, heritages.remove(shard))));
    }
  }

  private void reported(int shard, @Nullable CopyReport report) {
    CopyReport before = report == null ? reports.remove(shard) : reports.put(shard, report);
    if (!gist(before).equals(gist(report))) {
      owner.reportsChanged();
    }
  }

  /** What the other nodes should hear of at once. */
  private static List<Object> gist(@Nullable CopyReport report) {
    return report == null
        ? List.of()
        : List.of(report.getRole(), report.getReady(), report.getLeading());
  }

  /** Only on the word of the three nodes that have the shard now, and not on the map's alone. */
  private boolean isSpare(int shard) {
    ShardMap.Shard placed = map.get().shard(shard);
    return placed != null
        && !hasSeat(placed)
        && !mayBeForeignRoot(shard)
        && roll.canSpare(placed, node);
  }

  private boolean mayBeForeignRoot(int shard) {
    long origin = map.get().stamp().getOrigin();
    return shard == ShardMap.ROOT
        && origin != 0
        && origin != OwnMap.UNNAMED
        && origin != rootsOrigin;
  }

  private static boolean isForeign(long setup, long origin) {
    return setup != 0 && origin != 0 && origin != OwnMap.UNNAMED && setup != origin;
  }

  /** Keeps looking at one post, on that one's loop. */
  private final class Watch {
    private final int shard;
    private final Post post;
    private final Alarm next;
    private final Alarm silence = new Alarm(loop, this::missed);
    private int silentSeconds;
    private boolean stopped;

    Watch(int shard, Post post) {
      this.shard = shard;
      this.post = post;
      this.next = new Alarm(post.loop(), this::look);
    }

    void follow(ShardMap.Shard placed) {
      post.loop()
          .execute(
              () -> {
                post.follow(placed);
                next.within(0);
              });
    }

    void read() {
      whileStopped(
          storage -> Contents.claim(opened(storage), shard),
          claim -> contents.compute(shard, (_, _) -> claim));
    }

    /** A restore by release 0.3.0 leaves the map in place, which may give the new root no seat. */
    void readRoot() {
      ShardMap known = map.get();
      whileStopped(
          storage ->
              Contents.map(opened(storage), SettledMark.recover(storage.store()).index(), known),
          found -> Optional.ofNullable(found).ifPresent(owner::foundIdleRoot));
    }

    private void setAsideIfForeign() {
      ShardMap now = map.get();
      long origin = now.stamp().getOrigin();
      long setup = contents.getOrDefault(shard, Claim.getDefaultInstance()).getSetup();
      if (stopped || !isForeign(setup, origin) || !roll.hasServingRoot(now)) {
        return;
      }
      contents.remove(shard);
      aside.add(shard);
      Posts.this.follow();
      whileStopped(
          storage -> moveIfForeign(storage, origin),
          moved -> {
            if (!Boolean.TRUE.equals(moved)) {
              aside.remove(shard);
            }
            owner.foldersChanged();
          });
      post.loop().execute(post::eraseIndex);
    }

    /** Before it is erased as spare, or written over by a guest. */
    private void setAsideIfForeignRoot() {
      ShardMap now = map.get();
      long origin = now.stamp().getOrigin();
      if (!stopped && mayBeForeignRoot(shard) && roll.hasServingRoot(now)) {
        whileStopped(
            storage -> mayHoldAnotherHistory(storage, origin) && move(storage),
            moved -> {
              if (moved != null) {
                rootsOrigin = origin;
                Posts.this.follow();
              }
            });
      }
    }

    /** A store lags its log, so one that names no setup says nothing of what the log holds. */
    private static boolean mayHoldAnotherHistory(Storage storage, long origin) {
      if (storage.disk().list().isEmpty()) {
        return false;
      }
      try {
        long setup = Epochs.setup(opened(storage));
        return setup == 0 ? Erasure.hasLog(storage) : setup != origin;
      } catch (StorageException _) {
        return Erasure.hasLog(storage);
      }
    }

    private static Store opened(Storage storage) {
      storage.store().open();
      return storage.store();
    }

    /** It may have been rebuilt since it was read. */
    private boolean moveIfForeign(Storage storage, long origin) {
      return isForeign(Epochs.setup(opened(storage)), origin) && move(storage);
    }

    private static boolean move(Storage storage) {
      storage.store().close();
      Erasure.setAside(storage);
      return true;
    }

    private <T> void whileStopped(Function<Storage, T> job, Consumer<@Nullable T> done) {
      stopped = true;
      Consumer<@Nullable T> back =
          result ->
              loop.execute(
                  () -> {
                    stopped = false;
                    done.accept(result);
                  });
      post.loop().execute(() -> post.whileStopped(job, back));
    }

    /** On the root's loop. It counts second by second, so a pause of the whole node is only one. */
    private void missed() {
      CopyReport last = reports.get(shard);
      if (++silentSeconds < MOST_SILENT_SECONDS) {
        silence.after(SECOND);
      } else if (last != null) {
        reported(
            shard,
            last.toBuilder()
                .setReady(false)
                .setLeading(false)
                .setState("its thread is held up")
                .build());
      }
    }

    private void look() {
      next.after(post.isMoving() ? MOVING_LOOK_NANOS : LOOK_NANOS);
      CopyReport.Builder seen = post.report(owner.status(shard));
      CopyReport report =
          seen == null
              ? null
              : seen.mergeFrom(owner.use(shard))
                  .setBusy((float) post.loop().liveShare())
                  .setOccupied((float) post.loop().agenda().occupancy())
                  .build();
      loop.execute(
          () -> {
            silentSeconds = 0;
            silence.after(SECOND);
            reported(
                shard,
                report != null && !stopped && isSetAside(shard)
                    ? report.toBuilder().setSetAside(true).build()
                    : report);
            setAsideIfForeign();
            setAsideIfForeignRoot();
            if (report != null && isSpare(shard)) {
              post.loop().execute(post::erase);
            }
          });
    }
  }
}
