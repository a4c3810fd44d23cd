package org.lattice.trust.folder;

import static java.util.Comparator.comparing;

import com.google.common.collect.Comparators;
import java.math.BigInteger;
import java.nio.file.Files;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.OwnKey;
import org.lattice.trust.RootTrust;
import org.lattice.trust.pki.Authority;
import org.lattice.trust.pki.Subject;

/** The certificates that a folder holds or has issued, and the state of each. */
public final class Inventory {
  /** A replaced certificate is still valid: its key was only put aside. */
  public enum State {
    IN_USE,
    WAITING,
    REPLACED,
    EXPIRED,
    REVOKED
  }

  /**
   * One certificate.
   *
   * @param name that of its TLS file, or else the one that it was issued under; empty for a signing
   *     key
   */
  public record Item(
      Subject.Role role,
      String name,
      X509Certificate certificate,
      State state,
      @Nullable Instant revokedSince) {}

  private Inventory() {}

  /** Oldest first. */
  public static List<Item> of(KeysFolder folder, Instant now) throws KeysException {
    Set<X509Certificate> all = new HashSet<>(issued(folder));
    Map<X509Certificate, String> inUse = new HashMap<>();
    if (Files.exists(folder.signingFile())) {
      SigningKeys keys = SigningKeys.read(folder, new RootTrust(folder.roots()));
      keys.newestFirst().forEach(key -> all.add(key.signer().certificate()));
      OwnKey current = keys.inUse(now.toEpochMilli());
      inUse.put(current.signer().certificate(), "");
    }
    for (String name : folder.tlsNames()) {
      inUse.put(Pem.readCredentials(folder.tlsFile(name)).getFirst().certificate(), name);
    }
    all.addAll(inUse.keySet());

    Map<BigInteger, Instant> revoked = revoked(folder);
    List<Item> items = new ArrayList<>();
    for (X509Certificate certificate : all) {
      Instant since = revoked.get(certificate.getSerialNumber());
      State state;
      if (since != null && !since.isAfter(now)) {
        state = State.REVOKED;
      } else if (certificate.getNotAfter().toInstant().isBefore(now)) {
        state = State.EXPIRED;
      } else if (inUse.containsKey(certificate)) {
        state = State.IN_USE;
      } else {
        state =
            certificate.getNotBefore().toInstant().isAfter(now) ? State.WAITING : State.REPLACED;
      }
      Subject.Role role = role(folder, certificate);
      String name =
          inUse.getOrDefault(
              certificate, role == Subject.Role.SIGNER ? "" : Authority.nameOf(certificate));
      items.add(new Item(role, name, certificate, state, since));
    }
    items.sort(comparing(item -> item.certificate().getSerialNumber()));
    return items;
  }

  private static Subject.Role role(KeysFolder folder, X509Certificate certificate)
      throws KeysException {
    try {
      return Subject.of(certificate).role();
    } catch (CertificateException e) {
      throw new KeysException(
          folder.path() + ", " + certificate.getSubjectX500Principal() + ": " + e.getMessage(), e);
    }
  }

  static List<X509Certificate> issued(KeysFolder folder) throws KeysException {
    List<X509Certificate> issued = new ArrayList<>();
    if (Files.exists(folder.issuedFile())) {
      for (Pem.Block block : Pem.readList(folder.issuedFile())) {
        issued.add(block.certificate());
      }
    }
    return issued;
  }

  /** What the folder's own root has revoked, and since when. */
  static Map<BigInteger, Instant> revoked(KeysFolder folder) throws KeysException {
    X509Certificate root = folder.root();
    Map<BigInteger, Instant> revoked = new HashMap<>();
    for (RevocationList list : folder.revocationLists()) {
      if (list.root().equals(root)) {
        list.entries().forEach((serial, since) -> revoked.merge(serial, since, Comparators::min));
      }
    }
    return revoked;
  }
}
