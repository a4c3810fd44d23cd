package org.lattice.trust;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.lattice.trust.Seals.Opened;
import org.lattice.trust.testing.TestFederation;

class SealsTest {
  private static final String A = "a.example";
  private static final String B = "b.example";
  private static final String C = "c.example";

  private final TestFederation federation = new TestFederation(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private long now = 1_000_000;
  private final Seals a = leader(A);
  private final Seals b = leader(B);

  @Test
  void strangersExchangeHellosAndThenFrames() {
    assertThat(a.seal(B, ByteString.EMPTY)).isNull();
    assertThat(b.open(A, a.hello(true))).isEqualTo(new Opened.Met(signer(A), true));
    byte[] early = seal(b, A, "early");
    assertThat(a.open(B, early)).isEqualTo(new Opened.Stranger());
    assertThat(a.open(B, b.hello(false))).isEqualTo(new Opened.Met(signer(B), false));

    assertThat(text(a.open(B, early))).isEqualTo("early");
    assertThat(text(b.open(A, seal(a, B, "")))).isEmpty();
  }

  @Test
  void hidesThePayloadAtAFixedOverhead() {
    meet();
    byte[] frame = seal(a, B, "the secret");
    assertThat(frame).hasSize(10 + 43);
    assertThat(ByteString.copyFrom(frame).toStringUtf8()).doesNotContain("secret");
  }

  @Test
  void numbersFramesFromOneForEachPeer() {
    meet();
    Seals c = leader(C);
    c.learn(signer(A));
    a.learn(signer(C));
    assertThat(payload(b.open(A, seal(a, B, "x"))).sequence()).isEqualTo(1);
    assertThat(payload(b.open(A, seal(a, B, "x"))).sequence()).isEqualTo(2);
    assertThat(payload(c.open(A, seal(a, C, "x"))).sequence()).isEqualTo(1);
  }

  @Test
  void dropsASecondCopyWithoutDecryptingIt() {
    meet();
    byte[] first = seal(a, B, "one");
    assertThat(text(b.open(A, seal(a, B, "two")))).isEqualTo("two");
    long session = payload(b.open(A, first)).session();

    first[first.length - 1] ^= 1;
    assertThat(b.open(A, first)).isEqualTo(new Opened.Repeat(session, 1));
  }

  @Test
  void noAlteredOrShortenedFrameOpensOrDisturbsTheRealOne() {
    meet();
    assertThat(text(b.open(A, seal(a, B, "first")))).isEqualTo("first");
    byte[] frame = seal(a, B, "second");
    for (int bit = 0; bit < frame.length * 8; bit++) {
      byte[] altered = frame.clone();
      altered[bit / 8] ^= (byte) (1 << bit % 8);
      assertThat(b.open(A, altered)).isNotInstanceOfAny(Opened.Payload.class, Opened.Met.class);
      assertThat(b.open(A, Arrays.copyOf(frame, bit / 8))).isInstanceOf(Opened.Rejected.class);
    }
    assertThat(text(b.open(A, frame))).isEqualTo("second");
  }

  @Test
  void forgedSessionsDoNotEvictALiveOne() {
    meet();
    byte[] frame = seal(a, B, "live");
    assertThat(text(b.open(A, frame))).isEqualTo("live");
    for (int i = 1; i < 100; i++) {
      byte[] forged = frame.clone();
      forged[12] ^= (byte) i;
      assertThat(reason(b.open(A, forged))).contains("altered or forged");
    }
    assertThat(b.open(A, frame)).isInstanceOf(Opened.Repeat.class);
  }

  @Test
  void aFrameCannotBeReflectedOrRedirected() {
    meet();
    Seals c = leader(C);
    c.learn(signer(A));
    b.learn(signer(C));
    byte[] frame = seal(a, B, "for b");
    assertThat(a.open(B, frame)).isEqualTo(new Opened.Stranger());
    assertThat(c.open(A, frame)).isEqualTo(new Opened.Stranger());
    assertThat(b.open(C, frame)).isEqualTo(new Opened.Stranger());

    // With the two key hints swapped, only the direction in the cipher's key tells it apart.
    byte[] reflected = frame.clone();
    System.arraycopy(frame, 1, reflected, 5, 4);
    System.arraycopy(frame, 5, reflected, 1, 4);
    assertThat(reason(a.open(B, reflected))).contains("altered or forged");
  }

  @Test
  void anOldLeaderKeepsItsSessionWhileManyOthersComeAndGo() {
    meet();
    List<byte[]> others = new ArrayList<>();
    byte[] live = seal(a, B, "live");
    assertThat(text(b.open(A, live))).isEqualTo("live");
    for (int i = 0; i < 2 * Peer.MAX_SESSIONS; i++) {
      Seals other = leader(A);
      other.learn(signer(B));
      others.add(seal(other, B, "other"));
      assertThat(payload(b.open(A, others.getLast())).sequence()).isEqualTo(1);
      assertThat(text(b.open(A, seal(a, B, "still")))).isEqualTo("still");
    }
    assertThat(b.open(A, live)).isInstanceOf(Opened.Repeat.class);
    assertThat(b.open(A, others.getLast())).isInstanceOf(Opened.Repeat.class);
    assertThat(b.open(A, others.getFirst())).as("evicted").isInstanceOf(Opened.Payload.class);
  }

  @Test
  void followsRotationOnBothSidesAndKeepsCounting() {
    meet();
    byte[] inFlight = seal(b, A, "old keys");
    federation.rotate(A);
    federation.rotate(B);
    byte[] rotated = seal(a, B, "new key");
    assertThat(b.open(A, rotated)).isEqualTo(new Opened.Stranger());
    meet();

    assertThat(text(b.open(A, rotated))).isEqualTo("new key");
    assertThat(text(a.open(B, inFlight))).isEqualTo("old keys");
    assertThat(payload(b.open(A, seal(a, B, "both new"))).sequence()).isEqualTo(2);
  }

  @Test
  void replayedOldHellosDoNotBringBackAnOldKey() {
    List<byte[]> oldHellos = new ArrayList<>();
    for (int i = 0; i < 2 * Peer.MAX_SIGNERS; i++) {
      oldHellos.add(a.hello(false));
      federation.rotate(A);
    }
    meet();
    for (byte[] hello : oldHellos) {
      assertThat(b.open(A, hello)).isEqualTo(new Opened.Met(signer(A), false));
    }
    assertThat(Frames.isFor(seal(b, A, "x"), signer(A))).isTrue();
  }

  @Test
  void anExpiredKeyStopsALiveSessionUntilItIsRotated() {
    federation.expire(A, 2_000_000);
    meet();
    assertThat(text(b.open(A, seal(a, B, "before")))).isEqualTo("before");
    now = 2_000_001;
    assertThat(reason(b.open(A, seal(a, B, "after"))))
        .contains(A, "expired at 1970-01-01T00:33:20Z");
    assertThat(reason(b.open(A, a.hello(true)))).contains("expired");
    assertThat(b.seal(A, ByteString.EMPTY)).isNull();

    federation.rotate(A);
    meet();
    assertThat(text(b.open(A, seal(a, B, "again")))).isEqualTo("again");
  }

  @Test
  void aRevokedKeyNeitherSendsNorReceives() {
    meet();
    byte[] fromRevoked = seal(a, B, "from");
    byte[] toRevoked = seal(b, A, "to");
    federation.revoke(signer(A), now);
    assertThat(reason(b.open(A, fromRevoked))).contains(A, "is revoked");
    assertThat(reason(a.open(B, toRevoked))).contains(A, "is revoked");
    assertThat(b.seal(A, ByteString.EMPTY)).isNull();

    federation.rotate(A);
    assertThat(a.open(B, toRevoked)).isEqualTo(new Opened.Stranger());
  }

  @Test
  void aBlockedDomainGetsNothingAndIsNotHeard() {
    meet();
    federation.block(B, A);
    byte[] frame = seal(a, B, "x");
    assertThat(reason(b.open(A, frame))).isEqualTo("a.example is blocked");
    assertThat(reason(b.open(A, a.hello(true)))).isEqualTo("a.example is blocked");
    assertThat(b.seal(A, ByteString.EMPTY)).isNull();

    federation.unblock(B, A);
    assertThat(text(b.open(A, frame))).isEqualTo("x");
  }

  @Test
  void rejectsSignersThatMayNotNameTheSender() {
    assertThat(reason(b.open(A, leader(C).hello(true)))).contains("a.example presented", C);
    assertThat(reason(b.open(A, leader(federation.impostor(A, C)).hello(true))))
        .contains("does not lead to a root trusted for a.example");
    assertThat(reason(b.open(A, leader(federation.untrusted(A)).hello(true))))
        .contains("does not lead to a root trusted for a.example");
    assertThat(reason(b.open("z.example", leader(federation.untrusted("z.example")).hello(true))))
        .isEqualTo("no root is trusted for z.example");
    assertThat(b.seal(A, ByteString.EMPTY)).isNull();
  }

  @Test
  void theSameSeedsGiveTheSameBytes() {
    var twin = new TestFederation(1);
    Signer twinB = twin.keyring(B).own();
    var twinA = new Seals(twin.keyring(A), new SplittableRandom(1), () -> now);
    twinA.learn(twinB);
    meet();
    assertThat(twinA.hello(true)).isEqualTo(a.hello(true));
    assertThat(seal(twinA, B, "x")).isEqualTo(seal(a, B, "x"));
    assertThat(new TestFederation(2).keyring(B).own()).isNotEqualTo(twinB);
  }

  private void meet() {
    assertThat(b.open(A, a.hello(true))).isInstanceOf(Opened.Met.class);
    assertThat(a.open(B, b.hello(false))).isInstanceOf(Opened.Met.class);
  }

  private Seals leader(String domain) {
    return leader(federation.keyring(domain));
  }

  private Seals leader(Keyring keyring) {
    return new Seals(keyring, random, () -> now);
  }

  private Signer signer(String domain) {
    return federation.keyring(domain).own();
  }

  private static byte[] seal(Seals from, String to, String text) {
    return requireNonNull(from.seal(to, ByteString.copyFromUtf8(text)));
  }

  private static Opened.Payload payload(Opened opened) {
    assertThat(opened).isInstanceOf(Opened.Payload.class);
    return (Opened.Payload) opened;
  }

  private static String text(Opened opened) {
    return payload(opened).bytes().toStringUtf8();
  }

  private static String reason(Opened opened) {
    assertThat(opened).isInstanceOf(Opened.Rejected.class);
    return ((Opened.Rejected) opened).reason();
  }
}
