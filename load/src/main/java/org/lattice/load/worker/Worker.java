package org.lattice.load.worker;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lattice.domain.shard.ShardMap;
import org.lattice.load.audit.Audit;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.fleet.Seating;
import org.lattice.load.fleet.Sharding;
import org.lattice.load.measure.Activity;
import org.lattice.load.measure.CaughtUp;
import org.lattice.load.measure.ClockError;
import org.lattice.load.measure.Latencies;
import org.lattice.load.measure.ResultFile;
import org.lattice.load.measure.WorkerResult;
import org.lattice.load.plan.ClientPlan;
import org.lattice.load.plan.Guests;
import org.lattice.load.plan.Naming;
import org.lattice.load.progress.Part;
import org.lattice.load.progress.Timeline;
import org.lattice.load.recording.HistoryRecorder;
import org.lattice.load.recording.JsonLines;
import org.lattice.load.scenario.Conditions;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.support.Parallel;
import org.lattice.platform.local.TraceFile;

/** A worker's part in the script. */
final class Worker implements Part {
  private final WorkerContext context;
  private final Scenario scenario;
  private final Timeline timeline;
  private final WorkerMain.Job job;
  private final List<ClientThread> threads = new ArrayList<>();
  private final Filling filling;
  private final Settling settling;
  private final Map<Integer, Double> caughtUpSeconds = new HashMap<>();
  private final Map<Integer, Map<Integer, CaughtUp>> caughtUpDomains = new HashMap<>();
  private ClockError clockError = ClockError.NONE;
  private boolean converged;

  Worker(WorkerContext context, WorkerMain.Job job, Path scratch) throws IOException {
    this.context = context;
    this.job = job;
    scenario = context.plan().scenario();
    timeline = context.timeline();
    // The plan lists clients domain by domain. Connecting in that order would busy one at a time.
    List<ClientPlan> clients =
        Seating.playedBy(
            job.index(), context.plan().clients(), context.run().inventory(), scenario);
    Collections.shuffle(clients, new Random(scenario.seed()));
    // Real clients do not wait for each other's devices, so an arriving crowd has its own threads.
    var byLateness =
        clients.stream().collect(partitioningBy(plan -> context.plan().groupOf(plan).start() > 0));
    addThreads(requireNonNull(byLateness.get(false)), scratch);
    List<ClientPlan> late = requireNonNull(byLateness.get(true));
    if (!late.isEmpty()) {
      addThreads(late, scratch);
    }
    filling = new Filling(context, threads.subList(0, job.threads()));
    settling = new Settling(context, threads);
  }

  private void addThreads(List<ClientPlan> clients, Path scratch) throws IOException {
    for (int first = 0; first < job.threads(); first++) {
      var thread = new ClientThread(context, threads.size(), scratch, job.recordDir());
      threads.add(thread);
      for (int i = first; i < clients.size(); i += job.threads()) {
        thread.clients.add(new ScenarioClient(thread, clients.get(i)));
      }
    }
  }

  @Override
  public void perform(Step step) throws IOException, InterruptedException {
    switch (step) {
      case ACCOUNTS -> createAccounts();
      case SPLIT -> Parallel.forEach(reshaped(), this::reshape);
      case CONVERSATIONS -> filling.create();
      case HISTORY ->
          filling.fill(
              "history",
              IntStream.range(0, scenario.sets().size())
                  .mapToObj(set -> new Scenario.Fill(set, scenario.sets().get(set).history()))
                  .toList());
      case CONVERGE -> settling.afterSetUp();
      case CONNECT -> new Connecting(context, threads).run();
      case SPREAD_LEADERS -> Parallel.forEach(reshaped(), this::awaitLeaders);
      case HEAL -> clockError = context.clock().error();
      case FIND_NODES ->
          Parallel.forEach(
              scenario.domains().otherNodes().keySet(), context.federation()::findNodes);
      case SAVE -> converged = settling.saved(Timeline.UNKNOWN, settleDeadlineMicros());
      case SETTLE -> converged = converged && settling.atEnd(settleDeadlineMicros());
      case CHECK -> check();
      default -> {}
    }
  }

  @Override
  public void begin(int phase) {
    if (phase == 0) {
      context.problems().beginMeasuring();
      ProgressLog.start(threads, context);
    }
    for (ClientThread thread : threads) {
      thread.loop.execute(
          () -> {
            for (ScenarioClient client : thread.clients) {
              if (client.group.start() == phase && phase > 0) {
                client.connect(timeline.beginMicros(phase), () -> {});
              }
              if (client.group.start() == phase && client.group.typing().types()) {
                client.startTyping();
              }
            }
          });
    }
  }

  @Override
  public void work(int index) throws InterruptedException {
    Scenario.Phase phase = scenario.phases().get(index);
    long beginMicros = timeline.beginMicros(index);
    if (phase.catchUp()
        && settling.catchUp(beginMicros, beginMicros + Math.round(phase.seconds() * 1e6))) {
      caughtUpSeconds.put(index, (context.clock().micros() - beginMicros) / 1e6);
    }
    if (phase.catchUp()) {
      caughtUpDomains.put(index, settling.caughtUpDomains());
    }
    if (phase.fill() != null) {
      filling.fill(phase.name(), List.of(phase.fill()));
    }
  }

