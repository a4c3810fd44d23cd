package org.lattice.simulation;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.lattice.client.ClientListener;
import org.lattice.client.Credentials;
import org.lattice.document.Names;
import org.lattice.domain.admin.AccountLists;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.RelayPort;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.relay.fault.Faults;
import org.lattice.relay.fault.Impairment;
import org.lattice.relay.fault.LinkDelays;
import org.lattice.replication.ReplicaSettings;
import org.lattice.trust.testing.TestFederation;

/** Domains, relays and clients, all production logic, on one thread and one seed. */
public final class Federation {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Options options;
  private final Scheduler scheduler;
  private final TestFederation trust;
  private final List<SimulatedRelay> relays;
  private final Map<String, SimulatedDomain> domains = new LinkedHashMap<>();
  private final Map<String, Credentials> accounts = new LinkedHashMap<>();

  private final Set<String> enrolled = new HashSet<>();
  private Observer observer = Observer.NONE;

  /**
   * How nodes differ from production's.
   *
   * @param relays for each domain, the numbers of those that it lists
   */
  public record Options(
      UnaryOperator<Settings> settings,
      IntFunction<ReplicaSettings> replica,
      Function<String, List<Integer>> relays) {
    public static final Options PRODUCTION =
        new Options(settings -> settings, node -> ReplicaSettings.of(node, SimulatedDomain.NODES));

    /** With one relay. */
    public Options(UnaryOperator<Settings> settings, IntFunction<ReplicaSettings> replica) {
      this(settings, replica, _ -> List.of(0));
    }

    public Options withRelays(Function<String, List<Integer>> listed) {
      return new Options(settings, replica, listed);
    }
  }

  public Federation(long seed, Options options, List<String> names) {
    this.options = options;
    this.scheduler = new Scheduler(seed);
    this.trust = new TestFederation(seed, SimulatedProcess.START_WALL_MILLIS);
    trust.setClock(
        () ->
            SimulatedProcess.START_WALL_MILLIS + Duration.ofNanos(scheduler().nanos()).toMillis());
    int last = names.stream().map(options.relays()).flatMap(List::stream).reduce(0, Integer::max);
    this.relays =
        IntStream.rangeClosed(0, last)
            .mapToObj(n -> new SimulatedRelay(scheduler.newProcess(n == 0 ? "relay" : "relay" + n)))
            .toList();
    names.forEach(trust::keyring);
    names.forEach(name -> domains.put(name, new SimulatedDomain(this, name)));
    domains.values().forEach(SimulatedDomain::start);
  }

  /** Production settings, over a relay with 35 ms of delay, jitter, loss and duplicates. */
  public static Federation of(long seed, String... names) {
    return of(seed, Options.PRODUCTION, List.of(names));
  }

  static Federation of(long seed, Options options, List<String> names) {
    Federation federation = new Federation(seed, options, names);
    Impairment usual =
        new Impairment(
            LinkDelays.of(names, (_, _) -> 35),
            10,
            new Impairment.Loss(0.01, 0),
            0.01,
            new Impairment.Reorder(0, 0),
            1000);
    federation.changeRelays(faults -> faults.impair(usual));
    return federation;
  }

  /** Call it before anything runs. */
  public void observe(Observer watching) {
    observer = watching;
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  public TestFederation trust() {
    return trust;
  }

  /** The first, and usually the only one. */
  public SimulatedRelay relay() {
    return relays.getFirst();
  }

  public List<SimulatedRelay> relays() {
    return relays;
  }

  public Collection<SimulatedDomain> domains() {
    return domains.values();
  }

  public SimulatedDomain domain(String name) {
    SimulatedDomain domain = domains.get(name);
    checkArgument(domain != null, "no domain %s", name);
    return domain;
  }

  /** A new client. Its account is created if need be. */
  public User user(String address) {
    return user(address, accounts.size() % SimulatedDomain.NODES, observer.client(address));
  }

  public User user(String address, int firstNode, ClientListener listener) {
    return new User(this, account(address), firstNode, listener);
  }

  public Credentials account(String address) {
    enrol(address);
    return accounts.computeIfAbsent(address, _ -> new Credentials(address, token(address)));
  }

  /** Creates the account, as must be done before it is invited, if its domain is simulated. */
  public void enrol(String address) {
    SimulatedDomain home = domains.get(Names.domainOf(address));
    if (home != null && enrolled.add(address)) {
      var account =
          new AccountLists.NewAccount(name(address), null, token(address), /* exempt= */ true);
      home.call(domain -> domain.accounts().lists().put(List.of(account)));
    }
  }

  public boolean isEnrolled(String address) {
    return enrolled.contains(address);
  }

  private static String token(String address) {
    return name(address) + ".a-secret-for-the-simulation";
  }

  private static String name(String address) {
    return address.substring(0, address.indexOf('@'));
  }

  public void linkDown(String domain) {
    changeRelays(faults -> faults.linkDown(List.of(domain), false));
  }

  public void heal(String domain) {
    changeRelays(faults -> faults.heal(List.of(domain)));
  }

  public void changeRelays(UnaryOperator<Faults> change) {
    relays.forEach(relay -> relay.change(change));
  }

  public void runFor(Duration duration) {
    scheduler.runFor(duration);
  }

  /** Runs until the condition holds. Fails if it does not within two simulated minutes. */
  public void await(String what, BooleanSupplier condition) {
    await(what, PATIENCE, condition);
  }

  public void await(String what, Duration limit, BooleanSupplier condition) {
    if (!scheduler.runUntil(condition, limit)) {
      throw new AssertionError("waited " + limit + " in vain until " + what);
    }
  }

  /** Connects one of a domain's nodes to the relays that the domain lists. */
  List<RelayPort> attach(String domain, SimulatedProcess process) {
    return options.relays().apply(domain).stream()
        .map(number -> relays.get(number).attach(domain, process))
        .toList();
  }

  Observer observer() {
    return observer;
  }

  Options options() {
    return options;
  }
}
