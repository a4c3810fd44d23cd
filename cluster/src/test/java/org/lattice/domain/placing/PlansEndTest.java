package org.lattice.domain.placing;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.lattice.domain.proto.ShardProto.CopyReport.Role;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.proto.ShardProto.Move;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.proto.ShardProto.Shards;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.shard.ShardMap.Shard;
import org.lattice.platform.Loop;
import org.lattice.platform.simulated.Scheduler;

/** The planners on seeded domains of any cores and zones, whose nodes do as they are told. */
class PlansEndTest {
  private static final int NOBODY = -1;

  @Test
  void leadersComeToRest() {
    forSeeds(3000, Model::settleLeaders);
  }

  @Test
  void noHomeIsHandedToANodeWithoutItsRelay() {
    forSeeds(
        300,
        model -> {
          model.withoutRelay = model.anyNode();
          model.settleLeaders();
        });
  }

  @Test
  void homesInUseStayWhileOtherLeadersComeToRest() {
    forSeeds(
        300,
        model -> {
          model.crowdHomesOnOneNode(0.5f);
          model.settleLeaders();
          assertThat(model.homesLeaders()).hasSize(1);
        });
  }

  @Test
  void homesInUseLeaveANodeThatIsFull() {
    forSeeds(
        300,
        model -> {
          model.crowdHomesOnOneNode(0.9f);
          model.settleLeaders();
          assertThat(model.homesLeaders()).hasSizeGreaterThan(1);
        });
  }

  @Test
  void noLeaderMovesInTheMinuteAfterALoss() {
    Model model = new Model(1);
    model.crowdHomesOnOneNode(0.9f);
    model.report();
    model.dead = 3;

    model.scheduler.runFor(ofSeconds(30));
    model.settleLeaders();
    assertThat(model.leaders.values()).containsOnly(0);

    model.scheduler.runFor(ofSeconds(31));
    model.settleLeaders();
    assertThat(model.leaders.values()).contains(1, 2);
  }

  @Test
  void noShardIsHandedToANodeThatIsRobbed() {
    Model model = new Model(1);
    model.crowdHomesOnOneNode(0.9f);
    model.robbed = 1;

    model.settleLeaders();

    assertThat(model.leaders.values()).containsOnly(0, 2);
  }

  @Test
  void aDrainEndsThoughAnotherNodeDiesOnTheWay() {
    forSeeds(
        40,
        model -> {
          int drained = model.drainOne();
          model.run(model.random.nextInt(10));
          model.dead = model.anyNode();
          model.run(400);
          assertThat(model.seated()).doesNotContain(drained, model.dead);
          assertThat(model.map.shards()).allMatch(shard -> shard.move() == null);
        });
  }

  @Test
  void aDrainEndsThoughOneNodeCanCopyNothing() {
    forSeeds(
        40,
        model -> {
          int drained = model.drainOne();
          model.unableToCopy = model.anyNode();
          model.run(400);
          assertThat(model.seated()).doesNotContain(drained);
        });
  }

  @Test
  void newNodesGetTheirShareOfEachKindOfSeat() {
    forSeeds(
        10,
        model -> {
          model.growToTwelveNodes(6, 9);
          model.run(400);
          assertThat(model.map.shards()).allMatch(shard -> shard.move() == null);
          List<Integer> ofHomes =
              model.map.homes().stream().flatMap(home -> home.nodes().stream()).toList();
          for (int node = 0; node < 12; node++) {
            int homes = Collections.frequency(ofHomes, node);
            assertThat(homes).isBetween(1, 2);
            assertThat(Collections.frequency(model.seated(), node) - homes).isBetween(2, 3);
          }
        });
  }

  private static void forSeeds(int count, Consumer<Model> story) {
    for (int seed = 0; seed < count; seed++) {
      try {
        story.accept(new Model(seed));
      } catch (AssertionError e) {
        throw new AssertionError("with seed " + seed, e);
      }
    }
  }

  private static final class Model {
    final Random random;
    final Scheduler scheduler = new Scheduler(1);
    final Loop loop = scheduler.newProcess("root");
    final Roll roll = new Roll(loop);
    final Map<Integer, Integer> leaders = new HashMap<>();

    /** No guest says that it is ready, so it makes no calls: the model seats them itself. */
    @SuppressWarnings("NullAway")
    final Moves moves = new Moves(loop, null, new Respite(loop), () -> {});

    ShardMap map;
    int dead = NOBODY;
    int unableToCopy = NOBODY;
    int withoutRelay = NOBODY;
    int robbed = NOBODY;
    float busy;

