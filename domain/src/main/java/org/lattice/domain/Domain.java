package org.lattice.domain;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.admin.Accounts;
import org.lattice.domain.admin.Expirer;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.admin.NameIndexer;
import org.lattice.domain.admin.Operator;
import org.lattice.domain.backup.FrozenViews;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.gateway.Balance;
import org.lattice.domain.gateway.ClientInput;
import org.lattice.domain.gateway.ClientLink;
import org.lattice.domain.gateway.Gateway;
import org.lattice.domain.inbox.GivenPages;
import org.lattice.domain.lead.Leader;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.ShardUse;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.passage.InwardWay;
import org.lattice.domain.program.ShardAnswers;
import org.lattice.domain.proto.LedgerProto.NodeLoad;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.proto.PassageProto.Shortcut;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.restore.Handout;
import org.lattice.domain.restore.Withdrawals;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;
import org.lattice.domain.session.Doors;
import org.lattice.domain.setup.Environment;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.setup.Way;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.Seats;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.DurableStore;
import org.lattice.platform.StorageException;
import org.lattice.platform.meter.Counter;
import org.lattice.platform.meter.Stage;
import org.lattice.replication.ReplicatedLog;
import org.lattice.replication.raft.Beginning;

/**
 * One node's share of a domain. It owns no socket, clock or thread: all come in as {@link
 * Environment}, so the same code runs in production and in the simulation. Every call is made on
 * the loop.
 *
 * <p>The path of a keystroke is in docs/architecture.md.
 */
public final class Domain implements DomainAccess {
  private final Settings settings;
  private final Environment environment;
  private final Withdrawals withdrawals;
  private final FrozenViews frozenViews;
  private final Doors doors;
  private final Balance balance;
  private final GivenPages givenPages;

  /** For the calls of the HTTP API that run on this loop. It reaches this shard alone. */
  private final Gateway programs;

  private @Nullable Services services;
  private @Nullable ShardUse use;
  private Beginning firstBeginning = Beginning.ON_COMMAND;

  /** Clients are spread over the nodes by what {@code gateways} hold. Only the root has any. */
  public Domain(
      Settings settings, Environment environment, List<Gateway> gateways, GivenPages givenPages) {
    this.settings = settings;
    this.givenPages = givenPages;
    this.environment = environment;
    this.frozenViews = new FrozenViews(environment);
    this.doors = new Doors(environment.loop(), environment.neighbours().passages(), new ToLeader());
    this.balance =
        new Balance(
            settings, environment.loop(), gateways, environment.neighbours(), this::tellLoad);
    this.programs = new Gateway(settings, environment.loop());
    this.withdrawals =
        new Withdrawals(
            settings,
            environment.loop(),
            () ->
                environment.log().status().serving() && services != null && services.isMustered()
                    ? services
                    : null,
            () -> requireNonNull(services).changed(environment.log().status()));
  }

  /** Comes before {@link #start}. */
  public void withdraw(Handout.Part findings) {
    withdrawals.set(findings);
  }

  /** Comes before {@link #start}, where the caller has just made all three nodes. */
  public void markNew() {
    firstBeginning = Beginning.AT_ONCE;
  }

  public void start() {
    serve(programs, Way.DIRECT, Way.DIRECT);
    doors.listen();
    environment.siblings().listen(this::fromSibling);
    environment.neighbours().calls().listen(this::fromOtherShard);
    environment.log().start(new Machine());
  }

  @Override
  public Settings settings() {
    return settings;
  }

  @Override
  public ClientInput connect(ClientLink link) {
    return programs.connect(link);
  }

  /** The root's tells of the node's clients. */
  public Balance balance() {
    return balance;
  }

  /** Empty while the store is closed. */
  CopyReport use(DurableStore store) {
    try {
      return services == null || use == null ? CopyReport.getDefaultInstance() : use.report(store);
    } catch (StorageException _) {
      return CopyReport.getDefaultInstance(); // The store has told the log.
    }
  }

  /** The node's map or its folders have changed. */
  void nodeChanged() {
    if (services != null) {
      services.nodeChanged();
    }
  }

  /** Opens a passage between a gateway and this shard. */
  void serve(Gateway gateway, Way inward, Way outward) {
    doors.add(
        !outward.equals(Way.DIRECT),
        toShard -> {
          var toGateway = gateway.passageTo(settings.shard(), new InwardWay(inward, toShard));
          return message -> outward.pass(() -> toGateway.accept(message), 0);
        });
  }

  /** The hosted conversations of which this node holds another history than the leader's. */
  public List<String> divergedConversations() {
    return services == null
        ? List.of()
        : List.copyOf(services.ledger().divergences().conversations());
  }

  /** Whether this node's keys or trust have differed from the leader's for a while. */
  public boolean hasOtherKeysThanLeader() {
    return services != null && services.leadership().hasOtherKeysThanLeader();
  }

  public Accounts accounts() {
    return new Accounts(this);
  }

  public Inspector inspector() {
    return new Inspector(new AnyHistory());
  }

  public Operator operator() {
    return new Operator(this);
  }

  @Override
  public ReplicatedLog.Status logStatus() {
    ReplicatedLog.Status status = withdrawals.limit(environment.log().status());
    return services == null ? status : services.limit(status);
  }

