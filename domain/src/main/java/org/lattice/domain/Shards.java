package org.lattice.domain;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.gateway.Gateway;
import org.lattice.domain.inbox.GivenPages;
import org.lattice.domain.members.Fence;
import org.lattice.domain.members.Gossip;
import org.lattice.domain.members.OwnMap;
import org.lattice.domain.members.Post;
import org.lattice.domain.members.Posts;
import org.lattice.domain.members.Reach;
import org.lattice.domain.members.Slowness;
import org.lattice.domain.proto.MusterProto.Claim;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.proto.WithdrawalsProto.Findings;
import org.lattice.domain.restore.Courier;
import org.lattice.domain.restore.Handout;
import org.lattice.domain.restore.MemorySpool;
import org.lattice.domain.restore.Spool;
import org.lattice.domain.service.Services;
import org.lattice.domain.setup.Environment;
import org.lattice.domain.setup.Machine;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.setup.Way;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.Renumbered;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.Seats;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.shard.SplitLimits;
import org.lattice.platform.DurableStore;
import org.lattice.platform.Load;
import org.lattice.platform.Loop;
import org.lattice.platform.Mesh;
import org.lattice.platform.Siblings;
import org.lattice.platform.Storage;
import org.lattice.replication.Replica;
import org.lattice.replication.ReplicaSettings;
import org.lattice.replication.ReplicatedLog;
import org.lattice.replication.scope.Heritage;
import org.lattice.replication.scope.LogMemory;
import org.lattice.trust.Keyring;

/**
 * One node of a domain: its gateways, and the copies of shards that the map gives it. It changes on
 * the root's loop, and any thread may look.
 */
public final class Shards {
  private static final int LOG_CHANNEL = 0;
  private static final int NOTE_CHANNEL = 1;
  private static final int CALL_CHANNEL = 2;
  private static final int INNER_CHANNEL = 3;
  private static final int PASSAGE_CHANNEL = 4;
  private static final int FORMAT_WITH_TRUNKS = 6;
  private static final int MOST_OLD_FOLDERS = 8;

  private final Settings settings;
  private final IntFunction<ReplicaSettings> replicaSettings;
  private final Keyring keyring;
  private final Machine machine;
  private final List<Gateway> gateways = new ArrayList<>();
  private final SortedMap<Integer, Copy> copies = new ConcurrentSkipListMap<>();
  private final GivenPages givenPages = new GivenPages();

  private final OwnMap own;
  private final Roll roll;
  private final Fence fence;
  private final Posts posts;
  private final Slowness slowness;
  private final Reach reach;
  private final Gossip gossip;
  private final long startNanos;
  private final Load processorLoad;
  private Handout findings = new Handout(List.of(), new MemorySpool(), () -> {});
  private volatile boolean stopping;

  /** One shard on this node. Its log and its domain are used on its loop. */
  public record Copy(int shard, Loop loop, Post post, Domain domain, DurableStore store) {
    public Replica log() {
      return post.replica();
    }
  }

  /** {@code replicaSettings} are by seat. */
  public Shards(
      Settings settings,
      IntFunction<ReplicaSettings> replicaSettings,
      Keyring keyring,
      Machine machine) {
    this.settings = settings;
    LogMemory logs = new LogMemory(settings.budget().buffer(LogMemory.USUAL_BYTES));
    this.replicaSettings = seat -> replicaSettings.apply(seat).sharing(logs);
    this.keyring = keyring;
    this.machine = machine;
    Machine.Equipment root = machine.equip(ShardMap.ROOT);
    Loop loop = root.loop();
    int seats = replicaSettings.apply(0).nodeCount();
    ShardMap first = ShardMap.first(seats).withMembers(machine.configured());
    own = new OwnMap(loop, root.storage(), first, settings.node() < seats, this::followMap);
    roll = new Roll(loop);
    fence = new Fence(loop, settings.node(), own, this::followMap);
    posts = new Posts(settings.node(), loop, this::map, roll, new Owner());
    slowness =
        new Slowness(loop, settings.node(), this::map, roll, machine::absentShare, new Owner());
    reach = new Reach(loop, settings.node(), this::map, roll, new Owner());
    gossip =
        new Gossip(
            loop,
            settings.node(),
            machine.mesh(Gossip.PART, loop).channel(0),
            own,
            roll,
            fence,
            () -> reach.describe(slowness.describe(report())),
            this::isUpgraded);
    startNanos = loop.nanos();
    processorLoad = new Load(loop, machine::busyNanos);
    add(ShardMap.ROOT, root, null);
  }

  /** Comes before {@link #start}. {@code logged} runs once no shard needs them any longer. */
  public void withdraw(List<Findings> found, Spool spool, Runnable logged) {
    findings = new Handout(found, spool, logged);
    root().domain().withdraw(findings.partOf(ShardMap.ROOT));
    Loop loop = root().loop();
    findings.sendBy(
        () ->
            new Courier(
                loop,
                settings.node(),
                amongMembers(machine.mesh(Courier.PART, loop).channel(CALL_CHANNEL)),
                this::map));
  }

