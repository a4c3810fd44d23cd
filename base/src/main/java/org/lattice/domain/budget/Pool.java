package org.lattice.domain.budget;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Loop;

/**
 * One part of the {@link Budget}, and who holds it.
 *
 * <p>What can wait asks for a {@link #refusal} first. What grows by itself is counted afterwards:
 * an owner past its share loses its largest claims, and when the whole is past its size, so does
 * whoever holds most. A share may be passed by one claim, and the pool's largest claim counts
 * towards the whole as a share at most. So the largest legal thing fits beside what others hold.
 *
 * <p>The pools of a node's shards count as one: the whole, its largest claim and whoever holds most
 * are the node's. Each shard is only assured of a little, in case another is stuck.
 */
public final class Pool {
  /** An owner with less than this fraction of a share may take one claim of any size. */
  private static final int NEARLY_NOTHING = 8;

  private final Executor later;
  private final Budget.Part part;
  private final Commons.Stake stake;
  private final String overShare;
  private final String overTotal;
  private final Map<String, Owner> owners = new LinkedHashMap<>();
  private final Set<Claim> largerThanShare = new LinkedHashSet<>();
  private long bytes;

  /** No owner holds more here. It is exact only just after it has been looked up. */
  private long mostOfAnOwner;

  /** Who held that much then. */
  private @Nullable Owner greatest;

  private boolean shedDue;
  private final AtomicBoolean squeezeDue = new AtomicBoolean();

  private static final class Owner {
    final String name;
    final Set<Claim> claims = new LinkedHashSet<>(2);
    long bytes;

    Owner(String name) {
      this.name = name;
    }
  }

  /** {@code use} completes "memory for", in the reasons that clients are given. */
  public Pool(Executor later, Budget.Part part, String use) {
    this(later, part, use, Commons.whole(part.totalBytes()));
  }

  /** One shard's pool, of a part that all of the node's shards share. */
  public Pool(Loop loop, Commons commons, Budget.Part part, String use) {
    this(loop::execute, part, use, commons.join(use, part.totalBytes(), loop));
    stake.whenSqueezed(this::squeeze);
  }

  private Pool(Executor later, Budget.Part part, String use, Commons.Stake stake) {
    this.stake = stake;
    this.later = later;
    this.part = part;
    this.overShare = "you are over your share of this node's memory for " + use;
    this.overTotal = "this node's memory for " + use + " is full";
  }

  public long bytes() {
    return bytes;
  }

  public boolean isHalfFull() {
    return bytes + stake.heldElsewhere() > part.totalBytes() / 2;
  }

  /**
   * An empty claim. {@code shed} is told why it must give its bytes up, in a turn of its own. It is
   * told again if what it then keeps is still too much.
   */
  public Claim claim(String owner, Consumer<String> shed) {
    return new Claim(owner, shed);
  }

  /** Why the owner cannot have this many more bytes now, or null if it can. */
  public @Nullable String refusal(String owner, long more) {
    long onNode = onNode(owner);
    if (onNode + more > part.shareBytes() && onNode > part.shareBytes() / NEARLY_NOTHING) {
      return overShare;
    }
    if (bytes + more <= stake.assured() || fits(more) || bytes + stake.heldElsewhere() <= onNode) {
      return null;
    }
    // Some claims are never given up.
    boolean bounded = bytes + stake.heldElsewhere() <= part.mostBytes();
    // Room is made at the cost of one who has much more, so that two never displace each other.
    return bounded && someoneHoldsOver(2 * (onNode + more)) ? null : overTotal;
  }

  /** A crowd that waits for room asks this over and over, so it seldom looks at every owner. */
  private boolean someoneHoldsOver(long most) {
    if (mostOfAnOwner > most && (greatest == null || greatest.bytes <= most)) {
      greatest = owners.values().stream().max(comparingLong(owner -> owner.bytes)).orElse(null);
      mostOfAnOwner = greatest == null ? 0 : greatest.bytes;
    }
    return mostOfAnOwner > most
        || (stake.mayAnyHoldOver(most)
            && stake.largeAccounts().stream().anyMatch(name -> onNode(name) > most));
  }

  /** Whether the whole is within its size, with one more claim. */
  private boolean fits(long more) {
    long total = bytes + stake.heldElsewhere() + more;
    if (total <= part.totalBytes()) {
      return true;
    }
    long largest = Math.max(Math.max(more, part.shareBytes()), stake.largestOnNode());
    return total - largest + part.shareBytes() <= part.totalBytes() && total <= part.mostBytes();
  }

