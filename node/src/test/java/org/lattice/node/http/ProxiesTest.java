package org.lattice.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProxiesTest {
  private final Proxies proxies = new Proxies(List.of("10.0.0.0/8", "192.0.2.9", "fd00::/8"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          127.0.0.1   | 198.51.100.1                        | 198.51.100.1
          ::1         | 2001:db8::1                         | 2001:db8::1
          fd12::1     | [2001:db8::1]:4711                  | 2001:db8::1
          192.0.2.9   | 198.51.100.1:4711                   | 198.51.100.1
          127.0.0.1   | 203.0.113.7, 198.51.100.1, 10.1.2.3 | 198.51.100.1
          127.0.0.1   | ::ffff:198.51.100.1                 | 198.51.100.1
          127.0.0.1   | 198.51.100.1, unknown               | 127.0.0.1
          127.0.0.1   | ''                                  | 127.0.0.1
          192.0.2.10  | 198.51.100.1                        | 192.0.2.10
          2001:db8::2 | 198.51.100.1                        | 2001:db8::2
          """)
  void theClientIsTheLastAddressThatIsNotAProxys(String socket, String header, String client) {
    assertThat(proxies.client(InetAddress.ofLiteral(socket), List.of(header)))
        .isEqualTo(InetAddress.ofLiteral(client));
  }

  @Test
  void aProxysOwnHeaderLineOutranksTheClients() {
    assertThat(
            proxies.client(InetAddress.getLoopbackAddress(), List.of("203.0.113.7", "192.0.2.1")))
        .isEqualTo(InetAddress.ofLiteral("192.0.2.1"));
  }
}
