package org.lattice.load.machine;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The times when a JVM stopped all its threads, from its safepoint log. Any collector shows there.
 */
record Pauses(List<Pause> all) {
  private static final Pattern LINE = Pattern.compile("\\[(\\d+)ms\\].* Total: (\\d+) ns");

  record Pause(long wallMillis, double lengthMs) {}

  static List<String> jvmFlags(Path folder, String name) {
    Path file = folder.resolve(name + ".%p.pauses");
    return List.of("-Xlog:async", "-Xlog:safepoint:file=\"" + file + "\":timemillis:filecount=0");
  }

  /** Over all the process's lives. */
  static Pauses read(Path folder, String name) throws IOException {
    var all = new ArrayList<Pause>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, name + ".*.pauses")) {
      for (Path file : files) {
        Matcher line = LINE.matcher(Files.readString(file));
        while (line.find()) {
          all.add(new Pause(Long.parseLong(line.group(1)), Long.parseLong(line.group(2)) / 1e6));
        }
      }
    }
    return new Pauses(all);
  }

  DoubleSummaryStatistics between(long fromWallMillis, long toWallMillis) {
    return all.stream()
        .filter(pause -> fromWallMillis <= pause.wallMillis() && pause.wallMillis() < toWallMillis)
        .mapToDouble(Pause::lengthMs)
        .summaryStatistics();
  }
}
