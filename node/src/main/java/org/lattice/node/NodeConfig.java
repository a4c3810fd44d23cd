package org.lattice.node;

import static com.google.common.base.Preconditions.checkArgument;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.setup.FileQuotas;
import org.lattice.domain.shard.SplitLimits;
import org.lattice.network.Addresses;
import org.lattice.network.config.ConfigException;
import org.lattice.network.config.ConfigFile;
import org.lattice.node.http.Proxies;
import org.lattice.node.push.PushServices;
import org.lattice.node.signon.SignOnConfig;
import org.lattice.platform.Mesh;

/**
 * A node's configuration file. docs/configuration.md describes it.
 *
 * @param nodes those with which the domain began
 * @param zone empty if none is given
 */
public record NodeConfig(
    String domain,
    int index,
    Member self,
    String zone,
    List<Member> nodes,
    List<InetSocketAddress> relays,
    Paths paths,
    Listening listening,
    @Nullable SignOnConfig signOn,
    Scim scim,
    PushServices pushServices,
    FileQuotas fileQuotas,
    SplitLimits splitLimits,
    boolean faultInjection) {
  public static final int MOST_RELAYS = 4;

  /** A node as its clients and its siblings reach it. */
  public record Member(URI url, InetSocketAddress address) {}

  /** Where the node's files are. */
  public record Paths(
      Path data,
      Path keys,
      Path adminSecret,
      Path operators,
      @Nullable Path metricsSecret,
      @Nullable Path auditLog) {}

  /**
   * This node's own sockets.
   *
   * @param tls false only on loopback
   * @param certificate what clients are shown; null for the one from the domain's own root
   * @param authority PEM certificates that the commands trust besides Java's, as for a proxy
   */
  public record Listening(
      InetSocketAddress clients,
      InetSocketAddress siblings,
      boolean tls,
      @Nullable Certificate certificate,
      @Nullable Path authority,
      Proxies proxies) {}

  /** The {@code [scim]} table. docs/people.md describes it. */
  public record Scim(@Nullable Path secret, boolean adopts) {
    static Scim read(ConfigFile table) throws ConfigException {
      return new Scim(
          table.has("secret") ? table.path("secret") : null, table.bool("adopt_accounts", false));
    }
  }

  /** PEM files from an authority that browsers trust. */
  public record Certificate(Path chain, Path key) {}

  public static NodeConfig read(Path path) throws ConfigException {
    ConfigFile file = ConfigFile.read(path);
    String domain = file.string("domain");
    if (!Names.isDomain(domain)) {
      throw file.error("domain", "must be a DNS name in lower case, such as \"example.org\"");
    }
    boolean tls = file.bool("tls", true);
    List<Member> nodes = readMembers(file, tls);
    boolean added = nodes.size() > 1 && (file.has("url") || file.has("address"));
    int index =
        added
            ? file.integer("node", nodes.size(), Mesh.MOST_NODES - 1)
            : file.integer("node", 0, nodes.size() - 1);
    Member self = added ? readMember(file, tls) : nodes.get(index);
    NodeConfig config =
        new NodeConfig(
            domain,
            index,
            self,
            file.string("zone", ""),
            nodes,
            readRelays(file),
            new Paths(
                file.path("data"),
                file.path("keys", "keys"),
                file.path("admin_secret", "admin.secret"),
                file.path("operators", "operators"),
                file.has("metrics_secret") ? file.path("metrics_secret") : null,
                file.has("audit_log") ? file.path("audit_log") : null),
            readListening(file.table("listen"), self, tls),
            file.has("sign_on") ? SignOnConfig.read(file.table("sign_on"), domain) : null,
            Scim.read(file.table("scim")),
            readPushServices(file),
            readFileQuotas(file.table("files")),
            readSplitLimits(file),
            file.bool("fault_injection", false));
    file.finish();
    return config;
  }

  /** By number, every node that this file names. */
  public SortedMap<Integer, Member> members() {
    SortedMap<Integer, Member> members = new TreeMap<>(Map.of(index, self));
    nodes.forEach(node -> members.put(nodes.indexOf(node), node));
    return members;
  }

  public List<URI> urls() {
    return nodes.stream().map(Member::url).toList();
  }

  private static List<Member> readMembers(ConfigFile file, boolean tls) throws ConfigException {
    List<Member> nodes = new ArrayList<>();
    for (ConfigFile table : file.tables("nodes")) {
      Member node = readMember(table, tls);
      if (nodes.stream().anyMatch(other -> other.url().equals(node.url()))) {
        throw table.error("url", "is the same as an earlier node's");
      }
      if (nodes.stream().anyMatch(other -> other.address().equals(node.address()))) {
        throw table.error("address", "is the same as an earlier node's");
      }
      nodes.add(node);
    }
    if (nodes.size() != 1 && nodes.size() != 3) {
      throw file.error("nodes", "must list three nodes, or one for a trial, not " + nodes.size());
    }
    return List.copyOf(nodes);
  }

  private static List<InetSocketAddress> readRelays(ConfigFile file) throws ConfigException {
    if (!file.has("relays")) {
      return List.of(file.address("relay"));
    }
    if (file.has("relay")) {
      throw file.error("relay", "has no use beside relays: list it there");
    }
    List<InetSocketAddress> relays = file.addresses("relays");
    if (relays.isEmpty() || relays.size() > MOST_RELAYS) {
      throw file.error("relays", "must list from 1 to " + MOST_RELAYS + " relays");
    }
    if (relays.stream().distinct().count() < relays.size()) {
      throw file.error("relays", "lists a relay twice");
    }
    return relays;
  }

  private static Member readMember(ConfigFile table, boolean tls) throws ConfigException {
    try {
      return new Member(parseUrl(table.string("url"), tls), table.address("address"));
    } catch (IllegalArgumentException e) {
      throw table.error("url", String.valueOf(e.getMessage()));
    }
  }

  /** Throws {@link IllegalArgumentException}, with what a node's URL must be. */
  public static URI parseUrl(String text, boolean tls) {
    String scheme = tls ? "https" : "http";
    try {
      URI url = new URI(text.replaceFirst("/$", ""));
      boolean bare = url.toString().equals(scheme + "://" + url.getRawAuthority());
      if (bare && url.getHost() != null && url.getUserInfo() == null && url.getPort() <= 65_535) {
        checkArgument(
            tls || Addresses.isLoopback(url.getHost()), "must be on loopback when tls is false");
        return url;
      }
    } catch (URISyntaxException e) {
      // Answered below.
    }
    throw new IllegalArgumentException(
        "must look like \"%s://host:port\" when tls is %s".formatted(scheme, tls));
  }

  private static Listening readListening(ConfigFile table, Member self, boolean tls)
      throws ConfigException {
    int port = self.url().getPort() >= 0 ? self.url().getPort() : tls ? 443 : 80;
    Certificate certificate = null;
    if (table.has("certificate") || table.has("key")) {
      if (!tls) {
        throw table.error("certificate", "has no use when tls is false");
      }
      Path chain = table.path("certificate");
      certificate = new Certificate(chain, table.has("key") ? table.path("key") : chain);
    }
    return new Listening(
        table.has("clients")
            ? table.address("clients")
            : Addresses.listening(
                InetSocketAddress.createUnresolved(self.url().getHost(), port), tls),
        table.has("siblings")
            ? table.address("siblings")
            : Addresses.listening(self.address(), tls),
        tls,
        certificate,
        table.has("authority") ? table.path("authority") : null,
        readProxies(table));
  }

  private static SplitLimits readSplitLimits(ConfigFile file) throws ConfigException {
    SplitLimits usual = SplitLimits.USUAL;
    long mib =
        file.integer("largest_shard_mib", 1024, Integer.MAX_VALUE, (int) (usual.mostBytes() >> 20));
    return file.bool("auto_split", true)
        ? new SplitLimits(mib << 20, usual.leastEditsPerSecond())
        : SplitLimits.NEVER;
  }

  private static PushServices readPushServices(ConfigFile file) throws ConfigException {
    String key = "push_services";
    try {
      return file.has(key) ? new PushServices(file.strings(key)) : PushServices.BROWSERS;
    } catch (IllegalArgumentException e) {
      throw file.error(
          key,
          "must list origins in lower case with no path, such as \"https://*.push.apple.com\", and not "
              + e.getMessage());
    }
  }

  private static FileQuotas readFileQuotas(ConfigFile table) throws ConfigException {
    return new FileQuotas(
        mebibytes(table, "account_mib", FileQuotas.USUAL.accountBytes()),
        mebibytes(table, "peer_mib", FileQuotas.USUAL.peerBytes()));
  }

  private static long mebibytes(ConfigFile table, String key, long usualBytes)
      throws ConfigException {
    return (long) table.integer(key, 0, Integer.MAX_VALUE, (int) (usualBytes >> 20)) << 20;
  }

  private static Proxies readProxies(ConfigFile table) throws ConfigException {
    try {
      return table.has("proxies") ? new Proxies(table.strings("proxies")) : Proxies.LOOPBACK;
    } catch (IllegalArgumentException e) {
      throw table.error("proxies", "must list IP addresses, or ranges such as \"10.0.0.0/8\"");
    }
  }
}