  @Override
  public @Nullable Services services() {
    return services;
  }

  @Override
  public <T> CompletableFuture<T> call(Function<Services, CompletableFuture<T>> call) {
    return call(logStatus(), call);
  }

  private <T> CompletableFuture<T> call(
      ReplicatedLog.Status status, Function<Services, CompletableFuture<T>> call) {
    if (services == null || !status.serving()) {
      return CompletableFuture.failedFuture(
          new UnavailableException("this node is not serving: " + status.state()));
    }
    return call.apply(services);
  }

  private void tellLoad(NodeLoad load) {
    if (services != null) {
      services.leadership().tellSiblings(Note.newBuilder().setNodeLoad(load));
    }
  }

  private void fromSibling(int node, byte[] message) {
    Note note = Stored.parse(Note.parser(), message);
    Stored.checkFormat(note.getFormat());
    if (services != null) {
      services.receive(node, note);
    }
  }

  private void fromOtherShard(int address, byte[] message) {
    if (services != null) {
      services.shardCalls().receive(address, message);
    }
  }

  /** Lets an operator read a history that the node does not serve, as it is not the leader's. */
  private final class AnyHistory implements DomainAccess {
    @Override
    public <T> CompletableFuture<T> call(Function<Services, CompletableFuture<T>> call) {
      return Domain.this.call(environment.log().status(), call);
    }

    @Override
    public @Nullable Services services() {
      return services;
    }

    @Override
    public Settings settings() {
      return settings;
    }

    @Override
    public ReplicatedLog.Status logStatus() {
      return Domain.this.logStatus();
    }

    @Override
    public ClientInput connect(ClientLink link) {
      return Domain.this.connect(link);
    }
  }

  private final class ToLeader implements Doors.Shortcuts {
    private static final int FORMAT_WITH_SHORTCUTS = 6;

    @Override
    public OptionalInt node() {
      Seats seats = environment.neighbours().seats();
      int leader = environment.log().status().leader();
      return services == null
              || services.ledger().format() < FORMAT_WITH_SHORTCUTS
              || leader == ReplicatedLog.NO_LEADER
              || leader == seats.own()
          ? OptionalInt.empty()
          : OptionalInt.of(seats.nodes().get(leader));
    }

    @Override
    public void take(Shortcut shortcut) {
      Leader leader = services == null ? null : services.leadership().leader();
      if (leader != null) {
        leader.hurry(
            shortcut.getConversation(), Stored.delta(shortcut.getDelta()), shortcut.getTokenKey());
      }
    }
  }

  private final class Machine implements ReplicatedLog.StateMachine {
    private final Stage applying = environment.loop().meters().stage("apply_round");
    private final Counter leaderships =
        environment.loop().meters().counter("leaderships", "How often this node took the lead.");
    private long ledTerm = -1;
    private @Nullable Expirer expirer;
    private @Nullable NameIndexer nameIndexer;

    @Override
    public void open(long index) {
      // Assigned before the store is read, so that it is closed even if that fails. Left running,
      // its timers would later tell the next log that entries were stored which are not.
      services =
          new Services(
              settings,
              environment,
              doors,
              balance,
              givenPages,
              () -> changed(environment.log().status()));
      frozenViews.serve(Domain.this, services);
      withdrawals.serve(services);
      ShardAnswers.serve(Domain.this, services, inspector());
      expirer = new Expirer(services);
      nameIndexer = new NameIndexer(services);
      use = new ShardUse(environment.loop(), services.ledger());
      services.open(index);
    }

    @Override
    public boolean isReadyFor(long index, ByteString entry, Runnable later) {
      return requireNonNull(services).ledger().nextEntry().isReady(index, entry, later);
    }

    @Override
    public void apply(long index, byte[] entry) {
      long sinceNanos = environment.loop().nanos();
      requireNonNull(services).apply(index, entry);
      applying.record(environment.loop().nanos() - sinceNanos);
    }

    @Override
    public void changed(ReplicatedLog.Status status) {
      if (status.leading() && status.term() != ledTerm) {
        ledTerm = status.term();
        leaderships.add(1);
      }
      if (services != null) {
        services.changed(withdrawals.limit(status));
        requireNonNull(expirer).setLeading(status.leading());
        requireNonNull(nameIndexer).setLeading(status.leading());
      }
    }

    @Override
    public boolean isCostlyToReplace() {
      Leader leader = services == null ? null : services.leadership().leader();
      return leader != null && leader.isCostlyToReplace();
    }

    @Override
    public long historyId() {
      return Epochs.setup(environment.store());
    }

    /** Any other shard begins by a split. */
    @Override
    public Beginning beginning() {
      Neighbours node = environment.neighbours();
      return settings.shard() == ShardMap.ROOT
              && node.map().stamp().getOrigin() == 0
              && node.otherShards().isEmpty()
          ? firstBeginning
          : Beginning.NEVER;
    }

    @Override
    public boolean hasDiverged() {
      return !divergedConversations().isEmpty();
    }

    @Override
    public void seemsCutOff() {
      doors.seemsCutOff();
    }

    @Override
    public void close() {
      Services closing = services;
      services = null;
      if (closing != null) {
        closing.close();
      }
    }
  }
}
