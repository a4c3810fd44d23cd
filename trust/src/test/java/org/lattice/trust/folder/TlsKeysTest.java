package org.lattice.trust.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.trust.pki.Subject;
import org.lattice.trust.pki.Subject.Role;

/** Real TLS handshakes between two engines, in memory. */
class TlsKeysTest {
  private static final String A = "a.example";
  private static final String B = "b.example";
  private static final Duration DAY = Duration.ofDays(1);

  @TempDir Path dir;
  private Instant now = Instant.now();
  private TlsKeys a0;
  private TlsKeys a1;
  private TlsKeys b0;
  private TlsKeys relay;

  @BeforeEach
  void generate() throws Exception {
    FederationFolders.generate(dir, List.of(A, B), List.of("chat.a.example"));
    a0 = open(A, "node0");
    a1 = open(A, "node1");
    b0 = open(B, "node0");
    relay = open("relay", "relay");
  }

  @Test
  void nodesAcceptOnlyTheirOwnDomain() throws Exception {
    assertThat(Subject.of(connect(a0, a0.siblings(), a1, a1.siblings())))
        .isEqualTo(new Subject(Role.NODE, A));
    assertThatThrownBy(() -> connect(b0, b0.relayPeers(), a1, a1.siblings()))
        .hasMessageContaining("expected a node of this domain, but got a node certificate of b");
    assertThatThrownBy(() -> connect(a0, a0.siblings(), relay, relay.relayPeers()))
        .hasMessageContaining("got a relay certificate");
  }

  @Test
  void theRelayLearnsTheDomainAndKnowsItsShards() throws Exception {
    assertThat(Subject.of(connect(b0, b0.relay(), relay, relay.relayPeers())))
        .isEqualTo(new Subject(Role.NODE, B));
    assertThat(Subject.of(connect(relay, relay.relayPeers(), relay, relay.relayPeers())))
        .isEqualTo(new Subject(Role.RELAY, "relay"));
  }

  @Test
  void aTrustedDomainCannotPlayTheRelayOrAShard() throws Exception {
    issuer(B).issueTls(Role.RELAY, "fake", List.of(), DAY);
    TlsKeys fake = open(B, "fake");
    assertThatThrownBy(() -> connect(a0, a0.relay(), fake, fake.relayPeers()))
        .hasMessageContaining("no root is trusted for b.example");
    assertThatThrownBy(() -> connect(fake, fake.relay(), relay, relay.relayPeers()))
        .hasMessageContaining("expected a node, or a shard of this relay");
  }

  @Test
  void aRootNamesOnlyTheDomainThatItIsTrustedFor() throws Exception {
    var other = new KeysFolder(dir.resolve("other"));
    Issuer issuer = Issuer.createDomain(other, A, InstantSource.system());
    issuer.issueTls(Role.NODE, "node0", List.of(), DAY);
    new TrustEditor(folder("relay"))
        .trust(List.of(new TrustedRoot(TrustedRoot.Kind.DOMAIN, "c.example", issuer.root())));
    assertThat(relay.reload()).isTrue();

    TlsKeys impostor = open("other", "node0");
    assertThatThrownBy(() -> connect(impostor, a0.relay(), relay, relay.relayPeers()))
        .hasMessageContaining("does not lead to a root trusted for a.example");
  }

  @Test
  void renewalAndRevocationNeedNoNewManagers() throws Exception {
    KeyManager keys = a0.keyManager();
    TrustManager siblings = a1.siblings();
    X509Certificate old = connect(a0, a0.siblings(), a1, siblings);
    issuer(A).revoke(List.of(old), now.minusSeconds(1));
    assertThat(a1.reload()).isTrue();
    assertThatThrownBy(() -> connect(a0, a0.siblings(), a1, siblings))
        .hasMessageContaining("is revoked");
    assertThat(a1.stillTrusts(new X509Certificate[] {old})).isFalse();
    assertThat(a1.stillTrusts(new X509Certificate[] {old, folder(A).root()})).isFalse();

    X509Certificate renewed = issuer(A).issueTls(Role.NODE, "node0", List.of(), DAY);
    assertThat(a0.reload()).isTrue();
    SSLEngine server = engine(a1.keyManager(), siblings, "");
    server.setNeedClientAuth(true);
    handshake(engine(keys, a0.siblings(), ""), server);
    assertThat(server.getSession().getPeerCertificates()).containsExactly(renewed);
    assertThat(a1.stillTrusts(new X509Certificate[] {renewed})).isTrue();
  }

