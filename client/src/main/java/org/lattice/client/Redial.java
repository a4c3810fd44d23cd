package org.lattice.client;

import static com.google.common.base.Preconditions.checkArgument;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which node to try next, when, and for how long. Every node gets one attempt at once, since one
 * failed node is the usual case. Each further round of failures doubles the waits, up to a cap.
 */
final class Redial {
  private static final long FIRST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_DELAY_DOUBLINGS = 6;

  /** So many may just be nodes that are restarting. */
  private static final int EXCUSED_DROPS = 3;

  /** A paused node accepts connections but never answers, so only a time limit reveals it. */
  private static final long FIRST_HANDSHAKE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final int MAX_HANDSHAKE_DOUBLINGS = 3;
  private static final long LONG_IDLE_NANOS = TimeUnit.SECONDS.toNanos(50);
  static final long LEAST_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(6500);
  private static final long SHORTEST_SPREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int IDLE_PER_PATIENCE = 3;
  private static final int MAX_LEARNED_NODES = 64;

  private final List<URI> given;
  private List<URI> nodes;
  private int index;
  private int failures;
  private int timeouts;
  private int drops;
  private long queueNanos;
  private boolean starting;

  Redial(List<URI> nodes) {
    checkArgument(!nodes.isEmpty(), "a client needs the URL of at least one node");
    for (URI node : nodes) {
      checkArgument(isNode(node), "a node's URL must be http://HOST or https://HOST, not %s", node);
    }
    this.given = nodes.stream().distinct().toList();
    this.nodes = given;
  }

  URI node() {
    return nodes.get(index);
  }

  /** The next node after this one, or null if that is the one in use. */
  @Nullable URI after(URI node) {
    int next = (nodes.indexOf(node) + 1) % nodes.size();
    return next == index ? null : nodes.get(next);
  }

  /** The known node with this URL, or null if there is none or it is the one in use. */
  @Nullable URI other(String url) {
    URI named = parse(url);
    URI known = named == null ? null : find(named);
    return node().equals(known) ? null : known;
  }

  void use(URI node) {
    if (!nodes.contains(node)) {
      nodes = Stream.concat(nodes.stream().limit(MAX_LEARNED_NODES), Stream.of(node)).toList();
    }
    index = nodes.indexOf(node);
  }

  /**
   * How long to wait after a node has dropped this client. It may have dropped them all, and the
   * next takes them as they come, so those that have been idle longest go last. A large crowd
   * spreads further, unless many nodes share it. It waits better here than in a node's queue, which
   * a user who starts to type could not jump.
   */
  long turnNanos(long idleNanos, long crowdNanos, RandomGenerator random) {
    double idleness = Math.min(1, (double) idleNanos / LONG_IDLE_NANOS);
    long eachNodesNanos = crowdNanos / Math.max(2, nodes.size() - 1);
    long nanos = (long) (idleness * (SHORTEST_SPREAD_NANOS + eachNodesNanos / 2));
    return nanos / 2 + random.nextLong(nanos / 2 + 1);
  }

  /**
   * A working connection was lost. The next node's silence now most likely means a queue, and to
   * leave that is to join the end of another. If it has failed too, the domain has no majority.
   */
  void lost(long idleNanos) {
    reset();
    queueNanos = Math.min(idleNanos, LONG_IDLE_NANOS) / IDLE_PER_PATIENCE + LEAST_QUEUE_NANOS;
  }

  /** Nothing is known to have failed, so the first node's silence is more likely a crowd. */
  void start() {
    reset();
    starting = true;
  }

  long handshakeNanos() {
    int doublings = starting ? 1 : Math.min(timeouts / nodes.size(), MAX_HANDSHAKE_DOUBLINGS);
    return (FIRST_HANDSHAKE_NANOS << doublings) + queueNanos;
  }

  void timedOut() {
    timeouts++;
  }

  /** A node welcomed it, and the socket ended at once. More nodes are then no reason to hurry. */
  void dropped() {
    drops++;
  }

  /** Forgets past failures. */
  void reset() {
    failures = 0;
    timeouts = 0;
    drops = 0;
    queueNanos = 0;
  }

  /** Moves on to the next node, and returns how long to wait before trying it. */
  long failed(RandomGenerator random) {
    starting = false;
    index = (index + 1) % nodes.size();
    int round = Math.max(failures++ / nodes.size(), drops - EXCUSED_DROPS);
    if (round == 0) {
      return 0;
    }
    long nanos = FIRST_DELAY_NANOS << Math.min(round - 1, MAX_DELAY_DOUBLINGS);
    return nanos / 2 + random.nextLong(nanos / 2);
  }

  /**
   * Takes the server's nodes in its order, which spreads a failed node's clients. Of the others it
   * keeps only those that it was given, unless the server does not know the one in use.
   */
  void learn(List<String> urls) {
    URI inUse = node();
    List<URI> listed = new ArrayList<>();
    urls.stream()
        .map(this::named)
        .filter(Objects::nonNull)
        .limit(MAX_LEARNED_NODES)
        .forEach(listed::add);
    Collections.rotate(listed, -Math.max(0, listed.indexOf(inUse)));
    List<URI> rest = new ArrayList<>(given);
    Collections.rotate(rest, -Math.max(0, rest.indexOf(inUse)));
    nodes =
        (listed.contains(inUse) ? Stream.of(listed, rest) : Stream.of(nodes, listed))
            .flatMap(List::stream)
            .distinct()
            .toList();
    index = nodes.indexOf(inUse);
  }

  /** Null if it is no node's URL, or would change whether TLS is used. */
  private @Nullable URI named(String url) {
    URI node = parse(url);
    return node == null || !node.getScheme().equals(node().getScheme())
        ? null
        : Objects.requireNonNullElse(find(node), node);
  }

  private @Nullable URI find(URI url) {
    return nodes.stream()
        .filter(known -> known.getAuthority().equals(url.getAuthority()))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable URI parse(String url) {
    try {
      URI node = new URI(url);
      return isNode(node) ? node : null;
    } catch (URISyntaxException e) {
      return null;
    }
  }

  private static boolean isNode(URI url) {
    return url.getHost() != null
        && ("http".equals(url.getScheme()) || "https".equals(url.getScheme()));
  }
}
