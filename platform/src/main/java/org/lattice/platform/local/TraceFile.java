package org.lattice.platform.local;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.meter.Probe;
import org.lattice.platform.meter.Sampling;
import org.lattice.platform.meter.Trace;
import org.lattice.platform.meter.Trace.Mark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's marks. A thread of its own writes them, so a slow disk holds up no loop. Their times
 * are {@link System#nanoTime}, which on Linux is the same for all of a machine's processes.
 */
public final class TraceFile {
  private static final Logger LOG = LoggerFactory.getLogger(TraceFile.class);
  private static final String PREFIX = "lattice.trace.prefix";
  private static final String ONE_IN = "lattice.trace.oneIn";
  private static final String SUFFIX = ".marks";
  private static final int MARK_BYTES = 1 + 4 * Integer.BYTES + Long.BYTES;

  /** A process that is killed loses its last marks. */
  private static final long WRITE_EVERY_MILLIS = 200;

  private static final @Nullable TraceFile OWN = start();

  private final Sampling sampling = new Sampling(Integer.getInteger(ONE_IN, 0));
  private final Queue<Mark> unwritten = new ConcurrentLinkedQueue<>();
  private volatile boolean failed;

  private TraceFile() {}

  /** The flags that make a JVM trace. Each life of the process writes a file in the folder. */
  public static List<String> jvmFlags(Path folder, String name, Sampling sampling) {
    return List.of(
        "-D" + PREFIX + "=" + folder.resolve(name), "-D" + ONE_IN + "=" + sampling.oneIn());
  }

  /** What this process was told to trace. */
  public static Sampling sampling() {
    return OWN == null ? Sampling.NONE : OWN.sampling;
  }

  /** For one more loop of this process. */
  public static Trace newTrace() {
    return OWN == null ? Trace.off() : new Trace(OWN.sampling, System::nanoTime, OWN::add);
  }

  /** All that the process of that name has written so far. */
  public static void read(Path folder, String name, Consumer<Mark> reader) throws IOException {
    Probe[] probes = Probe.values();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, name + ".*" + SUFFIX)) {
      for (Path file : files) {
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
          for (long left = Files.size(file) / MARK_BYTES; left > 0; left--) {
            Probe probe = probes[in.readByte()];
            reader.accept(
                new Mark(
                    probe, in.readInt(), in.readInt(), in.readInt(), in.readInt(), in.readLong()));
          }
        }
      }
    }
  }

  private static @Nullable TraceFile start() {
    String prefix = System.getProperty(PREFIX);
    if (prefix == null) {
      return null;
    }
    Path path = Path.of(prefix + "." + ProcessHandle.current().pid() + SUFFIX);
    var file = new TraceFile();
    Thread.ofPlatform().daemon().name("trace").start(() -> file.keepWriting(path));
    return file;
  }

  private void add(Mark mark) {
    if (!failed) {
      unwritten.add(mark);
    }
  }

  @SuppressWarnings("EnumOrdinal") // The same build reads the file.
  private void keepWriting(Path path) {
    try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(path)))) {
      while (true) {
        Thread.sleep(WRITE_EVERY_MILLIS);
        for (Mark mark = unwritten.poll(); mark != null; mark = unwritten.poll()) {
          out.writeByte(mark.probe().ordinal());
          out.writeInt(mark.key());
          out.writeInt(mark.subject());
          out.writeInt(mark.loop());
          out.writeInt(mark.domain());
          out.writeLong(mark.nanos());
        }
        out.flush();
      }
    } catch (IOException | InterruptedException e) {
      failed = true;
      LOG.warn("Tracing has stopped: {}", e.toString());
    }
  }
}
