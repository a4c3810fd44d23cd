package org.lattice.relay;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.network.Addresses;
import org.lattice.network.Security;
import org.lattice.network.config.ConfigException;
import org.lattice.network.config.ConfigFile;
import org.lattice.network.directory.DirectoryFollower;
import org.lattice.trust.folder.FederationFolders;
import org.lattice.trust.folder.KeysFolder;
import org.lattice.trust.folder.TlsKeys;
import org.lattice.trust.pki.Subject;

/** The settings of one relay process. docs/configuration.md describes the file. */
public record RelayConfig(
    Shards shards,
    Placement placement,
    FaultPolicy faults,
    Protection protection,
    @Nullable InetSocketAddress monitor) {

  /**
   * The relay's shards.
   *
   * @param addresses of all of them, in the same order in every process
   * @param run the places in that list of those that this process runs
   * @param listenHost where they listen, if the operator chose
   */
  public record Shards(
      List<InetSocketAddress> addresses, List<Integer> run, @Nullable String listenHost) {
    InetSocketAddress listenAddress(int shard, boolean tls) {
      InetSocketAddress address = addresses.get(shard);
      return listenHost == null
          ? Addresses.listening(address, tls)
          : InetSocketAddress.createUnresolved(listenHost, address.getPort());
    }
  }

  /** Whether faults may be injected, and the folder in which they outlast a restart. */
  public record FaultPolicy(boolean allow, @Nullable Path rememberIn) {}

  /** The keys behind {@code security}, if it is TLS, are kept so that they can be reloaded. */
  public record Protection(Security security, @Nullable TlsKeys keys) {}

  public Security security() {
    return protection.security();
  }

  public static RelayConfig read(Path path) throws ConfigException {
    ConfigFile file = ConfigFile.read(path);
    Shards shards = readShards(file);
    RelayConfig config =
        new RelayConfig(
            shards,
            readPlacement(file, shards.addresses().size()),
            readFaults(file.table("faults")),
            readProtection(file),
            // Health and metrics. Off unless given a port, since no default one is sure to be free.
            // The guide turns it on, as every deployment should: see journal/seeing-trouble.md.
            file.has("monitor") ? file.address("monitor") : null);
    file.finish();
    return config;
  }

  private static Shards readShards(ConfigFile file) throws ConfigException {
    List<InetSocketAddress> addresses = file.addresses("shards");
    requireDistinct(file, "shards", addresses);
    List<Integer> run =
        file.has("run")
            ? file.integers("run", 0, addresses.size() - 1)
            : IntStream.range(0, addresses.size()).boxed().toList();
    requireDistinct(file, "run", run);
    return new Shards(addresses, run, file.has("listen_host") ? file.string("listen_host") : null);
  }

  private static void requireDistinct(ConfigFile file, String key, List<?> values)
      throws ConfigException {
    if (values.isEmpty() || Set.copyOf(values).size() < values.size()) {
      throw file.error(key, "must list at least one shard, and none twice");
    }
  }

  private static Placement readPlacement(ConfigFile file, int shards) throws ConfigException {
    ConfigFile table = file.table("placement");
    Map<String, Integer> pinned = table.allIntegers(0, shards - 1);
    for (String domain : pinned.keySet()) {
      if (!Names.isDomain(domain)) {
        throw table.error(ConfigFile.quote(domain), "is not a domain name");
      }
    }
    List<String> spread = file.has("spread") ? file.strings("spread") : List.of();
    if (!spread.stream().allMatch(Names::isDomain)) {
      throw file.error("spread", "must hold domain names");
    }
    return new Placement(shards, pinned, Set.copyOf(spread));
  }

  private static Protection readProtection(ConfigFile file) throws ConfigException {
    if (!file.has("keys")) {
      return new Protection(Security.loopbackOnly(), null);
    }
    try {
      DirectoryFollower.mend(new KeysFolder(file.path("keys")));
      TlsKeys keys =
          TlsKeys.open(file.path("keys"), file.string("key_name", FederationFolders.RELAY_NAME));
      if (keys.subject().role() != Subject.Role.RELAY) {
        throw file.error("keys", "holds a node's certificate, not a relay's");
      }
      return new Protection(Security.tls(keys.keyManager(), keys.relayPeers()), keys);
    } catch (IOException e) {
      throw file.error("keys", "cannot be used: " + e.getMessage());
    }
  }

  private static FaultPolicy readFaults(ConfigFile table) throws ConfigException {
    return new FaultPolicy(
        table.bool("allow", false), table.has("remember_in") ? table.path("remember_in") : null);
  }
}
