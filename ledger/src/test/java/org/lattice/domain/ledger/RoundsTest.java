package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lattice.domain.budget.Commons;
import org.lattice.platform.Loop;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.replication.ReplicatedLog;

class RoundsTest {
  private static final long MOST_BYTES = 1 << 20;

  @Test
  void leadersWhoseLogsAreStuckShareOneRoomForCommands() {
    Loop loop = new Scheduler(1).newProcess("node");
    Commons commons = new Commons();
    ReplicatedLog stuck = Reflection.newProxy(ReplicatedLog.class, (_, _, _) -> false);
    List<Rounds> shards =
        Stream.generate(() -> commons.join("rounds", MOST_BYTES, loop))
            .limit(8)
            .map(room -> new Rounds(loop, stuck, 1, Stored.FORMAT, room))
            .toList();
    ByteString command = ByteString.copyFrom(new byte[1000]);

    long taken = 0;
    for (Rounds rounds : shards) {
      assertThat(rounds.overloaded()).isFalse();
      for (; !rounds.overloaded(); taken += command.size()) {
        rounds.addEncoded(command, true);
      }
    }

    assertThat(taken).isBetween(MOST_BYTES / 2, MOST_BYTES + 8L * command.size());
  }
}
