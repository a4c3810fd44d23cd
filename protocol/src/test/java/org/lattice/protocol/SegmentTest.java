package org.lattice.protocol;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.lattice.protocol.proto.FederationProto;
import org.lattice.protocol.proto.FederationProto.Run;
import org.lattice.protocol.proto.FederationProto.SignedEntry;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.proto.TrustProto.Proof;
import org.lattice.trust.testing.TestFederation;

class SegmentTest {
  private static final String BOB = "bob@b.test";

  private final ScriptedHistory history =
      new ScriptedHistory("a.test/pad", new TestFederation(1)::keyring, () -> 1000)
          .create("alice@a.test", ">", List.of(BOB));

  @Test
  void joinedSegmentsKeepOneSignatureForEachWriter() throws BadHistoryException {
    typeUpTo(40);
    List<Segment> decoded = history.segmentsAfter(0, 3);
    List<Segment> undecoded = new ArrayList<>();
    decoded.forEach(part -> undecoded.add(new Segment(history.id(), part.outline(), part.bytes())));

    for (List<Segment> parts : List.of(decoded, undecoded)) {
      Segment block = Segment.parse(Segment.join(parts).bytes());
      assertThat(block.endHash()).isEqualTo(history.hashAt(40));
      assertThat(block.versions()).filteredOn(version -> version.proof() != null).hasSize(1);
      assertThat(Signatures.claims(block))
          .extracting(Signatures.Claim::domain)
          .containsExactly("a.test", "b.test");
    }
  }

  @Test
  void theBytesAreWhatTheSchemaSays() throws Exception {
    typeUpTo(40);
    for (Segment segment : List.of(history.segment(0, 1), history.segment(3, 5))) {
      Run.Builder run = Run.newBuilder();
      for (Version version : segment.versions()) {
        SignedEntry.Builder entry = run.addEntriesBuilder().setEntry(version.entry().bytes());
        if (version.number() == 5) {
          entry.setProof(version.proof());
        }
      }
      var expected =
          FederationProto.Segment.newBuilder()
              .setConversation(history.id())
              .setAfter(segment.after())
              .setAfterHash(history.hashAt(segment.after()))
              .setRun(run.build().toByteString())
              .setHead(segment.head());
      assertThat(segment.bytes()).isEqualTo(expected.build().toByteString());
    }
  }

  @Test
  void aFieldMayNotComeTwice() {
    ByteString again = FederationProto.Segment.newBuilder().setAfter(7).build().toByteString();

    assertThatThrownBy(() -> Segment.parse(history.segment(0, 1).bytes().concat(again)))
        .isInstanceOf(BadHistoryException.class)
        .hasMessageContaining("out of order");
  }

  @Test
  void aSegmentIsSignedAlikeWhetherOrNotItIsDecoded() {
    typeUpTo(3);
    Segment signed = history.segment(2, 3);
    Segment unsigned =
        new Segment(signed.conversation(), signed.outline(), signed.prefix(3).bytes());

    assertThat(unsigned.head()).isNull();
    assertThat(unsigned.signed(requireNonNull(signed.head())).bytes()).isEqualTo(signed.bytes());
  }

  @Test
  void textThatCompressesTooWellIsSentAsItIs() throws BadHistoryException {
    Segment paste = history.type(BOB, "x".repeat(200_000)).segment(1, 2);

    assertThat(Segment.parse(paste.bytes()).endHash()).isEqualTo(history.hashAt(2));
  }

  @Test
  void aBombIsRefusedBeforeItIsInflated() throws Exception {
    SignedEntry entry = SignedEntry.newBuilder().setEntry(history.at(1).entry().bytes()).build();
    byte[] repeats =
        Run.newBuilder().addAllEntries(Collections.nCopies(2000, entry)).build().toByteArray();

    for (byte[] run : List.of(repeats, new byte[64 << 20])) {
      assertRefused(out -> out.setZstdRun(ByteString.copyFrom(Zstd.compress(run))), "bad size");
    }
  }

  @Test
  void nothingUncountedCanRideAlongIntoABlock() throws Exception {
    ByteString padding = ByteString.copyFrom(new byte[500_000]);
    SignedEntry.Builder entry = SignedEntry.newBuilder().setEntry(history.at(1).entry().bytes());
    var unknown =
        UnknownFieldSet.newBuilder()
            .addField(9, UnknownFieldSet.Field.newBuilder().addLengthDelimited(padding).build())
            .build();

    assertRefused(
        run(entry.clone().setProof(Proof.newBuilder().setSiblings(padding))), "oversized");
    assertRefused(run(entry.clone().setUnknownFields(unknown)), "unknown fields");
    assertRefused(out -> out.setUnknownFields(unknown), "size");
    assertRefused(out -> out.setAfterHash(padding), "size");
  }

  @Test
  void namesVersionsAndCountsAreChecked() throws Exception {
    assertRefused(out -> out.setConversation("no-host"), "bad name");
    assertRefused(out -> out.setAfter(-1), "version");
    assertRefused(out -> out.setAfter(Long.MAX_VALUE), "version");
    assertRefused(out -> out.setRun(ByteString.EMPTY), "0 entries");
    assertRefused(out -> out.setZstdRun(ByteString.EMPTY), "bad size");
  }

  @Test
  void damagedBytesAreRefusedOrCanBeStoredAndReadBack() throws BadHistoryException {
    typeUpTo(30);
    SplittableRandom random = new SplittableRandom(1);
    ByteString plain = history.segment(0, 3).bytes();
    ByteString compressed = history.segment(0, 30).bytes();
    int read = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = (i % 2 == 0 ? plain : compressed).toByteArray();
      do {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      } while (random.nextBoolean());
      Segment segment;
      try {
        segment = Segment.parse(ByteString.copyFrom(bytes));
      } catch (BadHistoryException expected) {
        continue;
      }
      read++;
      Segment stored = Segment.parse(segment.suffix(segment.end() - 1).bytes());
      assertThat(stored.endHash()).isEqualTo(segment.endHash());
    }
    assertThat(read).isBetween(1000, 19_000);
  }

  private void typeUpTo(long version) {
    while (history.version() < version) {
      history.type(BOB, "x");
    }
  }

  private static Consumer<FederationProto.Segment.Builder> run(SignedEntry.Builder entry) {
    return out -> out.setRun(Run.newBuilder().addEntries(entry).build().toByteString());
  }

  private void assertRefused(Consumer<FederationProto.Segment.Builder> change, String complaint)
      throws Exception {
    var fields = FederationProto.Segment.parseFrom(history.segment(0, 1).bytes()).toBuilder();
    change.accept(fields);
    assertThatThrownBy(() -> Segment.parse(fields.build().toByteString()))
        .isInstanceOf(BadHistoryException.class)
        .hasMessageContaining(complaint);
  }
}
