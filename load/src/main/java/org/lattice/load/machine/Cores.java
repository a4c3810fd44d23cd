package org.lattice.load.machine;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.lattice.load.support.BenchException;

/** Shares out the cores that this process may use. */
final class Cores {
  private static final String ALLOWED = "Cpus_allowed_list:";

  private Cores() {}

  /** Gives each node cores of its own, and leaves the rest to the other processes together. */
  static void pin(List<Child> nodes, int coresEach, List<Child> others) throws IOException {
    List<Integer> cores = allowed();
    int taken = nodes.size() * coresEach;
    int needed = taken + (others.isEmpty() ? 0 : 1);
    if (needed > cores.size()) {
      throw new BenchException(
          "--node-cores %d needs %d cores, but this machine has %d"
              .formatted(coresEach, needed, cores.size()));
    }
    for (int i = 0; i < nodes.size(); i++) {
      nodes.get(i).process().pinTo(cores.subList(i * coresEach, (i + 1) * coresEach));
    }
    others.forEach(other -> other.process().pinTo(cores.subList(taken, cores.size())));
  }

  static List<Integer> allowed() throws IOException {
    var cores = new ArrayList<Integer>();
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith(ALLOWED)) {
        for (String range :
            Splitter.on(',').trimResults().split(line.substring(ALLOWED.length()))) {
          List<String> ends = Splitter.on('-').splitToList(range);
          IntStream.rangeClosed(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()))
              .forEach(cores::add);
        }
      }
    }
    return cores;
  }
}
