package org.lattice.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContext;
import java.lang.ProcessBuilder.Redirect;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.function.Supplier;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.domain.budget.Budget;
import org.lattice.network.NettyLoop;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.http.HttpServer;
import org.lattice.node.http.Response;
import org.lattice.node.http.Router;
import org.lattice.node.launch.Deployment;
import org.lattice.node.launch.Layout;
import org.lattice.trust.folder.Inventory;
import org.lattice.trust.folder.Issuer;
import org.lattice.trust.folder.KeysFolder;
import org.lattice.trust.pki.Subject;

class NodeKeysTest {
  @TempDir Path dir;
  private Path file;

  @BeforeEach
  void deploy() throws Exception {
    var domain = new Layout.Domain("a.test", List.of(new Layout.Node("localhost", 1, 2)));
    var layout =
        new Layout(List.of(domain), List.of(List.of(new Layout.Shard("localhost", 3))), false);
    file = Deployment.write(layout, dir).nodeConfig("a.test", 0);
  }

  @Test
  void theOperatorsToolsRefuseANodeWhoseCertificateIsRevoked() throws Exception {
    NodeConfig config = NodeConfig.read(file);
    NodeKeys stolen = new NodeKeys(config);
    try (var loop = new NettyLoop("thief", Throwable::printStackTrace)) {
      serve(loop, stolen);
      assertThat(AdminClient.of(NodeConfig.read(file), 0).answers()).isTrue();

      var folder = new KeysFolder(config.paths().keys());
      var certificates =
          Inventory.of(folder, Instant.now()).stream()
              .filter(item -> item.name().equals("node0"))
              .map(Inventory.Item::certificate);
      Issuer.open(folder, folder.rootKeyFile(), InstantSource.system())
          .revoke(certificates.toList(), Instant.now());

      assertThatThrownBy(AdminClient.of(NodeConfig.read(file), 0)::status)
          .hasMessageContaining("its certificate has been revoked");
    }
  }

  @Test
  void followsItsFilesAndOutlastsABadEdit() throws Exception {
    NodeConfig config = NodeConfig.read(file);
    NodeKeys keys = new NodeKeys(config);
    Path blocked = new KeysFolder(config.paths().keys()).blockedFile();

    Files.writeString(blocked, "b.test\n");
    keys.reload();
    assertThat(keys.keyring().blocked("b.test")).isTrue();
    assertThat(keys.problems(Instant.now())).isEmpty();

    Files.writeString(blocked, "Not a domain\n");
    keys.reload();
    keys.reload();
    assertThat(keys.keyring().blocked("b.test")).isTrue();
    assertThat(keys.problems(Instant.now())).singleElement().asString().contains("blocked.txt:1");
  }

  @ParameterizedTest
  @CsvSource({"RSA, SHA256withRSA", "EC, SHA256withECDSA"})
  void keepsItsCertificateForUsersWhenANewOneComesWithoutItsKey(String kind, String signature)
      throws Exception {
    KeyPair first = KeyPairGenerator.getInstance(kind).generateKeyPair();
    KeyPair second = KeyPairGenerator.getInstance(kind).generateKeyPair();
    Path chain = Files.writeString(file.resolveSibling("chain.pem"), certificate(first, signature));
    Path key = Files.writeString(file.resolveSibling("key.pem"), privateKey(first));
    String text = Files.readString(file).replace("tls = false", "").replace("http:", "https:");
    Files.writeString(file, text + "\n[listen]\ncertificate = \"chain.pem\"\nkey = \"key.pem\"\n");
    NodeKeys keys = new NodeKeys(NodeConfig.read(file));
    Supplier<SslContext> shown = requireNonNull(keys.clients());
    SslContext before = shown.get();

    Files.setLastModifiedTime(
        Files.writeString(chain, certificate(second, signature)), FileTime.fromMillis(0));
    keys.reload();
    assertThat(shown.get()).isSameAs(before);
    assertThat(keys.problems(Instant.now())).singleElement().asString().contains("key.pem");

    Files.writeString(key, privateKey(second));
    keys.reload();
    assertThat(shown.get()).isNotSameAs(before);
    assertThat(keys.problems(Instant.now())).isEmpty();
  }

