package org.lattice.load.worker;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.lattice.load.audit.Servers;
import org.lattice.node.admin.Admin;
import org.lattice.node.admin.AdminClient;

/**
 * Answers the audit from the nodes' admin API. After a run that converged, any node will do.
 * Otherwise it asks leaders, because a node that lags would seem to have lost what was saved.
 */
final class Inspection implements Servers {
  private final Federation federation;
  private final boolean converged;
  private final Map<Integer, Optional<AdminClient>> leaders = new ConcurrentHashMap<>();

  Inspection(Federation federation, boolean converged) {
    this.federation = federation;
    this.converged = converged;
  }

  @Override
  public List<Copy> heads(int domain, List<String> conversations) throws IOException {
    return ask(domain, node -> node.heads(conversations)).stream()
        .map(head -> new Copy(head.version(), head.hash(), ByteString.EMPTY))
        .toList();
  }

  @Override
  public List<Copy> inspect(int domain, List<String> conversations) throws IOException {
    return ask(domain, node -> node.inspect(conversations)).stream()
        .map(checked -> new Copy(checked.version(), checked.hash(), checked.contentHash()))
        .toList();
  }

  @Override
  public List<List<ByteString>> history(int domain, List<Page> pages) throws IOException {
    List<Admin.Range> ranges =
        Lists.transform(pages, p -> new Admin.Range(p.conversation(), p.afterVersion(), p.limit()));
    return Lists.transform(ask(domain, node -> node.history(ranges)), Admin.History::entries);
  }

  private <T> T ask(int domain, Federation.Call<T> call) throws IOException {
    Optional<AdminClient> leader =
        converged ? Optional.empty() : leaders.computeIfAbsent(domain, federation::leader);
    if (leader.isPresent()) {
      try {
        return call.on(leader.get());
      } catch (IOException e) {
        leaders.remove(domain);
      }
    }
    return federation.onAnyNode(domain, call);
  }
}
