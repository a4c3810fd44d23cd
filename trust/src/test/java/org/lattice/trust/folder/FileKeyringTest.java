package org.lattice.trust.folder;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.trust.Seals;
import org.lattice.trust.Seals.Opened;
import org.lattice.trust.Signer;
import org.lattice.trust.testing.Mutations;

class FileKeyringTest {
  private static final String A = "a.example";
  private static final String B = "b.example";
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Duration YEAR = Duration.ofDays(365);

  @TempDir Path dir;
  private Instant now = Instant.now();
  private final InstantSource clock = () -> now;
  private KeysFolder folderA;
  private KeysFolder folderB;
  private FileKeyring a;
  private FileKeyring b;

  @BeforeEach
  void generate() throws Exception {
    FederationFolders.generate(dir, List.of(A, B), List.of());
    folderA = new KeysFolder(FederationFolders.domain(dir, A));
    folderB = new KeysFolder(FederationFolders.domain(dir, B));
    a = FileKeyring.open(folderA.path(), clock);
    b = FileKeyring.open(folderB.path(), clock);
  }

  @Test
  void generatingAgainKeepsKeysAndAddsDomains() throws Exception {
    FederationFolders.generate(dir, List.of(A, B, "c.example"), List.of());
    Signer c = FileKeyring.open(dir.resolve("c.example")).own();
    assertThat(FileKeyring.open(folderA.path()).own()).isEqualTo(a.own());
    assertThat(a.reload()).isTrue();
    assertThat(a.admit(c.info())).isEqualTo(c);
    assertThat(a.reload()).isFalse();
  }

  @Test
  void onlyTheOwnerReadsPrivateKeys() throws Exception {
    var exported = new KeysFolder(dir.resolve("exported"));
    folderA.export("node0", exported);
    for (KeysFolder folder : List.of(folderA, exported)) {
      assertThat(mode(folder.signingFile())).isEqualTo("rw-------");
      assertThat(mode(folder.tlsFile("node0"))).isEqualTo("rw-------");
      assertThat(mode(folder.rootFile())).isEqualTo("rw-r--r--");
    }
    assertThat(mode(folderA.rootKeyFile())).isEqualTo("rw-------");
  }