  private long onNode(String name) {
    Owner owner = owners.get(name);
    return (owner == null ? 0 : owner.bytes) + stake.heldElsewhere(name);
  }

  private long onNode(Owner owner) {
    return owner.bytes + stake.heldElsewhere(owner.name);
  }

  /** From another shard's thread: the whole is too large, and who holds most is not there. */
  private void squeeze() {
    if (!squeezeDue.getAndSet(true)) {
      later.execute(
          () -> {
            squeezeDue.set(false);
            long before = bytes;
            if (!fits(0) && !shedToTotal() && bytes < before) {
              stake.squeezeOthers();
            }
          });
    }
  }

  private void shed() {
    shedDue = false;
    List<Owner> over = new ArrayList<>(owners.values());
    over.removeIf(owner -> owner.bytes <= part.shareBytes());
    over.forEach(this::shedToShare);
    if (!fits(0) && !shedToTotal()) {
      stake.squeezeOthers();
    }
  }

  private void shedToShare(Owner owner) {
    List<Claim> claims = largestFirst(owner);
    for (Claim claim : claims) {
      if (owner.bytes - claim.size <= part.shareBytes()) {
        return;
      }
      claim.shed.accept(overShare);
    }
  }

  /** Returns false if the rest is for other shards to do. */
  private boolean shedToTotal() {
    record Candidate(Owner owner, long bytes, List<Claim> claims) {}
    var queue = new PriorityQueue<>(comparingLong(Candidate::bytes).reversed());
    owners
        .values()
        .forEach(owner -> queue.add(new Candidate(owner, onNode(owner), largestFirst(owner))));
    while (!fits(0) && !queue.isEmpty()) {
      Candidate most = queue.remove();
      boolean mostlyElsewhere = most.owner().bytes * stake.shards() < onNode(most.owner());
      if (mostlyElsewhere || stake.mostOfAnAccountElsewhere() > most.bytes()) {
        return false;
      }
      List<Claim> claims = most.claims();
      claims.getFirst().shed.accept(overTotal);
      if (claims.size() > 1) {
        queue.add(
            new Candidate(most.owner(), onNode(most.owner()), claims.subList(1, claims.size())));
      }
    }
    return fits(0);
  }

  /** Among equals, the newest comes first. */
  private static List<Claim> largestFirst(Owner owner) {
    List<Claim> claims = new ArrayList<>(owner.claims);
    claims.sort(comparingLong(claim -> claim.size));
    return claims.reversed();
  }

  /** The bytes that one thing holds. While it holds none, the pool does not know of it. */
  public final class Claim {
    private final Consumer<String> shed;
    private String owner;
    private long size;

    private Claim(String owner, Consumer<String> shed) {
      this.owner = owner;
      this.shed = shed;
    }

    /** Takes more bytes, unless there is a {@link Pool#refusal}. */
    public boolean tryAdd(long more) {
      boolean fits = refusal(owner, more) == null;
      if (fits) {
        set(size + more);
      }
      return fits;
    }

    public void set(long now) {
      long growth = now - size;
      if (growth == 0) {
        return;
      }
      Owner holder = owners.computeIfAbsent(owner, Owner::new);
      boolean wasOrIsLarge = Math.max(size, now) > part.shareBytes();
      size = now;
      if (wasOrIsLarge) {
        largerThanShare.add(this);
        largerThanShare.removeIf(claim -> claim.size <= part.shareBytes());
        stake.holdsLargest(largerThanShare.stream().mapToLong(claim -> claim.size).max().orElse(0));
      }
      stake.accountHolds(owner, holder.bytes, holder.bytes + growth);
      holder.bytes += growth;
      mostOfAnOwner = Math.max(mostOfAnOwner, holder.bytes);
      bytes += growth;
      stake.holds(bytes);
      if (now > 0) {
        holder.claims.add(this);
      } else if (holder.claims.remove(this) && holder.claims.isEmpty()) {
        owners.remove(owner);
      }
      if (growth > 0 && !shedDue && (holder.bytes > part.shareBytes() || !fits(0))) {
        shedDue = true;
        later.execute(Pool.this::shed);
      }
    }

    public void moveTo(String other) {
      long held = size;
      set(0);
      owner = other;
      set(held);
    }
  }
}
