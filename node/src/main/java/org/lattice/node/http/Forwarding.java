package org.lattice.node.http;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.passage.Tunnel;
import org.lattice.domain.passage.Tunnels;
import org.lattice.domain.proto.ForwardProto.Asking;
import org.lattice.platform.Loop;
import org.lattice.platform.Mesh;
import org.lattice.platform.Siblings;

/**
 * Passes calls on to nodes that have the shard which they need, and takes other nodes' calls. Each
 * has a tunnel of its own. It runs on the node's loop. See journal/calls-at-any-node.md.
 */
public final class Forwarding implements Tunnels.Owner {
  /** Its part of the mesh, on every node. */
  public static final int PART = Mesh.FIRST_GATEWAY + 99;

  /** So much of a body may be between its writer and the client's socket. */
  static final int WINDOW_BYTES = 256 << 10;

  private static final Tunnel.Limits LIMITS = new Tunnel.Limits(4 * WINDOW_BYTES, SECOND, 4);

  /** To the root, to a shard, and once more if that has just moved. */
  private static final int MOST_HOPS = 3;

  /** The node that served a shard has gone, or its copy has moved, and another is being found. */
  private static final long PATIENCE_NANOS = SECOND;

  private static final long LOOK_NANOS = SECOND / 50;

  private static final int MOST_FETCHED_BYTES = 15 << 20;

  private final Loop loop;
  private final Tunnels tunnels;
  private final Router router;
  private final Traffic traffic;
  private final Copies copies;
  private final WaitingCalls waiting;

  /** Where the shards are. */
  public interface Copies {
    boolean isHere(int shard);

    /** Another node whose copy serves. */
    OptionalInt elsewhere(int shard);
  }

  public Forwarding(
      Loop loop, Siblings mesh, Router router, Traffic traffic, Budget budget, Copies copies) {
    this.loop = loop;
    this.tunnels = new Tunnels(loop, mesh, LIMITS, this);
    this.router = router;
    this.traffic = traffic;
    this.copies = copies;
    this.waiting = new WaitingCalls(loop, budget);
  }

  /** Before the router is used. */
  public void start() {
    router.setForwarding(this);
    tunnels.listen();
  }

  @Override
  public void accepted(Tunnel tunnel) {
    new SiblingsCall(loop, tunnel, router, traffic).listen();
  }

  boolean hasCopy(int shard) {
    return copies.isHere(shard);
  }

  <T> CompletableFuture<T> fetch(Request request, int shard, Object body, Class<T> answer) {
    Asking.Head.Builder head =
        request
            .toPassOn()
            .setBody(ByteString.copyFrom(Json.MAPPER.writeValueAsBytes(body)))
            .setMostWholeBytes(MOST_FETCHED_BYTES);
    return pass(request, shard, head.build())
        .thenApply(
            response -> {
              if (!(response.body instanceof Response.Whole whole)) {
                throw HttpException.badRequest("The answer is too large. Ask for less.");
              }
              if (response.status != 200) {
                var problem = Json.MAPPER.readValue(whole.bytes(), HttpException.Problem.class);
                throw new HttpException(response.status, problem.error(), problem.message());
              }
              return Json.MAPPER.readValue(whole.bytes(), answer);
            });
  }

  CompletableFuture<Response> pass(Request request, NoCopyException lack) {
    return pass(
        request,
        lack.shard,
        request.toPassOn().addAllFindings(lack.findings).setMostWholeBytes(WINDOW_BYTES).build());
  }

  private CompletableFuture<Response> pass(Request request, int shard, Asking.Head head) {
    if (head.getHops() > MOST_HOPS) {
      throw unserved(shard);
    }
    WaitingCalls.Place place = waiting.enter(request, head.getOperator());
    return nodeOf(shard, loop.nanos() + PATIENCE_NANOS)
        .thenCompose(
            node -> {
              request.requireRecent();
              Tunnel tunnel = tunnels.open(Mesh.address(node, PART));
              return new ForwardedCall(loop, tunnel, request, place)
                  .start(head.toBuilder().setAsksCaller(!place.hasAccount()).build());
            })
        .whenComplete((response, _) -> place.leave(response != null && response.status == 401));
  }

  private CompletableFuture<Integer> nodeOf(int shard, long endNanos) {
    OptionalInt node = copies.elsewhere(shard);
    if (node.isPresent()) {
      return CompletableFuture.completedFuture(node.getAsInt());
    }
    if (loop.nanos() - endNanos >= 0) {
      return CompletableFuture.failedFuture(unserved(shard));
    }
    CompletableFuture<Void> pause = new CompletableFuture<>();
    loop.schedule(LOOK_NANOS, () -> pause.complete(null));
    return pause.thenCompose(_ -> nodeOf(shard, endNanos));
  }

  private static HttpException unserved(int shard) {
    return HttpException.unavailable("shard " + shard + ": no copy serves");
  }
}
