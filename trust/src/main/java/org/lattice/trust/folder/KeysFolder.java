package org.lattice.trust.folder;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lattice.document.Names;
import org.lattice.trust.pki.Roots;
import org.lattice.trust.pki.Subject;

/**
 * The layout of a domain's or a relay's keys folder, and reading it. {@link Issuer} and {@link
 * TrustEditor} change it. docs/trust.md describes each file.
 */
public record KeysFolder(Path path) {
  static final String FORMAT = "lattice keys 1";
  private static final Pattern TLS_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
  private static final String PEM = ".pem";

  Path formatFile() {
    return path.resolve("format");
  }

  /** The format file of a folder that is still being made. */
  Path unfinishedFile() {
    return path.resolve("format.new");
  }

  public Path rootFile() {
    return path.resolve("root.pem");
  }

  public Path rootKeyFile() {
    return path.resolve("root.key");
  }

  Path issuedFile() {
    return path.resolve("issued.pem");
  }

  public Path signingFile() {
    return path.resolve("signing.pem");
  }

  public Path trustedFile() {
    return path.resolve("trusted.pem");
  }

  public Path revokedFile() {
    return path.resolve("revoked.pem");
  }

  public Path blockedFile() {
    return path.resolve("blocked.txt");
  }

  /** Only there once the operator has joined a federation's directory. */
  public Path directoryFile() {
    return path.resolve("directory.pem");
  }

  /** Only there once a node or relay has fetched that directory. */
  public Path learnedFile() {
    return path.resolve("learned.pem");
  }

  /** The directory's signed file, as a node last took it. It is kept for the node's siblings. */
  public Path fetchedFile() {
    return path.resolve("fetched.pem");
  }

  /** The private key and certificate of one node or relay shard. */
  public Path tlsFile(String name) throws KeysException {
    if (!TLS_NAME.matcher(name).matches()) {
      throw new KeysException(
          "\"" + name + "\" cannot name a certificate: use letters, digits, '.', '_' and '-'");
    }
    return path.resolve("tls").resolve(name + PEM);
  }

  /** The format file is written last, so a folder that has it is complete. */
  public boolean exists() {
    return Files.exists(formatFile());
  }

  public X509Certificate root() throws KeysException {
    requireFormat();
    return Pem.readOne(rootFile()).certificate();
  }

  void requireFormat() throws KeysException {
    if (!exists()) {
      throw new KeysException(path + " is not a keys folder; \"lattice keys init\" makes one");
    }
    if (!TextFiles.read(formatFile()).strip().equals(FORMAT)) {
      throw new KeysException(formatFile() + ": this version reads only \"" + FORMAT + "\"");
    }
  }

  /** The name of the domain, or of the relay, that owns the folder. */
  public String domain() throws KeysException {
    try {
      return Subject.of(root()).domain();
    } catch (CertificateException e) {
      throw new KeysException(rootFile() + ": " + e.getMessage(), e);
    }
  }

  /** Others' roots, a directory's too. The folder's own is always trusted, and is not listed. */
  public List<TrustedRoot> trusted() throws KeysException {
    return Stream.concat(
            listed().stream().filter(TrustedRoot::isTrusted),
            DirectoryTrust.of(this).trusted().stream())
        .toList();
  }

  /** The roots that the operator has added or removed. */
  List<TrustedRoot> listed() throws KeysException {
    requireFormat();
    List<TrustedRoot> trusted = new ArrayList<>();
    for (Pem.Block block : Pem.readList(trustedFile())) {
      trusted.add(TrustedRoot.of(block));
    }
    return trusted;
  }

  /** The roots that may certify domains' signers and nodes. */
  public Roots roots() throws KeysException {
    return roots(TrustedRoot.Kind.DOMAIN);
  }

  /** As {@link #roots()}, as if these were trusted too. The folder's revocations apply to all. */
  public Roots rootsWith(Multimap<String, X509Certificate> more) throws KeysException {
    return roots(TrustedRoot.Kind.DOMAIN, more);
  }

  Roots roots(TrustedRoot.Kind kind) throws KeysException {
    return roots(kind, ImmutableSetMultimap.of());
  }

