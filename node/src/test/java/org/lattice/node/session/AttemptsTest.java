package org.lattice.node.session;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.node.http.HttpException;

class AttemptsTest {
  private long nanos = -5;
  private final Attempts attempts = new Attempts(() -> nanos);

  private boolean tries(String account, String source) {
    try {
      attempts.charge(account, InetAddress.ofLiteral(source));
      return true;
    } catch (HttpException refused) {
      return false;
    }
  }

  @Test
  void aGuesserIsSlowedWithoutLockingTheOwnerOut() {
    assertThat(IntStream.range(0, 1000).filter(_ -> tries("alice", "192.0.2.1"))).hasSize(10);
    assertThat(tries("alice", "192.0.2.2")).isTrue();
    nanos += SECONDS.toNanos(60);
    assertThat(IntStream.range(0, 1000).filter(_ -> tries("alice", "192.0.2.1"))).hasSize(1);
  }

  @Test
  void manySourcesShareAnAccountsLimit() {
    assertThat(IntStream.range(0, 200).filter(i -> tries("alice", "192.0.2." + i))).hasSize(50);
    assertThat(tries("bob", "192.0.2.1")).isTrue();
  }

  @Test
  void manySourcesCannotLockTheOwnerOutOfAFamiliarPlace() {
    attempts.remember("alice", InetAddress.ofLiteral("198.51.100.1"));
    assertThat(IntStream.range(0, 200).filter(i -> tries("alice", "192.0.2." + i))).hasSize(50);
    assertThat(IntStream.range(0, 200).filter(_ -> tries("alice", "198.51.100.1"))).hasSize(10);
  }

  @Test
  void oneNetworkCannotTryEveryAccount() {
    assertThat(IntStream.range(0, 200).filter(i -> tries("u" + i, "2001:db8::" + i))).hasSize(60);
  }

  @Test
  void rightPasswordsAreNotCounted() {
    for (int i = 0; i < 500; i++) {
      assertThat(tries("alice", "192.0.2.1")).isTrue();
      attempts.refund("alice", InetAddress.ofLiteral("192.0.2.1"));
    }
  }

  @Test
  void thoseWhoKeepGuessingCannotLockTheOwnerOutOfANewPlace() {
    for (int second = 0; second < 3600; second++) {
      nanos += SECONDS.toNanos(1);
      IntStream.range(0, 100).forEach(i -> tries("alice", "192.0.2." + i % 20));
    }
    assertThat(tries("alice", "198.51.100.1")).isTrue();
  }
}
