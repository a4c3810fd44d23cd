package org.lattice.trust.folder;

import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.lattice.trust.pki.Certificates;
import org.lattice.trust.pki.Credential;
import org.lattice.trust.pki.Roots;
import org.lattice.trust.pki.Subject;
import org.lattice.trust.pki.Subject.Role;
import org.lattice.trust.pki.Validity;
import org.lattice.trust.tls.CurrentKeyManager;
import org.lattice.trust.tls.PeerTrustManager;

/** The TLS identity of one node or relay shard, and whom it accepts. Thread-safe. */
public final class TlsKeys {
  private record State(
      Credential credential,
      Subject subject,
      Roots domains,
      Roots relays,
      Set<String> blocked,
      DirectoryTrust directory) {
    Roots rootsFor(Subject peer) {
      return peer.role() == Role.RELAY ? relays : domains;
    }
  }

  private final KeysFolder folder;
  private final InstantSource clock;
  private final Watched<State> state;

  private TlsKeys(KeysFolder folder, String name, InstantSource clock) throws KeysException {
    this.folder = folder;
    this.clock = clock;
    folder.requireFormat(); // The clearest error, if this is no keys folder at all.
    Path own = folder.tlsFile(name);
    List<Path> files =
        List.of(
            own,
            folder.rootFile(),
            folder.trustedFile(),
            folder.revokedFile(),
            folder.blockedFile(),
            folder.directoryFile(),
            folder.learnedFile());
    state = new Watched<>(files, _ -> read(folder, own));
  }

  /** Opens the folder as the holder of its {@code tls/NAME.pem}. */
  public static TlsKeys open(Path folder, String name) throws KeysException {
    return open(folder, name, InstantSource.system());
  }

  public static TlsKeys open(Path folder, String name, InstantSource clock) throws KeysException {
    return new TlsKeys(new KeysFolder(folder), name, clock);
  }

  private static State read(KeysFolder folder, Path own) throws KeysException {
    Credential credential = Pem.readCredentials(own).getFirst();
    if (!credential.isPair()) {
      throw new KeysException(own + ": the private key does not fit its certificate");
    }
    try {
      Subject subject = Subject.of(credential.certificate());
      if (!subject.domain().equals(folder.domain())
          || (subject.role() != Role.NODE && subject.role() != Role.RELAY)) {
        throw new KeysException(own + " is not for a node or relay of " + folder.domain());
      }
      Roots relays = folder.roots(TrustedRoot.Kind.RELAY);
      var state =
          new State(
              credential,
              subject,
              folder.roots(),
              relays,
              folder.blocked(),
              DirectoryTrust.of(folder));
      state.rootsFor(subject).check(subject.domain(), credential.chain());
      return state;
    } catch (CertificateException e) {
      throw new KeysException(own + ": " + e.getMessage(), e);
    }
  }

  /** As {@link FileKeyring#reload}. The managers follow it, for new connections. */
  public boolean reload() throws KeysException {
    return state.reload();
  }

  public KeysFolder folder() {
    return folder;
  }

  public Subject subject() {
    return state.get().subject();
  }

  public long expiresMillis() {
    return state.get().credential().certificate().getNotAfter().toInstant().toEpochMilli();
  }

  /** Whether this folder's own lists have ended the certificate before its time. */
  public boolean isRevoked() {
    State now = state.get();
    try {
      return now.rootsFor(now.subject())
              .check(now.subject().domain(), now.credential().chain())
              .revokedMillis()
          <= clock.millis();
    } catch (CertificateException _) {
      return true;
    }
  }

  /** For every side of every connection, clients' included. */
  public X509ExtendedKeyManager keyManager() {
    return new CurrentKeyManager(() -> state.get().credential());
  }

  /** For a node: accepts only the nodes of its own domain. */
  public X509ExtendedTrustManager siblings() {
    return accepting("a node of this domain", peer -> isOwn(peer, Role.NODE));
  }

  /** For a node: accepts a trusted relay. */
  public X509ExtendedTrustManager relay() {
    return accepting("a relay", peer -> peer.role() == Role.RELAY);
  }

  /** For a relay shard: accepts the nodes of trusted domains, and the relay's other shards. */
  public X509ExtendedTrustManager relayPeers() {
    return accepting(
        "a node, or a shard of this relay",
        peer -> peer.role() == Role.NODE || isOwn(peer, Role.RELAY));
  }

  /** Whether a peer that was accepted earlier is still valid, trusted and not blocked. */
  public boolean stillTrusts(X509Certificate[] chain) {
    try {
      check(Subject.of(chain[0]), List.of(chain));
      return true;
    } catch (CertificateException e) {
      return false;
    }
  }

  private boolean isOwn(Subject peer, Role role) {
    return peer.equals(new Subject(role, subject().domain()));
  }

  private X509ExtendedTrustManager accepting(String expected, Predicate<Subject> welcome) {
    return new PeerTrustManager(
        chain -> {
          Subject peer = Subject.of(chain.getFirst());
          if (!welcome.test(peer)) {
            throw new CertificateException("expected " + expected + ", but got " + describe(peer));
          }
          check(peer, chain);
        });
  }

  private void check(Subject peer, List<X509Certificate> chain) throws CertificateException {
    State current = state.get();
    if (current.blocked().contains(peer.domain())) {
      throw new CertificateException(peer.domain() + " is blocked");
    }
    Validity validity = current.rootsFor(peer).check(peer.domain(), chain);
    if (peer.role() != Role.RELAY && current.directory().retires(peer.domain(), validity.root())) {
      throw new CertificateException(peer.domain() + " is retired");
    }
    long now = clock.millis();
    if (!validity.lastsUntil(now)) {
      throw new CertificateException(
          describe(peer) + " " + Certificates.lapse(chain.getFirst(), now));
    }
  }

  private static String describe(Subject peer) {
    return "a " + peer.role().label() + " certificate of " + peer.domain();
  }
}
