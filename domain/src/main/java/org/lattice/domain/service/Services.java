package org.lattice.domain.service;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.lattice.domain.call.PendingCalls;
import org.lattice.domain.current.Copies;
import org.lattice.domain.erasure.ErasureParts;
import org.lattice.domain.erasure.ShardErasures;
import org.lattice.domain.files.FileParts;
import org.lattice.domain.files.ShardFiles;
import org.lattice.domain.gateway.Balance;
import org.lattice.domain.gather.Gathering;
import org.lattice.domain.inbox.GivenPages;
import org.lattice.domain.inbox.Inboxes;
import org.lattice.domain.inbox.News;
import org.lattice.domain.inbox.Places;
import org.lattice.domain.lead.Agreement;
import org.lattice.domain.lead.Leader;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.lead.ParkedConversations;
import org.lattice.domain.ledger.Auditor;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Parking;
import org.lattice.domain.ledger.SignerPrechecks;
import org.lattice.domain.muster.Muster;
import org.lattice.domain.people.Contacts;
import org.lattice.domain.people.SharedNames;
import org.lattice.domain.placing.Placer;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.domain.push.Pusher;
import org.lattice.domain.recovery.HoleSearch;
import org.lattice.domain.rewind.Rewinds;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.session.Doors;
import org.lattice.domain.session.SessionParts;
import org.lattice.domain.session.Sessions;
import org.lattice.domain.session.Strangers;
import org.lattice.domain.session.Views;
import org.lattice.domain.setup.Environment;
import org.lattice.domain.setup.Feature;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardCalls;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.split.MapLog;
import org.lattice.domain.split.ShardFork;
import org.lattice.domain.split.ShardParts;
import org.lattice.domain.split.SharedAccounts;
import org.lattice.domain.split.SharedInvitations;
import org.lattice.domain.split.SharedRecency;
import org.lattice.domain.split.Splitter;
import org.lattice.domain.split.Upgrade;
import org.lattice.domain.standing.CurrentCopies;
import org.lattice.domain.standing.Standings;
import org.lattice.platform.Loop;
import org.lattice.replication.ReplicatedLog;
import org.lattice.trust.Signer;

/** Everything that a node builds on its store. It is thrown away whole if the store is replaced. */
public final class Services {
  private final ScopedLoop scope;
  private final PendingCalls calls;
  private final Ledger ledger;
  private final Leadership leadership;
  private final Copies copies;
  private final Views views;
  private final Balance balance;
  private final Sessions sessions;
  private final Places places;
  private final Inboxes inboxes;
  private final Rewinds rewinds;
  private final BackgroundWork background;
  private final Agreement agreement;
  private final ParkedConversations parked;
  private final Upgrade upgrade;
  private final Environment environment;
  private final ShardCalls shardCalls;
  private final MapLog mapLog;
  private final Splitter splitter;
  private final SharedAccounts sharedAccounts;
  private final Gathering gathering;
  private final SharedNames names;
  private final Contacts contacts;
  private final ShardFiles files;
  private final Muster muster;
  private final ShardErasures erasures;
  private final List<Feature> features;