  /** On the root's loop. */
  public void start() {
    root().domain().start();
    roll.whenRefitted(this::suitTheMembers);
    posts.start(machine.storedShards());
    gossip.start();
    slowness.start();
    reach.keepLooking();
    followMap();
  }

  /** The node works on, but nobody should count on it any more. */
  public void announceStop() {
    stopping = true;
    root().loop().execute(gossip::tellSoon);
  }

  public boolean isStopping() {
    return stopping;
  }

  /** Every node has this. Without a seat there, it serves nothing. */
  public Copy root() {
    return requireNonNull(copies.get(ShardMap.ROOT));
  }

  /** Null unless this node has a seat of it. */
  public @Nullable Copy copy(int shard) {
    Copy copy = copies.get(shard);
    return copy != null && copy.post().isSeated() ? copy : null;
  }

  /** Those with a seat, in order of their numbers. */
  public List<Copy> copies() {
    return copies.values().stream().filter(copy -> copy.post().isSeated()).toList();
  }

  public ShardMap map() {
    return own.get();
  }

  /** For use on the root's loop. */
  public Roll roll() {
    return roll;
  }

  public Fence fence() {
    return fence;
  }

  /** One for each loop that serves sockets. */
  public List<Gateway> gateways() {
    return Collections.unmodifiableList(gateways);
  }

  private void followMap() {
    suitTheMembers();
    // Its number may be another node's by now, whose connections its own would displace.
    machine.reach(
        Stream.concat(map().members().stream(), own.formerFounders().stream())
            .filter(one -> one.getNode() == settings.node() || !fence.hasOutlivedRestore())
            .toList());
    posts.follow();
    copies.values().forEach(copy -> copy.loop().execute(copy.domain()::nodeChanged));
    gossip.tellSoon();
  }

  private void suitTheMembers() {
    findSmallestHeap();
    // Three nodes have no tunnels, and too few other streams to pay for a trunk's hand-overs.
    boolean grown = map().members().size() > ShardMap.SEATS;
    machine.useTrunksTo(
        map().members().stream()
            .map(Member::getNode)
            .filter(
                node ->
                    grown
                        && node != settings.node()
                        && roll.newestFormat(node) >= FORMAT_WITH_TRUNKS)
            .collect(toSet()));
  }

  private void findSmallestHeap() {
    map().members().stream()
        .mapToLong(member -> roll.heapBytes(member.getNode()))
        .filter(bytes -> bytes > 0)
        .min()
        .ifPresent(settings.commons()::setSmallestHeap);
  }

  private NodeReport.Builder report() {
    return root()
        .domain()
        .balance()
        .describe(NodeReport.newBuilder())
        .setSelf(machine.self())
        .setStopping(stopping || own.isUnsaved())
        .setKeysDigest(keyring.fullDigest())
        .setBusy((float) processorLoad.share())
        .setFreeBytes(machine.freeBytes())
        .addAllOldData(Iterables.limit(machine.oldData(), MOST_OLD_FOLDERS))
        .setHeapBytes(settings.budget().heapBytes())
        .addAllCopies(posts.reports())
        .setUpMillis(NANOSECONDS.toMillis(root().loop().nanos() - startNanos));
  }

  private boolean isUpgraded() {
    Services services = root().domain().services();
    return services != null && services.ledger().format() >= 4;
  }

  /** A node that has been removed, or was left out of a restore, is not heard. */
  private Siblings amongMembers(Siblings channel) {
    return new Renumbered(
        channel,
        address -> fence.hasOutlivedRestore() ? -1 : address,
        address ->
            fence.hasOutlivedRestore() || map().member(Mesh.nodeOf(address)) == null
                ? -1
                : address);
  }

  private Copy add(int shard, Machine.Equipment given, @Nullable Heritage heritage) {
    Mesh mesh = given.mesh();
    Post post =
        new Post(
            new Post.Parts(
                settings.node(),
                shard,
                replicaSettings,
                given.loop(),
                fence.around(mesh.channel(LOG_CHANNEL), shard, given.loop()),
                given.storage(),
                given.index()),
            heritage);
    Environment environment =
        new Environment(
            given.loop(),
            given.aside(),
            given.storage().store(),
            post,
            post.seats().among(mesh.sharedChannel(NOTE_CHANNEL)),
            new Beside(shard, mesh, post),
            given.relays(),
            keyring,
            machine.pushes(),
            machine.erasureAudit(),
            given.spareCores(),
            given.index());
    boolean isRoot = shard == ShardMap.ROOT;
    if (isRoot) {
      addGateways(given.loop());
    }
    Domain domain =
        new Domain(
            settings.withShard(shard), environment, isRoot ? gateways() : List.of(), givenPages);
    domain.withdraw(findings.partOf(shard));
    Copy copy = new Copy(shard, given.loop(), post, domain, given.storage().store());
    gateways.forEach(gateway -> join(gateway, copy));
    copies.put(shard, copy);
    return copy;
  }

