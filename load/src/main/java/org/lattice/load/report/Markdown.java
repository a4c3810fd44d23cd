package org.lattice.load.report;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.load.measure.Tick.Kind;
import org.lattice.load.measure.Tick.Owner;
import org.lattice.load.report.Breakdown.Part;
import org.lattice.load.report.Breakdown.Spread;
import org.lattice.load.report.MachineTime.Threads;

/** Where a run's time went, as tables for the journal. */
public final class Markdown {
  private static final int LARGEST_PARTS = 3;
  private static final int MOST_LAGGARDS = 4;
  private static final double LEAST_CLEAN_SHARE = 0.25;

  private final StringBuilder text = new StringBuilder();

  private Markdown() {}

  public static String of(Report report) {
    var page = new Markdown();
    page.introduction(report);
    page.summary(report);
    report.phases().forEach(page::phase);
    return page.text.toString();
  }

  private void introduction(Report report) {
    paragraph("## Where the time went");
    paragraph(
        "Times are milliseconds, as p50 / p99, and machines' figures are cores. A sample that mostly waited for real nodes is never left out. *Traced* samples were followed through every process, and their"
            + " parts add up to the whole. The *limit* is the relay's delay and mean jitter on each"
            + " one's way, and %.1f ms for each commit, as the quickest 1%% took. Every clock was"
            + " within %.2f ms of the run's.",
        report.warmup().time().quickestCommitMs(), report.clock().uncertaintyMs());
  }

  /** One line a phase, which is often all that a journal entry needs. */
  private void summary(Report report) {
    header(
        "Phase",
        "Limit",
        "delivered",
        "delivered locally",
        "saved",
        "Caught up: half, 90%, all",
        "CPU a keystroke",
        "Nodes' cores: computing + kernel (waiting)",
        "Their machines: disk wait, other work, stolen",
        "Schedule lag",
        "The slowest 1% waited most");
    for (Report.Phase phase : report.phases()) {
      Explanation time = phase.time();
      Breakdown main = time.waits().values().stream().findFirst().orElse(null);
      Finish finish = time.finish();
      List<MachineTime> nodes =
          time.machines().stream().filter(one -> one.threads().containsKey(Owner.NODES)).toList();
      row(
          phase.name(),
          main == null ? "" : spread(main.limit()),
          times(phase.delivered()),
          times(phase.deliveredLocally()),
          times(phase.saved()),
          finish == null
              ? ""
              : String.join(
                  ", ",
                  seconds(finish.halfS()),
                  seconds(finish.nineTenthsS()),
                  seconds(finish.allS())),
          format("%.2f", cpuMs(phase)),
          threads(
              nodes.stream()
                  .flatMap(
                      one -> one.threads().getOrDefault(Owner.NODES, Map.of()).values().stream())),
          Stream.<ToDoubleFunction<MachineTime>>of(
                  MachineTime::diskWait, MachineTime::otherWork, MachineTime::stolen)
              .map(figure -> cores(nodes.stream().mapToDouble(figure).sum()))
              .collect(joining(", ")),
          times(phase.scheduleLag()),
          main == null ? "" : largest(main, 2));
    }
  }

  private void phase(Report.Phase phase) {
    Explanation time = phase.time();
    paragraph(
        "### %s: %.1f s, %,d keystrokes, %.2f ms of the nodes' CPU for each",
        phase.name(), phase.seconds(), phase.actions(), cpuMs(phase));
    if (time.finish() != null) {
      finish(time.finish());
    }
    if (!time.waits().isEmpty()) {
      overview(phase);
      parts(time.waits());
      groups(phase);
    }
    machines(time.machines());
    threads(time.machines());
    lag(phase);
  }

  private void finish(Finish finish) {
    paragraph(
        "Of %d domains, half had caught up after %s, 90%% after %s, and the last after %s. The"
            + " median one had %,d conversations to catch up on. Machines' figures end at the 90%%.",
        finish.domains(),
        seconds(finish.halfS()),
        seconds(finish.nineTenthsS()),
        seconds(finish.allS()),
        finish.medianCopies());
    header("The last", "After", "Conversations", "What it is");
    for (Finish.Straggler last : finish.last()) {
      row("domain " + last.domain(), seconds(last.seconds()), last.copies(), last.circumstances());
    }
  }

