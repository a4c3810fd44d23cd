package org.lattice.domain.erasure;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.call.Method;
import org.lattice.domain.call.NodeCalls;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.CallProto.Nothing;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.RecordsProto.ScrubNumber;
import org.lattice.domain.proto.RecordsProto.ScrubRow;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/**
 * The domain's scrubs. Each covers every copy of every shard, since a split leaves a conversation
 * in its parent's files too. A shard that has dropped one asks for the next, and the root's leader
 * begins it, and ends it once all copies say at one time that they have done it.
 */
public final class Scrubs implements Ledger.Listener {
  private static final Method<ScrubNumber, Nothing> WANTED =
      new Method<>(Kind.SCRUB_WANTED, ScrubNumber.parser(), Nothing.parser());

  private static final long LOOK_NANOS = 2 * SECOND;
  private static final long GLANCE_NANOS = SECOND / 2;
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
  private @Nullable Backlog backlog;
  private boolean asking;
  private boolean polling;
  private int format;

  /** When this copy last saw one begin. */
  private long begunNanos;

  private long begun;

  /** The longest that a copy's store and index took, when this one last asked. */
  private long slowestNanos;

  /**
   * How the domain's scrubs stand.
   *
   * @param finished the last that every copy has done
   * @param obstacles all that keeps erased text on its disks, but for holds
   * @param wanted whether one of those is that a further scrub has yet to begin
   * @param kept in how many conversations holds keep what was erased
   */
  public record Progress(
      long begun, long finished, List<String> obstacles, boolean wanted, long kept) {
    public static final Progress NONE = new Progress(0, 0, List.of(), false, 0);
  }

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
        ScrubSurvey.SCRUBBED,
        (_, answers) -> {
          if (parts.environment().log().status().serving()) {
            ScrubNumber.Builder progress = scrubber.progress();
            answers.accept(
                (backlog == null ? progress : progress.setBacklog(backlog.describe())).build());
          }
        });
  }

  /** Null unless this copy leads. */
  void setBacklog(@Nullable Backlog leaders) {
    backlog = leaders;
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
    if (format != ledger.format()) {
      format = ledger.format();
      look.within(0);
    }
  }

  /** At the root: begins one now. Completes with false if another did meanwhile. */
  public CompletableFuture<Boolean> begin() {
    ScrubRow now = ledger.erasures().scrubs();
    return begin(now, now.getBegun() + 1);
  }

  /** At the root: asks every copy. */
  public CompletableFuture<Progress> progress() {
    return new ScrubSurvey(ledger, neighbours).run(calls, LOOK_NANOS);
  }

  /** The same for one who cannot wait. A copy that is slow counts as silent. */
  public CompletableFuture<Progress> glance() {
    return new ScrubSurvey(ledger, neighbours).run(calls, GLANCE_NANOS);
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
    boolean outdated =
        ledger.shard() == ShardMap.ROOT
            && scrubs.getBegun() > 0
            && !scrubs.getRenewed()
            && isUpgraded();
    if (outdated) {
      var _ = begin();
    }
    if (running && !polling) {
      polling = true;
      ScrubSurvey survey = new ScrubSurvey(ledger, neighbours);
      var _ = survey.run(calls, LOOK_NANOS).thenAccept(progress -> polled(survey, progress));
    }
    if (running || outdated || isWanted()) {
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

  private void polled(ScrubSurvey survey, Progress progress) {
    slowestNanos = survey.slowestNanos();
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
      var _ = begin(now, number);
    }
  }

  private CompletableFuture<Boolean> begin(ScrubRow now, long number) {
    return write(now, now.toBuilder().setBegun(number).setRenewed(isUpgraded()));
  }

  private boolean isUpgraded() {
    return ledger.format() >= FileRows.UPLOADERS_FORMAT;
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
