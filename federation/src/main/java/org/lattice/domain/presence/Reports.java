package org.lattice.domain.presence;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.lattice.domain.schedule.Batcher;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Cursors;

/** Takes the lists of a node's rooms to the leader, in batches. */
public final class Reports {
  private static final long GAP_NANOS = 100 * MILLI;
  private static final int MOST_PER_BATCH = 1024;

  private final Batcher batcher;
  private final Executor gate;
  private final Consumer<List<Cursors>> leader;
  private final SequencedSet<Room> waiting = new LinkedHashSet<>();

  /** Whether a batch waits at the gate. */
  private boolean gated;

  /** Each batch waits for the gate, and then leaves out the writers who have gone meanwhile. */
  public Reports(Loop loop, Executor gate, Consumer<List<Cursors>> leader) {
    this.gate = gate;
    this.batcher = new Batcher(loop, GAP_NANOS, this::flush);
    this.leader = leader;
  }

  void add(Room room) {
    waiting.add(room);
    batcher.request();
  }

  private void flush() {
    if (gated) {
      return;
    }
    List<Supplier<Cursors>> batch = new ArrayList<>();
    while (batch.size() < MOST_PER_BATCH && !waiting.isEmpty()) {
      waiting.removeFirst().report().ifPresent(batch::add);
    }
    if (batch.isEmpty()) {
      return;
    }
    gated = true;
    gate.execute(
        () -> {
          gated = false;
          if (!waiting.isEmpty()) {
            batcher.request();
          }
          leader.accept(batch.stream().map(Supplier::get).toList());
        });
  }
}
