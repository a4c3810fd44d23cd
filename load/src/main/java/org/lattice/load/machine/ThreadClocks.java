package org.lattice.load.machine;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.lattice.load.measure.Tick.Kind;
import org.lattice.load.measure.Tick.Owner;
import org.lattice.load.measure.Tick.Time;

/** How long processes' threads have run, and have waited for a core, as Linux counts it. */
final class ThreadClocks {
  /** The unit of /proc, whatever the kernel's own tick. */
  static final int JIFFY_MS = 10;

  // Places in a thread's stat file, after its name.
  private static final int USER = 11;
  private static final int KERNEL = 12;

  private static final ImmutableMap<Kind, Pattern> NAMES =
      ImmutableMap.of(
          Kind.LOOPS, Pattern.compile("loop|shard|clients"),
          Kind.SOCKETS, Pattern.compile("sockets|relay|handshakes"),
          Kind.PACKETS, Pattern.compile("packets"),
          Kind.DISK, Pattern.compile("log-writer|storage|reader|rocksdb|compact"),
          Kind.GC, Pattern.compile("GC |G1 |Z[A-Z]|VM Thread"),
          Kind.JIT, Pattern.compile("C[12] Compiler"));

  private final Path proc;
  private Map<Path, Time> last = new HashMap<>();

  ThreadClocks(Path proc) {
    this.proc = proc;
  }

  /** What the threads of these processes, by id, have added since the last call. */
  Map<Owner, Map<Kind, Time>> advance(Map<Long, Owner> processes) {
    var added = new EnumMap<Owner, Map<Kind, Time>>(Owner.class);
    var now = new HashMap<Path, Time>();
    processes.forEach(
        (pid, owner) -> {
          Map<Kind, Time> kinds = added.computeIfAbsent(owner, _ -> new EnumMap<>(Kind.class));
          try (DirectoryStream<Path> tasks =
              Files.newDirectoryStream(proc.resolve(pid + "/task"))) {
            tasks.forEach(task -> read(task, now, kinds));
          } catch (IOException | DirectoryIteratorException _) {
            // The process has just ended.
          }
        });
    last = now;
    return added;
  }

  private void read(Path task, Map<Path, Time> now, Map<Kind, Time> kinds) {
    try {
      String stat = Files.readString(task.resolve("stat"), StandardCharsets.ISO_8859_1);
      int nameEnd = stat.lastIndexOf(')');
      List<String> fields =
          Splitter.on(' ').limit(KERNEL + 2).splitToList(stat.substring(nameEnd + 2));
      List<String> scheduled =
          Splitter.on(' ').splitToList(Files.readString(task.resolve("schedstat")));
      var total =
          new Time(
              JIFFY_MS * Long.parseLong(fields.get(USER)),
              JIFFY_MS * Long.parseLong(fields.get(KERNEL)),
              Long.parseLong(scheduled.get(1)) / 1_000_000);
      now.put(task, total);
      Time added = total.minus(last.getOrDefault(task, Time.NONE));
      if (!added.equals(Time.NONE)) {
        kinds.merge(kindOf(stat.substring(stat.indexOf('(') + 1, nameEnd)), added, Time::plus);
      }
    } catch (IOException _) {
      // The thread has just ended.
    }
  }

  private static Kind kindOf(String name) {
    return NAMES.entrySet().stream()
        .filter(kind -> kind.getValue().matcher(name).lookingAt())
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(Kind.OTHERS);
  }
}
