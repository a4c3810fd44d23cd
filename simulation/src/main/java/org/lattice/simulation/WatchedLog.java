package org.lattice.simulation;

import org.lattice.replication.ReplicatedLog;

/** A log that says when its state machine has opened, so that an observer misses no entry. */
record WatchedLog(ReplicatedLog log, Runnable opened) implements ReplicatedLog {
  @Override
  public void start(StateMachine machine) {
    log.start(
        new StateMachine() {
          @Override
          public void open(long index) {
            machine.open(index);
            opened.run();
          }

          @Override
          public void apply(long index, byte[] entry) {
            machine.apply(index, entry);
          }

          @Override
          public void changed(Status status) {
            machine.changed(status);
          }

          @Override
          public boolean isCostlyToReplace() {
            return machine.isCostlyToReplace();
          }

          @Override
          public long historyId() {
            return machine.historyId();
          }

          @Override
          public boolean hasDiverged() {
            return machine.hasDiverged();
          }

          @Override
          public void seemsCutOff() {
            machine.seemsCutOff();
          }

          @Override
          public void close() {
            machine.close();
          }
        });
  }

  @Override
  public boolean propose(byte[] entry) {
    return log.propose(entry);
  }

  @Override
  public void barrier(Runnable task) {
    log.barrier(task);
  }

  @Override
  public void settled(long index) {
    log.settled(index);
  }

  @Override
  public void stepDown() {
    log.stepDown();
  }

  @Override
  public Status status() {
    return log.status();
  }
}
