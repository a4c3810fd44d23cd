package org.lattice.simulation.hostile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.testing.ScriptedHistory.insert;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.Delta;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.lead.PeerStatus;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.simulation.User;

/** One peer or client sends without end. It gets a bounded share, and others are served. */
class FloodTest extends HostileStory {
  private long writers;

  @Test
  void aMembersManyWritersDoNotQueueAheadOfOtherDomains() {
    OpenConversation pad = user(ALICE, 0).create("pad", ">", List.of(EVE));
    ByteString first = pad.hash();
    pad.close();
    OpenConversation other = user(ALICE, 0).create("other", ">", List.of());
    for (int i = 0; i < 20; i++) {
      evil.submit(pad.id(), firstDeltas(1024, first, "x"));
    }
    federation.await("the flood begins", () -> status(A).counters().entries() > 1000);

    User.type(other, "x");
    federation.await("the keystroke is saved", () -> other.version() == 2);

    assertThat(status(A).counters().entries()).as("the flood is not over").isLessThan(10_000);
  }

  @Test
  void deltasThatWaitForEverFillOnlyTheirDomainsShare() {
    OpenConversation pad = user(ALICE, 0).create("pad", ">", List.of(EVE));
    ByteString link = pad.hash().substring(0, 16);
    var text = List.of(insert(0, "x".repeat(250_000)));
    for (int i = 0; i < 420; i++) {
      Delta second = Delta.of(new WriterId(EVE, ++writers), 2, 1, pad.hash(), link, text);
      evil.submit(pad.id(), List.of(second));
      federation.runFor(Duration.ofMillis(5));
    }

    evil.submit(pad.id(), firstDeltas(1, pad.hash(), "live"));

    federation.await("even its own typing goes on", PROMPTLY, () -> pad.version() == 2);
  }

  @Test
  void anOutsiderCannotFillTheDiskWithRefusals() {
    for (int i = 0; i < 10; i++) {
      evil.submit(A + "/calm", firstDeltas(1024, ByteString.copyFrom(new byte[32]), "x"));
    }
    pause(2);

    assertThat(evil.heard().stream().mapToInt(Packet::getRefusalsCount).sum()).isBetween(1, 200);
    awaitBlame(A, EVIL, "in which it has no part");
  }

  @Test
  void endlessAnnouncementsAreNotAllRemembered() {
    evil.setAnswering(false);
    for (int i = 0; i < 10; i++) {
      Packet.Builder packet = Packet.newBuilder();
      for (int j = 0; j < 10_000; j++) {
        packet
            .getListingBuilder()
            .addHeadsBuilder()
            .setConversation(EVIL + "/" + i + "-" + j)
            .setVersion(1);
      }
      evil.send(B, packet);
      federation.runFor(Duration.ofMillis(50));
    }

    assertThat(peer(B, EVIL).missing()).isEqualTo(65_536);
  }

  @Test
  void aGiantListIsDroppedWhole() {
    Head head = Head.newBuilder().setConversation(EVIL + "/pad").setVersion(1).build();

    evil.send(B, Packet.newBuilder().addAllHeads(Collections.nCopies(70_000, head)));

    awaitBlame(B, EVIL, "oversized packet");
    assertThat(peer(B, EVIL).missing()).isZero();
  }

  @Test
  void segmentsBeyondAHoleAreKeptOnlyUpToALimit() {
    evil.setAnswering(false);
    ScriptedHistory pad = evesPad("pad");
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 160; i++) {
      StringBuilder text = new StringBuilder();
      random.ints(250_000, ' ', '~').forEach(text::appendCodePoint);
      Delta delta = pad.draft(EVE, text.toString());
      pad.forge(delta, delta.ops(), null);
      evil.push(B, List.of(pad.segment(pad.version() - 1, pad.version()).bytes()));
      federation.runFor(Duration.ofMillis(10));
    }
    // Once the hole is filled, those that it kept are logged. Only a reader would find them bad.
    evil.shelve(B, pad.segmentsAfter(0, 1).subList(0, 2), pad.signerInfos());
    evil.setAnswering(true);
    evil.push(B, List.of(pad.segment(0, 2).bytes()));
    AtomicLong kept = new AtomicLong();
    var copies = requireNonNull(federation.domain(B).leader().domain().services()).ledger().cache();
    var _ =
        federation
            .scheduler()
            .runUntil(
                () -> kept.accumulateAndGet(copies.get(pad.id()).version(), Math::max) < 0,
                Duration.ofSeconds(5));
    assertThat(kept.get()).as("the last version that it kept").isBetween(50L, 120L);
  }

  @Test
  void smallRequestsCannotDrawEndlessSignerInfo() {
    List<ByteString> ids = Collections.nCopies(64, trust.keyring(A).own().id());
    for (int i = 0; i < 200; i++) {
      evil.send(B, Packet.newBuilder().addAllSignerRequests(ids));
    }
    pause(1);

    assertThat(evil.heard().stream().mapToInt(Packet::getSignerInfosCount).sum())
        .isBetween(64, 600);
  }

  @Test
  void invitationsToUnknownDomainsCostNoLinksUntilOneIsTrusted() {
    OpenConversation pad = user(ALICE, 0).create("pad", ">", List.of());
    pad.edit(
        edit -> {
          for (int i = 0; i < 5000; i++) {
            edit.setParticipant("someone@d" + i + ".test", Role.READER);
          }
        });
    pause(5);
    assertThat(status(A).peers()).extracting(PeerStatus::domain).containsOnly(B, EVIL);

    ScriptedDomain late = new ScriptedDomain(federation, "d7.test");

    federation.await("it is told", () -> late.heard().stream().anyMatch(Packet::hasListing));
  }

  @Test
  void aClientThatOpensWithoutEndIsSentAway() {
    RawConnection client = rawAlice();
    ClientFrame.Builder frame = ClientFrame.newBuilder();
    for (int i = 0; i < 50_000; i++) {
      frame.addMessagesBuilder().getOpenBuilder().setConversation(A + "/" + i);
      frame.addMessagesBuilder().setClose(A + "/" + i);
    }

    client.send(frame);

    assertThat(client.isClosed()).isTrue();
    assertThat(status(A).counters().openConversations()).isLessThan(21_000);
    pause(5);
    assertThat(status(A).counters().openConversations()).isLessThan(5);
  }

  @Test
  void aClientThatReadsNothingIsNotSentOneSnapshotAfterAnother() {
    OpenConversation pad = user(ALICE, 0).create("pad", "x".repeat(200_000), List.of());
    RawConnection client = rawAlice();
    client.stopReading();
    ClientFrame.Builder frame = ClientFrame.newBuilder();
    frame.addMessagesBuilder().getOpenBuilder().setConversation(pad.id());

    for (int i = 0; i < 200; i++) {
      client.send(frame);
      federation.runFor(Duration.ofMillis(50));
    }

    assertThat(client.queuedBytes()).isBetween(1L << 20, 9L << 20);
  }

  private RawConnection rawAlice() {
    return new RawConnection(federation.domain(A).leader(), federation.account(ALICE).token());
  }

  /** Each from a new writer, based on version 1. */
  private List<Delta> firstDeltas(int count, ByteString baseHash, String text) {
    List<Delta> deltas = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      WriterId writer = new WriterId(EVE, ++writers);
      deltas.add(Delta.of(writer, 1, 1, baseHash, ByteString.EMPTY, List.of(insert(0, text))));
    }
    return deltas;
  }
}
