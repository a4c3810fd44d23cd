package org.lattice.network;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;

class PorchTest {
  private static final int PLACES = Porch.places();

  private final Scheduler scheduler = new Scheduler(1);
  private final Porch porch = new Porch(scheduler.newProcess("port"));
  private final Channel port = new EmbeddedChannel();
  private final List<Channel> accepted = new ArrayList<>();
  private final List<Porch.Place> places = new ArrayList<>();

  @Test
  void aCrowdOfPeersTakesTurnsAndNoneIsTurnedAway() throws Exception {
    int crowd = PLACES + 1000;
    for (int peer = 0; peer < crowd; peer++) {
      acceptUpTo(crowd);
      scheduler.runFor(ofMillis(peer == 0 ? 2000 : 10));
      places.get(peer).admit();
    }
    assertThat(accepted).hasSize(crowd).allMatch(Channel::isOpen);
  }

  @Test
  void strangersKeepNewcomersWaitingOnlyOnce() throws Exception {
    acceptUpTo(PLACES);
    scheduler.runFor(ofSeconds(6));
    for (int second = 0; second < 100; second++) {
      int all = accepted.size() + 10;
      acceptUpTo(all);
      assertThat(accepted).hasSize(all).filteredOn(Channel::isOpen).hasSize(PLACES);
      scheduler.runFor(ofSeconds(1));
    }
  }

  @Test
  void aCrowdTakesTurnsAgainOnceStrangersHaveLongGone() throws Exception {
    acceptUpTo(PLACES);
    scheduler.runFor(ofSeconds(6));
    accepted.forEach(channel -> channel.close().syncUninterruptibly());
    scheduler.runFor(ofSeconds(90));

    acceptUpTo(3 * PLACES);
    assertThat(accepted).hasSize(2 * PLACES);
  }

  private void acceptUpTo(int count) throws Exception {
    while (accepted.size() < count && port.config().isAutoRead()) {
      var channel =
          new EmbeddedChannel(port, DefaultChannelId.newInstance(), false, false) {
            @Override
            protected SocketAddress remoteAddress0() {
              return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
            }
          };
      accepted.add(channel);
      places.add(porch.enter(channel));
      channel.register();
    }
  }
}
