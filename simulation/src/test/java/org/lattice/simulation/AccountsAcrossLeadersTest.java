package org.lattice.simulation;

import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lattice.domain.shard.ShardMap;

/** The leader is lost at some moment of a change that a follower has sent it. */
final class AccountsAcrossLeadersTest {
  private final Federation federation = Federation.of(1, "a.test");
  private final SimulatedDomain domain = federation.domain("a.test");

  @ParameterizedTest
  @MethodSource("moments")
  void aTokenIsMadeOnceAndItsCallerIsAnswered(int micros) {
    federation.enrol("alice@a.test");
    federation.runFor(Duration.ofSeconds(2));
    var account = domain.call(root -> root.accounts().find("alice")).orElseThrow();
    int before = tokens();
    SimulatedNode leader = domain.leader();
    SimulatedNode follower = domain.nodes().get((leader.number() + 1) % SimulatedDomain.NODES);

    var token = follower.domain().accounts().tokens().issue(account, "bot");
    federation.runFor(ofNanos(1000L * micros));
    leader.kill();

    federation.await("it is answered", token::isDone);
    assertThat(token).isCompleted();
    assertThat(tokens()).isEqualTo(before + 1);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void anOperatorsCommandsAreDoneWithinASecond(int micros) {
    federation.runFor(Duration.ofSeconds(2));
    SimulatedNode leader = domain.leader();
    SimulatedNode follower = domain.nodes().get((leader.number() + 1) % SimulatedDomain.NODES);

    var noted = follower.domain().operator().noteBackup(1234);
    var split = follower.domain().operator().halve(ShardMap.ROOT);
    federation.runFor(ofNanos(1000L * micros));
    leader.kill();

    federation.await(
        "both are answered", Duration.ofSeconds(1), () -> noted.isDone() && split.isDone());
    assertThat(noted).isCompleted();
    assertThat(split).isCompletedWithValue(true);
  }

  static IntStream moments() {
    return IntStream.range(0, 40).map(i -> 150 * i);
  }

  private int tokens() {
    return domain.call(root -> root.accounts().tokens().list("alice")).size();
  }
}
