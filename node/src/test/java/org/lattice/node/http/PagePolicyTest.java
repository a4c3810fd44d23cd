package org.lattice.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PagePolicyTest {
  @ParameterizedTest
  @CsvSource({
    "https://n0.chat.uni.ac.uk:8443, https://*.uni.ac.uk:* wss://*.uni.ac.uk:*",
    "https://uni.org, https://*.uni.org:* https://uni.org:* wss://*.uni.org:* wss://uni.org:*",
    "https://n0.corp.internal, https://*.corp.internal:* wss://*.corp.internal:*",
    "http://127.0.0.1:8400, http://127.0.0.1:* ws://127.0.0.1:*",
    "https://127.0.0.2, https://*:* wss://*:*",
    "https://[::1]:8443, https://*:* wss://*:*"
  })
  void aPageMayConnectToWhateverCouldBeASiblingOfItsNodes(URI node, String sources) {
    assertThat(PagePolicy.of(List.of(node, node))).endsWith("connect-src 'self' " + sources);
  }

  @Test
  @ExpectedToFail(
      value = "U19: a policy cannot name a range of addresses",
      withExceptions = AssertionError.class)
  void aPageOfNodesThatGoByAddressCannotConnectAnywhere() {
    assertThat(PagePolicy.of(List.of(URI.create("https://127.0.0.2")))).doesNotContain("//*:*");
  }
}
