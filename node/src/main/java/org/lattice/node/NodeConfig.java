package org.lattice.node;

import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.lattice.network.config.ConfigException;
import org.lattice.network.config.ConfigFile;

/** A node's configuration file. */
public record NodeConfig(
    String domain, int index, Path data, Path adminSecret, List<Member> nodes) {
  /** A node as its clients and its siblings reach it. */
  public record Member(URI url, InetSocketAddress address) {}

  public static NodeConfig read(Path path) throws ConfigException {
    ConfigFile file = ConfigFile.read(path);
    List<Member> nodes = new ArrayList<>();
    for (ConfigFile node : file.tables("nodes")) {
      nodes.add(new Member(URI.create(node.string("url")), node.address("address")));
    }
    return new NodeConfig(
        file.string("domain"),
        file.integer("node", 0, nodes.size() - 1),
        file.path("data"),
        file.path("admin_secret", "admin.secret"),
        nodes);
  }

  public Member self() {
    return nodes.get(index);
  }
}
