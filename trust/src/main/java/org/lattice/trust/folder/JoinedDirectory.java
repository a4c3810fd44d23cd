package org.lattice.trust.folder;

import com.google.protobuf.ByteString;
import java.net.URI;
import java.nio.file.Files;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.lattice.trust.proto.DirectoryProto.Directory;
import org.lattice.trust.proto.DirectoryProto.Joined;
import org.lattice.trust.proto.DirectoryProto.MemberRoot;

/**
 * A keys folder's two files about a federation's directory. Commands write {@code directory.pem},
 * which operators copy to their machines. A node or relay writes {@code learned.pem}, which is not
 * exported, so copying an old folder over it takes nothing away.
 */
public record JoinedDirectory(KeysFolder folder) {
  private static final String JOINED = "LATTICE JOINED DIRECTORY";
  private static final String LEARNED = "LATTICE DIRECTORY";

  /** Empty if the operator has never joined one. */
  public Optional<Joined> joined() throws KeysException {
    // What was learned must not vanish because the operator's file did.
    return Files.exists(folder.directoryFile()) || Files.exists(folder.learnedFile())
        ? Optional.of(Pem.readOne(folder.directoryFile()).message(JOINED, Joined.parser()))
        : Optional.empty();
  }

  public boolean isFollowed() throws KeysException {
    return joined().filter(joined -> !joined.getUrl().isEmpty()).isPresent();
  }

  /** Of a directory that the operator has not left. */
  public Joined following() throws KeysException {
    return joined()
        .filter(joined -> !joined.getUrl().isEmpty())
        .orElseThrow(
            () ->
                new KeysException(
                    folder.path() + " follows no directory; \"lattice directory join\" joins one"));
  }

  /** All that either file holds. */
  Directory known(Joined joined) throws KeysException {
    Directory given = joined.getKnown();
    if (!Files.exists(folder.learnedFile())) {
      return given;
    }
    Directory learned;
    try {
      learned = Pem.readOne(folder.learnedFile()).message(LEARNED, Directory.parser());
    } catch (KeysException e) {
      throw new KeysException(
          e.getMessage() + ". The next good fetch replaces it, or you can copy a sibling's", e);
    }
    boolean newer =
        learned.getKeeper().equals(given.getKeeper()) && learned.getNumber() > given.getNumber();
    return Directories.merge(learned, given, newer ? learned : given);
  }

  public boolean hasDamagedLearning(Joined joined) {
    try {
      var _ = known(joined);
      return false;
    } catch (KeysException _) {
      return true;
    }
  }

  /** Pins the file's keeper, in place of any other. That one's members are retired. */
  public void join(URI url, Duration every, Directory offered, Instant now) throws KeysException {
    try (var _ = new FolderLock(folder)) {
      Joined joined = joined().orElse(Joined.getDefaultInstance());
      write(
          joined.toBuilder()
              .setUrl(url.toString())
              .setEverySeconds(Math.toIntExact(every.toSeconds()))
              .setKnown(extend(known(joined), offered, now)));
    }
  }

  /** For a command: takes a fetched file into the operator's. */
  public void update(Directory offered, Instant now) throws KeysException {
    try (var _ = new FolderLock(folder)) {
      Joined joined = pinning(offered);
      write(joined.toBuilder().setKnown(extend(known(joined), offered, now)));
    }
  }

  /** For a node or relay: takes a fetched file, or throws and changes nothing. */
  public void learn(Directory offered, Instant now) throws KeysException {
    try (var _ = new FolderLock(folder)) {
      Joined joined = pinning(offered);
      boolean afresh = !Files.exists(folder.learnedFile()) || hasDamagedLearning(joined);
      Directory known = afresh ? joined.getKnown() : known(joined);
      Directory extended = extend(known, offered, now);
      if (afresh || !extended.equals(known)) {
        String text = "# What this machine has fetched.\n" + Pem.of(LEARNED, extended);
        TextFiles.write(folder.learnedFile(), text, TextFiles.Access.EVERYONE);
      }
    }
  }

  public void keepForSiblings(String signed) throws KeysException {
    TextFiles.write(folder.fetchedFile(), signed, TextFiles.Access.EVERYONE);
  }

  /** Whether the directory has a list by this folder's root that says more than its own file. */
  public boolean hasMoreOwnRevocations(Joined joined) throws KeysException {
    List<X509Certificate> root = List.of(folder.root());
    var own = folder.revocationLists(root);
    for (ByteString encoded : known(joined).getRevocationListsList()) {
      if (RevocationList.signedBy(Directories.revocationList(encoded), root)
          .filter(listed -> own.stream().noneMatch(kept -> kept.includes(listed)))
          .isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** Stops fetching, and retires every member. */
  public void leave() throws KeysException {
    try (var _ = new FolderLock(folder)) {
      write(following().toBuilder().clearUrl());
    }
  }

  /** Records the operator's consent to listed roots. */
  public void accept(Collection<TrustedRoot> roots) throws KeysException {
    try (var _ = new FolderLock(folder)) {
      Joined joined = joined().orElseThrow();
      Set<MemberRoot> accepted = new LinkedHashSet<>(joined.getAcceptedList());
      roots.stream().map(Directories::member).forEach(accepted::add);
      write(joined.toBuilder().clearAccepted().addAllAccepted(accepted));
    }
  }

  private Joined pinning(Directory offered) throws KeysException {
    Joined joined = following();
    if (!offered.getKeeper().equals(joined.getKnown().getKeeper())) {
      throw new KeysException(
          "the file is signed by another key than the one that was joined: "
              + Directories.fingerprint(offered));
    }
    return joined;
  }

  private static Directory extend(Directory known, Directory offered, Instant now)
      throws KeysException {
    boolean sameKeeper = offered.getKeeper().equals(known.getKeeper());
    if (sameKeeper && offered.getNumber() < known.getNumber()) {
      throw new KeysException(
          "the file is older than one seen before: its number is %d, after %d"
              .formatted(offered.getNumber(), known.getNumber()));
    }
    if (offered.getExpiresMs() <= now.toEpochMilli()) {
      throw new KeysException(
          "the file expired at " + Instant.ofEpochMilli(offered.getExpiresMs()));
    }
    if (sameKeeper && offered.getNumber() == known.getNumber()) {
      return known;
    }
    // Whatever is stored must be readable for ever.
    for (MemberRoot member : offered.getRootsList()) {
      var _ = Directories.root(member);
    }
    for (ByteString list : offered.getRevocationListsList()) {
      var _ = Directories.revocationList(list);
    }
    return Directories.merge(known, offered, offered);
  }

  private void write(Joined.Builder joined) throws KeysException {
    String comment =
        joined.getUrl().isEmpty() ? "A directory that was left." : "Follows " + joined.getUrl();
    String text = "# " + comment + "\n" + Pem.of(JOINED, joined.build());
    TextFiles.write(folder.directoryFile(), text, TextFiles.Access.EVERYONE);
  }
}
