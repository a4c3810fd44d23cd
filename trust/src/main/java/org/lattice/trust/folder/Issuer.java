package org.lattice.trust.folder;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Comparators;
import com.google.common.collect.RangeSet;
import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.lattice.document.Names;
import org.lattice.trust.RootTrust;
import org.lattice.trust.Signer;
import org.lattice.trust.folder.TextFiles.Access;
import org.lattice.trust.pki.Acknowledgements;
import org.lattice.trust.pki.Authority;
import org.lattice.trust.pki.Authority.Holder;
import org.lattice.trust.pki.Authority.Terms;
import org.lattice.trust.pki.Backdatings;
import org.lattice.trust.pki.Credential;
import org.lattice.trust.pki.KeyPairs;
import org.lattice.trust.pki.Serials;
import org.lattice.trust.pki.Subject;
import org.lattice.trust.pki.Subject.Role;

/** The changes to a keys folder that need the root's private key. */
public final class Issuer {
  public static final Duration DEFAULT_LIFETIME = Duration.ofDays(730);
  private static final Duration ROOT_LIFETIME = Duration.ofDays(30 * 365);

  /** Certificates start this much early, for machines whose clocks are behind. */
  private static final Duration BACKDATE = Duration.ofHours(1);

  /** A revocation from this recently is not backdated. */
  private static final Duration ABOUT_NOW = Duration.ofMinutes(1);

  private final KeysFolder folder;
  private final Authority authority;
  private final InstantSource clock;

  private Issuer(KeysFolder folder, Authority authority, InstantSource clock) {
    this.folder = folder;
    this.authority = authority;
    this.clock = clock;
  }

  /** Makes a new domain's folder, with a root and a signing key. */
  public static Issuer createDomain(
      KeysFolder folder, String domain, InstantSource clock, String... hosts) throws KeysException {
    Issuer issuer = createRoot(folder, domain, clock, hosts);
    issuer.rotate(BACKDATE.negated(), DEFAULT_LIFETIME);
    return issuer;
  }

  /**
   * Makes a new folder with a root alone, which is all that a relay needs.
   *
   * @param hosts names outside its own, and IP addresses, for which TLS clients may trust the root
   */
  public static Issuer createRoot(
      KeysFolder folder, String name, InstantSource clock, String... hosts) throws KeysException {
    KeysFolder.checkDomain(name);
    checkHosts(List.of(hosts));
    // Written first and renamed last, so it marks what an interrupted run has left.
    boolean unfinished = Files.exists(folder.unfinishedFile()) && !folder.exists();
    for (Path file : List.of(folder.formatFile(), folder.rootFile(), folder.rootKeyFile())) {
      if (Files.exists(file) && !unfinished) {
        throw new KeysException(folder.path() + " already holds keys; they were left unchanged");
      }
    }
    Instant now = clock.instant();
    var terms = new Terms(BigInteger.ONE, now.minus(BACKDATE), now.plus(ROOT_LIFETIME));
    Authority authority = Authority.create(name, KeyPairs.p256(), terms, hosts);
    TextFiles.write(folder.unfinishedFile(), KeysFolder.FORMAT + "\n", Access.EVERYONE);
    TextFiles.write(folder.rootKeyFile(), Pem.of(authority.root().key()), Access.OWNER);
    TextFiles.write(folder.rootFile(), Pem.of(authority.root().certificate()), Access.EVERYONE);
    var editor = new TrustEditor(folder);
    editor.writeTrusted(List.of());
    editor.writeRevoked(List.of());
    editor.writeBlocked(Set.of());
    TextFiles.rename(folder.unfinishedFile(), folder.formatFile());
    return new Issuer(folder, authority, clock);
  }

  /** Opens an existing folder. The root's key may be kept anywhere. */
  public static Issuer open(KeysFolder folder, Path rootKeyFile, InstantSource clock)
      throws KeysException {
    X509Certificate root = folder.root();
    if (!Files.exists(rootKeyFile)) {
      throw new KeysException(
          "this needs the root's private key, and " + rootKeyFile + " does not exist");
    }
    var credential = new Credential(Pem.readOne(rootKeyFile).keyOf(root), List.of(root));
    if (!credential.isPair()) {
      throw new KeysException(rootKeyFile + " is not the key of " + folder.rootFile());
    }
    return new Issuer(folder, new Authority(credential), clock);
  }

  public X509Certificate root() {
    return authority.root().certificate();
  }

  Credential credential() {
    return authority.root();
  }

  /** A file for a directory's keeper: both roots, and this one's word for the new one. */
  public String endorse(X509Certificate next) throws KeysException {
    if (next.equals(root())) {
      throw new KeysException("that is this folder's own root; name the old folder with --keys");
    }
    return Directories.endorse(authority.root(), next);
  }

  /**
   * Adds a signing key that nodes start to use after the delay, which is the operator's time to
   * copy it to all of them. Keys older than the one in use are dropped.
   */
  public X509Certificate rotate(Duration delay, Duration lifetime) throws KeysException {
    try (var _ = new FolderLock(folder)) {
      Instant now = clock.instant();
      List<Credential> keys = keysToKeep(now);
      var holder = new Holder(new Subject(Role.SIGNER, folder.domain()), "signing", List.of());
      keys.add(issue(holder, KeyPairs.ed25519(), start(now, delay), lifetime));
      String text = keys.stream().map(Pem::of).collect(joining());
      TextFiles.write(folder.signingFile(), text, Access.OWNER);
      return keys.getLast().certificate();
    }
  }

