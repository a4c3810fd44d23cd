package org.lattice.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.relay.TestRelay.until;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Logger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.network.Addresses;
import org.lattice.network.Ports;
import org.lattice.trust.folder.Issuer;
import org.lattice.trust.folder.KeysFolder;
import org.lattice.trust.folder.TlsKeys;
import org.lattice.trust.pki.Subject;

class MonitorTest {
  @TempDir Path dir;
  @AutoClose private final HttpClient http = HttpClient.newHttpClient();
  private final String address = Addresses.format(Ports.free(1).getFirst());

  MonitorTest() throws Exception {}

  private HttpResponse<String> get(String path) throws Exception {
    var request = HttpRequest.newBuilder(URI.create("http://" + address + path)).build();
    return http.send(request, BodyHandlers.ofString());
  }

  @Test
  void countsNodesAndFrames() throws Exception {
    try (var relay = new TestRelay(dir, "monitor = '" + address + "'")) {
      TestRelay.Node c = relay.leader("c.test");
      relay.leader("a.test").send("c.test", "hello");
      c.next();

      until(() -> get("/health").body().equals("working\n"));
      assertThat(get("/metrics").body())
          .doesNotContain(".test")
          .contains(
              "\nlattice_relay_working 1\n",
              "\nlattice_relay_nodes{shard=\"0\"} 1\n",
              "\nlattice_relay_accepted_bytes_total{shard=\"0\"} 5\n",
              "\nlattice_relay_delivered_frames_total{shard=\"1\"} 1\n");
    }
  }

  @Test
  void answersHeadWithALengthAndNoWarning() throws Exception {
    Logger jdk = Logger.getLogger("com.sun.net.httpserver");
    List<String> logged = new CopyOnWriteArrayList<>();
    jdk.setFilter(line -> logged.add(line.getMessage()));
    try (var _ = new TestRelay(dir, "monitor = '" + address + "'")) {
      var head = HttpRequest.newBuilder(URI.create("http://" + address + "/health")).HEAD();
      HttpResponse<String> answer = http.send(head.build(), BodyHandlers.ofString());
      assertThat(answer.statusCode()).isEqualTo(200);
      assertThat(answer.headers().firstValue("Content-Length")).isPresent();
      assertThat(logged).isEmpty();
    } finally {
      jdk.setFilter(null);
    }
  }

  @Test
  void namesAShardThatItCannotReach() throws Exception {
    try (var _ = new TestRelay(dir, "run = [0]\nmonitor = '" + address + "'")) {
      assertThat(get("/health").body()).contains("shard 0 cannot reach shard 1");
      assertThat(get("/metrics").body()).contains("\nlattice_problems 1\n");
    }
  }

  @Test
  void warnsOfItsCertificatesEndAndFailsAfterIt() throws Exception {
    KeysFolder folder = new KeysFolder(dir.resolve("keys"));
    Issuer issuer = Issuer.createRoot(folder, "relay.test", InstantSource.system());
    issuer.issueTls(Subject.Role.RELAY, "relay", List.of(), Duration.ofDays(3));
    long expiry = TlsKeys.open(folder.path(), "relay").expiresMillis() / 1000;

    try (var _ = new TestRelay(dir, "keys = 'keys'\nmonitor = '" + address + "'")) {
      assertThat(get("/health").statusCode()).isEqualTo(200);
      assertThat(get("/health").body()).contains("the relay's certificate", "expires at");
      assertThat(get("/metrics").body())
          .contains("_expiry_timestamp_seconds{certificate=\"relay\"} " + expiry + "\n");

      issuer.issueTls(Subject.Role.RELAY, "relay", List.of(), Duration.ofSeconds(1));
      until(() -> get("/health").statusCode() == 503);

      Files.writeString(folder.blockedFile(), "");
      until(() -> get("/health").body().contains("blocked.txt is empty"));
    }
  }

  @Test
  void aRelayWhoseCertificateIsRevokedIsFailing() throws Exception {
    KeysFolder folder = new KeysFolder(dir.resolve("keys"));
    Issuer issuer = Issuer.createRoot(folder, "relay.test", InstantSource.system());
    var own = issuer.issueTls(Subject.Role.RELAY, "relay", List.of(), Issuer.DEFAULT_LIFETIME);

    try (var _ = new TestRelay(dir, "keys = 'keys'\nmonitor = '" + address + "'")) {
      issuer.revoke(List.of(own), Instant.now());
      until(() -> get("/health").statusCode() == 503);
      assertThat(get("/health").body()).contains("is revoked");
    }
  }
}
