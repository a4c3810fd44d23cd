package org.lattice.load.machine;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lattice.load.measure.Tick;

/** Reads from /proc where a machine's time goes. */
final class Gauge {
  // Places in a line of /proc/stat.
  private static final List<Integer> BUSY = List.of(1, 2, 3, 6, 7);
  private static final int DISK_WAIT = 5;
  private static final int STOLEN = 8;

  // In a line of /proc/diskstats.
  private static final int DISK_NAME = 2;
  private static final int DISK_BUSY = 12;

  private final Path proc;
  private final Set<String> cores;
  private final ThreadClocks threads;
  private Reading last;

  private record Reading(
      long micros, long busyMs, long diskWaitMs, long stolenMs, Map<String, Long> disksMs) {}

  Gauge(Path proc, List<Integer> cores, long micros, Map<Long, Tick.Owner> processes)
      throws IOException {
    this.proc = proc;
    this.cores = cores.stream().map(core -> "cpu" + core).collect(toSet());
    this.threads = new ThreadClocks(proc);
    this.last = read(micros);
    var _ = threads.advance(processes);
  }

  /** Since the last one. {@code processes} are by id. */
  Tick tick(long micros, Map<Long, Tick.Owner> processes) throws IOException {
    Reading from = last;
    last = read(micros);
    return new Tick(
        from.micros(),
        micros,
        last.busyMs() - from.busyMs(),
        Math.max(0, last.diskWaitMs() - from.diskWaitMs()),
        last.disksMs().entrySet().stream()
            .mapToLong(
                disk ->
                    disk.getValue() - from.disksMs().getOrDefault(disk.getKey(), disk.getValue()))
            .max()
            .orElse(0),
        last.stolenMs() - from.stolenMs(),
        threads.advance(processes));
  }

  private Reading read(long micros) throws IOException {
    List<List<String>> own =
        rows("stat").stream().filter(row -> cores.contains(row.getFirst())).toList();
    var disks = new HashMap<String, Long>();
    rows("diskstats")
        .forEach(row -> disks.put(row.get(DISK_NAME), Long.parseLong(row.get(DISK_BUSY))));
    return new Reading(
        micros,
        BUSY.stream().mapToLong(place -> sumMs(own, place)).sum(),
        sumMs(own, DISK_WAIT),
        sumMs(own, STOLEN),
        disks);
  }

  private List<List<String>> rows(String file) throws IOException {
    return Files.readAllLines(proc.resolve(file)).stream()
        .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
        .toList();
  }

  private static long sumMs(List<List<String>> rows, int place) {
    return ThreadClocks.JIFFY_MS
        * rows.stream().mapToLong(row -> Long.parseLong(row.get(place))).sum();
  }
}
