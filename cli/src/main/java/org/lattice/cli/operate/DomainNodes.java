package org.lattice.cli.operate;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.lattice.cli.operate.DomainStatus.Answer;
import org.lattice.domain.shard.ShardMap;
import org.lattice.node.NodeConfig;
import org.lattice.node.NodeData;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.admin.NodeStatus;
import org.lattice.node.admin.Placement;

/** A domain's nodes: at first those in one node's files, and then those that they name. */
final class DomainNodes {
  private final NodeConfig config;
  private final AdminClient client;
  private final SortedMap<Integer, URI> urls = new TreeMap<>();

  DomainNodes(NodeConfig config) throws IOException {
    this.config = config;
    this.client = AdminClient.asOperator(config, config.index());
    config.members().forEach((node, member) -> urls.put(node, member.url()));
    // The nodes of the configuration may be down or gone, and so name nobody.
    if (Files.isReadable(config.paths().data())) {
      NodeData.lastMap(config).ifPresent(this::add);
    }
  }

  void add(ShardMap map) {
    map.members()
        .forEach(member -> urls.putIfAbsent(member.getNode(), URI.create(member.getUrl())));
  }

  boolean has(int node) {
    return urls.containsKey(node);
  }

  DomainStatus ask() {
    // The map learns of a new name only once the root serves, so the file's is always tried first.
    config.members().forEach((node, member) -> urls.replace(node, member.url()));
    SortedMap<Integer, CompletableFuture<Answer>> asked = new TreeMap<>();
    Placement placement = askRest(asked).placement();
    if (placement != null && placement.version() > 0) {
      urls.clear();
      placement.nodes().forEach(node -> urls.put(node.node(), node.url()));
      asked.entrySet().removeIf(one -> !isOfMember(one.getValue().join()));
    }
    return askRest(asked);
  }

  /** A node that was asked in vain may have a new URL. */
  private boolean isOfMember(Answer answer) {
    return has(answer.node())
        && (answer.status() != null || answer.url().equals(urls.get(answer.node())));
  }

  /** Asks all at once, so that a hung node costs only its own timeout. */
  private DomainStatus askRest(Map<Integer, CompletableFuture<Answer>> asked) {
    urls.forEach(
        (node, url) ->
            asked.computeIfAbsent(
                node,
                _ ->
                    CompletableFuture.supplyAsync(
                        () -> askOne(node, url), Thread::startVirtualThread)));
    List<Answer> answers = asked.values().stream().map(CompletableFuture::join).toList();
    return new DomainStatus(config.domain(), answers);
  }

  private Answer askOne(int node, URI url) {
    try {
      NodeStatus status = client.at(url).status();
      return status.node() == node
          ? new Answer(node, url, status.state(), status, null)
          : new Answer(node, url, "unknown", null, url + " answers as node " + status.node());
    } catch (AdminClient.RefusedException e) {
      String state = e.status() == 401 ? "running, with another admin secret" : "running";
      return new Answer(node, url, state, null, e.getMessage());
    } catch (AdminClient.ObstructedException e) {
      return new Answer(node, url, "unknown", null, e.getMessage());
    } catch (IOException e) {
      return new Answer(node, url, "down", null, e.getMessage());
    }
  }
}
