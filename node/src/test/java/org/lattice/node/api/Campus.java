package org.lattice.node.api;

import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.lattice.node.BackupFile;
import org.lattice.node.api.Program.Answer;
import org.lattice.node.launch.Deployment;
import org.lattice.node.launch.JvmOptions;
import org.lattice.node.launch.Layout;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalNode;

/** A domain of three real nodes that relies on a {@link FakeProvider}. It has no relay. */
final class Campus implements AutoCloseable {
  /** Both the client's and SCIM's. */
  static final String SECRET = "a-secret-that-is-not-the-admins";

  final FakeProvider provider;
  final LocalDomain domain;

  /** A browser on its way to the provider. */
  final class Visit {
    final String flow;
    final AuthenticationRequest request;

    Visit() throws Exception {
      Answer started = stranger(0).call("POST sign-on/start", "{'origin':'" + origin() + "'}").ok();
      flow = started.at("/flow");
      request = AuthenticationRequest.parse(URI.create(started.at("/url")));
    }

    JWTClaimsSet.Builder claims(String subject, String email) {
      long now = Instant.now().getEpochSecond();
      return new JWTClaimsSet.Builder()
          .issuer(provider.issuer())
          .audience("lattice")
          .subject(subject)
          .claim("email", email)
          .claim("nonce", request.getNonce().getValue())
          .claim("iat", now)
          .claim("exp", now + 600);
    }

    Answer finish(JWTClaimsSet.Builder claims) throws Exception {
      return finish(1, query(provider.sign(claims)));
    }

    String query(String code) {
      return "state=" + request.getState() + "&code=" + code;
    }

    Answer finish(int node, String query) throws Exception {
      String body = "{'origin':'%s','flow':'%s','query':'%s'}".formatted(origin(), flow, query);
      return stranger(node).call("POST sign-on/finish", body);
    }
  }

  /** {@code settings} gives each node's further lines, which begin in {@code [sign_on]}. */
  Campus(Path dir, IntFunction<String> settings) throws Exception {
    this(dir, new FakeProvider(true), settings);
  }

  Campus(Path dir, FakeProvider provider, IntFunction<String> settings) throws Exception {
    this.provider = provider;
    Layout layout = Layout.loopback(List.of("a.test"), 3, 1, 0).withFaultInjection();
    Deployment deployment = Deployment.write(layout, dir);
    List<LocalNode> nodes = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      Path file = deployment.nodeConfig("a.test", node);
      Files.writeString(file.resolveSibling("other.secret"), SECRET);
      Files.writeString(
          file,
          "[sign_on]\nissuer='%s'\nclient_id='lattice'\nclient_secret='other.secret'\n%s"
              .formatted(provider.issuer(), settings.apply(node)),
          StandardOpenOption.APPEND);
      nodes.add(LocalNode.of(file, JvmOptions.sharingLightly(3)));
    }
    domain = new LocalDomain("a.test", nodes);
    start();
  }

  Answer signOn(String subject, String email) throws Exception {
    Visit visit = new Visit();
    return visit.finish(visit.claims(subject, email));
  }

  Program user(Answer signedIn) {
    return new Program(
        domain.urls().getLast(), signedIn.ok().at("/address"), signedIn.at("/token"));
  }

  Program stranger(int node) {
    return new Program(domain.urls().get(node), "", "none");
  }

  Answer scim(int node, String request, String json) throws Exception {
    return raw(stranger(node).bearing(SECRET), request.replaceFirst(" ", " ../scim/v2/"), json);
  }

  /** A call that the OpenAPI description does not cover. */
  static Answer raw(Program caller, String request, String json) throws Exception {
    HttpRequest given = caller.request(request, json);
    return new Answer(
        Program.HTTP.send(
            HttpRequest.newBuilder(given, (_, _) -> true).uri(given.uri().normalize()).build(),
            HttpResponse.BodyHandlers.ofByteArray()));
  }

  URI origin() {
    return domain.urls().getFirst();
  }

  byte[] backup() throws IOException {
    var backup = new ByteArrayOutputStream();
    domain.admin().backup(backup);
    return backup.toByteArray();
  }

  void restore(byte[] backup) throws Exception {
    domain.nodes().forEach(node -> node.process().kill());
    for (LocalNode node : domain.nodes()) {
      var _ = BackupFile.restore(node.config(), new ByteArrayInputStream(backup), true);
    }
    start();
  }

  private void start() throws Exception {
    for (LocalNode node : domain.nodes()) {
      node.process().start();
    }
    domain.nodes().getFirst().found();
    for (LocalNode node : domain.nodes()) {
      node.awaitReady();
    }
  }

  @Override
  public void close() {
    domain.nodes().forEach(node -> node.process().kill());
    provider.close();
  }
}
