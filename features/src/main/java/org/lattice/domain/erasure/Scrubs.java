package org.lattice.domain.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.lattice.domain.call.Method;
import org.lattice.domain.call.NodeCalls;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.CallProto.Nothing;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.RecordsProto.ScrubNumber;
import org.lattice.domain.proto.RecordsProto.ScrubRow;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.Mesh;

/**
 * The domain's scrubs. Each covers every copy of every shard, since a split leaves a conversation
 * in its parent's files too. A shard that has dropped one asks for the next, and the root's leader
 * begins it, and ends it once all copies say at one time that they have done it.
 */
public final class Scrubs implements Ledger.Listener {
  private static final Method<ScrubNumber, Nothing> WANTED =
      new Method<>(Kind.SCRUB_WANTED, ScrubNumber.parser(), Nothing.parser());
  private static final Method<Nothing, ScrubNumber> SCRUBBED =
      new Method<>(Kind.SCRUBBED, Nothing.parser(), ScrubNumber.parser());

  private static final long LOOK_NANOS = 2 * SECOND;
  private static final long LEAST_GAP_NANOS = 60 * SECOND;
  private static final long LONGEST_GAP_NANOS = TimeUnit.DAYS.toNanos(1);

  /** Scrubs that nobody has ordered take at most about one part in this many of the time. */
  private static final int REST = 100;

  private final ErasureParts parts;
  private final Loop loop;
  private final Ledger ledger;
  private final NodeCalls calls;
  private final Neighbours neighbours;
  private final Scrubber scrubber;
  private final Alarm look;
  private boolean asking;
  private boolean polling;

  /** When this copy last saw one begin. */
  private long begunNanos;

  private long begun;

  /** The longest that a copy's store and index took, when this one last asked. */
  private long slowestNanos;

  /** The last that every copy has done, and what the next waits for. */
  public record Progress(long begun, long finished, List<String> obstacles) {}

  Scrubs(ErasureParts parts) {
    this.parts = parts;
    this.loop = parts.loop();
    this.ledger = parts.ledger();
    this.calls = parts.shards().calls();
    this.neighbours = parts.environment().neighbours();
    this.scrubber = new Scrubber(parts);
    this.look = new Alarm(loop, this::look);
    this.begunNanos = loop.nanos() - LONGEST_GAP_NANOS;
    calls.serve(WANTED, (wanted, _) -> wanted(wanted.getNumber()));
    calls.serve(
        SCRUBBED,
        (_, answers) -> {
          if (parts.environment().log().status().serving()) {
            answers.accept(scrubber.progress());
          }
        });
  }

  /** This copy has begun to serve or to lead. */
  void wake() {
    scrubber.wake();
    look.within(0);
  }

  @Override
  public void erased(ConversationCopy copy) {
    look.within(LOOK_NANOS);
  }

  @Override
  public void applied(Command command) {
    if (ShardErasures.writes(command, Keys.SCRUB)) {
      if (ledger.erasures().scrubs().getBegun() != begun) {
        begun = ledger.erasures().scrubs().getBegun();
        begunNanos = loop.nanos();
      }
      wake();
    }
  }

  /** At the root: begins one now. Completes with false if another did meanwhile. */
  public CompletableFuture<Boolean> begin() {
    ScrubRow now = ledger.erasures().scrubs();
    return write(now, now.toBuilder().setBegun(now.getBegun() + 1));
  }

  /** At the root: asks every copy. */
  public CompletableFuture<Progress> progress() {
    ScrubRow scrubs = ledger.erasures().scrubs();
    if (scrubs.getFinished() == scrubs.getBegun()) {
      return completedFuture(new Progress(scrubs.getBegun(), scrubs.getFinished(), List.of()));
    }
    ShardMap map = neighbours.map();
    Map<String, CompletableFuture<ScrubNumber>> copies = new LinkedHashMap<>();
    ScrubNumber silent = ScrubNumber.newBuilder().setObstacle("it does not answer").build();
    for (ShardMap.Shard shard : map.shards()) {
      for (int address : shard.addresses()) {
        copies.put(
            "node %d, shard %d".formatted(Mesh.nodeOf(address), shard.number()),
            calls
                .call(() -> address, SCRUBBED, Nothing.getDefaultInstance(), LOOK_NANOS)
                .exceptionally(_ -> silent));
      }
    }
    return CompletableFuture.allOf(copies.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> judge(scrubs, map, Maps.transformValues(copies, CompletableFuture::join)));
  }

