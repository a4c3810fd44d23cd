package org.lattice.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.lattice.network.Security;
import org.lattice.network.directory.DirectoryFollower;
import org.lattice.network.monitor.Problem;
import org.lattice.trust.Keyring;
import org.lattice.trust.OwnKey;
import org.lattice.trust.folder.CertificateFiles;
import org.lattice.trust.folder.FederationFolders;
import org.lattice.trust.folder.FileKeyring;
import org.lattice.trust.folder.KeysException;
import org.lattice.trust.folder.KeysFolder;
import org.lattice.trust.folder.TlsKeys;
import org.lattice.trust.folder.Watched;
import org.lattice.trust.pki.Credential;
import org.lattice.trust.pki.Validity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's keys and certificates, which follow changes to their files without a restart. */
public final class NodeKeys {
  private static final Logger LOG = LoggerFactory.getLogger(NodeKeys.class);
  private static final long RELOAD_SECONDS = 5;
  private static final Map<String, String> DESCRIPTIONS =
      Map.of(
          "signing", "the signing key (lattice keys rotate)",
          "node", "this node's certificate (lattice keys issue)",
          "users", "the certificate for users");

  private final NodeConfig config;
  private final FileKeyring keyring;
  private final DirectoryFollower directory;
  private final @Nullable TlsKeys tls;

  private final @Nullable Watched<Shown> forUsers;
  private final @Nullable Supplier<SslContext> forClients;
  private volatile List<String> unusable = List.of();
  private volatile boolean fetched;

  /** Clients refuse a chain once any of its certificates has expired. */
  private record Shown(SslContext context, Instant expiry) {}

  private interface Reload {
    boolean reload() throws IOException;
  }

  NodeKeys(NodeConfig config) throws IOException {
    this.config = config;
    DirectoryFollower.mend(new KeysFolder(config.paths().keys()));
    keyring = FileKeyring.open(config.paths().keys());
    if (!keyring.domain().equals(config.domain())) {
      throw new IOException(
          "%s holds the keys of %s, not %s"
              .formatted(config.paths().keys(), keyring.domain(), config.domain()));
    }
    directory =
        new DirectoryFollower(new KeysFolder(config.paths().keys()), InstantSource.system());
    tls =
        config.listening().tls()
            ? TlsKeys.open(config.paths().keys(), FederationFolders.nodeName(config.index()))
            : null;
    NodeConfig.Certificate files = config.listening().certificate();
    if (files != null) {
      var watched = new Watched<Shown>(List.of(files.chain(), files.key()), _ -> read(files));
      forUsers = watched;
      forClients = () -> watched.get().context();
    } else {
      forUsers = null;
      forClients =
          tls == null
              ? null
              : Suppliers.ofInstance(build(SslContextBuilder.forServer(tls.keyManager())));
    }
  }

  DirectoryFollower directory() {
    return directory;
  }

  Keyring keyring() {
    return keyring;
  }

  /** Whether the operator wants traffic with the domain: it has a root and is not blocked. */
  public boolean welcomes(String domain) {
    return keyring.domains().contains(domain) && !keyring.blocked(domain);
  }

  /**
   * Whether there is no traffic with the domain by the directory's word, and not the operator's.
   */
  public boolean isRetired(String domain) {
    return keyring.blocked(domain) && !keyring.blockedByOperator(domain);
  }

  Security siblings() throws IOException {
    return tls == null ? Security.loopbackOnly() : Security.tls(tls.keyManager(), tls.siblings());
  }

  Security relay() throws IOException {
    return tls == null ? Security.loopbackOnly() : Security.tls(tls.keyManager(), tls.relay());
  }

  /** Null for plain text. */
  @Nullable Supplier<SslContext> clients() {
    return forClients;
  }

  public String fullDigest() {
    return keyring.fullDigest();
  }

  public String sharedDigest() {
    return keyring.digest();
  }

  /** Files that cannot be used, and whatever is about to expire. */
  public List<Problem> problems(Instant now) {
    List<Problem> problems = new ArrayList<>(directory.problems());
    unusable.forEach(cause -> problems.add(new Problem(cause, "")));
    expiries()
        .forEach(
            (kind, expiry) ->
                Problem.ofExpiry(Objects.requireNonNull(DESCRIPTIONS.get(kind)), expiry, now)
                    .ifPresent(problems::add));
    return problems;
  }

  /** Of the certificates that this node has: "signing", "node" and "users". */
  public Map<String, Instant> expiries() {
    Map<String, Instant> expiries = new LinkedHashMap<>();
    long signing = keyring.keys().stream().mapToLong(this::endMillis).max().orElse(0);
    expiries.put("signing", Instant.ofEpochMilli(signing));
    if (tls != null) {
      expiries.put("node", Instant.ofEpochMilli(tls.expiresMillis()));
    }
    if (forUsers != null) {
      expiries.put("users", forUsers.get().expiry());
    }
    return expiries;
  }

  /** When the key expires, or was revoked. */
  private long endMillis(OwnKey key) {
    try {
      Validity validity = keyring.roots().check(config.domain(), key.signer().chain());
      return Math.min(validity.notAfterMillis(), validity.revokedMillis());
    } catch (CertificateException _) {
      return 0;
    }
  }

  boolean awaitsDirectory() {
    return !fetched;
  }

  void directoryFetched() {
    fetched = true;
    reload();
  }

  void followChanges() {
    directory.start(this::directoryFetched);
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("keys").daemon().factory())
            .scheduleWithFixedDelay(this::reload, RELOAD_SECONDS, RELOAD_SECONDS, SECONDS);
  }

  synchronized void reload() {
    List<String> causes =
        Stream.<Reload>of(this::reloadKeys, () -> forUsers != null && forUsers.reload())
            .flatMap(files -> failureOf(files).stream())
            .toList();
    causes.stream()
        .filter(cause -> !unusable.contains(cause))
        .forEach(cause -> LOG.warn("Keeping the keys that were loaded before: {}", cause));
    unusable = causes;
  }

  private boolean reloadKeys() throws IOException {
    boolean hasDirectory = fetched;
    boolean changed = keyring.reload();
    if (hasDirectory) {
      keyring.directoryLoaded();
    }
    return (tls != null && tls.reload()) || changed;
  }

  private static Optional<String> failureOf(Reload files) {
    try {
      if (files.reload()) {
        LOG.info("Loaded changed keys or certificates");
      }
      return Optional.empty();
    } catch (IOException | RuntimeException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private static Shown read(NodeConfig.Certificate files) throws KeysException {
    Credential credential = CertificateFiles.read(files.chain(), files.key());
    try {
      return new Shown(
          build(SslContextBuilder.forServer(credential.key(), credential.chain())),
          credential.chain().stream()
              .map(one -> one.getNotAfter().toInstant())
              .min(Instant::compareTo)
              .orElseThrow());
    } catch (IllegalArgumentException | SSLException e) {
      throw new KeysException(
          files.chain() + " cannot be used for TLS: " + Throwables.getRootCause(e).getMessage(), e);
    }
  }

  private static SslContext build(SslContextBuilder builder) throws SSLException {
    return builder.sslProvider(SslProvider.OPENSSL).protocols("TLSv1.3", "TLSv1.2").build();
  }
}
