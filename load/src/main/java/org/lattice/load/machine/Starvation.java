package org.lattice.load.machine;

import java.io.IOException;
import java.io.Writer;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.lattice.node.launch.ManagedProcess;

/** Stops and continues a process by turns, until either of them ends. */
final class Starvation {
  /** One shell sends all the signals, since starting one for each would outlast a turn. */
  private static final String SIGNALLER = "while read name && kill -$name $0; do :; done";

  private final Thread thread;
  private volatile boolean ended;

  private Starvation(ManagedProcess process, LongSupplier stoppedMillis, LongSupplier runningMillis)
      throws IOException {
    Process shell = new ProcessBuilder("sh", "-c", SIGNALLER, "" + process.pid()).start();
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("starvation")
            .start(() -> starve(shell, stoppedMillis, runningMillis));
  }

  /** The process runs for 50 ms in each 500. */
  static Starvation severe(ManagedProcess process) throws IOException {
    return new Starvation(process, () -> 450, () -> 50);
  }

  /** It runs for half of the time, in turns as short and uneven as a busy host gives its guests. */
  static Starvation byHalf(ManagedProcess process) throws IOException {
    LongSupplier turn = () -> ThreadLocalRandom.current().nextLong(4, 25);
    return new Starvation(process, turn, turn);
  }

  /** The process is left running. */
  void end() throws InterruptedException {
    ended = true;
    thread.join();
  }

  private void starve(Process shell, LongSupplier stoppedMillis, LongSupplier runningMillis) {
    try (Writer signals = shell.outputWriter()) {
      while (!ended) {
        signals.append("STOP\n").flush();
        Thread.sleep(stoppedMillis.getAsLong());
        signals.append("CONT\n").flush();
        Thread.sleep(runningMillis.getAsLong());
      }
    } catch (IOException | InterruptedException _) {
      // The process has ended, which its supervisor reports.
    }
    shell.onExit().join();
  }
}
