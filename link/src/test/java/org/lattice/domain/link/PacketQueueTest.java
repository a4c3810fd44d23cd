package org.lattice.domain.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.Loop;
import org.lattice.platform.Worker;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.proto.FederationProto.Traffic;

final class PacketQueueTest {
  private static final int PACKET_BYTES = 4096;

  private final Scheduler scheduler = new Scheduler(1);
  private final Loop loop = scheduler.newProcess("node");
  private long roomNanos = loop.nanos();
  private final PacketQueue queue =
      new PacketQueue(loop, new BackgroundWork(loop), List.of(), _ -> loop.nanos() >= roomNanos);
  private int handled;

  @Test
  void allThatPeersCanHaveBeenGrantedIsKept() {
    int each = (int) (Windows.LARGEST_BYTES / PACKET_BYTES);
    int peers = (int) (Windows.ALL_BYTES / Credit.KINDS / Windows.LARGEST_BYTES);
    for (int peer = 0; peer < peers; peer++) {
      arrive(queue.newSender(), Credit.KINDS * each);
    }
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(handled).isEqualTo(peers * Credit.KINDS * each);
  }

  @Test
  void anEndlessBacklogIsCutShortAndLeavesRoomForOtherPeers() {
    for (int peer = 0; peer < 10; peer++) {
      arrive(queue.newSender(), 100_000);
    }
    assertThat(queue.add(queue.newSender(), Traffic.LIVE, PACKET_BYTES, _ -> () -> {})).isTrue();
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(handled).isLessThan(25_000);
  }

  @Test
  void aKeystrokePassesThoseWhoAreCatchingUp() {
    assertThat(placeOfSmallPacket(Traffic.URGENT, 300)).isZero();
  }

  @Test
  void aSmallPacketPassesOtherPeersLargeOnes() {
    assertThat(placeOfSmallPacket(Traffic.LIVE, 40_000)).isZero();
  }

  @Test
  void aBusyPeerDoesNotBearAllOfAnOverload() {
    for (int peer = 0; peer < 200; peer++) {
      keepOneWaiting(queue.newSender());
    }
    arrive(queue.newSender(), 50);

    // Each quiet packet waits for 0.4 s, and equal turns would take fifty times that.
    assertThat(scheduler.runUntil(() -> handled == 50, Duration.ofSeconds(5))).isTrue();
  }

  private void keepOneWaiting(PacketQueue.Sender sender) {
    Runnable slowly =
        () -> {
          roomNanos = loop.nanos() + 2 * MILLI;
          keepOneWaiting(sender);
        };
    var _ = queue.add(sender, Traffic.LIVE, 300, _ -> slowly);
  }

  @Test
  void peersShareAllSpareCoresThoughEachHasAnIdleSender() {
    int[] jobs = new int[2];
    List<Worker> workers = new ArrayList<>();
    for (int core : List.of(0, 1)) {
      workers.add(
          (job, done, _) -> {
            jobs[core]++;
            job.run();
            loop.execute(done);
          });
    }
    PacketQueue helped = new PacketQueue(loop, new BackgroundWork(loop), workers, _ -> true);
    for (int peer = 0; peer < 4; peer++) {
      var _ = helped.add(helped.newSender(), Traffic.LIVE, 300, _ -> () -> handled++);
      var _ = helped.newSender();
    }
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(handled).isEqualTo(4);
    assertThat(jobs).containsExactly(1, 1);
  }

  private int placeOfSmallPacket(Traffic others, int otherBytes) {
    List<String> order = new ArrayList<>();
    for (int peer = 0; peer < 150; peer++) {
      var _ = queue.add(queue.newSender(), others, otherBytes, _ -> () -> order.add("other"));
    }
    var _ = queue.add(queue.newSender(), Traffic.LIVE, 300, _ -> () -> order.add("small"));
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(order).hasSize(151);
    return order.indexOf("small");
  }

  private void arrive(PacketQueue.Sender sender, int packets) {
    for (int i = 0; i < packets; i++) {
      var _ = queue.add(sender, Traffic.LIVE, PACKET_BYTES, _ -> () -> handled++);
    }
  }
}
