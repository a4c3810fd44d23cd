package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.util.URLUtils;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.UnaryOperator;

/**
 * A provider that checks nothing, so that every refusal is the node's. A code is the ID token that
 * it stands for, and works any number of times.
 */
final class FakeProvider implements AutoCloseable {
  volatile boolean down;

  /** JSON, a signed token, or a status to fail with. */
  volatile String userInfo = "401";

  private final HttpServer server;
  private volatile RSAKey key = newKey();

  FakeProvider(boolean hasUserInfo) throws IOException, JOSEException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    serve(
        "/.well-known/openid-configuration",
        _ ->
            """
            {"issuer":"@","authorization_endpoint":"@/enter","token_endpoint":"@/token",
             %s"jwks_uri":"@/keys","subject_types_supported":["public"]}"""
                .formatted(hasUserInfo ? "\"userinfo_endpoint\":\"@/info\"," : "")
                .replace("@", issuer()));
    serve("/keys", _ -> new JWKSet(key).toString());
    serve(
        "/token",
        body ->
            "{\"token_type\":\"Bearer\",\"access_token\":\"x\",\"id_token\":\"%s\"}"
                .formatted(requireNonNull(URLUtils.parseParameters(body).get("code")).getFirst()));
    server.createContext(
        "/info",
        exchange -> {
          try (exchange) {
            String info = userInfo;
            byte[] body = info.getBytes(UTF_8);
            exchange
                .getResponseHeaders()
                .set("Content-Type", info.startsWith("{") ? "application/json" : "application/jwt");
            exchange.sendResponseHeaders(
                info.matches("\\d+") ? Integer.parseInt(info) : 200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
  }

  static RSAKey newKey() throws JOSEException {
    return new RSAKeyGenerator(2048).keyIDFromThumbprint(true).generate();
  }

  String issuer() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  void replaceKey() throws JOSEException {
    key = newKey();
  }

  String sign(JWTClaimsSet.Builder claims) throws JOSEException {
    return sign(claims, key);
  }

  /** It names the published key, whichever signs. */
  String sign(JWTClaimsSet.Builder claims, RSAKey signer) throws JOSEException {
    var header = new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).build();
    SignedJWT token = new SignedJWT(header, claims.build());
    token.sign(new RSASSASigner(signer));
    return token.serialize();
  }

  private void serve(String path, UnaryOperator<String> answer) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            String asked = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            byte[] body = answer.apply(asked).getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(down ? 503 : 200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