  /** {@code statusChanged} must call {@link #changed}. */
  public Services(
      Settings settings,
      Environment environment,
      Doors doors,
      Balance balance,
      GivenPages givenPages,
      Runnable statusChanged) {
    this.environment = environment;
    this.balance = balance;
    scope = new ScopedLoop(environment.loop());
    ledger =
        new Ledger(
            settings,
            scope,
            environment.aside(),
            environment.store(),
            environment.keyring(),
            environment.log()::settled);
    leadership = new Leadership(settings, environment.on(scope), ledger);
    shardCalls = new ShardCalls(scope, environment.neighbours());
    background = BackgroundWork.awaited(scope);
    calls = new PendingCalls(scope, environment.log(), background);
    ShardParts beside =
        new ShardParts(scope, ledger, leadership, calls, shardCalls, this::outlastEarlierLeaders);
    mapLog = new MapLog(beside, environment.neighbours(), environment.loop());
    upgrade = new Upgrade(beside, environment.neighbours());
    splitter = new Splitter(beside, mapLog, environment.relays());
    Placer placer = new Placer(beside, environment.neighbours(), mapLog, splitter);
    sharedAccounts = SharedAccounts.of(beside, mapLog);
    SharedRecency sharedRecency = new SharedRecency(beside, environment.neighbours());
    SharedInvitations sharedInvitations = new SharedInvitations(beside, environment.neighbours());
    gathering = new Gathering(scope, ledger, calls, shardCalls, environment.neighbours());
    muster = new Muster(beside, mapLog, environment, statusChanged);
    names = new SharedNames(scope, ledger, leadership, gathering);
    contacts = new Contacts(environment.loop(), names);
    rewinds = new Rewinds(scope, ledger, calls);
    files =
        new ShardFiles(
            new FileParts(scope, ledger, leadership, calls, gathering),
            environment,
            settings,
            rewinds);
    copies = new Copies(scope, ledger, leadership, calls, () -> environment.log().status().era());
    // Sign-ins and opens have a queue of their own, so that no crowd of calls comes before them.
    BackgroundWork opens = BackgroundWork.awaited(scope);
    SessionParts parts =
        new SessionParts(
            scope,
            ledger,
            environment.log(),
            leadership,
            copies,
            opens,
            BackgroundWork.prompt(scope));
    views = new Views(parts, settings.budget(), new Strangers(scope, ledger, sharedInvitations));
    places = new Places(settings, scope, ledger, calls, environment.index());
    inboxes =
        new Inboxes(
            scope,
            background,
            calls,
            ledger,
            places,
            leadership::send,
            gathering,
            givenPages,
            page -> leadership.tellSiblings(Note.newBuilder().setGivenPage(page)));
    erasures =
        new ShardErasures(
            new ErasureParts(
                scope, ledger, leadership, shardCalls, environment, files::awaited, places::scrub),
            calls,
            gathering);
    News news = new News(scope, background, ledger, () -> environment.log().status().era());
    sessions = new Sessions(settings, parts, doors, sharedAccounts, views, news);
    scope.execute(ledger.keyClock()::keepSaving);
    Standings standings = new Standings(scope, ledger, leadership::send, new Hosts());
    Pusher pusher = new Pusher(scope, ledger, calls, leadership::send, environment.pushes());
    ReplicatedLog log = environment.log();
    agreement = new Agreement(settings, scope, log, ledger, leadership, statusChanged);
    parked = new ParkedConversations(settings, scope, log, ledger, leadership, agreement);
    features =
        List.of(
            mapLog,
            names,
            files,
            erasures,
            agreement,
            parked,
            upgrade,
            splitter,
            placer,
            sharedAccounts,
            sharedRecency,
            sharedInvitations,
            standings,
            pusher,
            sessions,
            muster);
    leadership.listen(copies);
    leadership.listen(views);

    ledger.listen(copies);
    ledger.listen(views);
    ledger.listen(sessions);
    ledger.listen(news);
    ledger.listen(standings);
    ledger.listen(pusher);
    ledger.listen(agreement);
    ledger.listen(mapLog);
    ledger.listen(new Auditor(scope, ledger, leadership::send));
    // With the signers in memory, a new leader seals its first frames without waiting for hellos.
    ledger.listen(
        new SignerPrechecks(scope, environment.store(), environment.keyring(), this::expect));
  }

  private void expect(Signer signer) {
    var _ = ledger.signers().find(signer.id());
    if (ledger.keys().hasFollowed() && ledger.keys().peers().includes(signer.domain())) {
      environment.keyring().currentKey().expect(signer);
    }
  }

  /** Starts from a store that is complete up to a log index. */
  public void open(long index) {
    ledger.open(index);
    copies.open(index);
    features.forEach(Feature::open);
    new HoleSearch(scope, ledger, leadership::request).start();
    scope.execute(() -> agreement.start(background));
  }

  /** The log's status, less what this node may not do with the state that it has. */
  public ReplicatedLog.Status limit(ReplicatedLog.Status status) {
    return ledger.keys().isEmpty()
        ? status.idle("this node has no data of the shard")
        : muster.limit(agreement.limit(status));
  }

  public Loop loop() {
    return scope;
  }

  public PendingCalls calls() {
    return calls;
  }

  public Ledger ledger() {
    return ledger;
  }

  public Leadership leadership() {
    return leadership;
  }

  /** See {@link Upgrade#finish}. */
  public CompletableFuture<List<Integer>> finishUpgrade() {
    return calls.follow(upgrade.finish());
  }

