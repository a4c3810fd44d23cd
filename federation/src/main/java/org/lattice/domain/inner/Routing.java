package org.lattice.domain.inner;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.lattice.document.Names;
import org.lattice.domain.host.Reception;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.link.Interest;
import org.lattice.domain.link.Link;
import org.lattice.domain.proto.InnerProto.Carried;
import org.lattice.domain.proto.InnerProto.Event;
import org.lattice.domain.shard.ShardKey;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Submission;
import org.lattice.protocol.proto.FederationProto.SubmittedDelta;
import org.lattice.trust.Signer;

/**
 * Divides one of a peer's packets among the hosted shards. What is for a shard without a session is
 * dropped, and its next leader gets it from {@link Requests}.
 */
final class Routing {
  private static final double LATEST_WEIGHT = 0.1;

  private final Ledger ledger;
  private final SignerGate signerGate;
  private final Link link;
  private final List<Leg> legs;
  private final Map<Leg, Packet.Builder> parts = new LinkedHashMap<>();

  Routing(Ledger ledger, SignerGate signerGate, Link link, List<Leg> legs) {
    this.ledger = ledger;
    this.signerGate = signerGate;
    this.link = link;
    this.legs = legs;
  }

  Packet.Builder to(Leg leg) {
    return parts.computeIfAbsent(leg, _ -> Packet.newBuilder());
  }

  boolean takesNamesToRoot(Packet packet) {
    return NameRoute.carries(packet) && NameRoute.leadsToRoot(ledger);
  }

  /** Returns what the home must answer as a host itself: a recovering peer's wants, for one. */
  Packet divide(Packet packet) {
    Packet.Builder rest = Packet.newBuilder();
    for (int hash : packet.getWatchedList()) {
      byHash(hash, part -> part.addWatched(hash));
    }
    for (var want : packet.getWantsList()) {
      byId(want.getConversation(), rest, part -> part.addWants(want));
    }
    for (var request : packet.getBundleRequestsList()) {
      // It names conversations of one page, which one shard listed.
      String first = request.getHeldCount() == 0 ? "" : request.getHeld(0).getConversation();
      byId(first, rest, part -> part.addBundleRequests(request));
    }
    for (var question : packet.getMembershipQuestionsList()) {
      byId(question.getConversation(), rest, part -> part.addMembershipQuestions(question));
    }
    for (var cursors : packet.getCursorsList()) {
      byId(cursors.getConversation(), rest, part -> part.addCursors(cursors));
    }
    for (var request : packet.getFileRequestsList()) {
      byId(request.getConversation(), rest, part -> part.addFileRequests(request));
    }
    for (var answer : packet.getFileAnswersList()) {
      byId(answer.getConversation(), rest, part -> part.addFileAnswers(answer));
    }
    for (var piece : packet.getFilePiecesList()) {
      byId(piece.getConversation(), rest, part -> part.addFilePieces(piece));
    }
    for (var word : packet.getMemberWordsList()) {
      byId(word.getConversation(), rest, part -> part.addMemberWords(word));
    }
    if (!NameRoute.leadsToRoot(ledger)) {
      for (String conversation : packet.getNameRequestsList()) {
        byId(conversation, rest, part -> part.addNameRequests(conversation));
      }
      for (var names : packet.getDisplayNamesList()) {
        byId(names.getConversation(), rest, part -> part.addDisplayNames(names));
      }
    }
    signers(packet, rest);
    if (packet.hasSubmission()) {
      submit(packet.getSubmission());
    }
    return rest.build();
  }

  void send() {
    send(false);
  }

  /** With {@code signed}, the shards need not check the submission's signature. */
  void send(boolean signed) {
    parts.forEach(
        (leg, part) ->
            leg.tell(
                Event.newBuilder()
                    .setCarried(
                        Carried.newBuilder()
                            .setPacket(part)
                            .setNumber(link.packetNumber())
                            .setSigned(signed))));
  }

  /** A key of this domain's may have signed in one shard alone. */
  private void signers(Packet packet, Packet.Builder rest) {
    List<ByteString> asked = packet.getSignerRequestsList();
    for (ByteString id : asked.subList(0, Math.min(asked.size(), SignerGate.MOST_PER_PACKET))) {
      if (ledger.signers().find(id) != null) {
        rest.addSignerRequests(id);
      } else {
        legs.forEach(leg -> to(leg).addSignerRequests(id));
      }
    }
    for (Leg leg : legs) {
      if (leg.asksForSigners && packet.getSignerInfosCount() > 0) {
        leg.asksForSigners = false;
        to(leg).addAllSignerInfos(packet.getSignerInfosList());
      }
    }
  }

  /** One signature covers all of it, so each shard that it names gets all of it. */
  private void submit(Submission submission) {
    Signer signer = Reception.signerOf(submission, link, signerGate);
    if (signer == null) {
      return;
    }
    for (SubmittedDelta delta : submission.getDeltasList()) {
      byHash(Interest.hash(delta.getConversation()), part -> part.setSubmission(submission));
    }
    legs.forEach(leg -> leg.submitted *= 1 - LATEST_WEIGHT);
    parts.forEach(
        (leg, part) -> {
          leg.submitted += part.hasSubmission() ? LATEST_WEIGHT : 0;
          if (leg.shard.session.isBehind()) {
            part.clearSubmission().clearCursors();
          } else if (part.hasSubmission() && leg.shard.needs(signer.id())) {
            part.addSignerInfos(signer.info());
          }
        });
  }

  private void byId(String conversation, Packet.Builder rest, Consumer<Packet.Builder> add) {
    if (Names.isHostedBy(conversation, ledger.domain())) {
      byHash(Interest.hash(conversation), add);
    } else {
      add.accept(rest);
    }
  }

  private void byHash(int hash, Consumer<Packet.Builder> add) {
    long key = ShardKey.ofHosted(hash);
    for (Leg leg : legs) {
      if (leg.shard.keys.contains(key)) {
        add.accept(to(leg));
      }
    }
  }
}
