package org.lattice.trust.folder;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.lattice.trust.folder.TextFiles.Access;
import org.lattice.trust.pki.Subject;

/** Changes whom a folder trusts. It needs no private key. */
public record TrustEditor(KeysFolder folder) {

  /** Reads the root certificate that another operator sent for the domain. */
  public static X509Certificate readRoot(Path file, String domain) throws KeysException {
    X509Certificate root = readRoot(file);
    if (!ownerOf(root).orElse(domain).equals(KeysFolder.checkDomain(domain))) {
      throw new KeysException(
          file + " is the root of " + ownerOf(root).orElseThrow() + ", not of " + domain);
    }
    return root;
  }

  /** Reads a root certificate, whoever it belongs to. */
  public static X509Certificate readRoot(Path file) throws KeysException {
    X509Certificate root = Pem.readOne(file).certificate();
    if (root.getBasicConstraints() < 0) {
      throw new KeysException(file + " is not a root certificate; ask for their root.pem");
    }
    return root;
  }

  /** Empty for a root that was made with other tools. */
  private static Optional<String> ownerOf(X509Certificate root) {
    try {
      return Optional.of(Subject.of(root).domain());
    } catch (CertificateException e) {
      return Optional.empty();
    }
  }

  /** Returns whether any of them was new. */
  public boolean trust(List<TrustedRoot> roots) throws KeysException {
    for (TrustedRoot root : roots) {
      KeysFolder.checkDomain(root.name());
    }
    try (var _ = new FolderLock(folder)) {
      Set<TrustedRoot> listed = new LinkedHashSet<>(folder.listed());
      boolean changed = listed.addAll(roots);
      roots.stream().map(TrustedRoot::removed).forEach(listed::remove);
      writeTrusted(listed);
      return changed;
    }
  }

  /** As {@link #trust}, but a root that was removed stays removed. */
  boolean trustUnlisted(List<TrustedRoot> roots) throws KeysException {
    try (var _ = new FolderLock(folder)) {
      Set<TrustedRoot> listed = new LinkedHashSet<>(folder.listed());
      boolean changed =
          listed.addAll(roots.stream().filter(root -> !listed.contains(root.removed())).toList());
      writeTrusted(listed);
      return changed;
    }
  }

  /** Removes the roots that are listed; their revocation lists stay, in case they come back. */
  public void distrust(Collection<TrustedRoot> roots) throws KeysException {
    try (var _ = new FolderLock(folder)) {
      Set<TrustedRoot> listed = new LinkedHashSet<>(folder.listed());
      listed.removeAll(roots);
      roots.stream().map(TrustedRoot::removed).forEach(listed::add);
      writeTrusted(listed);
    }
  }

  /** Returns whether anything changed. */
  public boolean setBlocked(String domain, boolean block) throws KeysException {
    if (KeysFolder.checkDomain(domain).equals(folder.domain()) && block) {
      throw new KeysException("a domain cannot block itself");
    }
    try (var _ = new FolderLock(folder)) {
      Set<String> blocked = folder.blocked();
      boolean changed = block ? blocked.add(domain) : blocked.remove(domain);
      writeBlocked(blocked);
      return changed;
    }
  }

  /**
   * Takes from the file each list that a trusted root signed and that adds to what we hold, and
   * returns those. An old list can never undo a revocation.
   */
  public List<RevocationList> importRevocations(Path file) throws KeysException {
    return importRevocations(file, List.of());
  }

  /** Also takes the lists of some more roots, without trusting those. */
  public List<RevocationList> importRevocations(Path file, List<X509Certificate> others)
      throws KeysException {
    try (var _ = new FolderLock(folder)) {
      List<X509Certificate> roots = new ArrayList<>(folder.allRoots());
      roots.addAll(others);
      List<RevocationList> offered = new ArrayList<>();
      for (Pem.Block block : Pem.read(file)) {
        RevocationList.check(block, roots).ifPresent(offered::add);
      }
      if (offered.isEmpty()) {
        throw new KeysException(
            file + " holds no revocation list from a trusted root; --root names another");
      }
      return keep(offered);
    }
  }

  /** Stores the lists that add something, and drops those they replace. Call it under the lock. */
  List<RevocationList> keep(List<RevocationList> offered) throws KeysException {
    List<X509Certificate> issuers = new ArrayList<>(folder.allRoots());
    offered.forEach(list -> issuers.add(list.root()));
    List<RevocationList> held = folder.revocationLists(issuers);
    List<X509CRL> stored = new ArrayList<>();
    for (Pem.Block block : Pem.read(folder.revokedFile())) {
      stored.add(block.revocationList());
    }
    List<RevocationList> taken = new ArrayList<>();
    for (RevocationList list : offered) {
      List<RevocationList> rivals =
          held.stream().filter(other -> other.root().equals(list.root())).toList();
      if (rivals.stream().noneMatch(other -> other.includes(list))) {
        rivals.stream().filter(list::includes).forEach(other -> stored.remove(other.list()));
        stored.add(list.list());
        taken.add(list);
      }
    }
    writeRevoked(stored);
    return taken;
  }

  void writeTrusted(Collection<TrustedRoot> roots) throws KeysException {
    String blocks = roots.stream().map(TrustedRoot::toPem).collect(joining());
    write(folder.trustedFile(), "Trusted roots, each under the name it may certify.", blocks);
  }

  void writeRevoked(List<X509CRL> lists) throws KeysException {
    write(
        folder.revokedFile(), "Revocation lists.", lists.stream().map(Pem::of).collect(joining()));
  }

  void writeBlocked(Set<String> domains) throws KeysException {
    String lines = domains.stream().map(domain -> domain + "\n").collect(joining());
    write(folder.blockedFile(), "Blocked domains, one a line.", lines);
  }

  private static void write(Path file, String comment, String body) throws KeysException {
    TextFiles.write(file, "# " + comment + "\n" + body, Access.EVERYONE);
  }
}
