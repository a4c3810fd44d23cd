package org.lattice.client.net;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.hc.client5.http.async.methods.SimpleHttpRequest;
import org.apache.hc.client5.http.async.methods.SimpleHttpResponse;
import org.apache.hc.client5.http.async.methods.SimpleRequestBuilder;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.async.CloseableHttpAsyncClient;
import org.apache.hc.client5.http.impl.async.HttpAsyncClients;
import org.apache.hc.client5.http.impl.nio.PoolingAsyncClientConnectionManagerBuilder;
import org.apache.hc.client5.http.impl.routing.SystemDefaultRoutePlanner;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.reactor.IOReactorConfig;
import org.apache.hc.core5.util.Timeout;
import org.lattice.client.Credentials;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Trades a password for a token. It blocks, so it must not run on a client's loop. */
public final class SignIn {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Timeout ANSWER_TIMEOUT = Timeout.ofSeconds(30);

  private SignIn() {}

  /**
   * Signs in at one node of the account's domain, and tries each address of that node's name.
   *
   * @param http gives the TLS context, the proxy and the time allowed for each address. It does not
   *     send the request, since it would try only the first address.
   * @param name the part of the address before the {@code @}
   * @throws IOException with the server's own explanation, if it gave one
   */
  public static Credentials withPassword(HttpClient http, URI node, String name, String password)
      throws IOException, InterruptedException {
    JsonMapper json = JsonMapper.shared();
    byte[] form = json.writeValueAsBytes(Map.of("name", name, "password", password));
    SimpleHttpResponse response =
        send(
            http,
            SimpleRequestBuilder.post(node.resolve("/v1/sign-in"))
                .setBody(form, ContentType.APPLICATION_JSON)
                .build());
    String failure = "Could not sign in at " + node + " (HTTP " + response.getCode() + "): ";
    try {
      JsonNode body =
          json.readTree(Objects.requireNonNullElse(response.getBodyBytes(), new byte[0]));
      if (response.getCode() != 200) {
        throw new IOException(failure + body.path("message").asString("no reason given"));
      }
      return new Credentials(
          body.required("address").asString(), body.required("token").asString());
    } catch (JacksonException | IllegalArgumentException e) {
      // Without the cause, which may quote a token.
      throw new IOException(failure + "the answer is not a Lattice server's");
    }
  }

  private static SimpleHttpResponse send(HttpClient settings, SimpleHttpRequest request)
      throws IOException, InterruptedException {
    ConnectionConfig timeouts =
        ConnectionConfig.custom()
            .setConnectTimeout(Timeout.of(settings.connectTimeout().orElse(CONNECT_TIMEOUT)))
            .setSocketTimeout(ANSWER_TIMEOUT)
            .build();
    CloseableHttpAsyncClient client =
        HttpAsyncClients.custom()
            .setConnectionManager(
                PoolingAsyncClientConnectionManagerBuilder.create()
                    .setTlsStrategy(new DefaultClientTlsStrategy(settings.sslContext()))
                    .setDefaultConnectionConfig(timeouts)
                    .build())
            .setRoutePlanner(new SystemDefaultRoutePlanner(settings.proxy().orElse(null)))
            .setIOReactorConfig(IOReactorConfig.custom().setIoThreadCount(1).build())
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .build();
    try {
      client.start();
      return client.execute(request, null).get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } finally {
      client.close(CloseMode.IMMEDIATE);
    }
  }
}
