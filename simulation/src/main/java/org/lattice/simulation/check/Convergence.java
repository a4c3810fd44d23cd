package org.lattice.simulation.check;

import static java.util.stream.Collectors.joining;
import static org.lattice.simulation.check.BrokenPromise.require;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.domain.Domain;
import org.lattice.domain.Shards;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.service.Services;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.StorageException;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;

/** Promise 5's second half: once faults end, everything catches up, with nobody typing. */
public final class Convergence {
  /** Several times the longest backoff. */
  private static final Duration LIMIT = Duration.ofMinutes(2);

  private static final Duration LOOK = Duration.ofMillis(500);

  private final Federation federation;
  private final Checker checker;

  public Convergence(Federation federation, Checker checker) {
    this.federation = federation;
    this.checker = checker;
  }

  /**
   * Runs until every node holds exactly what it may read, and nothing is unanswered.
   *
   * @param clients says what some client is still waiting for
   */
  public void await(Supplier<Optional<String>> clients) {
    long deadline = federation.scheduler().nanos() + LIMIT.toNanos();
    while (true) {
      Optional<String> lag = nodes().or(this::heldDeltas).or(clients);
      if (lag.isEmpty()) {
        return;
      }
      if (federation.scheduler().nanos() >= deadline) {

        for (SimulatedDomain domain : federation.domains()) {
          domain.nodes().forEach(node -> checker.trace().add(() -> describe(node)));
        }
        throw new BrokenPromise(LIMIT + " after healing, " + lag.get());
      }
      federation.runFor(LOOK);
    }
  }

  private static String describe(SimulatedNode node) {
    return node.shards().copies().stream()
        .map(copy -> "shard " + copy.shard() + ": " + copy.domain().inspector().status())
        .collect(
            joining(
                "\n  ",
                node + ", with map " + node.shards().map().stamp().getVersion() + "\n  ",
                ""));
  }

  /** Has every node check each history in full, and compares the documents. Await first. */
  public void compareDocuments() {
    for (SimulatedDomain domain : federation.domains()) {
      for (History history : checker.histories()) {
        long version = history.readable(domain.name());
        long key = ShardKey.of(history.id(), domain.name());
        for (int holder : domain.leader().shards().map().holding(key).nodes()) {
          SimulatedNode node = domain.nodes().get(holder);
          require(
              history.isContentAt(version, read(node, history.id())),
              "%s: %s has another document",
              history.id(),
              node);
        }
      }
    }
  }

  private ByteString read(SimulatedNode node, String id) {
    return Answers.await(
        federation,
        id + " at " + node,
        () -> node.domainOf(id).inspector().read(id, Conversation::content));
  }

  private Optional<String> heldDeltas() {
    return checker.histories().stream()
        .flatMap(
            history ->
                history
                    .unanswered()
                    .map(writer -> history.id() + " lacks deltas that were held for " + writer)
                    .stream())
        .findFirst();
  }

  private Optional<String> nodes() {
    for (SimulatedDomain domain : federation.domains()) {
      Optional<ShardMap> latest = domain.currentLeader().map(leader -> leader.shards().map());
      if (latest.isEmpty()) {
        return Optional.of(domain.name() + " has no leader");
      }
      for (Member member : latest.get().members()) {
        SimulatedNode node = domain.nodes().get(member.getNode());
        String lag;
        try {
          lag =
              member.getDraining() || !node.shards().map().stamp().equals(latest.get().stamp())
                  ? "is draining, or has another map than the leader"
                  : lag(node);
        } catch (StorageException e) {
          lag = "has bad storage: " + e.getMessage();
        }
        if (lag != null) {
          return Optional.of(node + " " + lag);
        }
      }
    }
    return Optional.empty();
  }

  private @Nullable String lag(SimulatedNode node) {
    if (!node.process().isAlive() || node.process().isPaused()) {
      return "is not running";
    }
    ShardMap map = node.shards().map();
    if (map.pending() != null) {
      return "is splitting shard " + map.pending().getParent();
    }
    for (ShardMap.Shard shard : map.shards()) {
      if (shard.move() != null) {
        return "is moving " + shard;
      }
      if (!shard.nodes().contains(node.number())) {
        continue;
      }
      Shards.Copy copy = node.shards().copy(shard.number());
      String lag = copy == null ? "is not running" : lag(copy.domain(), shard.keys());
      if (lag != null) {
        return "shard " + shard.number() + " " + lag;
      }
    }
    return null;
  }

  private @Nullable String lag(Domain shard, KeyRange keys) {
    Services services = shard.services();
    if (services == null || !shard.logStatus().serving()) {
      return "is " + shard.logStatus().state();
    }
    Ledger ledger = services.ledger();
    if (!ledger.keys().equals(keys) || ledger.isShedding()) {
      return "holds more than " + keys;
    }
    for (History history : checker.histories()) {
      if (!ledger.holds(history.id())) {
        continue;
      }
      long version = ledger.conversation(history.id()).version();
      long readable = history.readable(ledger.domain());
      if (version != readable) {
        return "has %s to %d, not %d".formatted(history.id(), version, readable);
      }
    }
    Inspector.Status status = shard.inspector().status();
    if (status.counters().outboxBytes() != 0) {
      return "has an outbox: " + status.peers();
    }
    if (!status.unreported().isEmpty()) {
      return "is still recovering, and waits for " + status.unreported();
    }
    return status.peers().stream()
        .filter(peer -> !peer.settled())
        .map(peer -> "has not settled with " + peer)
        .findFirst()
        .orElse(null);
  }
}
