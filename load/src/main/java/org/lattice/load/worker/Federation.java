package org.lattice.load.worker;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.client.Client;
import org.lattice.client.ClientTransport;
import org.lattice.client.Credentials;
import org.lattice.client.net.WebSocketTransport;
import org.lattice.document.Group;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.fleet.Seating;
import org.lattice.load.plan.Naming;
import org.lattice.network.NettyLoop;
import org.lattice.node.ClientTls;
import org.lattice.node.NodeConfig;
import org.lattice.node.Release;
import org.lattice.node.admin.Admin;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.admin.NodeStatus;
import org.lattice.node.admin.Placement;

/** How a worker reaches each domain: as its clients, and through the admin API. Thread safe. */
final class Federation {
  private static final int ATTEMPTS = 30;
  private static final long RETRY_MILLIS = 500;

  private record Domain(List<URI> urls, List<AdminClient> admins, @Nullable SslContext tls) {}

  interface Call<T> {
    T on(AdminClient node) throws IOException;
  }

  final PagesCalls pagesCalls = new PagesCalls();

  private final String secret;
  private final List<Domain> domains = new CopyOnWriteArrayList<>();

  Federation(RunFolder run) throws IOException {
    secret = run.manifest().secret();
    for (int domain = 0; domain < run.scenario().domains().count(); domain++) {
      NodeConfig config = run.nodeConfig(domain, 0);
      boolean real = run.scenario().domains().focus().isReal(domain);
      var urls = new ArrayList<URI>();
      for (int node = 0; node < (real ? run.scenario().firstNodesOf(domain) : 1); node++) {
        urls.add(run.nodeConfig(domain, node).self().url());
      }
      List<AdminClient> admins = urls.stream().map(AdminClient.of(config, 0)::at).toList();
      domains.add(
          new Domain(urls, admins, config.listening().tls() ? ClientTls.forNetty(config) : null));
    }
  }

  /** A failed node's clients spread over the others. */
  Client.Settings settings(int domain, int account) {
    var urls = new ArrayList<>(domains.get(domain).urls());
    Collections.rotate(urls, -Seating.firstNode(account, urls.size()));
    if (account / urls.size() % 2 == 1) {
      Collections.reverse(urls.subList(1, urls.size()));
    }
    return new Client.Settings(
        new Credentials(Naming.address(domain, account), Naming.token(secret, domain, account)),
        urls);
  }

  ClientTransport transport(int domain, NettyLoop loop) {
    SslContext tls = domains.get(domain).tls();
    return tls == null ? new WebSocketTransport(loop) : new WebSocketTransport(loop, tls);
  }

  @Nullable SslContext tls(int domain) {
    return domains.get(domain).tls();
  }

  List<AdminClient> nodes(int domain) {
    return domains.get(domain).admins();
  }

  /** Learns which nodes the domain has now, since faults may have added and drained some. */
  void findNodes(int domain) throws IOException {
    Domain known = domains.get(domain);
    Placement placement =
        onAnyNode(
            domain,
            node -> {
              node.requireReady();
              return node.placement();
            });
    List<AdminClient> admins =
        placement.nodes().stream()
            .filter(node -> !node.draining())
            .map(node -> known.admins().getFirst().at(node.url()))
            .toList();
    domains.set(domain, new Domain(known.urls(), admins, known.tls()));
  }

  void createAccounts(int domain, int count, Set<String> guests) throws IOException {
    List<Admin.NewAccount> accounts =
        Stream.concat(
                IntStream.range(0, count)
                    .mapToObj(
                        k ->
                            new Admin.NewAccount(
                                Naming.account(k), null, Naming.token(secret, domain, k))),
                guests.stream().map(name -> new Admin.NewAccount(name, null, null)))
            .toList();
    onAnyNode(
        domain,
        node -> {
          if (Release.NUMBER.equals(node.status().release())) {
            node.putExempt(accounts, true); // Creators invite far more strangers than people may.
          } else {
            node.putAccounts(accounts);
          }
          return true;
        });
  }

  void letAddEveryone(int domain, List<String> inviters) throws IOException {
    onAnyNode(
        domain,
        node -> {
          node.publishGroup(Group.ALL, null, inviters);
          return true;
        });
  }

  /** The node that leads in the highest term. It has applied whatever any node has shown. */
  Optional<AdminClient> leader(int domain) {
    AdminClient leader = null;
    long term = -1;
    for (AdminClient node : nodes(domain)) {
      try {
        NodeStatus status = node.status();
        if (status.leading() && status.term() > term) {
          leader = node;
          term = status.term();
        }
      } catch (IOException e) {
        WorkerMain.log("no status: " + e.getMessage());
      }
    }
    return Optional.ofNullable(leader);
  }

  /** Starts at a random node, which spreads both the work and the checking over all of them. */
  <T> T onAnyNode(int domain, Call<T> call) throws IOException {
    List<AdminClient> nodes = nodes(domain);
    int first = ThreadLocalRandom.current().nextInt(nodes.size());
    for (int attempt = 1; ; attempt++) {
      try {
        return call.on(nodes.get((first + attempt) % nodes.size()));
      } catch (IOException e) {
        if (attempt == ATTEMPTS) {
          throw e;
        }
        WorkerMain.log("trying another node: " + e.getMessage());
      }
      try {
        Thread.sleep(RETRY_MILLIS);
      } catch (InterruptedException e) {
        throw new InterruptedIOException();
      }
    }
  }
}
