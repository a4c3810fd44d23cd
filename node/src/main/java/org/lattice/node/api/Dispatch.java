package org.lattice.node.api;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.lattice.domain.Shards;
import org.lattice.domain.service.Services;
import org.lattice.domain.shard.ShardMap;
import org.lattice.node.http.NoCopyException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.session.Bearers;
import org.lattice.node.shards.ShardLoops;

/**
 * Passes each call, whole, to the shard of its conversation. Calls about an account stay with the
 * root, but for its lists, which any other shard of this node gathers. See
 * journal/calls-across-shards.md.
 */
final class Dispatch {
  /** A copy of 0.5.0 would seek a walk's earlier pages only at the root. */
  private static final int FORMAT_WITH_LISTS_ANYWHERE = 6;

  private static final Set<String> LISTS =
      Set.of("/v1/conversations", "/v1/unread", "/v1/held", "/v1/refused");

  private final ShardLoops loops;
  private final EventStream.Inboxes inboxes;
  private final Call.Server root;

  /** Each is made and used on its shard's loop. */
  private final Map<Integer, Call.Server> servers = new ConcurrentHashMap<>();

  Dispatch(Shards shards, Bearers bearers) {
    this.loops = new ShardLoops(shards);
    this.inboxes = new EventStream.Inboxes(shards.gateways());
    this.root = Call.Server.of(shards.root(), bearers, inboxes);
    servers.put(ShardMap.ROOT, root);
  }

  CompletableFuture<Response> serve(Errand errand) {
    if (errand.conversation() != null) {
      return pass(errand.conversation(), errand);
    }
    Request request = errand.request();
    if (request.path().equals("/v1/events")
        && request.bodyBytes() == 0
        && loops.shards().copy(ShardMap.ROOT) == null) {
      // Passed on, every stream of the domain would lie on the root's three nodes.
      return inboxes.admit(request.bearer(), root.loop());
    }
    if (errand.route().reads() && LISTS.contains(errand.route().path())) {
      return gatherHere(errand);
    }
    requireCopy(ShardMap.ROOT);
    if (errand.route().creates() && loops.isSplit()) {
      // The name may depend on who calls.
      return root.bearers()
          .authenticate(errand.request())
          .thenCompose(
              account -> create(WriteCalls.created(Call.of(root, errand, account)), errand));
    }
    return UserApi.serve(root, errand);
  }

  /** Every page asks for these. The root's loop has every call to pass on, and is a home too. */
  private CompletableFuture<Response> gatherHere(Errand errand) {
    List<Shards.Copy> copies =
        loops.shards().copies().stream().filter(copy -> copy.shard() != ShardMap.ROOT).toList();
    if (copies.isEmpty()) {
      return atRoot(errand);
    }
    int chosen = Math.floorMod(errand.request().bearer().hashCode(), copies.size());
    return loops
        .at(
            copies.get(chosen).shard(),
            copy -> {
              Services services = copy.domain().services();
              if (services == null
                  || !copy.domain().logStatus().serving()
                  || services.ledger().format() < FORMAT_WITH_LISTS_ANYWHERE) {
                throw new NoCopyException(ShardMap.ROOT);
              }
              return UserApi.serve(serverOf(copy), errand);
            })
        .exceptionallyCompose(
            failure ->
                Throwables.getRootCause(failure) instanceof NoCopyException
                    ? atRoot(errand)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Response> atRoot(Errand errand) {
    requireCopy(ShardMap.ROOT);
    return UserApi.serve(root, errand);
  }

  private CompletableFuture<Response> create(String id, Errand errand) {
    requireCopy(loops.shardOf(id), id, errand.drawnKey().get());
    return pass(id, errand.about(id));
  }

  private CompletableFuture<Response> pass(String conversation, Errand errand) {
    requireCopy(loops.shardOf(conversation), errand.request().findings().toArray(String[]::new));
    return loops.holding(conversation, copy -> UserApi.serve(serverOf(copy), errand));
  }

  private void requireCopy(int shard, String... findings) {
    if (loops.shards().copy(shard) == null) {
      throw new NoCopyException(shard, findings);
    }
  }

  private Call.Server serverOf(Shards.Copy copy) {
    return servers.computeIfAbsent(
        copy.shard(), _ -> Call.Server.of(copy, new Bearers(copy.loop(), copy.domain()), inboxes));
  }
}