  @Override
  public boolean isUnsettled() {
    return !converged;
  }

  @Override
  public void settled(boolean everywhere) {
    converged = everywhere;
  }

  private void createAccounts() throws IOException, InterruptedException {
    var guests = Guests.of(context.plan());
    List<String> inviters =
        context.plan().conversations().stream()
            .filter(one -> one.set().throughGroups())
            .map(one -> Naming.domain(one.host()))
            .distinct()
            .toList();
    Parallel.forEach(
        IntStream.range(0, scenario.domains().count())
            .filter(context.share()::tends)
            .boxed()
            .toList(),
        domain -> {
          context
              .federation()
              .createAccounts(domain, context.plan().accounts(domain), guests.get(domain));
          if (!inviters.isEmpty()) {
            context.federation().letAddEveryone(domain, inviters);
          }
        });
  }

  /** The domains that this worker splits, or adds nodes to. */
  private Set<Integer> reshaped() {
    Conditions conditions = context.run().manifest().overrides().conditions();
    return Sets.filter(
        Sets.union(
            Sets.union(conditions.shards().keySet(), conditions.homes().keySet()),
            conditions.nodes().keySet()),
        context.share()::tends);
  }

  private void reshape(int domain) throws IOException, InterruptedException {
    Sharding sharding =
        new Sharding(Naming.domain(domain), context.federation().nodes(domain).subList(0, 1));
    Conditions conditions = context.run().manifest().overrides().conditions();
    sharding.splitInto(conditions.shards().getOrDefault(domain, 0));
    sharding.divideHomes(conditions.homes().getOrDefault(domain, 1));
    for (int node = ShardMap.SEATS; node < scenario.firstNodesOf(domain); node++) {
      sharding.add(context.run().nodeConfig(domain, node));
    }
    if (scenario.firstNodesOf(domain) > ShardMap.SEATS) {
      var _ = sharding.awaitSettled();
    }
  }

  private void awaitLeaders(int domain) throws InterruptedException {
    List<Integer> leaders = sharding(domain).awaitSettled();
    WorkerMain.log("the shards of domain " + domain + " are led by nodes " + leaders);
  }

  private Sharding sharding(int domain) {
    return new Sharding(Naming.domain(domain), context.federation().nodes(domain));
  }

  private long settleDeadlineMicros() {
    return timeline.endMicros() + Math.round(scenario.settleSeconds() * 1e6);
  }

  private void check() throws IOException, InterruptedException {
    Parallel.forEach(threads, ClientThread::finish);
    context.federation().pagesCalls.log();
    var subject =
        new Audit.Subject(
            context.plan(),
            timeline,
            context.share(),
            System.currentTimeMillis() - context.clock().micros() / 1000,
            context.run().manifest().overrides().copiesRead(),
            converged,
            TraceFile.sampling(),
            Lists.transform(threads, l -> l.observations));
    var servers = new Inspection(context.federation(), converged);
    Path recordDir = job.recordDir();
    if (recordDir == null) {
      writeResult(Audit.run(subject, servers, null));
      return;
    }
    try (var file = new JsonLines(recordDir.resolve("histories-" + job.index() + ".jsonl"))) {
      writeResult(Audit.run(subject, servers, new HistoryRecorder(file)));
    }
    if (job.index() == 0) {
      recordPhases(recordDir.resolve("phases.jsonl"));
    }
  }

  private void recordPhases(Path path) throws IOException {
    try (var file = new JsonLines(path)) {
      for (int phase = 0; phase < timeline.phases(); phase++) {
        int index = phase;
        file.write(
            "phase",
            out ->
                out.writeStringProperty("name", scenario.phases().get(index).name())
                    .writeNumberProperty("time_us", timeline.beginMicros(index))
                    .writeNumberProperty("end_us", timeline.beginMicros(index + 1)));
      }
    }
  }

  private void writeResult(Audit audit) throws IOException {
    var phases = new ArrayList<Activity>();
    for (int phase = 0; phase < timeline.phases(); phase++) {
      phases.add(Activity.empty());
      for (ClientThread thread : threads) {
        phases.getLast().add(thread.phases.get(phase));
      }
    }
    var firstOpens = new Latencies();
    threads.forEach(thread -> firstOpens.add(thread.firstOpens));
    ResultFile.write(
        job.out(),
        RunFolder.workerPart(job.index()),
        new WorkerResult(
            context.run().id(),
            IntStream.rangeClosed(0, timeline.phases()).mapToObj(timeline::beginMicros).toList(),
            phases,
            caughtUpSeconds,
            caughtUpDomains,
            audit.deliveries().byGroups(),
            audit.deliveries().byPhase(),
            audit.deliveries().bySecond(),
            audit.deliveries().traced(),
            firstOpens,
            audit.findings().verdicts(),
            converged,
            context.problems().disconnects(),
            clockError,
            Stream.concat(
                    context.problems().problems().stream(), audit.stalls().problems().stream())
                .toList()));
  }
}
