package org.lattice.simulation;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.RelayPort;
import org.lattice.platform.Senders;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.relay.Claims;
import org.lattice.relay.fault.Counters;
import org.lattice.relay.fault.Downlink;
import org.lattice.relay.fault.Faults;
import org.lattice.relay.fault.Parcel;
import org.lattice.relay.fault.Uplink;

/** The production relay's faults, without its sockets. */
public final class SimulatedRelay {
  private static final long MOST_BYTES = 256 << 20;

  /** After this long, the end of a connection that hears nothing hangs up. */
  private static final long SILENCE_NANOS = 6 * SECOND;

  private final Uplink uplink;
  private final Downlink downlink;
  private final Map<String, Claims<Port>> claimants = new LinkedHashMap<>();
  private final Set<SimulatedProcess> disconnected = new HashSet<>();
  private final Map<SimulatedProcess, Cut> cuts = new HashMap<>();
  private Faults faults = Faults.NONE;
  private Predicate<Parcel> passes = _ -> true;
  private Consumer<Parcel> arrivals = _ -> {};
  private boolean dead;
  private boolean divides = true;

  /** What a link between a process and the relay loses. */
  public enum Cut {
    SENT,
    RECEIVED,
    BOTH
  }

  SimulatedRelay(SimulatedProcess process) {
    Counters counters = new Counters();
    downlink = new Downlink(process, counters, MOST_BYTES, this::deliver);
    uplink = new Uplink(process, counters, MOST_BYTES, downlink);
  }

  public void change(UnaryOperator<Faults> change) {
    faults = change.apply(faults);
    downlink.setFaults(faults);
    uplink.setFaults(faults);
  }

  /** Sees every frame that a port sends, and drops those that it does not pass. */
  public void intercept(Predicate<Parcel> filter) {
    passes = filter;
  }

  /** Sees every frame that has come through. */
  public void watchArrivals(Consumer<Parcel> watcher) {
    arrivals = watcher;
  }

  /** Sends a frame as if a domain had. */
  public void inject(Parcel parcel) {
    uplink.send(parcel);
  }

  /** Tells a domain that its connection to the relay is new. */
  public void reconnect(String domain) {
    claimsOn(domain).all().forEach(claim -> claim.holder().tell(RelayPort.Receiver::reconnected));
  }

  /** One process loses the relay, and knows it. */
  public void disconnect(SimulatedProcess process) {
    disconnected.add(process);
  }

  /**
   * Frames are lost without a word. If the relay hangs up first, the process does not hear that.
   */
  public void cut(SimulatedProcess process, Cut cut) {
    cuts.put(process, cut);
    process.schedule(
        cut == Cut.SENT ? 2 * SILENCE_NANOS : SILENCE_NANOS,
        () -> {
          if (cuts.containsKey(process)) {
            disconnect(process);
          }
        });
  }

  /** Ends a {@link #disconnect} or a {@link #cut}. */
  public void connect(SimulatedProcess process) {
    disconnected.remove(process);
    cuts.remove(process);
    claimants.values().stream()
        .flatMap(claims -> claims.all().stream())
        .map(Claims.Claim::holder)
        .filter(port -> port.process.equals(process))
        .forEach(port -> port.tell(RelayPort.Receiver::reconnected));
  }

  /** From now on it tells nodes that it cannot divide their frames, as one of 0.3.0 cannot. */
  public void age() {
    divides = false;
  }

  /** Every node loses it, and knows that. It delivers nothing more. */
  public void kill() {
    dead = true;
  }

  /** Ends a {@link #kill}. */
  public void restart() {
    dead = false;
    claimants.keySet().forEach(this::reconnect);
  }

  /** Connects a process as one of a domain's nodes. */
  public RelayPort attach(String domain, SimulatedProcess process) {
    return new Port(domain, process);
  }

  private void deliver(Parcel parcel) {
    arrivals.accept(parcel);
    Claims<Port> claims = claimsOn(parcel.to());
    claims.release(port -> !port.process.isAlive());
    Port winner = claims.winner(parcel.from(), Port::isConnected);
    if (winner != null && !winner.loses(Cut.RECEIVED)) {
      winner.tell(receiver -> receiver.receive(parcel.from(), parcel.frame()).run());
    }
  }

  private Claims<Port> claimsOn(String domain) {
    return claimants.computeIfAbsent(domain, _ -> new Claims<>());
  }

  private final class Port implements RelayPort {
    private final String domain;
    private final SimulatedProcess process;
    private @Nullable Receiver receiver;

    Port(String domain, SimulatedProcess process) {
      this.domain = domain;
      this.process = process;
    }

    @Override
    public void send(String to, byte[] frame) {
      Parcel parcel = new Parcel(domain, to, frame);
      if (isConnected() && !loses(Cut.SENT) && passes.test(parcel)) {
        uplink.send(parcel);
      }
    }

    @Override
    public void claim(Senders senders, long term, Receiver claimant) {
      release(claimant);
      receiver = claimant;
      claimsOn(domain).add(this, senders, term);
    }

    @Override
    public void release(Receiver claimant) {
      receiver = null;
      claimsOn(domain).release(this::equals);
    }

    @Override
    public boolean divides() {
      return divides && isConnected();
    }

    @Override
    public boolean isConnected() {
      return !dead && !disconnected.contains(process);
    }

    boolean loses(Cut direction) {
      Cut cut = cuts.get(process);
      return cut == direction || cut == Cut.BOTH;
    }

    void tell(Consumer<Receiver> news) {
      process.execute(
          () -> {
            if (receiver != null) {
              news.accept(receiver);
            }
          });
    }
  }
}