    Model(int seed) {
      random = new Random(seed);
      List<Integer> nodes =
          new ArrayList<>(IntStream.range(0, random.nextInt(5, 10)).boxed().toList());
      int zones = random.nextInt(1, 6);
      Shards.Builder row = Shards.newBuilder();
      for (int node : nodes) {
        row.addMembersBuilder()
            .setNode(node)
            .setCores(2 << random.nextInt(seed % 3 + 1))
            .setZone("zone" + random.nextInt(zones));
      }
      int shards = random.nextInt(2, 20);
      for (int shard = 0; shard < shards; shard++) {
        Collections.shuffle(nodes, random);
        long to = ShardKey.FIRST_HOSTED + shard;
        row.addPlacementsBuilder()
            .setHolding(new KeyRange(shard == 0 ? 0 : to - 1, to).heldBy(shard))
            .addAllNodes(nodes.subList(0, ShardMap.SEATS));
        leaders.put(shard, nodes.getFirst());
      }
      if (random.nextBoolean()) {
        row.getPlacementsBuilder(0).getHoldingBuilder().setTo(1);
        row.getPlacementsBuilder(1).getHoldingBuilder().setFrom(1);
      }
      map = new ShardMap(row.build());
    }

    /** Three homes on three equal nodes, and three hosted shards. All are led by node 0. */
    void crowdHomesOnOneNode(float busy) {
      this.busy = busy;
      Shards.Builder row = map.row().toBuilder().clearPlacements();
      row.getMembersBuilderList().forEach(member -> member.setCores(4));
      seatOnFirstNodes(row, 3, 3);
    }

    void growToTwelveNodes(int homes, int hosted) {
      Shards.Builder row = Shards.newBuilder();
      IntStream.range(0, 12).forEach(node -> row.addMembersBuilder().setNode(node).setCores(4));
      seatOnFirstNodes(row, homes, hosted);
    }

    private void seatOnFirstNodes(Shards.Builder row, int homes, int hosted) {
      List<Long> starts = new ArrayList<>(LongStream.range(0, homes).boxed().toList());
      LongStream.rangeClosed(0, hosted).forEach(i -> starts.add(ShardKey.FIRST_HOSTED + i));
      for (int shard = 0; shard < starts.size() - 1; shard++) {
        row.addPlacementsBuilder()
            .setHolding(new KeyRange(starts.get(shard), starts.get(shard + 1)).heldBy(shard))
            .addAllNodes(List.of(0, 1, 2));
        leaders.put(shard, 0);
      }
      map = new ShardMap(row.build());
    }

    List<Integer> homesLeaders() {
      return map.homes().stream().map(roll::leader).distinct().toList();
    }

    int anyNode() {
      return random.nextInt(map.members().size());
    }

    int drainOne() {
      Member member = map.members().get(anyNode());
      map = map.withMember(member.toBuilder().setDraining(true).build());
      return member.getNode();
    }

    List<Integer> seated() {
      return map.shards().stream().flatMap(shard -> shard.nodes().stream()).toList();
    }

    void settleLeaders() {
      for (int left = 5 * map.shards().size(); ; left--) {
        report();
        LeaderPlan.HandOver next = new LeaderPlan(new Nodes(map, roll)).next().orElse(null);
        if (next == null) {
          return;
        }
        assertThat(left).as("hand-overs left").isPositive();
        if (next.shard().keys().hasFollowed()) {
          assertThat(next.to()).isNotEqualTo(withoutRelay);
        }
        leaders.put(next.shard().number(), next.to());
      }
    }

    void run(int steps) {
      for (int i = 0; i < steps; i++) {
        scheduler.runFor(ofSeconds(4));
        report();
        map = moves.advance(new Nodes(map, roll));
        map.shards().forEach(this::maySeat);
        map = SeatPlan.next(new Nodes(map, roll), moves.failedNewcomers());
      }
    }

    private void maySeat(Shard shard) {
      Move move = shard.move();
      if (move != null
          && move.getStage() != Move.Stage.SEATED
          && move.getTo() != dead
          && move.getTo() != unableToCopy
          && roll.canSpare(shard, move.getFrom())
          && random.nextInt(3) == 0) {
        map = map.moving(shard, move.toBuilder().setStage(Move.Stage.SEATED));
      }
    }

    private void report() {
      for (Member member : map.members()) {
        int node = member.getNode();
        NodeReport.Builder report =
            NodeReport.newBuilder().setSelf(member).setUpMillis(60_000).setBusy(busy);
        report.setStalled(node == robbed ? 0.4f : 0.1f);
        for (Shard shard : map.shards()) {
          if (shard.nodes().contains(node)) {
            report
                .addCopiesBuilder()
                .setShard(shard.number())
                .setRole(Role.SEAT)
                .setReady(true)
                .setBusy(busy)
                .setEditsPerSecond((int) (busy * 10_000))
                .setRelays(node == withoutRelay ? 0 : 1)
                .setLeading(leaders.getOrDefault(shard.number(), NOBODY) == node);
          }
        }
        if (node != dead) {
          roll.heard(node, report.build());
        }
      }
    }
  }
}
