package org.lattice.node.push;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.interaso.webpush.VapidKeys;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.lattice.document.Mentions;
import org.lattice.domain.proto.AttentionProto.Push;
import org.lattice.domain.setup.Pushes;

/** The browser tests decrypt what is sent. */
@Timeout(120)
class PushClientTest {
  private final Pushes.Check due = () -> completedFuture(Optional.of(largest()));

  private final HttpServer service =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final String origin = "http://127.0.0.1:" + service.getAddress().getPort();
  private final PushClient client = new PushClient("a.test", new PushServices(List.of(origin)));
  private final Queue<Integer> statuses = new ConcurrentLinkedQueue<>();
  private final List<Integer> bodyBytes = new CopyOnWriteArrayList<>();

  private volatile String retryAfter = "0";

  PushClientTest() throws IOException {
    service.createContext(
        "/",
        exchange -> {
          bodyBytes.add(exchange.getRequestBody().readAllBytes().length);
          exchange.getResponseHeaders().add("Location", origin + "/elsewhere");
          exchange.getResponseHeaders().add("Retry-After", retryAfter);
          exchange.sendResponseHeaders(statuses.isEmpty() ? 201 : statuses.remove(), -1);
          exchange.close();
        });
    service.start();
  }

  @AfterEach
  void stop() {
    service.stop(0);
  }

  @Test
  void theLargestPushFitsAndIsRepeatedUntilItIsTaken() throws Exception {
    statuses.addAll(List.of(503, 429));
    client.send(largest(), due).get();
    assertThat(bodyBytes).hasSize(3).allMatch(bytes -> bytes <= 4096);
  }

  @Test
  void aPushIsNotRepeatedOnceItIsNoLongerDue() throws Exception {
    statuses.add(503);
    client
        .send(
            largest(),
            () -> completedFuture(Optional.of(largest()).filter(_ -> bodyBytes.isEmpty())))
        .get();
    assertThat(bodyBytes).hasSize(1);
  }

  @Test
  void aServiceMayAskForFiveMinutes() {
    statuses.add(429);
    retryAfter = "300";
    Future<?> sent = client.send(largest(), due);
    assertThatThrownBy(() -> sent.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
  }

  @Test
  void anEndpointThatIsGoneIsLeftAlone() throws Exception {
    statuses.add(410);
    client.send(largest(), due).get();
    client.send(largest(), due).get();
    assertThat(bodyBytes).hasSize(1);
  }

  @Test
  void aMentionByNameOvertakesOneOfEveryone() throws Exception {
    Push named = largest();
    Push.Builder toAll = named.toBuilder();
    toAll.getDueBuilder().setWhom(Mentions.EVERYONE);
    Push crowded = toAll.setTitle("").build();
    List<Future<?>> sent = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      sent.add(client.send(crowded, () -> completedFuture(Optional.of(crowded))));
    }
    sent.get(100).get();
    int before = bodyBytes.size();
    sent.add(client.send(named, () -> completedFuture(Optional.of(named))));
    for (Future<?> one : sent) {
      one.get();
    }
    assertThat(bodyBytes.indexOf(Collections.max(bodyBytes))).isLessThan(before + 500);
  }

  @Test
  void aRedirectIsNotFollowed() throws Exception {
    statuses.add(307);
    client.send(largest(), due).get();
    assertThat(bodyBytes).hasSize(1);
  }

  @Test
  void aServiceThatWasTakenOffTheListGetsNothing() throws Exception {
    new PushClient("a.test", new PushServices(List.of())).send(largest(), due).get();
    assertThat(bodyBytes).isEmpty();
  }

  @Test
  void theListTakesWholeOrigins() {
    PushServices list = new PushServices(List.of("https://*.push.test"));
    assertThat(list.allowing(URI.create("https://Web.push.test/a?b"))).isPresent();
    assertThat(
            List.of(
                "http://web.push.test/",
                "https://web.push.test:8443/",
                "https://web.push.test.other.test/",
                "https://web.push.test@other.test/",
                "https://other.test/web.push.test",
                "https://webxpush.test/",
                "web.push.test"))
        .allMatch(endpoint -> list.allowing(URI.create(endpoint)).isEmpty());
  }

  private Push largest() {
    String address = "a".repeat(64 + 1 + 253);
    Push.Builder push =
        Push.newBuilder()
            .setKey(PushRequests.newKey())
            .setAddress(address)
            .setBy(address)
            .setTitle("\1".repeat(8192))
            .setSnippet("\1".repeat(162));
    push.getDueBuilder().setConversation("c".repeat(253 + 1 + 128));
    push.getToBuilder()
        .setEndpoint(origin + "/device")
        .setPublicKey(ByteString.copyFrom(VapidKeys.generate().getApplicationServerKey()))
        .setAuth(ByteString.copyFrom(new byte[16]));
    return push.build();
  }
}