  private void overview(Report.Phase phase) {
    header(
        "p50 / p99", "Limit", "All samples", "Traced", "Met no lagging rig", "Time in real nodes");
    phase
        .time()
        .waits()
        .forEach(
            (name, waits) ->
                row(
                    words(name),
                    spread(waits.limit()),
                    times(
                        switch (name) {
                          case "delivered" -> phase.delivered();
                          case "saved" -> phase.saved();
                          default -> phase.deliveredLocally();
                        }),
                    counted(waits.traced()),
                    clean(waits),
                    spread(waits.inRealNodes())));
  }

  private void parts(Map<String, Breakdown> waits) {
    var titles = new ArrayList<>(List.of("Typical / slowest 1%"));
    waits.keySet().forEach(name -> titles.add(words(name)));
    header(titles.toArray());
    for (Wait kind : Wait.values()) {
      if (waits.values().stream()
          .anyMatch(
              one -> find(one.typical(), kind) != null || find(one.slowest(), kind) != null)) {
        row(
            Stream.concat(
                    Stream.of(kind.words), waits.values().stream().map(one -> cell(one, kind)))
                .toArray());
      }
    }
    row(
        Stream.concat(
                Stream.of("**in all**"),
                waits.values().stream()
                    .map(one -> ms(sum(one.typical())) + " / " + ms(sum(one.slowest()))))
            .toArray());
  }

  /** It names the place of a part that is a tenth of the slowest samples' time. */
  private static String cell(Breakdown waits, Wait kind) {
    Part typical = find(waits.typical(), kind);
    Part slowest = find(waits.slowest(), kind);
    if (typical == null && slowest == null) {
      return "";
    }
    String start = ms(typical == null ? 0 : typical.ms()) + " / ";
    if (slowest == null || slowest.ms() < sum(waits.slowest()) / 10) {
      return start + ms(slowest == null ? 0 : slowest.ms());
    }
    return start + "**" + ms(slowest.ms()) + "**" + place(slowest);
  }

  private void groups(Report.Phase phase) {
    header("Group", "All samples", "Traced", "Met no lagging rig", "Why the slowest 1% were slow");
    for (Explanation.Group group : phase.time().groups()) {
      row(
          words(group.samples())
              + ": "
              + group.typists()
              + (group.samples().equals("saved") ? "" : " > " + group.viewers()),
          phase.groups().stream()
              .filter(_ -> group.samples().equals("delivered"))
              .filter(
                  all ->
                      all.typists().equals(group.typists())
                          && all.viewers().equals(group.viewers()))
              .map(all -> times(all.delivered()))
              .collect(joining()),
          counted(group.waits().traced()),
          clean(group.waits()),
          largest(group.waits(), LARGEST_PARTS));
    }
  }

  private void machines(List<MachineTime> machines) {
    header(
        "Machine",
        "Runs",
        "Cores",
        "Computing",
        "Kernel, mostly sending",
        "Waiting for a disk",
        "Other work",
        "Stolen",
        "Idle",
        "Runnable, waiting for a core",
        "Disk busy");
    for (MachineTime machine : machines) {
      row(
          machine.machine(),
          machine.threads().keySet().stream()
              .filter(owner -> owner != Owner.SUPERVISOR)
              .map(owner -> words(owner.name()))
              .collect(joining(", ")),
          machine.cores(),
          cores(machine.own().computing()),
          cores(machine.own().kernel()),
          cores(machine.diskWait()),
          cores(machine.otherWork()),
          cores(machine.stolen()),
          cores(machine.idle()),
          cores(machine.own().waiting()),
          percent(machine.diskBusy()));
    }
  }

  private void threads(List<MachineTime> machines) {
    header(
        Stream.concat(
                Stream.of("Cores: computing + kernel (waiting)", "all"),
                Stream.of(Kind.values()).map(kind -> words(kind.name())))
            .toArray());
    for (Owner owner : Owner.values()) {
      List<Map<Kind, Threads>> own =
          machines.stream()
              .flatMap(machine -> Stream.ofNullable(machine.threads().get(owner)))
              .toList();
      if (!own.isEmpty()) {
        var cells =
            new ArrayList<>(
                List.of(
                    words(owner.name()),
                    threads(own.stream().flatMap(kinds -> kinds.values().stream()))));
        for (Kind kind : Kind.values()) {
          cells.add(threads(own.stream().flatMap(kinds -> Stream.ofNullable(kinds.get(kind)))));
        }
        row(cells.toArray());
      }
    }
  }