  @Test
  void followsLinksThatAreSwappedToFilesOfTheSameDate() throws Exception {
    for (String version : List.of("first", "second")) {
      KeyPair pair = KeyPairGenerator.getInstance("EC").generateKeyPair();
      Path folder = Files.createDirectory(dir.resolve(version));
      for (Path written :
          List.of(
              Files.writeString(folder.resolve("chain.pem"), certificate(pair, "SHA256withECDSA")),
              Files.writeString(folder.resolve("key.pem"), privateKey(pair)))) {
        Files.setLastModifiedTime(written, FileTime.fromMillis(0));
      }
    }
    Path link = Files.createSymbolicLink(dir.resolve("live"), Path.of("first"));
    NodeKeys keys = showing("certificate = '../live/chain.pem'\nkey = '../live/key.pem'");
    Supplier<SslContext> shown = requireNonNull(keys.clients());
    SslContext before = shown.get();
    keys.reload();
    assertThat(shown.get()).isSameAs(before);

    Files.delete(link);
    Files.createSymbolicLink(link, Path.of("second"));
    keys.reload();
    assertThat(shown.get()).isNotSameAs(before);
  }

  @Test
  void followsAFileThatIsOverwrittenWithTheSameSizeAndDate() throws Exception {
    NodeConfig config = NodeConfig.read(file);
    Path blocked = new KeysFolder(config.paths().keys()).blockedFile();
    Files.setLastModifiedTime(Files.writeString(blocked, "b.test\n"), FileTime.fromMillis(0));
    NodeKeys keys = new NodeKeys(config);
    Files.setLastModifiedTime(Files.writeString(blocked, "c.test\n"), FileTime.fromMillis(0));
    keys.reload();
    assertThat(keys.keyring().blocked("c.test")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "openssl genrsa -traditional >key; certify; cat crt key >all",
        "openssl ecparam -name secp384r1 -genkey >key; certify; cat key crt >all",
        "openssl genrsa >key; certify; openssl dhparam -dsaparam 1024 | cat crt - key >all",
        "openssl genrsa >key; certify; openssl x509 -in crt -text -addtrust serverAuth | cat - key >all",
        "openssl genrsa >key; certify; (printf '\\357\\273\\277'; cat crt key) | sed 's/$/\\r/' >all"
      })
  void showsACertificateInAnyFormThatNginxTakes(String script) throws Exception {
    make(script);
    NodeKeys keys = showing("certificate = '../all'");
    try (var loop = new NettyLoop("node", Throwable::printStackTrace)) {
      serve(loop, keys);
      assertThat(AdminClient.of(NodeConfig.read(file), 0).answers()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "openssl pkey -in key -aes128 -passout pass:sesame, the key is encrypted",
    "openssl pkey -in key -aes128 -passout pass:sesame -traditional, the key is encrypted",
    "cat crt, holds no private key",
    "openssl genrsa, is not the key of",
    "openssl genpkey -algorithm ed25519 >key; certify; cat key, must have an RSA or EC key"
  })
  void saysWhyAKeyCannotBeUsed(String script, String cause) throws Exception {
    make("openssl genrsa >key; certify; (" + script + ") >other");
    assertThatThrownBy(() -> showing("certificate = '../crt'\nkey = '../other'"))
        .hasMessageContaining(cause);
  }

  @Test
  void aBadTrustFileDoesNotHoldBackTheCertificateForUsers() throws Exception {
    String renewal = "openssl genrsa >key; certify; cat crt key >all";
    make(renewal);
    NodeKeys keys = showing("certificate = '../all'");
    Supplier<SslContext> shown = requireNonNull(keys.clients());
    SslContext before = shown.get();

    Files.writeString(
        new KeysFolder(NodeConfig.read(file).paths().keys()).blockedFile(), "Not a domain\n");
    make(renewal);
    keys.reload();

    assertThat(shown.get()).isNotSameAs(before);
  }

  @Test
  void aReplacedCertificateKeepsItsNodesName() throws Exception {
    var folder = new KeysFolder(NodeConfig.read(file).paths().keys());
    Issuer.open(folder, folder.rootKeyFile(), InstantSource.system())
        .issueTls(Subject.Role.NODE, "node0", List.of(), Issuer.DEFAULT_LIFETIME);

    assertThat(Inventory.of(folder, Instant.now()))
        .filteredOn(item -> item.name().equals("node0"))
        .extracting(Inventory.Item::state)
        .containsExactly(Inventory.State.REPLACED, Inventory.State.IN_USE);
  }

  @Test
  void warnsBeforeAnIntermediateCertificateExpires() throws Exception {
    make(
        """
        openssl req -x509 -newkey rsa -nodes -keyout ca.key -subj /CN=middle -days 3 >middle
        openssl genrsa >key
        openssl req -x509 -key key -subj /CN=localhost -CA middle -CAkey ca.key -days 300 >crt
        cat crt middle key >all
        """);

    assertThat(showing("certificate = '../all'").problems(Instant.now()))
        .singleElement()
        .asString()
        .contains("the certificate for users expires at");
  }

  private void make(String script) throws Exception {
    String certify = "certify() { openssl req -x509 -key key -subj /CN=localhost >crt; }; ";
    var builder = new ProcessBuilder("sh", "-ec", certify + script).directory(dir.toFile());
    assertThat(builder.redirectError(Redirect.DISCARD).start().waitFor()).isZero();
  }

  private NodeKeys showing(String listen) throws Exception {
    Files.writeString(file, Files.readString(file) + "\n[listen]\n" + listen + "\n");
    return new NodeKeys(NodeConfig.read(file));
  }

  /** Puts the port that it gets into the configuration. */
  private void serve(NettyLoop loop, NodeKeys keys) throws Exception {
    Router router = new Router().add("GET", "/health", _ -> Response.empty(204).now());
    int port =
        new HttpServer(loop, List.of(loop), router, Budget.USUAL)
            .listen(new InetSocketAddress("localhost", 0), keys.clients());
    Files.writeString(file, Files.readString(file).replace("localhost:1", "localhost:" + port));
  }

  private static String certificate(KeyPair keys, String signature) throws Exception {
    X500Name name = new X500Name("CN=localhost");
    Date from = Date.from(Instant.now());
    Date to = Date.from(Instant.now().plus(Duration.ofDays(90)));
    return pem(
        "CERTIFICATE",
        new JcaX509v3CertificateBuilder(name, BigInteger.ONE, from, to, name, keys.getPublic())
            .build(new JcaContentSignerBuilder(signature).build(keys.getPrivate()))
            .getEncoded());
  }

  private static String privateKey(KeyPair keys) {
    return pem("PRIVATE KEY", keys.getPrivate().getEncoded());
  }

  private static String pem(String label, byte[] der) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(der), label);
  }

  @Test
  void aRevokedKeyDoesNotHideThatTheOneInUseExpires() throws Exception {
    NodeConfig config = NodeConfig.read(file);
    Instant expiry = new NodeKeys(config).expiries().get("signing");
    var folder = new KeysFolder(config.paths().keys());
    Issuer issuer = Issuer.open(folder, folder.rootKeyFile(), InstantSource.system());
    var waiting = issuer.rotate(Duration.ofHours(1), Issuer.DEFAULT_LIFETIME);
    issuer.revoke(List.of(waiting), Instant.now());
    assertThat(new NodeKeys(config).expiries()).containsEntry("signing", expiry);
  }

  @Test
  void warnsBeforeAnythingExpires() throws Exception {
    NodeKeys keys = new NodeKeys(NodeConfig.read(file));
    Instant lastWeek = Instant.now().plus(Issuer.DEFAULT_LIFETIME).minus(Duration.ofDays(7));
    assertThat(keys.problems(lastWeek))
        .hasSize(2)
        .allMatch(each -> each.text().contains("expires at"));
  }

  @Test
  void refusesAnotherDomainsKeys() throws Exception {
    Files.writeString(file, Files.readString(file).replace("\"a.test\"", "\"b.test\""));
    assertThatThrownBy(() -> new NodeKeys(NodeConfig.read(file)))
        .hasMessageEndingWith("holds the keys of a.test, not b.test");
  }
}
