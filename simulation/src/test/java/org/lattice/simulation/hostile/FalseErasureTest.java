package org.lattice.simulation.hostile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Attributes;
import org.lattice.document.Blanks;
import org.lattice.document.Delta;
import org.lattice.document.ErasedMessages;
import org.lattice.document.ErasureMark;
import org.lattice.document.Levels;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ErasureProto.Erasure;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.protocol.proto.ErasureProto.MemberWord;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.simulation.User;
import org.lattice.trust.Keyring;
import org.lattice.trust.proto.TrustProto.Proof;

final class FalseErasureTest extends HostileStory {
  private static final String PAD = A + "/pad";
  private static final Erasure FORGED =
      Erasure.newBuilder().setBy(ALICE).setSeal(ByteString.copyFrom(new byte[32])).build();

  @BeforeEach
  void eveIsAnEditor() {
    var _ = user(ALICE, 0).create("pad", ">", List.of(BOB, EVE));
    pause(3);
  }

  @AfterEach
  void nothingIsErased() {
    pause(30);
    awaitText(user(ALICE, 0).open(PAD), ">");
    awaitText(user(BOB, 0).open(PAD), ">");
  }

  @Test
  void anEditorsDomainCannotAskForIt() {
    request(EVE);
    pause(2);
    assertThat(evil.heard().stream().flatMap(packet -> packet.getHostWordsList().stream()))
        .singleElement()
        .matches(word -> word.getReport().getRefusal() == ErasureReport.Refusal.NOT_OWNER);
  }

  @ParameterizedTest
  @ValueSource(strings = {ALICE, Erasures.OPERATOR, ""})
  void norInAnothersName(String name) {
    request(name);
    awaitBlame(A, EVIL, "in another domain's name");
  }

  @Test
  void aReceiptWithoutTheHostsSealErasesNothing() {
    for (Erasure erasure : List.of(FORGED, FORGED.toBuilder().clearSeal().build())) {
      Packet.Builder packet = Packet.newBuilder();
      packet
          .addMemberWordsBuilder()
          .setConversation(PAD)
          .getReceiptBuilder()
          .setState(ErasureState.ERASED)
          .setErasure(erasure);
      evil.send(A, packet);
    }
  }

  @Test
  void onlyItsHostsNoticeCounts() {
    for (String id : List.of(PAD, "no id", "")) {
      Packet.Builder packet = Packet.newBuilder();
      packet
          .addHostWordsBuilder()
          .setConversation(id)
          .getNoticeBuilder()
          .setErasure(FORGED)
          .setDropped(true);
      List.of(A, B).forEach(domain -> evil.send(domain, packet));
    }
  }

  @Test
  void aHostCannotEraseTheEvidenceOfItsFork() {
    ScriptedHistory first = evesPad("forked").type(EVE, "one");
    evil.publish(B, first, 0);
    awaitText(user(BOB, 0).open(first.id()), "onehi>");
    evil.publish(B, evesPad("forked").type(EVE, "two"), 0);
    assertThat(awaitStop(B, first.id()).fork()).isTrue();

    Packet.Builder packet = Packet.newBuilder();
    packet
        .addHostWordsBuilder()
        .setConversation(first.id())
        .getNoticeBuilder()
        .setErasure(FORGED)
        .setDropped(true);
    evil.send(B, packet);
    pause(10);

    assertThat(awaitStop(B, first.id()).fork()).isTrue();
    assertThat(head(B, first.id()).version()).isEqualTo(3);
  }

  @Test
  void aHostCannotFillAMemberWithErasures() {
    for (int batch = 0; batch < 12; batch++) {
      Packet.Builder packet = Packet.newBuilder();
      for (int i = 0; i < 100; i++) {
        packet
            .addHostWordsBuilder()
            .setConversation(EVIL + "/never" + batch + "-" + i)
            .getNoticeBuilder()
            .setErasure(FORGED)
            .setDropped(true);
      }
      evil.send(B, packet);
      pause(1);
    }

    assertThat(ledger(B).erasures().after(Keys.ERASURE, "", 2000)).hasSize(1000);
    assertThat(words())
        .anyMatch(
            word ->
                word.getConversation().endsWith("/never11-99")
                    && word.getReceipt().getState() == ErasureState.ERASED);
  }

  @Test
  void aDomainCannotEraseOthersMessages() {
    for (String by : List.of(EVE, Names.serverOf(EVIL))) {
      for (var choice :
          List.of(
              MessageChoice.newBuilder().addIds(User.FIRST_MESSAGE),
              MessageChoice.newBuilder().setAuthor(ALICE),
              MessageChoice.newBuilder().setDeleted(true),
              MessageChoice.newBuilder())) {
        Packet.Builder packet = Packet.newBuilder();
        packet
            .addMemberWordsBuilder()
            .setConversation(PAD)
            .getRequestBuilder()
            .setBy(by)
            .setErase(true)
            .setMessages(choice);
        evil.send(A, packet);
      }
    }
    pause(2);
    assertThat(evil.heard().stream().flatMap(packet -> packet.getHostWordsList().stream()))
        .hasSize(8)
        .allMatch(word -> word.getReport().getRefusal() == ErasureReport.Refusal.NOT_OWNER);
  }