  private static String threads(Stream<Threads> all) {
    Threads sum = Threads.sum(all);
    return sum.running() + sum.waiting() == 0
        ? ""
        : cores(sum.computing()) + " + " + cores(sum.kernel()) + " (" + cores(sum.waiting()) + ")";
  }

  private void lag(Report.Phase phase) {
    List<Explanation.Lag> all = phase.time().lag();
    List<Explanation.Lag> rig = all.stream().filter(one -> !one.real()).toList();
    paragraph(
        "The typists' schedule lag was %s. Of the rig's %d processes, %d lagged at some time. The"
            + " least punctual of them, and of the real nodes:",
        times(phase.scheduleLag()),
        rig.size(),
        rig.stream().filter(one -> one.laggingShare() > 0).count());
    header(
        "Process",
        "Machine",
        "Timers late by, p50 / p99",
        "At most",
        "Seconds in which the rig lagged");
    for (List<Explanation.Lag> kind :
        List.of(rig, all.stream().filter(Explanation.Lag::real).toList())) {
      kind.stream()
          .sorted(
              comparingDouble(Explanation.Lag::laggingShare)
                  .thenComparingDouble(one -> requireNonNullElse(one.timers().p99Ms(), 0.0))
                  .reversed())
          .limit(MOST_LAGGARDS)
          .forEach(
              one ->
                  row(
                      one.process(),
                      one.machine(),
                      times(one.timers()),
                      ms(one.timers().maxMs()),
                      one.real() ? "" : percent(one.laggingShare())));
    }
  }

  private static double cpuMs(Report.Phase phase) {
    return 1000 * phase.serverCpuS() / Math.max(1, phase.actions());
  }

  private static String largest(Breakdown waits, int parts) {
    return waits.slowest().stream()
        .sorted(comparingDouble(Part::ms).reversed())
        .limit(parts)
        .map(part -> ms(part.ms()) + " " + part.kind().words + place(part))
        .collect(joining("; "));
  }

  private static @Nullable Part find(List<Part> parts, Wait kind) {
    return parts.stream().filter(part -> part.kind() == kind).findFirst().orElse(null);
  }

  private static double sum(List<Part> parts) {
    return parts.stream().mapToDouble(Part::ms).sum();
  }

  private static String place(Part part) {
    return part.kind().isRelay() ? "" : " (" + percent(part.share()) + " at " + part.where() + ")";
  }

  private static String times(Times times) {
    return times.samples() == 0 ? "" : ms(times.p50Ms()) + " / " + ms(times.p99Ms());
  }

  private static String spread(Spread spread) {
    return ms(spread.p50Ms()) + " / " + ms(spread.p99Ms());
  }

  /** What little is left of a lagging rig's samples is no fair sample of anything. */
  private static String clean(Breakdown waits) {
    Spread clean = waits.clean();
    int left = clean == null ? 0 : clean.samples();
    return clean == null || left < LEAST_CLEAN_SHARE * waits.traced().samples()
        ? format("too few (%,d)", left)
        : counted(clean);
  }

  /** It takes a hundred samples to have a slowest 1%. */
  private static String counted(Spread spread) {
    return spread.samples() < 100
        ? format("%s / ? (%d)", ms(spread.p50Ms()), spread.samples())
        : format("%s (%,d)", spread(spread), spread.samples());
  }

  private static String ms(@Nullable Double ms) {
    return ms == null ? "never" : ms < 100 ? format("%.1f", ms) : format("%,.0f", ms);
  }

  private static String ms(double ms) {
    return ms(Double.valueOf(ms));
  }

  private static String seconds(@Nullable Double seconds) {
    return seconds == null ? "the deadline" : format("%.1f s", seconds);
  }

  private static String cores(double cores) {
    return format("%.2f", cores);
  }

  private static String percent(double share) {
    return format("%.0f%%", 100 * share);
  }

  private static String words(String name) {
    return name.toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private void header(Object... titles) {
    text.append('\n');
    row(titles);
    text.append('|').append("---|".repeat(titles.length)).append('\n');
  }

  private void row(Object... cells) {
    text.append(Stream.of(cells).map(String::valueOf).collect(joining(" | ", "| ", " |\n")));
  }

  @FormatMethod
  private void paragraph(String format, Object... values) {
    text.append('\n').append(format(format, values)).append('\n');
  }

  @FormatMethod
  private static String format(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}
