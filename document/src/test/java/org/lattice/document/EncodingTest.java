package org.lattice.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.lattice.document.Host.ALICE;
import static org.lattice.document.Host.BOB;
import static org.lattice.document.Host.edit;
import static org.lattice.document.Host.insert;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.lattice.document.proto.DocumentProto;

/** Bytes in and out. */
final class EncodingTest {
  private static void assertMalformed(String why, ByteString delta) {
    assertThatExceptionOfType(MalformedException.class)
        .as(why)
        .isThrownBy(() -> Delta.parse(delta));
  }

  private static Host randomHistory() throws Exception {
    Host host = Host.withText("hello");
    RandomEdits edits = new RandomEdits(new Random(1), 10);
    List<Editor> editors = List.of(host.open(ALICE), host.open(BOB));
    for (int i = 0; i < 100; i++) {
      Editor editor = editors.get(i % 2);
      editor.send(edits.act(editor.local));
      editor.sync();
    }
    return host;
  }

  /** Every kind of operation, and rebases that changed something. */
  private static List<Entry> concurrentHistory() throws Exception {
    Host host = randomHistory();
    RandomEdits edits = new RandomEdits(new Random(2), 10);
    Editor alice = host.open(ALICE);
    Editor bob = host.open(BOB);
    for (int i = 0; i < 20; i++) {
      alice.send(edits.act(alice.local));
      bob.send(edits.act(bob.local));
      alice.sync();
      bob.sync();
    }
    alice.send(
        List.of(alice.local.setAttribute("title", "Plan"), alice.local.removeParticipant(BOB)));
    alice.send(alice.local.deleteMessage(1));
    alice.sync();
    return host.history;
  }

  @Test
  void malformedDeltasAreRejected() throws Exception {
    assertThat(Delta.parse(MalformedDeltas.withText("f09f9880")).ops())
        .containsExactly(edit(insert(0, "😀")));
    MalformedDeltas.all().forEach(EncodingTest::assertMalformed);
  }

  @Test
  void aPasteIsAcceptedUpToTheLimit() throws Exception {
    DocumentProto.Insert.Builder insert = DocumentProto.Insert.newBuilder();
    int overhead = MalformedDeltas.with(insert.setText("x".repeat(200_000))).size() - 200_000;
    String most = "x".repeat(Limits.DELTA_BYTES - overhead);

    assertThat(Delta.parse(MalformedDeltas.with(insert.setText(most))).ops())
        .containsExactly(edit(insert(0, most)));
    assertMalformed("one byte more", MalformedDeltas.with(insert.setText(most + "x")));
    assertMalformed(
        "a long attribute",
        MalformedDeltas.withAttributes("link", "x".repeat(Limits.ATTRIBUTE_VALUE_BYTES + 1)));
  }

  @Test
  void anEntryLeavesOutARebaseThatChangedNothing() throws Exception {
    Entry entry = Host.withText("hello").history.getLast();
    DocumentProto.Entry.Builder decoded = DocumentProto.Entry.parseFrom(entry.bytes()).toBuilder();
    assertThat(decoded.getRebasedList()).isEmpty();

    ByteString spelledOut =
        decoded.addRebased(Ops.encode(entry.ops().getFirst())).build().toByteString();
    assertThatExceptionOfType(MalformedException.class).isThrownBy(() -> Entry.parse(spelledOut));
  }

  @Test
  void theHistoryHashChainsFromTheId() throws Exception {
    Host host = randomHistory();
    byte[] hash = Hashing.sha256().hashString("lattice-conversation-1:" + Host.ID, UTF_8).asBytes();
    for (Entry entry : host.history) {
      hash =
          Hashing.sha256()
              .newHasher()
              .putBytes(hash)
              .putBytes(entry.bytes().toByteArray())
              .hash()
              .asBytes();
    }
    assertThat(host.conversation.hash().toByteArray()).isEqualTo(hash);
  }

