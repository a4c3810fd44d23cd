package org.lattice.load.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.load.audit.Observation.Kind;
import org.lattice.load.audit.Servers.Copy;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.load.plan.Draws;
import org.lattice.load.plan.Plan;
import org.lattice.load.plan.Share;
import org.lattice.load.progress.Timeline;
import org.lattice.load.recording.HistoryRecorder;
import org.lattice.load.support.Parallel;
import org.lattice.platform.meter.Sampling;

/**
 * One worker's check of a finished run. For a few buckets of conversations at a time, it downloads
 * the hosts' histories and holds its own clients' observations against them. For its share of the
 * buckets it also compares every member domain's copy.
 */
public final class Audit {
  private static final int BUCKETS_AT_ONCE = 8;

  /**
   * The run that is checked, as one worker saw it.
   *
   * @param originWallMillis the wall clock when the run's clock stood at 0
   * @param converged whether every worker's share did, so that nothing changes any more
   * @param logs sealed
   */
  public record Subject(
      Plan plan,
      Timeline timeline,
      Share share,
      long originWallMillis,
      double copiesRead,
      boolean converged,
      Sampling sampling,
      List<ObservationLog> logs) {}

  private final Subject subject;
  private final Servers servers;
  private final @Nullable HistoryRecorder recorder;
  private final Outages outages;
  private final Stalls stalls;
  private final Findings findings = new Findings();
  private final Deliveries deliveries;

  private Audit(Subject subject, Servers servers, @Nullable HistoryRecorder recorder) {
    this.subject = subject;
    this.servers = servers;
    this.recorder = recorder;
    outages = new Outages(subject.plan().scenario(), subject.timeline());
    stalls = new Stalls(subject);
    deliveries = newDeliveries();
  }

  public static Audit run(Subject subject, Servers servers, @Nullable HistoryRecorder recorder)
      throws IOException, InterruptedException {
    var audit = new Audit(subject, servers, recorder);
    // A hot conversation's bucket takes as long as many others, which are checked meanwhile.
    Queue<Integer> next =
        IntStream.range(0, ObservationLog.BUCKETS)
            .boxed()
            .sorted(
                Comparator.comparingInt(
                    bucket -> -subject.logs().stream().mapToInt(log -> log.chunksOf(bucket)).sum()))
            .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
    Parallel.forEach(IntStream.range(0, BUCKETS_AT_ONCE).boxed().toList(), _ -> audit.drain(next));
    return audit;
  }

  /** The conversations whose copies a worker compares. */
  public static List<ConversationPlan> compared(Plan plan, Share share) {
    return plan.conversations().stream()
        .filter(conversation -> share.compares(ObservationLog.bucketOf(conversation.index())))
        .toList();
  }

  public Findings findings() {
    return findings;
  }

  public Stalls stalls() {
    return stalls;
  }

  public Deliveries deliveries() {
    return deliveries;
  }

  private void drain(Queue<Integer> next) throws IOException, InterruptedException {
    Deliveries own = newDeliveries();
    for (Integer bucket = next.poll(); bucket != null; bucket = next.poll()) {
      Collection<History> histories = downloadHistories(bucket);
      checkObservations(bucket, histories, own);
      if (subject.share().compares(bucket)) {
        compareCopies(histories);
      }
    }
    synchronized (deliveries) {
      deliveries.add(own);
    }
  }

  private Collection<History> downloadHistories(int bucket)
      throws IOException, InterruptedException {
    List<ConversationPlan> plans = subject.plan().conversations();
    boolean compares = subject.share().compares(bucket);
    // Many workers may replay one history. Only one reports on it.
    Findings reportTo = compares ? findings : new Findings();
    Int2ObjectMap<History> histories = new Int2ObjectOpenHashMap<>();
    if (compares) {
      for (int index = bucket; index < plans.size(); index += ObservationLog.BUCKETS) {
        histories.put(index, new History(plans.get(index), reportTo));
      }
    }
    Int2IntMap sources = new Int2IntOpenHashMap();
    read(
        bucket,
        seen -> {
          History history =
              histories.computeIfAbsent(
                  seen.conversation(), (int index) -> new History(plans.get(index), reportTo));
          if (seen.kind() == Kind.SNAPSHOT || seen.kind() == Kind.FINAL) {
            history.wantContentAt(seen.version());
          }
          // Every worker needs a hot conversation's history, which its host alone would take
          // minutes to send. The worker that compares the copies shows that they are the same.
          if (seen.kind() == Kind.OPENING
              && seen.client() >= 0
              && !compares
              && subject.converged()) {
            sources.put(seen.conversation(), subject.plan().clients().get(seen.client()).domain());
          }
        });
    ListMultimap<Integer, History> bySource = ArrayListMultimap.create();
    for (History history : histories.values()) {
      bySource.put(sources.getOrDefault(history.plan().index(), history.plan().host()), history);
    }
    download(bySource, servers::heads);
    return histories.values();
  }

  private void checkObservations(int bucket, Collection<History> histories, Deliveries samples)
      throws IOException {
    Int2ObjectMap<ConversationAudit> audits = new Int2ObjectOpenHashMap<>();
    for (History history : histories) {
      audits.put(
          history.plan().index(),
          new ConversationAudit(subject, history, findings, outages, stalls, samples));
    }
    read(bucket, seen -> requireNonNull(audits.get(seen.conversation())).check(seen));
    audits.values().forEach(ConversationAudit::end);
  }

  private void compareCopies(Collection<History> histories)
      throws IOException, InterruptedException {
    ListMultimap<Integer, CopyCheck> toRead = ArrayListMultimap.create();
    ListMultimap<Integer, CopyCheck> byHash = ArrayListMultimap.create();
    for (History history : histories) {
      double draw = Draws.of(subject.plan().scenario().seed(), history.conversation()).next();
      for (int domain : history.members()) {
        (draw < subject.copiesRead() ? toRead : byHash)
            .put(domain, new CopyCheck(history, domain, subject.converged(), findings, recorder));
      }
    }
    download(toRead, servers::inspect);
    Parallel.forEach(byHash.keySet(), domain -> compareHeads(domain, byHash.get(domain)));
  }

  private void compareHeads(int domain, List<CopyCheck> checks) throws IOException {
    List<Copy> heads = servers.heads(domain, Lists.transform(checks, CopyCheck::conversation));
    for (int i = 0; i < checks.size(); i++) {
      checks.get(i).head(heads.get(i));
    }
  }

  private void download(
      ListMultimap<Integer, ? extends Download.Reader> byDomain, Download.Heads heads)
      throws IOException, InterruptedException {
    Parallel.forEach(
        byDomain.keySet(), domain -> Download.run(servers, heads, domain, byDomain.get(domain)));
  }

  private void read(int bucket, Consumer<Observation> reader) throws IOException {
    for (ObservationLog log : subject.logs()) {
      log.read(bucket, reader);
    }
  }

  private Deliveries newDeliveries() {
    return new Deliveries(subject.timeline(), subject.plan().scenario().groups().size());
  }
}
