package org.lattice.relay;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.network.Addresses;
import org.lattice.network.Connection;
import org.lattice.network.Dialer;
import org.lattice.network.Endpoint;
import org.lattice.network.NettyLoop;
import org.lattice.network.monitor.Problem;
import org.lattice.relay.fault.Carrier;
import org.lattice.relay.fault.Counters;
import org.lattice.relay.fault.Downlink;
import org.lattice.relay.fault.Faults;
import org.lattice.relay.fault.Parcel;
import org.lattice.relay.fault.Uplink;
import org.lattice.relay.proto.RelayStats;
import org.lattice.trust.pki.Subject;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread of the relay, serving some of the domains. It shares nothing with other shards.
 *
 * <pre>
 * NodeSession -> Uplink -> [Forwarder -> another shard's ShardSession] -> Downlink -> Mailboxes
 * </pre>
 */
final class Shard {
  private static final Logger log = LoggerFactory.getLogger(Shard.class);

  /** Anyone can be turned away, and must not be able to fill the disk. */
  private static final long LOG_GAP_NANOS = MILLISECONDS.toNanos(100);

  private final RelayConfig config;
  private final int number;
  private final Endpoint endpoint;
  private final Counters counters = new Counters();
  private final List<Carrier> carriers = new ArrayList<>();
  private final Uplink uplink;
  private final Downlink downlink;
  private final Mailboxes mailboxes;
  private final FaultSwitch faults;
  private final SpreadClaims spread;
  private final SpreadClaims.Teller own;
  private final Map<Integer, Dialer> otherShards = new ConcurrentSkipListMap<>();
  private String lastFailure = "";
  private long nextLogNanos;
  private int nodes;

  /** One shard's state at some moment. */
  record Figures(int number, int nodes, RelayStats stats, List<Problem> problems) {}

  /** The shard keeps at most about {@code maxBytes} of frames on the heap. */
  Shard(RelayConfig config, int number, NettyLoop loop, long maxBytes) {
    this.config = config;
    this.number = number;
    nextLogNanos = loop.nanos();
    endpoint = new Endpoint(loop, config.security(), Wire.PROTOCOL, Wire.SHARD_GREETING + number);
    mailboxes = new Mailboxes(loop, counters, maxBytes / 8);
    downlink = new Downlink(loop, counters, maxBytes / 2, mailboxes::deliver);
    uplink = new Uplink(loop, counters, maxBytes / 8, this::route);
    faults = new FaultSwitch(config.faults(), number, this::setFaults);
    spread = new SpreadClaims(config.placement());
    own = spread.new Teller(number);
    for (int shard = 0; shard < config.shards().addresses().size(); shard++) {
      carriers.add(
          shard == number ? downlink : new Forwarder(loop, counters, shard, this::tellAllClaims));
    }
  }

  void listen() throws IOException {
    faults.restore();
    endpoint.listen(
        config.shards().listenAddress(number, config.protection().keys() != null), Visitor::new);
  }

  void dialOtherShards() {
    for (int shard = 0; shard < carriers.size(); shard++) {
      if (carriers.get(shard) instanceof Forwarder forwarder) {
        otherShards.put(shard, endpoint.dial(config.shards().addresses().get(shard), forwarder));
      }
    }
  }

  /** Any thread may ask. The shard's own answers. */
  CompletableFuture<Figures> figures() {
    return CompletableFuture.supplyAsync(
        () -> new Figures(number, nodes, counters.snapshot(), problems()),
        endpoint.loop()::execute);
  }

  private List<Problem> problems() {
    List<Problem> problems = new ArrayList<>();
    otherShards.forEach(
        (other, dialer) -> {
          String cause = dialer.problem();
          if (cause != null) {
            problems.add(new Problem("shard " + number + " cannot reach shard " + other, cause));
          }
        });
    return problems;
  }

  private void route(Parcel parcel, long arrivalNanos) {
    carriers.get(spread.shardFor(parcel)).carry(parcel, arrivalNanos);
  }

  private void tellAllClaims(Forwarder to) {
    config.placement().spread().forEach(domain -> to.tell(domain, mailboxes.claims(domain)));
  }

  private void tellClaims(String domain) {
    own.tell(domain, mailboxes.claims(domain));
    for (Carrier carrier : carriers) {
      if (carrier instanceof Forwarder forwarder) {
        forwarder.tell(domain, mailboxes.claims(domain));
      }
    }
  }

  private void setFaults(Faults next) {
    downlink.setFaults(next);
    uplink.setFaults(next);
  }

  private Session admit(Connection connection, String greeting) throws ProtocolException {
    if (greeting.startsWith(Wire.NODE_GREETING)) {
      return admitNode(connection, greeting.substring(Wire.NODE_GREETING.length()));
    }
    connection.requirePeer(Subject.Role.RELAY);
    if (greeting.startsWith(Wire.SHARD_GREETING)) {
      Integer other = Ints.tryParse(greeting.substring(Wire.SHARD_GREETING.length()));
      if (other != null && other >= 0 && other < carriers.size()) {
        return new ShardSession(endpoint.loop(), downlink, spread.new Teller(other));
      }
    }
    if (greeting.equals(Wire.CONTROL_GREETING)) {
      return new ControlSession(connection, faults, counters);
    }
    throw new ProtocolException("its greeting is unknown");
  }

  private Session admitNode(Connection connection, String domain) throws ProtocolException {
    if (!Names.isDomain(domain)) {
      throw new ProtocolException("its domain is malformed");
    }
    connection.requireNodeOf(domain);
    int home = config.placement().shardOf(domain);
    if (config.placement().spread().contains(domain)) {
      return new NodeSession(connection, domain, uplink, mailboxes, () -> tellClaims(domain));
    }
    if (home == number) {
      return new NodeSession(connection, domain, uplink, mailboxes, () -> {});
    }
    String address = Addresses.format(config.shards().addresses().get(home));
    String reason = domain + " belongs to the relay shard at " + address;
    // The node hangs up once it has read why.
    Wire.send(connection, Wire.REFUSE, reason.getBytes(US_ASCII));
    return (_, _) -> {};
  }

  /** Whoever dialed us. Its greeting decides which kind of session it gets. */
  private final class Visitor implements Connection.Listener {
    private @Nullable Session session;

    @Override
    public void opened(Connection connection, String greeting) throws ProtocolException {
      session = admit(connection, greeting);
      nodes += session instanceof NodeSession ? 1 : 0;
    }

    @Override
    public void received(Connection connection, ByteBuf message) throws ProtocolException {
      requireNonNull(session).receive(message.readUnsignedByte(), message);
    }

    @Override
    public void closed(Connection connection) {
      nodes -= session instanceof NodeSession ? 1 : 0;
      requireNonNull(session).closed();
    }

    @Override
    public void failed(String reason) {
      long now = endpoint.loop().nanos();
      if (!reason.equals(lastFailure) && now - nextLogNanos >= 0) {
        nextLogNanos = now + LOG_GAP_NANOS;
        lastFailure = reason;
        log.info("Shard {} turned a connection away: {}", number, reason);
      }
    }
  }
}
