package org.lattice.node.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.Domain;
import org.lattice.domain.Founding;
import org.lattice.domain.Overrides;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.ParkingProto.Parked;
import org.lattice.domain.service.Services;
import org.lattice.domain.shard.Roll;
import org.lattice.node.Release;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Router;
import org.lattice.node.shards.ShardLoops;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The admin API's calls that change how the domain runs. Each leaves a line in the log. */
final class ControlCalls {
  private static final Logger LOG = LoggerFactory.getLogger(ControlCalls.class);

  private final Machinery node;

  ControlCalls(Machinery node) {
    this.node = node;
  }

  CompletableFuture<Response> stepDown() {
    node.shards().copies().forEach(copy -> copy.loop().execute(copy.log()::stepDown));
    return done("asked this node to step down").now();
  }

  CompletableFuture<Response> found() {
    try {
      requireOneRelease();
      boolean founded = Founding.found(node.shards());
      if (founded) {
        LOG.info("The operator founded the domain");
      }
      return Response.json(new Admin.Founded(founded)).now();
    } catch (IllegalStateException e) {
      throw HttpException.unavailable(String.valueOf(e.getMessage()));
    }
  }

  /** A new domain begins in this release's format, at which a node of an earlier one would stop. */
  private void requireOneRelease() {
    Roll roll = node.shards().roll();
    List<Integer> founders = node.shards().map().holding(0).nodes();
    if (node.shards().map().stamp().getOrigin() != 0
        || founders.stream().anyMatch(one -> roll.origin(one) != 0)) {
      return;
    }
    for (int founder : founders) {
      var report = roll.report(founder);
      checkState(
          founder == node.config().index()
              || (report != null && report.getNewestFormat() >= Stored.FORMAT),
          "waiting to hear from node %s, which must run release %s too",
          founder,
          Release.NUMBER);
    }
  }

  CompletableFuture<Response> proceedWithout(Request request) {
    int lost =
        (int) request.number("node", 0, node.shards().map().members().getLast().getNode(), -1);
    checkArgument(lost >= 0 && lost != node.config().index(), "node %s is not a sibling", lost);
    CompletableFuture<Void> told =
        request.number("others_are_off", 0, 1, 0) == 1
            ? Overrides.proceedWithoutOthers(node.shards(), lost)
            : Overrides.proceedWithout(node.shards(), lost);
    return told.handle(
        (_, failure) -> {
          if (failure != null) {
            throw HttpException.conflict(
                String.valueOf(Throwables.getRootCause(failure).getMessage()));
          }
          return done("told this node to proceed without node " + lost);
        });
  }

  CompletableFuture<Response> endRecovery() {
    return node.domain().operator().overrideRecovery().thenApply(_ -> done("ended the recovery"));
  }

  /** The call is not passed on to a root of an earlier release, which would call it done. */
  Router.Handler finishUpgrade(Router router) {
    Router.Handler atRoot = router.atRoot(_ -> finishUpgrade());
    return request -> {
      requireNone(
          node.shards().map().holding(0).nodes().stream().anyMatch(this::isOlder)
              ? node.shards().map().members().stream()
                  .map(member -> member.getNode())
                  .filter(one -> node.shards().roll().report(one) == null || isOlder(one))
                  .toList()
              : List.of());
      return atRoot.handle(request);
    };
  }

  private boolean isOlder(int member) {
    var report = node.shards().roll().report(member);
    return report != null && report.getNewestFormat() < Stored.FORMAT;
  }

  private CompletableFuture<Response> finishUpgrade() {
    return node.domain()
        .operator()
        .finishUpgrade()
        .thenApply(
            unready -> {
              requireNone(unready);
              return done("finished the upgrade");
            });
  }

  private static void requireNone(List<Integer> unready) {
    if (!unready.isEmpty()) {
      throw HttpException.conflict(
          "Every node must run release %s. These are down, rebuilding or older: %s."
              .formatted(
                  Release.NUMBER,
                  unready.stream().map(one -> "node " + one).collect(joining(", "))));
    }
  }

  CompletableFuture<Response> resume(Request request) {
    String id = request.query("conversation");
    return new ShardLoops(node.shards()).holding(id, copy -> resume(copy.domain(), id));
  }

  private static CompletableFuture<Response> resume(Domain domain, String id) {
    Services services = domain.services();
    Parked parked = services == null ? null : services.ledger().parking().of(id);
    if (parked != null) {
      return domain
          .call(serving -> serving.parked().resume(parked))
          .thenApply(_ -> done("resumed " + id));
    }
    return domain
        .inspector()
        .isStopped(id)
        .thenCompose(
            stopped -> {
              if (!stopped) {
                throw HttpException.conflict(
                    "That is not one of the stopped or parked conversations.");
              }
              return domain.operator().resume(id);
            })
        .thenApply(_ -> done("resumed " + id));
  }

  CompletableFuture<Response> setCut(boolean cut) {
    if (!node.config().faultInjection()) {
      throw new HttpException(403, "forbidden", "This node's fault_injection is false.");
    }
    node.siblings().setCut(cut);
    return done(cut ? "cut this node off from its siblings" : "healed the cut").now();
  }

  static Response done(String what) {
    LOG.info("The operator {}", what);
    return Response.empty(204);
  }
}
