package org.lattice.trust.folder;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.Keyring;
import org.lattice.trust.OwnKey;
import org.lattice.trust.RootTrust;
import org.lattice.trust.Signer;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.pki.Roots;

/** The keyring in a keys folder. Thread-safe; only {@link #reload} touches the disk. */
public final class FileKeyring implements Keyring {
  private static final int DIGEST_LENGTH = 8;

  private record State(
      SigningKeys keys,
      RootTrust trust,
      Set<String> blocked,
      long blockedMillis,
      DirectoryTrust directory,
      boolean following,
      String digest) {}

  private final String domain;
  private final InstantSource clock;
  private final Watched<State> state;
  private volatile boolean fetched;

  private FileKeyring(KeysFolder folder, InstantSource clock) throws KeysException {
    String name = folder.domain();
    this.domain = name;
    this.clock = clock;
    List<Path> files =
        List.of(
            folder.rootFile(),
            folder.signingFile(),
            folder.trustedFile(),
            folder.revokedFile(),
            folder.blockedFile(),
            folder.directoryFile(),
            folder.learnedFile());
    state = new Watched<>(files, previous -> read(folder, name, previous));
  }

  public static FileKeyring open(Path folder) throws KeysException {
    return open(folder, InstantSource.system());
  }

  public static FileKeyring open(Path folder, InstantSource clock) throws KeysException {
    return new FileKeyring(new KeysFolder(folder), clock);
  }

  private static State read(KeysFolder folder, String domain, @Nullable State previous)
      throws KeysException {
    if (!folder.domain().equals(domain)) {
      throw new KeysException(folder.rootFile() + " now names another domain than " + domain);
    }
    var trust = new RootTrust(folder.roots());
    var directory = DirectoryTrust.of(folder);
    var read =
        new State(
            SigningKeys.read(folder, trust),
            trust,
            Set.copyOf(folder.blocked()),
            folder.blockedFile().toFile().lastModified(),
            directory,
            new JoinedDirectory(folder).isFollowed(),
            readDigest(folder, directory));
    if (previous != null) {
      trust.warmFrom(previous.trust());
    }
    return read;
  }

  private static String readDigest(KeysFolder folder, DirectoryTrust directory)
      throws KeysException {
    Hasher hasher = Hashing.sha256().newHasher().putBytes(directory.digest());
    for (Path file :
        List.of(
            folder.signingFile(),
            folder.trustedFile(),
            folder.revokedFile(),
            folder.blockedFile())) {
      try {
        hasher.putBytes(Files.readAllBytes(file));
      } catch (IOException e) {
        throw new KeysException("cannot read " + file, e);
      }
    }
    return hasher.hash().toString().substring(0, DIGEST_LENGTH);
  }

  /**
   * Picks up changed files, and returns whether there were any. If one is bad, it throws and
   * nothing changes. Call it off the event loop.
   */
  public boolean reload() throws KeysException {
    return state.reload();
  }

  /** The directory has been fetched, and what it taught has been loaded. */
  public void directoryLoaded() {
    fetched = true;
  }

  @Override
  public boolean isComplete() {
    return fetched || !state.get().following();
  }

  public String domain() {
    return domain;
  }

  @Override
  public OwnKey currentKey() {
    return state.get().keys().inUse(clock.millis());
  }

  @Override
  public List<OwnKey> keys() {
    return state.get().keys().newestFirst();
  }

  @Override
  public boolean blocked(String other) {
    State now = state.get();
    return now.blocked().contains(other) || now.directory().retired().contains(other);
  }

  @Override
  public boolean blockedByOperator(String other) {
    return state.get().blocked().contains(other);
  }

  @Override
  public long blockedByMillis(String other) {
    State now = state.get();
    return now.blocked().contains(other) ? now.blockedMillis() : Long.MAX_VALUE;
  }

  @Override
  public boolean isRetired(Signer signer) {
    State now = state.get();
    if (now.directory().replaced().isEmpty()) {
      return now.directory().retired().contains(signer.domain());
    }
    try {
      return now.directory().retires(signer.domain(), now.trust().rootOf(signer));
    } catch (UntrustedException _) {
      return false;
    }
  }

  @Override
  public String digest() {
    return state.get().digest();
  }

  @Override
  public String fullDigest() {
    State now = state.get();
    return now.digest()
        + Hashing.sha256().hashUnencodedChars(now.directory().replacedRoots()).asInt();
  }

  @Override
  public Roots roots() {
    return state.get().trust().roots();
  }

  @Override
  public Signer admit(ByteString info) throws UntrustedException {
    return state.get().trust().admit(info);
  }

  @Override
  public X509Certificate rootOf(Signer signer) throws UntrustedException {
    return state.get().trust().rootOf(signer);
  }

  @Override
  public boolean vouches(Signer signer, long atMillis) {
    return state.get().trust().vouches(signer, atMillis);
  }
}