  private Progress judge(ScrubRow scrubs, ShardMap asked, Map<String, ScrubNumber> copies) {
    List<String> obstacles = unseatedCopies(asked);
    slowestNanos =
        copies.values().stream().mapToLong(ScrubNumber::getCleaningNanos).max().orElse(0);
    long least = obstacles.isEmpty() ? scrubs.getBegun() : 0;
    for (Map.Entry<String, ScrubNumber> copy : copies.entrySet()) {
      ScrubNumber told = copy.getValue();
      least = Math.min(least, told.getNumber());
      if (told.getNumber() < scrubs.getBegun()) {
        obstacles.add(
            copy.getKey()
                + ": "
                + (told.getObstacle().isEmpty() ? "it is at work" : told.getObstacle()));
      }
    }
    return new Progress(scrubs.getBegun(), Math.max(least, scrubs.getFinished()), obstacles);
  }

  /**
   * A guest runs no ledger, and a node that has lost a seat has its copy until it is told to erase
   * it. What has been set aside is old data, which the node's scrubbers report.
   */
  private List<String> unseatedCopies(ShardMap asked) {
    List<String> obstacles = new ArrayList<>();
    ShardMap map = neighbours.map();
    if (!map.stamp().equals(asked.stamp())
        || map.pending() != null
        || map.shards().stream().anyMatch(shard -> shard.move() != null)) {
      obstacles.add("a shard: it is being split or moved");
    }
    for (var member : Iterables.filter(map.members(), _ -> map.hasGrown())) {
      NodeReport report = neighbours.roll().report(member.getNode());
      if (report == null) {
        obstacles.add("node " + member.getNode() + ": it does not answer");
      } else if (report.getCopiesList().stream()
          .anyMatch(copy -> copy.getRole() != CopyReport.Role.SEAT && !copy.getSetAside())) {
        obstacles.add("node " + member.getNode() + ": it has a copy without a seat");
      }
    }
    return obstacles;
  }

  private void look() {
    if (parts.leadership().leader() == null) {
      return;
    }
    ScrubRow scrubs = ledger.erasures().scrubs();
    if (isWanted() && !asking) {
      asking = true;
      calls.ask(
          parts.shards().anyCopyOf(ShardMap.ROOT),
          WANTED,
          ScrubNumber.newBuilder().setNumber(ledger.erasures().wantedScrub()).build(),
          wantedUntil(ledger.erasures().wantedScrub()),
          _ -> {});
    }
    boolean running = ledger.shard() == ShardMap.ROOT && scrubs.getFinished() < scrubs.getBegun();
    if (running && !polling) {
      polling = true;
      var _ = progress().thenAccept(this::polled);
    }
    if (running || isWanted()) {
      look.after(LOOK_NANOS);
    }
  }

  private boolean isWanted() {
    return ledger.erasures().wantedScrub() > ledger.erasures().scrubs().getBegun();
  }

  private BooleanSupplier wantedUntil(long number) {
    return () ->
        asking =
            parts.leadership().leader() != null && number > ledger.erasures().scrubs().getBegun();
  }

  private void polled(Progress progress) {
    polling = false;
    ScrubRow now = ledger.erasures().scrubs();
    if (progress.finished() > now.getFinished() && progress.finished() <= now.getBegun()) {
      var _ = write(now, now.toBuilder().setFinished(progress.finished()));
    }
  }

  private void wanted(long number) {
    ScrubRow now = ledger.erasures().scrubs();
    long took = Math.max(slowestNanos, scrubber.cleaningNanos());
    long gap = Math.clamp(REST * took, LEAST_GAP_NANOS, LONGEST_GAP_NANOS);
    if (number > now.getBegun()
        && loop.nanos() - begunNanos >= gap
        && parts.leadership().leader() != null) {
      var _ = write(now, now.toBuilder().setBegun(number));
    }
  }

  private CompletableFuture<Boolean> write(ScrubRow before, ScrubRow.Builder after) {
    byte[] key = Keys.SCRUB.of();
    Row expected =
        before.getBegun() == 0 ? Stored.delete(key) : Stored.put(key, before.toByteString());
    return parts
        .leadership()
        .attempt(
            Stored.write(Stored.put(key, after.build().toByteString())).toBuilder()
                .addExpected(expected)
                .build());
  }
}