  public ParkedConversations parked() {
    return parked;
  }

  public SharedAccounts sharedAccounts() {
    return sharedAccounts;
  }

  /** False after a restore or an override, until the shard has been held against the others. */
  public boolean isMustered() {
    return !muster.isDue(environment.log().status());
  }

  /** The node's map or its folders have changed. */
  public void nodeChanged() {
    muster.nodeChanged();
  }

  /** This copy's place in the mesh. */
  public int address() {
    return environment.neighbours().address();
  }

  public SharedNames names() {
    return names;
  }

  public ShardFiles files() {
    return files;
  }

  public ShardErasures erasures() {
    return erasures;
  }

  public Contacts contacts() {
    return contacts;
  }

  public Gathering gathering() {
    return gathering;
  }

  public ShardCalls shardCalls() {
    return shardCalls;
  }

  /** See {@link Splitter#splitOff}. */
  public CompletableFuture<Boolean> splitOff(int shard, int parts) {
    return calls.read(() -> true).thenCompose(_ -> splitter.insistOnSplit(shard, parts));
  }

  /** At the root: changes the map as it is after a barrier, and completes with the result. */
  public CompletableFuture<ShardMap> changeMap(BiFunction<ShardMap, Roll, ShardMap> change) {
    return mapLog.changeLatest(map -> change.apply(map, environment.neighbours().roll()));
  }

  public Copies copies() {
    return copies;
  }

  public Views views() {
    return views;
  }

  /** At the root, all of the node's. */
  public int clients() {
    return balance.clients();
  }

  public Sessions sessions() {
    return sessions;
  }

  public Inboxes inboxes() {
    return inboxes;
  }

  public Rewinds rewinds() {
    return rewinds;
  }

  /** Completes once no deposed leader acts on what it knew. That is at once, but for a failover. */
  public CompletableFuture<Void> outlastEarlierLeaders() {
    CompletableFuture<Void> result = calls.start();
    long nanos = leadership.overlapNanos();
    if (nanos == 0) {
      result.complete(null);
    } else {
      scope.schedule(nanos, () -> result.complete(null));
    }
    return result;
  }

  public void apply(long index, byte[] entry) {
    Leader leader = leadership.leader();
    ReplicatedLog log = environment.log();
    Split split;
    try {
      split = ledger.apply(index, entry);
    } catch (Parking.Fault fault) {
      scope.survive(fault);
      ledger.parking().note(fault, log.appliedBefore());
      log.reopen(ledger.appliedIndex());
      return;
    }
    if (leader != null) {
      leader.roundApplied();
    }
    if (split != null) {
      sessions.endForSplit();
      ledger.cache().flushAll();
      log.fork(new ShardFork(split, index, ledger.holding(), environment.neighbours()));
    } else if (ledger.callsForFreshStart()) {
      ledger.cache().flushAll();
      log.settled(index);
      log.reopen(index);
    }
  }

  public void changed(ReplicatedLog.Status ofLog) {
    ReplicatedLog.Status status = limit(ofLog);
    muster.look();
    leadership.changed(status);
    for (Feature feature : features) {
      feature.setLeading(status.leading());
      feature.setServing(status.serving());
    }
    balance.changed(status.serving(), status.leading());
  }

  public void receive(int sibling, Note note) {
    if (note.hasNodeLoad()) {
      balance.heard(sibling, note.getNodeLoad());
    } else if (note.getSplitCount() > 0) {
      agreement.heard(sibling, note.getSplitList());
    } else if (note.getParkedCount() + note.getWentOnCount() > 0) {
      parked.heard(sibling, note);
    } else if (note.hasGivenPage()) {
      inboxes.givenPages().keep(note.getGivenPage());
    } else {
      leadership.receive(sibling, note);
    }
  }

  public void close() {
    scope.close();
    features.forEach(Feature::close);
    balance.changed(false, false);
    leadership.close();
    calls.close();
    places.close();
  }

  private final class Hosts implements CurrentCopies {
    @Override
    public boolean isCurrent(ConversationCopy copy, String address) {
      return copies.isCurrent(copy, address);
    }

    @Override
    public long onOwnClock(String host, long millis) {
      Leader leader = leadership.leader();
      return leader == null ? millis : leader.time().onOwnClock(host, millis);
    }
  }
}