  /** A mutant is malformed, refused without a trace, or applied; nothing else may be thrown. */
  @Test
  void mutatedEntriesNeverBreakAConversation() throws Exception {
    Random random = new Random(2);
    Conversation follower = Conversation.empty(Host.ID);
    int malformed = 0;
    int refused = 0;
    int applied = 0;
    for (Entry entry : randomHistory().history) {
      // Unpacking drops columns that say nothing, so compare with the form that it leaves.
      follower = Conversation.load(follower.save());
      var _ = follower.content();
      ByteString before = follower.save();
      for (int i = 0; i < 1_000; i++) {
        ByteString bytes = mutate(entry.bytes(), random);
        try {
          Entry mutant = Entry.parse(bytes);
          assertThat(mutant.bytes()).isEqualTo(bytes);
          follower.order(mutant.delta(), mutant.timeMillis(), mutant.keyTimeMillis());
          assertThat(LocalConversation.load(BOB, follower.content()).content())
              .isEqualTo(follower.content());
          follower = Conversation.load(before);
          applied++;
        } catch (MalformedException _) {
          malformed++;
        } catch (Refusal _) {
          assertThat(follower.save()).isEqualTo(before);
          refused++;
        }
      }
      follower.replay(entry);
    }
    assertThat(List.of(malformed, refused, applied)).allMatch(count -> count > 1_000);
  }

  /** The definition: bytes are canonical if the generated classes encode them back as they were. */
  @Test
  void theReaderAcceptsExactlyWhatTheGeneratedClassesWouldWrite() throws Exception {
    Random random = new Random(4);
    int accepted = 0;
    for (Entry entry : concurrentHistory()) {
      for (int i = 0; i < 1_000; i++) {
        ByteString bytes = mutate(entry.bytes(), random);
        Entry rebuilt = rebuild(bytes);
        if (rebuilt != null && rebuilt.bytes().equals(bytes)) {
          assertThat(Entry.parse(bytes).ops()).isEqualTo(rebuilt.ops());
          assertThat(Entry.parse(bytes).delta().ops()).isEqualTo(rebuilt.delta().ops());
          accepted++;
        } else {
          assertThatExceptionOfType(MalformedException.class).isThrownBy(() -> Entry.parse(bytes));
        }
      }
    }
    assertThat(accepted).isGreaterThan(5_000);
  }

  private static @Nullable Entry rebuild(ByteString bytes) throws Refusal {
    try {
      DocumentProto.Entry entry = DocumentProto.Entry.parseFrom(bytes);
      DocumentProto.Delta in = DocumentProto.Delta.parseFrom(entry.getDelta());
      List<Op> ops = Ops.decodeAll(in.getOpsList());
      Delta delta =
          Delta.of(
              new WriterId(in.getAuthor(), in.getWriter()),
              in.getNumber(),
              in.getBaseVersion(),
              in.getBaseHash(),
              in.getPrevious(),
              ops);
      List<Op> rebased = Ops.decodeAll(entry.getRebasedList());
      return Entry.of(
          delta, rebased.isEmpty() ? ops : rebased, entry.getTimeMs(), entry.getKeyTimeMs());
    } catch (InvalidProtocolBufferException | MalformedException | IllegalArgumentException _) {
      return null;
    }
  }

  @Test
  void mutatedSnapshotsLoadOrAreMalformed() throws Exception {
    Random random = new Random(3);
    ByteString content = randomHistory().conversation.content();
    int malformed = 0;
    for (int i = 0; i < 5_000; i++) {
      try {
        LocalConversation.load(BOB, mutate(content, random)).content();
      } catch (MalformedException _) {
        malformed++;
      }
    }
    assertThat(malformed).isBetween(1, 4_999);
  }

  @Test
  void aSavedConversationLoadsAsItWas() throws Exception {
    Conversation original = randomHistory().conversation;
    Conversation loaded = Conversation.load(original.save());
    assertThat(loaded)
        .returns(original.id(), Conversation::id)
        .returns(original.version(), Conversation::version)
        .returns(original.hash(), Conversation::hash)
        .returns(original.keyTimeMillis(), Conversation::keyTimeMillis)
        .returns(original.domains(), Conversation::domains)
        .returns(original.content(), Conversation::content)
        .returns(original.authorships(), Conversation::authorships)
        .returns(original.totals, conversation -> conversation.totals);
  }

