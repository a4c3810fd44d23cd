package org.lattice.client.net;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Map;
import org.lattice.client.Credentials;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Trades a password for a token. It blocks, so it must not run on a client's loop. */
public final class SignIn {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private SignIn() {}

  /**
   * Signs in at one node of the account's domain.
   *
   * @param name the part of the address before the {@code @}
   * @throws IOException with the server's own explanation, if it gave one
   */
  public static Credentials withPassword(HttpClient http, URI node, String name, String password)
      throws IOException, InterruptedException {
    JsonMapper json = JsonMapper.shared();
    HttpRequest request =
        HttpRequest.newBuilder(node.resolve("/v1/sign-in"))
            .timeout(TIMEOUT)
            .header("Content-Type", "application/json")
            .POST(
                BodyPublishers.ofByteArray(
                    json.writeValueAsBytes(Map.of("name", name, "password", password))))
            .build();
    HttpResponse<byte[]> response = http.send(request, BodyHandlers.ofByteArray());
    String failure = "Could not sign in at " + node + " (HTTP " + response.statusCode() + "): ";
    try {
      JsonNode body = json.readTree(response.body());
      if (response.statusCode() != 200) {
        throw new IOException(failure + body.path("message").asString("no reason given"));
      }
      return new Credentials(
          body.required("address").asString(), body.required("token").asString());
    } catch (JacksonException | IllegalArgumentException e) {
      // Without the cause, which may quote a token.
      throw new IOException(failure + "the answer is not a Lattice server's");
    }
  }
}
