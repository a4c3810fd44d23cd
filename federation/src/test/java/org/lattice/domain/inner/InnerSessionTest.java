package org.lattice.domain.inner;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.domain.proto.InnerProto.Batch;
import org.lattice.domain.proto.InnerProto.Event;
import org.lattice.platform.Siblings;
import org.lattice.platform.simulated.Scheduler;

class InnerSessionTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final List<Batch> sent = new ArrayList<>();
  private final InnerSession home = end();
  private final InnerSession shard = end();

  @Test
  void aRepeatIsIgnoredAndAGapEndsIt() {
    List.of(1, 2, 3).forEach(_ -> home.tick());

    assertThat(shard.takes(sent.get(0))).isTrue();
    assertThat(shard.takes(sent.get(0))).isFalse();
    assertThat(shard.isOver()).isFalse();
    assertThat(shard.takes(sent.get(2))).isFalse();
    assertThat(shard.takes(sent.get(1))).isFalse();
    assertThat(shard.isOver()).isTrue();
  }

  @Test
  void anEndIsBehindUntilItSaysThatItHasCaughtUp() {
    for (int i = 0; i < 9; i++) {
      home.add(Event.newBuilder().setBlame("x".repeat(1 << 20)));
    }
    scheduler.runFor(Duration.ofMillis(1));
    assertThat(home.isBehind()).isTrue();

    assertThat(List.copyOf(sent)).allMatch(shard::takes);
    shard.tick();
    assertThat(home.takes(sent.getLast())).isTrue();
    assertThat(home.isBehind()).isFalse();
  }

  private InnerSession end() {
    Siblings mesh =
        new Siblings() {
          @Override
          public void send(int node, byte[] message) {
            sent.add(InnerSession.parse(message).getBatch());
          }

          @Override
          public void listen(Receiver receiver) {}
        };
    return new InnerSession(scheduler.newProcess("end"), mesh, 0, 1, _ -> {});
  }
}