  private Roots roots(TrustedRoot.Kind kind, Multimap<String, X509Certificate> more)
      throws KeysException {
    var byName = ImmutableSetMultimap.<String, X509Certificate>builder().put(domain(), root());
    trusted().stream()
        .filter(root -> root.kind() == kind)
        .forEach(root -> byName.put(root.name(), root.certificate()));
    ImmutableSetMultimap<String, X509Certificate> roots = byName.putAll(more).build();
    Map<Roots.Issued, Long> revoked = new HashMap<>();
    for (RevocationList list : withDirectoryLists(roots.values().asList())) {
      for (X509Certificate root : roots.values()) {
        // A root that was renewed has several certificates, and one key.
        if (root.getPublicKey().equals(list.root().getPublicKey())) {
          list.entries()
              .forEach(
                  (serial, since) ->
                      revoked.merge(
                          new Roots.Issued(root, serial), since.toEpochMilli(), Math::min));
        }
      }
    }
    Set<PublicKey> removed =
        listed().stream()
            .filter(root -> root.kind() == TrustedRoot.Kind.REMOVED)
            .map(root -> root.certificate().getPublicKey())
            .collect(toUnmodifiableSet());
    List<X509CRL> lists = directoryLists();
    for (Pem.Block block : Pem.readList(revokedFile())) {
      lists.add(block.revocationList());
    }
    return new Roots(roots, Map.copyOf(revoked), removed, List.copyOf(lists));
  }

  /** The lists of the folder's own root and of trusted ones. */
  public List<RevocationList> revocationLists() throws KeysException {
    return withDirectoryLists(allRoots());
  }

  /** Those in {@code revoked.pem}. */
  List<RevocationList> revocationLists(List<X509Certificate> roots) throws KeysException {
    List<RevocationList> lists = new ArrayList<>();
    for (Pem.Block block : Pem.readList(revokedFile())) {
      RevocationList.check(block, roots).ifPresent(lists::add);
    }
    return lists;
  }

  private List<RevocationList> withDirectoryLists(List<X509Certificate> roots)
      throws KeysException {
    List<RevocationList> lists = revocationLists(roots);
    directoryLists().forEach(list -> RevocationList.signedBy(list, roots).ifPresent(lists::add));
    return lists;
  }

  private List<X509CRL> directoryLists() throws KeysException {
    List<X509CRL> lists = new ArrayList<>();
    for (ByteString list : DirectoryTrust.of(this).lists()) {
      lists.add(Directories.revocationList(list));
    }
    return lists;
  }

  List<X509Certificate> allRoots() throws KeysException {
    return Stream.concat(Stream.of(root()), trusted().stream().map(TrustedRoot::certificate))
        .distinct()
        .toList();
  }

  public SortedSet<String> blocked() throws KeysException {
    SortedSet<String> blocked = new TreeSet<>();
    List<String> lines = TextFiles.read(blockedFile()).lines().map(String::strip).toList();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i);
      if (Names.isDomain(line)) {
        blocked.add(line);
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        throw new KeysException(blockedFile() + ":" + (i + 1) + ": expected a lower-case domain");
      }
    }
    return blocked;
  }

  /** The nodes and shards whose TLS files are here. */
  public List<String> tlsNames() throws KeysException {
    Path folder = path.resolve("tls");
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(PEM))
          .map(name -> name.substring(0, name.length() - PEM.length()))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw TextFiles.failure("list", folder, e);
    }
  }

  /** Copies what one node or shard needs: not the root's key, nor the others' TLS keys. */
  public void export(String name, KeysFolder target) throws KeysException {
    X509Certificate root = root();
    if (target.exists() && !target.root().equals(root)) {
      throw new KeysException(target.path + " holds the keys of another root");
    }
    copy(tlsFile(name), target.tlsFile(name), TextFiles.Access.OWNER);
    if (Files.exists(signingFile())) {
      copy(signingFile(), target.signingFile(), TextFiles.Access.OWNER);
    }
    if (Files.exists(directoryFile())) {
      copy(directoryFile(), target.directoryFile(), TextFiles.Access.EVERYONE);
    }
    for (Path file :
        List.of(rootFile(), trustedFile(), revokedFile(), blockedFile(), formatFile())) {
      copy(file, target.path.resolve(file.getFileName()), TextFiles.Access.EVERYONE);
    }
  }

  private static void copy(Path from, Path to, TextFiles.Access access) throws KeysException {
    TextFiles.write(to, TextFiles.read(from), access);
  }

  static String checkDomain(String name) throws KeysException {
    if (!Names.isDomain(name)) {
      throw new KeysException("\"" + name + "\" is not a lower-case domain such as example.org");
    }
    return name;
  }
}