  /** The host is saved and loaded again and again. Its follower and the editors never are. */
  @Test
  void messagesAtRestAreSentAndEditedLikeAnyOther() throws Exception {
    Host host = randomHistory();
    RandomEdits edits = new RandomEdits(new Random(5), 10);
    Editor stale = host.open(BOB);
    Editor busy = makeLarge(host);
    for (int round = 0; round < 4; round++) {
      for (int i = 0; i < 4_200; i++) {
        busy.send(busy.local.insert(2, i, "k"));
        busy.sync();
      }
      var _ = save(host, false);
      if (round % 2 == 1) {
        host.restart();
      }
      assertThat(host.conversation.freeze().document().content()).isEqualTo(busy.local.content());
      assertThat(host.conversation.content()).isEqualTo(busy.local.content());
      for (int i = 0; i < 20; i++) {
        stale.send(edits.act(stale.local));
      }
      stale.deliverAll();
      busy.receiveAll();
    }
    stale.leap();
    assertThat(stale.local.content()).isEqualTo(host.follower.content());
    assertThat(DocumentProto.Content.parseFrom(host.follower.content()).toByteString())
        .isEqualTo(host.conversation.content());
  }

  @Test
  void aSaveHoldsTheVersionAtWhichItStarted() throws Exception {
    Host host = randomHistory();
    RandomEdits edits = new RandomEdits(new Random(7), 10);
    Editor editor = makeLarge(host);
    for (int round = 0; round < 200; round++) {
      ByteString content = host.conversation.content();
      long version = host.conversation.version();
      Save save = host.conversation.startSave(round % 2 == 0);
      editor.send(edits.act(editor.local));
      editor.sync();
      Conversation loaded = Conversation.load(save.encode());
      editor.send(edits.act(editor.local));
      editor.sync();
      save.finish();
      assertThat(loaded.version()).isEqualTo(version);
      assertThat(loaded.content()).isEqualTo(content);
      assertThat(host.conversation.content()).isEqualTo(editor.local.content());
    }
  }

  /** Adds message 2, with enough text for saves to keep runs, and returns its writer. */
  private static Editor makeLarge(Host host) throws Exception {
    Editor editor = host.open(ALICE);
    editor.send(editor.local.addMessage(2, 0), editor.local.insert(2, 0, "x".repeat(40_000)));
    editor.sync();
    return editor;
  }

  private static ByteString save(Host host, boolean forReaders) {
    Save save = host.conversation.startSave(forReaders);
    ByteString saved = save.encode();
    save.finish();
    return saved;
  }

  @Test
  void runsThatWereSavedForReadersGiveWayToTheNextEdit() throws Exception {
    Host host = randomHistory();
    RandomEdits edits = new RandomEdits(new Random(6), 10);
    Editor editor = makeLarge(host);
    assertThat(save(host, true).size()).isGreaterThan(host.conversation.save().size() + 40_000);
    for (int round = 0; round < 200; round++) {
      ByteString saved = save(host, true);
      assertThat(Conversation.load(saved).content()).isEqualTo(editor.local.content());
      if (round % 2 == 1) {
        host.conversation = Conversation.load(saved);
      }
      editor.send(edits.act(editor.local));
      editor.sync();
      assertThat(host.conversation.content()).isEqualTo(editor.local.content());
    }
  }

  @Test
  void aDamagedOrNewerSavedConversationIsNamedAsSuch() throws Exception {
    ByteString saved = randomHistory().conversation.save();
    for (int i = 0; i < saved.size(); i++) {
      byte[] damaged = saved.toByteArray();
      damaged[i] ^= 4;
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Conversation.load(ByteString.copyFrom(damaged)))
          .withMessageContaining(i == 0 ? "unknown format 1" : "damaged");
      ByteString cut = saved.substring(0, i);
      assertThatIllegalArgumentException().isThrownBy(() -> Conversation.load(cut));
    }
  }

  private static ByteString mutate(ByteString bytes, Random random) {
    int at = random.nextInt(bytes.size());
    byte[] replacement =
        switch (random.nextInt(4)) {
          case 0 -> new byte[0];
          case 1 -> new byte[] {(byte) random.nextInt(), bytes.byteAt(at)};
          case 2 -> new byte[] {(byte) random.nextInt()};
          default -> new byte[] {(byte) (bytes.byteAt(at) ^ (1 << random.nextInt(8)))};
        };
    ByteString mutant =
        bytes
            .substring(0, at)
            .concat(ByteString.copyFrom(replacement))
            .concat(bytes.substring(at + 1));
    return random.nextInt(4) == 0 ? mutate(mutant, random) : mutant;
  }
}