  @Test
  void aRotatedKeyTakesOverOnTimeWhileFramesFlow() throws Exception {
    var sender = new Seals(a, new SecureRandom(), clock::millis);
    var receiver = new Seals(b, new SecureRandom(), clock::millis);
    sender.learn(b.own());
    receiver.learn(a.own());
    Signer old = a.own();
    issuer().rotate(HOUR, YEAR);
    assertThat(a.reload()).isTrue();
    assertThat(a.own()).isEqualTo(old);
    assertThat(receiver.open(A, seal(sender, B))).isInstanceOf(Opened.Payload.class);

    now = now.plus(HOUR);
    assertThat(a.own()).isNotEqualTo(old);
    assertThat(sender.open(B, seal(receiver, A))).isInstanceOf(Opened.Payload.class);
    assertThat(receiver.open(A, sender.hello(false))).isEqualTo(new Opened.Met(a.own(), false));
    assertThat(receiver.open(A, seal(sender, B))).isInstanceOf(Opened.Payload.class);
    assertThat(sender.open(B, seal(receiver, A))).isInstanceOf(Opened.Payload.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatTookOverEarlyIsReplacedByANewerOne(boolean revoked) throws Exception {
    now = now.plus(Issuer.DEFAULT_LIFETIME);
    issuer().rotate(HOUR, YEAR);
    a.reload();
    Signer early = a.own();
    if (revoked) {
      issuer().revoke(List.of(early.certificate()), now);
    }

    var replacement = issuer().rotate(Duration.ZERO, YEAR);
    a.reload();

    assertThat(a.own().certificate()).isEqualTo(replacement);
    assertThat(b.oldestFirst().compare(early, a.own())).isNegative();
    now = now.plus(HOUR);
    assertThat(a.own().certificate()).isEqualTo(replacement);
  }

  @Test
  void retiredKeysAreDroppedAndStillVouchForTheirTime() throws Exception {
    Signer first = a.own();
    for (int i = 0; i < 4; i++) {
      Signer before = a.own();
      issuer().rotate(Duration.ZERO, YEAR);
      a.reload();
      assertThat(Signer.OLDEST_FIRST.compare(before, a.own())).isNegative();
    }
    assertThat(a.keys()).hasSize(2).noneMatch(key -> key.signer().equals(first));
    assertThat(b.vouches(b.admit(first.info()), first.notAfterMillis())).isTrue();
    assertThat(b.vouches(first, first.notAfterMillis() + 1)).isFalse();
    assertThat(b.vouches(a.own(), 0)).as("a new key signs old history").isTrue();
  }

  @Test
  void aBackdatedRevocationKeepsItsSpanThroughLaterLists() throws Exception {
    Signer first = a.own();
    long made = now.toEpochMilli();
    issuer().revoke(List.of(first.certificate()), now.minus(HOUR));
    issuer().rotate(Duration.ZERO, YEAR);
    a.reload();
    Signer second = a.own();
    now = now.plus(HOUR);
    issuer().revoke(List.of(second.certificate()), now);
    a.reload();

    assertThat(a.disowns(first, made - HOUR.toMillis() - 1000)).isFalse();
    assertThat(a.disowns(first, made - HOUR.toMillis())).isTrue();
    assertThat(a.disowns(first, made)).isTrue();
    assertThat(a.disowns(first, made + 1)).isFalse();
    assertThat(a.disowns(second, now.toEpochMilli())).isFalse();
  }

  @Test
  void aLaterRevocationDisownsOnlyItsOwnSpan() throws Exception {
    Signer key = a.own();
    issuer().rotate(Duration.ZERO, YEAR);
    long start = now.toEpochMilli();
    long hour = HOUR.toMillis();
    issuer().revoke(List.of(key.certificate()), now);
    for (int i = 0; i < 2; i++) {
      now = now.plus(HOUR.multipliedBy(4));
      issuer().revoke(List.of(key.certificate()), now.minus(HOUR.multipliedBy(2)));
    }
    a.reload();

    assertThat(List.of(1, 3, 5, 7, 9))
        .filteredOn(hours -> a.disowns(key, start + hours * hour))
        .containsExactly(3, 7);
  }

  @Test
  void aWaitingKeyStepsInEarlyForARevokedOne() throws Exception {
    Signer old = a.own();
    var waiting = issuer().rotate(HOUR, YEAR);
    issuer().revoke(List.of(old.certificate()), now);
    a.reload();
    assertThat(a.own().certificate()).isEqualTo(waiting);
  }

  @ParameterizedTest
  @ValueSource(longs = {-20, 10_000_000})
  void noWrongClockChoosesARevokedKey(long minutes) throws Exception {
    Signer old = a.own();
    var next = issuer().rotate(Duration.ZERO, YEAR);
    var waiting = issuer().rotate(HOUR, YEAR);
    issuer().revoke(List.of(old.certificate(), waiting), now);
    a.reload();
    now = now.plus(Duration.ofMinutes(minutes));
    assertThat(a.own().certificate()).isEqualTo(next);
  }

  @Test
  void aDomainWhoseOnlyKeyIsRevokedOpensNoFrameWhateverItsClock() throws Exception {
    var sender = new Seals(b, new SecureRandom(), clock::millis);
    var receiver = new Seals(a, new SecureRandom(), clock::millis);
    sender.learn(a.own());
    receiver.learn(b.own());
    issuer().revoke(List.of(a.own().certificate()), now);
    a.reload();
    now = now.minus(HOUR);
    assertThat(receiver.open(B, seal(sender, A))).isInstanceOf(Opened.Rejected.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peersSealToTheNewRootsKeyThoughTheOldRootsBeganLater(boolean newFirst) throws Exception {
    issuer().rotate(Duration.ZERO, YEAR);
    a.reload();
    now = now.plusSeconds(60);
    var again = new KeysFolder(dir.resolve("again"));
    var root = Issuer.createDomain(again, A, clock).root();
    new TrustEditor(folderB).trust(List.of(new TrustedRoot(TrustedRoot.Kind.DOMAIN, A, root)));
    new TrustEditor(again)
        .trust(List.of(new TrustedRoot(TrustedRoot.Kind.DOMAIN, B, folderB.root())));
    b.reload();
    FileKeyring renewed = FileKeyring.open(again.path(), clock);

    var sender = new Seals(b, new SecureRandom(), clock::millis);
    (newFirst ? List.of(renewed, a) : List.of(a, renewed)).forEach(of -> sender.learn(of.own()));
    var receiver = new Seals(renewed, new SecureRandom(), clock::millis);
    receiver.learn(b.own());
    assertThat(receiver.open(B, seal(sender, A))).isInstanceOf(Opened.Payload.class);
  }

  @Test
  void anOldListCannotUndoARevocation() throws Exception {
    Signer first = a.own();
    issuer().rotate(Duration.ZERO, YEAR);
    a.reload();
    Signer second = a.own();
    issuer().revoke(List.of(first.certificate()), now);
    Path oldList = Files.copy(folderA.revokedFile(), dir.resolve("old.pem"));
    issuer().revoke(List.of(second.certificate()), now);

    var editor = new TrustEditor(folderB);
    assertThat(editor.importRevocations(folderA.revokedFile())).hasSize(1);
    assertThat(editor.importRevocations(oldList)).isEmpty();
    b.reload();
    assertThat(b.vouches(first, clock.millis())).isFalse();
    assertThat(b.vouches(second, clock.millis())).isFalse();
    assertThat(b.vouches(second, clock.millis() - 1000)).isTrue();
    assertThat(folderA.revocationLists()).hasSize(1);
  }

  @Test
  void oneRootCannotRevokeAnothersKeys() throws Exception {
    issuer().revoke(List.of(b.own().certificate()), now);
    new TrustEditor(folderB).importRevocations(folderA.revokedFile());
    b.reload();
    assertThat(b.vouches(b.own(), clock.millis())).isTrue();
  }

  @Test
  void aRelaysRootCertifiesNoSigner() throws Exception {
    var relay = new KeysFolder(FederationFolders.relay(dir));
    Issuer.open(relay, relay.rootKeyFile(), clock).rotate(Duration.ZERO, YEAR);
    ByteString info = FileKeyring.open(relay.path()).own().info();
    assertThatThrownBy(() -> a.admit(info)).hasMessage("no root is trusted for relay");
  }

  @Test
  void aBlockIsNoLaterThanItsFile() throws Exception {
    new TrustEditor(folderA).setBlocked(B, true);
    Files.setLastModifiedTime(folderA.blockedFile(), FileTime.fromMillis(5000));

    assertThat(a.reload()).isTrue();
    assertThat(a.blockedByMillis(B)).isEqualTo(5000);
    assertThat(a.blockedByMillis("other.example")).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aBadFileIsNamedAndChangesNothingUntilItIsMended() throws Exception {
    new TrustEditor(folderA).setBlocked(B, true);
    String trusted = Files.readString(folderA.trustedFile());
    refuses(folderA.trustedFile(), trusted.substring(0, 300), "trusted.pem:3: the block is cut");
    refuses(folderA.trustedFile(), trusted.replace("Domain: ", ""), "the line before a root");
    refuses(folderA.revokedFile(), "", "revoked.pem is empty");
    refuses(folderA.blockedFile(), "# list\nB.example\n", "blocked.txt:2: expected");
    refuses(folderA.signingFile(), Files.readString(folderB.signingFile()), "not of a.example");
    refuses(folderA.signingFile(), Files.readString(folderA.tlsFile("node0")), "signing.pem");
    refuses(folderA.rootFile(), Files.readString(folderB.rootFile()), "names another domain");
    refuses(folderA.formatFile(), "lattice keys 2", "reads only");

    assertThat(a.reload()).isTrue();
    assertThat(a.blocked(B)).isTrue();
  }

  @Test
  void damagedFilesGiveAnErrorAndNeverACrash() throws Exception {
    issuer().revoke(List.of(a.own().certificate()), now);
    var mutations = new Mutations(1);
    int refused = 0;
    for (Path file :
        List.of(
            folderA.signingFile(),
            folderA.trustedFile(),
            folderA.revokedFile(),
            folderA.rootFile())) {
      Path saved = Files.copy(file, dir.resolve("saved"), REPLACE_EXISTING);
      for (int i = 0; i < Integer.getInteger("fuzz.rounds", 30_000) / 100; i++) {
        Files.write(file, mutations.of(Files.readAllBytes(saved)));
        try {
          assertThat(FileKeyring.open(folderA.path()).own()).isEqualTo(a.own());
        } catch (KeysException e) {
          assertThat(e).hasMessageContaining(folderA.path().toString());
          refused++;
        }
      }
      Files.copy(saved, file, REPLACE_EXISTING);
    }
    assertThat(refused).isPositive();
  }

  private void refuses(Path file, String content, String message) throws Exception {
    String good = Files.readString(file);
    Signer own = a.own();
    Files.writeString(file, content);
    assertThatThrownBy(a::reload).isInstanceOf(KeysException.class).hasMessageContaining(message);
    assertThat(a.own()).isEqualTo(own);
    assertThat(a.blocked(B)).isFalse();
    assertThat(a.vouches(b.own(), clock.millis())).isTrue();
    Files.writeString(file, good);
  }

  private Issuer issuer() throws KeysException {
    return Issuer.open(folderA, folderA.rootKeyFile(), clock);
  }

  private static byte[] seal(Seals from, String to) {
    return requireNonNull(from.seal(to, ByteString.EMPTY));
  }

  private static String mode(Path file) throws Exception {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
  }
}