  /** Peers seal to the key that starts last, so none may start before one that took over early. */
  private Instant start(Instant now, Duration delay) throws KeysException {
    Instant wanted = now.plus(delay);
    if (!Files.exists(folder.signingFile())) {
      return wanted;
    }
    Instant shown = Instant.ofEpochMilli(signingKeys().lastStartShownMillis(now.toEpochMilli()));
    return shown.isAfter(now) ? Comparators.max(wanted, shown) : wanted;
  }

  private SigningKeys signingKeys() throws KeysException {
    return SigningKeys.read(folder, new RootTrust(folder.roots()));
  }

  private List<Credential> keysToKeep(Instant now) throws KeysException {
    List<Credential> kept = new ArrayList<>();
    if (Files.exists(folder.signingFile())) {
      Signer inUse = signingKeys().inUse(now.toEpochMilli()).signer();
      for (Credential key : Pem.readCredentials(folder.signingFile())) {
        X509Certificate certificate = key.certificate();
        if (certificate.equals(inUse.certificate())
            || certificate.getNotBefore().toInstant().isAfter(now)) {
          kept.add(key);
        }
      }
    }
    return kept;
  }

  /**
   * Writes the TLS file of a node or relay shard, replacing any of that name.
   *
   * @param hosts the DNS names and IP addresses at which clients reach it
   */
  public X509Certificate issueTls(Role role, String name, List<String> hosts, Duration lifetime)
      throws KeysException {
    Path file = folder.tlsFile(name);
    checkHosts(hosts);
    try (var _ = new FolderLock(folder)) {
      var holder = new Holder(new Subject(role, folder.domain()), name, hosts);
      Credential tls = issue(holder, KeyPairs.p256(), clock.instant().minus(BACKDATE), lifetime);
      TextFiles.write(file, Pem.of(tls), Access.OWNER);
      return tls.certificate();
    }
  }

  /** Adds to the root's revocation list. A certificate listed twice keeps the earlier time. */
  public void revoke(List<X509Certificate> certificates, Instant since) throws KeysException {
    extendList(certificates, since, Set.of());
  }

  /** Adds {@link Acknowledgements} to the root's revocation list. */
  public void acknowledge(Set<ByteString> leaves) throws KeysException {
    extendList(List.of(), Instant.MAX, leaves);
  }

  private void extendList(List<X509Certificate> certificates, Instant since, Set<ByteString> leaves)
      throws KeysException {
    try (var _ = new FolderLock(folder)) {
      Map<BigInteger, Instant> revoked = new TreeMap<>(Inventory.revoked(folder));
      Map<BigInteger, RangeSet<Instant>> backdated = new TreeMap<>();
      Instant now = clock.instant();
      for (X509Certificate certificate : certificates) {
        revoked.merge(certificate.getSerialNumber(), since, Comparators::min);
        if (since.isBefore(now.minus(ABOUT_NOW))) {
          backdated.put(certificate.getSerialNumber(), Backdatings.span(since, now));
        }
      }
      Set<ByteString> acknowledged = new LinkedHashSet<>(leaves);
      for (RevocationList own : folder.revocationLists(List.of(root()))) {
        acknowledged.addAll(own.acknowledged());
        own.backdated()
            .forEach((serial, spans) -> backdated.merge(serial, spans, Backdatings::union));
      }
      if (acknowledged.size() > Acknowledgements.MOST) {
        throw new KeysException(
            "a root can acknowledge " + Acknowledgements.MOST + " edits in all");
      }
      var list =
          new RevocationList(
              root(), authority.revocationList(revoked, backdated, acknowledged, now));
      new TrustEditor(folder).keep(List.of(list));
    }
  }

  private static void checkHosts(List<String> hosts) throws KeysException {
    for (String host : hosts) {
      if (!InetAddresses.isInetAddress(host) && !Names.isDomain(host.toLowerCase(Locale.ROOT))) {
        throw new KeysException("\"" + host + "\" is neither a host name nor an IP address");
      }
    }
  }

  /** Records the certificate before anyone can use it, so that it can always be revoked. */
  private Credential issue(Holder holder, KeyPair keys, Instant start, Duration lifetime)
      throws KeysException {
    Instant end = start.plus(lifetime);
    Instant rootEnd = root().getNotAfter().toInstant();
    if (!lifetime.isPositive() || end.isAfter(rootEnd)) {
      throw new KeysException("a certificate must last a while, and end by " + rootEnd);
    }
    List<X509Certificate> issued = Inventory.issued(folder);
    Credential credential =
        authority.issue(holder, keys, new Terms(nextSerial(issued), start, end));
    issued.add(credential.certificate());
    String text = issued.stream().map(Pem::of).collect(joining());
    TextFiles.write(folder.issuedFile(), text, Access.EVERYONE);
    return credential;
  }

  /** Serial numbers rise, which orders keys that start in the same second. */
  private BigInteger nextSerial(List<X509Certificate> issued) {
    BigInteger serial =
        Serials.of(clock.millis(), new BigInteger(Serials.LOW_BITS, new SecureRandom()));
    for (X509Certificate earlier : issued) {
      serial = serial.max(earlier.getSerialNumber().add(BigInteger.ONE));
    }
    return serial;
  }
}