  private void addGateways(Loop rootLoop) {
    machine.socketLoops().forEach(loop -> gateways.add(new Gateway(settings, loop)));
    if (gateways.isEmpty()) {
      gateways.add(new Gateway(settings, rootLoop));
    }
    for (Gateway gateway : gateways) {
      int part = Mesh.FIRST_GATEWAY + gateways.indexOf(gateway);
      gateway.reachOut(
          machine.mesh(part, gateway.loop()).sharedChannel(PASSAGE_CHANNEL),
          Mesh.address(settings.node(), part),
          this::map);
    }
  }

  /** Before the copy starts. */
  private void join(Gateway gateway, Copy copy) {
    if (machine.socketLoops().isEmpty()) {
      copy.domain().serve(gateway, Way.DIRECT, Way.DIRECT);
    } else {
      Loop sockets = gateway.loop();
      copy.domain()
          .serve(
              gateway, machine.inward(sockets, copy.loop()), machine.outward(copy.loop(), sockets));
    }
  }

  private final class Owner implements Posts.Owner, Slowness.Owner {
    @Override
    public Post open(int shard, @Nullable Heritage heritage) {
      if (shard == ShardMap.ROOT) {
        return root().post();
      }
      Copy copy = add(shard, machine.equip(shard), heritage);
      copy.loop().execute(copy.domain()::start);
      return copy.post();
    }

    @Override
    public ReplicatedLog.Status status(int shard) {
      return requireNonNull(copies.get(shard)).domain().logStatus();
    }

    @Override
    public CopyReport use(int shard) {
      Copy copy = requireNonNull(copies.get(shard));
      Services services = copy.domain().services();
      CopyReport use = copy.domain().use(copy.store());
      return services == null
          ? use
          : services.leadership().withFitness(use).toBuilder()
              .setUnloaded(services.views().unloaded())
              .build();
    }

    @Override
    public void handOver(int shard, List<Integer> nodes, String why) {
      Copy copy = requireNonNull(copies.get(shard));
      copy.loop().execute(() -> nodes.forEach(node -> copy.post().handOver(node, why)));
    }

    @Override
    public void reportsChanged() {
      gossip.tellSoon();
    }

    @Override
    public void foundIdleRoot(ShardMap stored) {
      own.fromIdleRoot(stored);
    }

    @Override
    public void foldersChanged() {
      followMap();
    }
  }

  private final class Beside implements Neighbours {
    private final int shard;
    private final Siblings calls;
    private final Siblings inner;
    private final Siblings passages;
    private final Post post;

    Beside(int shard, Mesh mesh, Post post) {
      this.post = post;
      this.shard = shard;
      this.calls = amongMembers(mesh.channel(CALL_CHANNEL));
      this.inner = amongMembers(mesh.sharedChannel(INNER_CHANNEL));
      this.passages = amongMembers(mesh.sharedChannel(PASSAGE_CHANNEL));
    }

    @Override
    public int address() {
      return Mesh.address(settings.node(), shard);
    }

    @Override
    public Siblings calls() {
      return calls;
    }

    @Override
    public Siblings inner() {
      return inner;
    }

    @Override
    public Siblings passages() {
      return passages;
    }

    @Override
    public ShardMap map() {
      return own.get();
    }

    @Override
    public Seats seats() {
      return post.seats();
    }

    @Override
    public Roll roll() {
      return roll;
    }

    @Override
    public void handOver(int node) {
      post.handOver(node, "the root's leader asked for that, to spread the load or to move a copy");
    }

    @Override
    public SplitLimits splitLimits() {
      return machine.splitLimits();
    }

    @Override
    public Set<Integer> otherShards() {
      return Sets.filter(machine.storedShards(), other -> !posts.isSetAside(other));
    }

    @Override
    public @Nullable Claim idleClaim(int other) {
      return posts.idle(other);
    }

    @Override
    public void contains(Claim claim) {
      root().loop().execute(() -> posts.contains(shard, claim));
    }

    @Override
    public void mapped(ShardMap stored) {
      own.fromRoot(stored);
      if (stored.stamp().getOrigin() == 0) {
        gossip.tellSoon(); // Until now it would not have taken another node's map.
      }
    }

    @Override
    public void holds(KeyRange keys) {
      machine.opened(shard);
      root().loop().execute(() -> posts.holds(shard, keys));
    }

    @Override
    public boolean copyTo(int child, Consumer<Storage> prepare) {
      return machine.fork(shard, child, prepare);
    }

    @Override
    public void forked(int child, @Nullable Heritage heritage) {
      root()
          .loop()
          .execute(
              () -> {
                posts.found(child, heritage);
                posts.follow();
              });
    }
  }
}