  @Test
  void refusesBlockedAndExpiredPeers() throws Exception {
    new TrustEditor(folder("relay")).setBlocked(B, true);
    assertThat(relay.reload()).isTrue();
    assertThatThrownBy(() -> connect(b0, b0.relay(), relay, relay.relayPeers()))
        .hasMessageContaining("b.example is blocked");

    now = Instant.ofEpochMilli(a1.expiresMillis() + 1);
    assertThatThrownBy(() -> connect(a0, a0.siblings(), a1, a1.siblings()))
        .hasMessageContaining("expired at");
  }

  @Test
  void anOrdinaryClientTrustsTheRootAndChecksTheHostName() throws Exception {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setCertificateEntry("root", folder(A).root());
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    TrustManager ordinary = factory.getTrustManagers()[0];

    for (String host : List.of("chat.a.example", "localhost", "127.0.0.1")) {
      SSLEngine client = engine(b0.keyManager(), ordinary, host);
      handshake(client, engine(a0.keyManager(), ordinary, ""));
      assertThat(client.getSession().getPeerPrincipal().getName()).contains("node0");
    }
    SSLEngine misled = engine(b0.keyManager(), ordinary, "elsewhere.example");
    assertThatThrownBy(() -> handshake(misled, engine(a0.keyManager(), ordinary, "")))
        .hasMessageContaining("elsewhere.example");
  }

  @Test
  void keepsItsIdentityWhenAnotherDomainsFileIsCopiedIn() throws Exception {
    Files.copy(
        folder(B).tlsFile("node0"),
        folder(A).tlsFile("node0"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(a0::reload).hasMessageContaining("not for a node or relay of a.example");
    assertThat(Subject.of(connect(a0, a0.siblings(), a1, a1.siblings())).domain()).isEqualTo(A);
  }

  private KeysFolder folder(String name) {
    return new KeysFolder(dir.resolve(name));
  }

  private Issuer issuer(String name) throws KeysException {
    return Issuer.open(folder(name), folder(name).rootKeyFile(), InstantSource.system());
  }

  private TlsKeys open(String folder, String name) throws KeysException {
    return TlsKeys.open(dir.resolve(folder), name, () -> now);
  }

  /** Returns the certificate that the server saw. */
  private static X509Certificate connect(
      TlsKeys client, TrustManager clientTrust, TlsKeys server, TrustManager serverTrust)
      throws Exception {
    SSLEngine accepting = engine(server.keyManager(), serverTrust, "");
    accepting.setNeedClientAuth(true);
    handshake(engine(client.keyManager(), clientTrust, ""), accepting);
    return (X509Certificate) accepting.getSession().getPeerCertificates()[0];
  }

  private static SSLEngine engine(KeyManager keys, TrustManager trust, String checkedHost)
      throws Exception {
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(new KeyManager[] {keys}, new TrustManager[] {trust}, null);
    if (checkedHost.isEmpty()) {
      return context.createSSLEngine();
    }
    SSLEngine engine = context.createSSLEngine(checkedHost, 443);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return engine;
  }

  private static void handshake(SSLEngine client, SSLEngine server) throws SSLException {
    client.setUseClientMode(true);
    server.setUseClientMode(false);
    ByteBuffer toServer = ByteBuffer.allocate(1 << 16);
    ByteBuffer toClient = ByteBuffer.allocate(1 << 16);
    for (int turn = 0; turn < 20; turn++) {
      step(client, toClient, toServer);
      step(server, toServer, toClient);
    }
  }

  private static void step(SSLEngine engine, ByteBuffer in, ByteBuffer out) throws SSLException {
    engine.wrap(ByteBuffer.allocate(0), out);
    engine.unwrap(in.flip(), ByteBuffer.allocate(1 << 16));
    in.compact();
    for (Runnable task = engine.getDelegatedTask();
        task != null;
        task = engine.getDelegatedTask()) {
      task.run();
    }
  }
}
