package org.lattice.domain.budget;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Loop;
import org.lattice.platform.LruMap;

/**
 * Shares each use of a node's memory among its shards, which run on different threads. Half of a
 * use is divided evenly, so that no shard can starve another. The other half is lent to whichever
 * asks first. See journal/one-budget-for-a-node.md.
 */
public final class Commons {
  /** Shards tell each other what an account holds in so many parts of a use, so few ever do. */
  private static final int GRAINS = 1024;

  private final InvitationCounts invitations = new InvitationCounts();
  private final Map<String, Use> uses = new ConcurrentHashMap<>();

  private final Map<String, Pace> paces = new LruMap<>(Pace.MOST_ACCOUNTS);

  private final Map<String, LastUsed> lastUsed = new ConcurrentHashMap<>();
  private final Map<String, Map<String, Long>> nextLoads = new ConcurrentHashMap<>();
  private final Map<String, ConcurrentHashMultiset<String>> counts = new ConcurrentHashMap<>();
  private @Nullable Residence residence;
  private volatile Budget smallest = Budget.USUAL;

  /**
   * {@code grains} are by account, and {@code heldGrains} in all. Both are over all shards. No
   * account has more than {@code mostGrains}.
   */
  private record Use(
      List<Stake> stakes,
      AtomicLong lentBytes,
      AtomicLong heldGrains,
      AtomicInteger mostGrains,
      ConcurrentHashMultiset<String> grains) {
    Use() {
      this(
          new CopyOnWriteArrayList<>(),
          new AtomicLong(),
          new AtomicLong(),
          new AtomicInteger(),
          ConcurrentHashMultiset.create());
    }
  }

  /** Of the domain's nodes, any of which may come to hold any conversation. */
  public void setSmallestHeap(long bytes) {
    smallest = new Budget(bytes);
  }

  /** That of the domain's smallest node. */
  public Budget smallest() {
    return smallest;
  }

  public synchronized Residence residence(long bytes) {
    if (residence == null) {
      residence = new Residence(bytes);
    }
    return residence;
  }

  public LastUsed lastUsed(String use, long bytes) {
    return lastUsed.computeIfAbsent(use, _ -> new LastUsed(bytes));
  }

  ConcurrentHashMultiset<String> counts(String name) {
    return counts.computeIfAbsent(name, _ -> ConcurrentHashMultiset.create());
  }

  Map<String, Long> nextLoads(String name) {
    return nextLoads.computeIfAbsent(name, _ -> new LruMap<>(Loads.MOST_ACCOUNTS));
  }

  /** The same for all shards. Each should keep it, so that they seldom meet here. */
  public synchronized Pace paceOf(String account, long nowNanos) {
    return paces.computeIfAbsent(account, _ -> new Pace(nowNanos));
  }

  public InvitationCounts invitations() {
    return invitations;
  }

  /** One shard's stake in a use for which the node has so many bytes. It ends with the loop. */
  public Stake join(String use, long bytes, Loop loop) {
    Stake stake = new Stake(uses.computeIfAbsent(use, _ -> new Use()), bytes);
    loop.whenClosed(stake::leave);
    return stake;
  }

  /** For a use that a node has only once. */
  public static Stake whole(long bytes) {
    return new Stake(new Use(), bytes);
  }

  /** Used on one thread. */
  public static final class Stake {
    private final Use use;
    private final long wholeBytes;
    private final long grainBytes;
    private final Multiset<String> grains = HashMultiset.create();
    private long borrowed;
    private boolean left;
    private long heldGrains;
    private volatile long largestBytes;
    private volatile Runnable squeezed = () -> {};

    private Stake(Use use, long wholeBytes) {
      this.use = use;
      this.wholeBytes = wholeBytes;
      this.grainBytes = Math.max(1, wholeBytes / GRAINS);
      use.stakes.add(this);
    }

    /** How much this shard may hold now. */
    public long mostBytes() {
      return assured() + Math.max(0, wholeBytes - wholeBytes / 2 - borrowedByOthers());
    }

    public long borrowedByOthers() {
      return use.lentBytes.get() - borrowed;
    }

    public long wholeBytes() {
      return wholeBytes;
    }

    /** This shard's part of something that is not worth lending. */
    public long evenPart(long bytes) {
      return bytes / shards();
    }

    public int shards() {
      return Math.max(1, use.stakes.size());
    }

    /** Tells the other shards how much this one holds, and returns whether that is too much. */
    public boolean isExceededBy(long bytes) {
      holds(bytes);
      return bytes > mostBytes();
    }

    public void holds(long bytes) {
      long now = left ? 0 : Math.max(0, bytes - assured());
      if (now != borrowed) {
        use.lentBytes.addAndGet(now - borrowed);
        borrowed = now;
      }
      long grainsNow = left ? 0 : bytes / grainBytes;
      if (grainsNow != heldGrains) {
        use.heldGrains.addAndGet(grainsNow - heldGrains);
        heldGrains = grainsNow;
      }
    }

    /** What the node's other shards hold, rounded down. */
    public long heldElsewhere() {
      return (use.heldGrains.get() - heldGrains) * grainBytes;
    }

    /** What the account holds in the node's other shards, rounded down. */
    public long heldElsewhere(String account) {
      return (use.grains.count(account) - grains.count(account)) * grainBytes;
    }

    /** Those that may hold anything in other shards, as far as this one is told. */
    Set<String> largeAccounts() {
      return shards() == 1 ? Set.of() : use.grains.elementSet();
    }

    /** False if no account holds more on the node. A crowd asks this, so it seldom looks at all. */
    boolean mayAnyHoldOver(long bytes) {
      AtomicInteger most = use.mostGrains;
      if ((most.get() + 1) * grainBytes > bytes) {
        most.set(0);
        use.grains.forEachEntry((_, count) -> most.accumulateAndGet(count, Math::max));
      }
      return (most.get() + 1) * grainBytes > bytes;
    }

    /** The most that any account holds in the node's other shards. */
    long mostOfAnAccountElsewhere() {
      return largeAccounts().stream().mapToLong(this::heldElsewhere).max().orElse(0);
    }

    /** Tells the other shards of the largest single thing here. */
    void holdsLargest(long bytes) {
      largestBytes = bytes;
    }

    long largestOnNode() {
      return use.stakes.stream().mapToLong(stake -> stake.largestBytes).max().orElse(0);
    }

    /** The task runs on the thread of the shard that calls {@link #squeezeOthers}. */
    void whenSqueezed(Runnable task) {
      squeezed = task;
    }

    void squeezeOthers() {
      use.stakes.stream().filter(stake -> !equals(stake)).forEach(stake -> stake.squeezed.run());
    }

    /** Tells the other shards of a change in what the account holds here. */
    public void accountHolds(String account, long bytesBefore, long bytes) {
      if (!left && Math.max(bytesBefore, bytes) >= grainBytes) {
        int now = Math.toIntExact(bytes / grainBytes);
        int before = grains.setCount(account, now);
        int more = Math.max(0, now - before);
        use.mostGrains.accumulateAndGet(use.grains.add(account, more) + more, Math::max);
        use.grains.remove(account, Math.max(0, before - now));
      }
    }

    long assured() {
      return evenPart(wholeBytes / 2);
    }

    private void leave() {
      left = true;
      holds(0);
      grains.forEachEntry(use.grains::remove);
      grains.clear();
      use.stakes.remove(this);
    }
  }
}