  @Test
  void aMarkMustDeleteAllOfItsMessages() {
    ScriptedHistory pad = raised("half");
    List<Op> ops =
        List.of(new Op.DeleteMessage(ScriptedHistory.MESSAGE), new Op.SetAttribute("erased", ""));
    WriterId server = new WriterId(Names.serverOf(EVIL), 9);
    Delta mark = Delta.of(server, 1, pad.version(), pad.document().hash(), ByteString.EMPTY, ops);
    evil.publish(B, pad.forge(mark, ops, null), 0);
    var _ = user(BOB, 0).open(pad.id());
    assertThat(awaitStop(B, pad.id()).reason()).contains("forbidden");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "the history", "the list", "the signature"})
  void aMemberDropsOnlyWhatTheMarkErases(String forged) {
    ScriptedHistory pad = raised("marked");
    pad.order(pad.draft(EVE, pad.version(), List.of(new Op.AddMessage(2, 0))));
    Op secret = new Op.Edit(2, List.of(new Step.Insert(0, "secret", Attributes.NONE)));
    pad.order(pad.draft(EVE, pad.version(), List.of(secret))).type(CAROL, "evidence ");
    pad.order(ErasureMark.salt(pad.document(), 9, ByteString.copyFromUtf8("salt")));
    pad.order(ErasureMark.mark(pad.document(), List.of(2L)));
    evil.publish(B, pad, 0);
    awaitText(user(BOB, 0).open(pad.id()), "evidence hi>");

    ErasedMessages erased = pad.document().erased();
    long after = erased.spans().firstKey();
    boolean both = forged.equals("the history") || forged.equals("the list");
    ByteString hash = pad.hashAt(after);
    for (long version = after + 1; version < pad.version(); version++) {
      hash = Blanks.of(pad.at(version).entry(), id -> id == 2 || both).hashAfter(hash);
    }
    List<ByteString> leaves =
        List.of(
            Leaves.head(pad.id(), after, pad.hashAt(after)),
            Leaves.head(pad.id(), pad.version() - 1, hash));
    Keyring keys = trust.keyring(forged.equals("the signature") ? C : EVIL);
    Proof stem = keys.sign(leaves).getFirst().toBuilder().clearSiblings().clearTurns().build();
    Packet.Builder packet = Packet.newBuilder();
    var notice = packet.addHostWordsBuilder().setConversation(pad.id()).getBlankingBuilder();
    notice
        .setMark(pad.version())
        .setReadable(pad.version())
        .setStem(stem)
        .setSigner(keys.own().info());
    notice
        .getBlankingBuilder()
        .putAllSpans(erased.spans())
        .putAllMessages(erased.messages())
        .addAllLeaves(leaves);
    if (forged.equals("the list")) {
      notice.getBlankingBuilder().putMessages(ScriptedHistory.MESSAGE, pad.version() - 1);
    }
    evil.send(B, packet);
    pause(20);

    String history =
        ByteString.copyFrom(
                federation
                    .domain(B)
                    .call(root -> root.inspector().history(pad.id(), after, 100))
                    .stream()
                    .map(version -> version.entry().bytes())
                    .toList())
            .toStringUtf8();
    assertThat(history)
        .contains("evidence")
        .contains(forged.equals("nothing") ? "******" : "secret");
  }

  @Test
  void whatRestsOnAHostsWordIsShownAsSuch() {
    ScriptedHistory pad = evesPad("word");
    evil.publish(B, pad, 0);
    OpenConversation bob = user(BOB, 0).open(pad.id());
    awaitText(bob, "hi>");
    assertThat(bob.status().getHostsWordThrough()).isZero();

    evil.publish(B, pad.order(pad.draft(CAROL, "unsigned "), Version.LOST_PROOF), 2);
    federation.await("it is shown", () -> bob.version() == 3);
    assertThat(bob.status().getHostsWordThrough()).isEqualTo(3);
  }

  private ScriptedHistory raised(String name) {
    ScriptedHistory pad = evesPad(name);
    return pad.order(Levels.raise(pad.document()));
  }

  private Ledger ledger(String domain) {
    return requireNonNull(federation.domain(domain).leader().domain().services()).ledger();
  }

  private List<MemberWord> words() {
    return evil.heard().stream().flatMap(packet -> packet.getMemberWordsList().stream()).toList();
  }

  private void request(String by) {
    Packet.Builder packet = Packet.newBuilder();
    packet
        .addMemberWordsBuilder()
        .setConversation(PAD)
        .getRequestBuilder()
        .setBy(by)
        .setErase(true);
    evil.send(A, packet);
  }
}
