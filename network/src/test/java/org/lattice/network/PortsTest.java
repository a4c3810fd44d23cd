package org.lattice.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortsTest {
  @Test
  void aRangeIsFreeForItsServersButNotForAnotherSearch() throws IOException {
    int first = Ports.freeRange(3);

    assertThat(Ports.reserve(first + 2, 1)).isFalse();
    try (var _ = new ServerSocket(first + 2, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      assertThat(Ports.areFree(first, 2)).isTrue();
      assertThat(Ports.areFree(first, 3)).isFalse();
    }
  }
}
