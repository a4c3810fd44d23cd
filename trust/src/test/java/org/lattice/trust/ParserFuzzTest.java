package org.lattice.trust;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.trust.Seals.Opened;
import org.lattice.trust.proto.TrustProto.Proof;
import org.lattice.trust.proto.TrustProto.SignerInfo;
import org.lattice.trust.testing.Mutations;
import org.lattice.trust.testing.TestFederation;

/** No changed input is accepted, and none throws. {@code -Dfuzz.rounds=N} runs longer. */
class ParserFuzzTest {
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 30_000);
  private static final String A = "a.example";
  private static final String B = "b.example";

  private final TestFederation federation = new TestFederation(1);
  private final Keyring a = federation.keyring(A);
  private final Keyring b = federation.keyring(B);
  private final Mutations mutations = new Mutations(1);

  @Test
  void sealedFrames() {
    var sender = new Seals(a, new SplittableRandom(1), () -> 0);
    var receiver = new Seals(b, new SplittableRandom(2), () -> 0);
    sender.learn(b.own());
    receiver.learn(a.own());
    for (int i = 0; i < ROUNDS; i++) {
      byte[] frame = requireNonNull(sender.seal(B, ByteString.copyFrom(new byte[i % 40])));
      assertThat(receiver.open(A, mutations.of(frame)))
          .isNotInstanceOfAny(Opened.Payload.class, Opened.Met.class);
      assertThat(receiver.open(A, frame)).isInstanceOf(Opened.Payload.class);
    }
  }

  @Test
  void hellos() {
    var receiver = new Seals(b, new SplittableRandom(2), () -> 0);
    byte[] hello = Frames.hello(a.own(), false);
    for (int i = 0; i < ROUNDS; i++) {
      byte[] changed = mutations.of(hello);
      if (!Arrays.equals(changed, Frames.hello(a.own(), true))) {
        assertThat(receiver.open(A, changed))
            .isInstanceOfAny(Opened.Rejected.class, Opened.Stranger.class);
      }
    }
    assertThat(receiver.seal(A, ByteString.EMPTY)).isNull();
  }

  /** The outer message stays well formed, so that every round reaches the X.509 parser. */
  @Test
  void certificatesInSignerInfo() throws Exception {
    SignerInfo info = SignerInfo.parseFrom(a.own().info());
    for (int i = 0; i < ROUNDS; i++) {
      ByteString der = ByteString.copyFrom(mutations.of(info.getCertificates(0).toByteArray()));
      ByteString changed = info.toBuilder().setCertificates(0, der).build().toByteString();
      assertThatThrownBy(() -> b.admit(changed)).isInstanceOf(UntrustedException.class);
    }
  }

  /** A dishonest domain signs its own junk, which then gets as far as the chain check. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void certificatesBoundByTheirOwnKey(int seed) throws Exception {
    var forge = new Forge(seed);
    assertThat(forge.info().build()).isEqualTo(new Forge(seed).info().build());
    assertThat(forge.admit(forge.info().build()).domain()).isEqualTo(A);
    for (int i = 0; i < ROUNDS / 10; i++) {
      byte[] der = mutations.of(forge.info().getCertificates(0).toByteArray());
      SignerInfo changed = forge.info().setCertificates(0, ByteString.copyFrom(der)).build();
      assertThatThrownBy(() -> forge.admit(changed)).isInstanceOf(UntrustedException.class);
    }
  }

  @Test
  void proofs() {
    var verifier = new Verifier();
    ByteString leaf = ByteString.copyFrom(new byte[32]);
    ByteString other = ByteString.copyFromUtf8("x".repeat(32));
    Proof proof = a.sign(List.of(other, leaf, other)).get(1);
    for (int i = 0; i < ROUNDS; i++) {
      Proof changed;
      try {
        changed = Proof.parseFrom(mutations.of(proof.toByteArray()));
      } catch (InvalidProtocolBufferException e) {
        continue;
      }
      Proof known = changed.toBuilder().setUnknownFields(proof.getUnknownFields()).build();
      assertThat(verifier.verify(a.own(), leaf, changed)).isEqualTo(known.equals(proof));
    }
  }
}
