package org.lattice.load.machine;

import java.time.Duration;
import java.util.List;
import org.lattice.load.support.BenchException;
import org.lattice.node.admin.AdminClient;

/** A process on this machine that runs stand-ins, and the admin API of each. */
record StandIns(Child child, List<AdminClient> admins) {
  private static final long POLL_MILLIS = 50;
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

  void awaitReady() throws InterruptedException {
    long start = System.nanoTime();
    for (AdminClient admin : admins) {
      while (!admin.ready()) {
        if (System.nanoTime() - start > READY_TIMEOUT.toNanos()) {
          throw new BenchException(child.name() + " did not become ready");
        }
        Thread.sleep(POLL_MILLIS);
      }
    }
  }
}
