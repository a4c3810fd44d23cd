package org.lattice.node.launch;

import static java.util.stream.Collectors.joining;
import static org.lattice.network.config.ConfigFile.quote;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiPredicate;
import org.lattice.domain.shard.ShardMap;
import org.lattice.node.Secrets;
import org.lattice.trust.folder.FederationFolders;

/**
 * A folder with the configuration and keys of every process in a {@link Layout}, for a federation
 * that has one operator: a demo, a test or a benchmark. Paths in it are relative, so it can be
 * copied to each machine.
 */
public record Deployment(Path dir) {
  /** Six busy nodes of four cores take about a quarter of a relay shard's thread. */
  private static final int NODES_PER_RELAY_SHARD = 6;

  /** Writes the configuration afresh. Keys and data that are already there are kept. */
  public static Deployment write(Layout layout, Path dir) throws IOException {
    return write(layout, dir, List.of());
  }

  /** Each node's file also gets these lines. */
  public static Deployment write(Layout layout, Path dir, List<String> settings)
      throws IOException {
    return write(layout, dir, settings, (_, _) -> true);
  }

  /** The same, given whether one domain has another's root. */
  public static Deployment write(
      Layout layout, Path dir, List<String> settings, BiPredicate<String, String> trusts)
      throws IOException {
    String added = settings.stream().map(line -> line + "\n").collect(joining());
    Deployment deployment = new Deployment(dir);
    List<String> names = layout.domains().stream().map(Layout.Domain::name).toList();
    FederationFolders.generate(
        deployment.keys(),
        names,
        layout.nodeHosts(),
        name -> layout.domains().get(names.indexOf(name)).nodes().size(),
        trusts);
    int number = 0;
    for (int relay = 0; relay < layout.relays().size(); relay++) {
      for (int shard = 0; shard < layout.relays().get(relay).size(); shard++) {
        save(deployment.shardConfig(number++), shardText(layout, relay, shard));
      }
    }
    for (int domain = 0; domain < names.size(); domain++) {
      for (int node = 0; node < layout.domains().get(domain).nodes().size(); node++) {
        save(
            deployment.nodeConfig(names.get(domain), node), added + nodeText(layout, domain, node));
      }
      Secrets.readOrCreate(
          dir.resolve(names.get(domain)).resolve("admin.secret"), Secrets.UNGUESSABLE_LENGTH);
    }
    return deployment;
  }

  public Path keys() {
    return dir.resolve("keys");
  }

  public Path nodeConfig(String domain, int node) {
    return dir.resolve(domain).resolve("node" + node + ".toml");
  }

  public Path shardConfig(int shard) {
    return dir.resolve("relay").resolve("shard" + shard + ".toml");
  }

  private static String nodeText(Layout layout, int domainIndex, int index) {
    Layout.Domain domain = layout.domains().get(domainIndex);
    int place = domainIndex + index % shardsFor(domain);
    List<Layout.Shard> shards =
        layout.relays().stream().map(relay -> relay.get(place % relay.size())).toList();
    // The release before reads only the first form.
    String relays =
        shards.size() == 1 ? "relay = " + quoted(shards) : "relays = [" + quoted(shards) + "]";
    StringBuilder text =
        new StringBuilder(
            """
            domain = %s
            node = %s
            data = "data%s"
            keys = %s
            %s
            tls = %s
            fault_injection = %s
            """
                .formatted(
                    quote(domain.name()),
                    index,
                    index,
                    quote("../keys/" + domain.name()),
                    relays,
                    layout.tls(),
                    layout.faultInjection()));
    if (index >= ShardMap.SEATS) {
      text.append(memberText(layout, domain.nodes().get(index)));
    }
    domain.nodes().stream()
        .limit(ShardMap.SEATS)
        .forEach(node -> text.append("\n[[nodes]]\n").append(memberText(layout, node)));
    return text.toString();
  }

  private static int shardsFor(Layout.Domain domain) {
    return Math.ceilDiv(domain.nodes().size(), NODES_PER_RELAY_SHARD);
  }

  private static String memberText(Layout layout, Layout.Node node) {
    String scheme = layout.tls() ? "https://" : "http://";
    return "url = %s\naddress = %s\n"
        .formatted(
            quote(scheme + HostAndPort.fromParts(node.host(), node.clientPort())),
            quote(HostAndPort.fromParts(node.host(), node.siblingPort())));
  }

  private static String shardText(Layout layout, int relay, int index) {
    List<Layout.Shard> shards = layout.relays().get(relay);
    var text = new StringBuilder("shards = [" + quoted(shards) + "]\nrun = [" + index + "]\n");
    Layout.Shard own = shards.get(index);
    if (own.monitorPort() != 0) {
      text.append("monitor = ")
          .append(quote(HostAndPort.fromParts(own.host(), own.monitorPort())))
          .append('\n');
    }
    List<String> spread =
        layout.domains().stream()
            .filter(domain -> shardsFor(domain) > 1)
            .map(domain -> quote(domain.name()))
            .toList();
    if (!spread.isEmpty()) {
      text.append("spread = ").append(spread).append('\n');
    }
    if (layout.tls()) {
      text.append("keys = \"../keys/relay\"\n");
    }
    if (layout.faultInjection()) {
      text.append("\n[faults]\nallow = true\nremember_in = \"faults" + relay + "\"\n");
    }
    text.append("\n[placement]\n");
    for (int domain = 0; domain < layout.domains().size(); domain++) {
      text.append(quote(layout.domains().get(domain).name()))
          .append(" = ")
          .append(domain % shards.size())
          .append('\n');
    }
    return text.toString();
  }

  private static String quoted(List<Layout.Shard> shards) {
    return shards.stream()
        .map(shard -> quote(HostAndPort.fromParts(shard.host(), shard.port())))
        .collect(joining(", "));
  }

  private static void save(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, "# Written by Lattice's launcher, each time it starts.\n" + text);
  }
}
