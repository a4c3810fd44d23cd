package org.lattice.simulation.hostile;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Stored;
import org.lattice.platform.RelayPort;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.History;
import org.lattice.protocol.proto.FederationProto.ListRequest;
import org.lattice.protocol.proto.FederationProto.Listing;
import org.lattice.protocol.proto.FederationProto.Measures;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Position;
import org.lattice.protocol.proto.FederationProto.Pull;
import org.lattice.protocol.proto.FederationProto.Push;
import org.lattice.protocol.proto.FederationProto.Range;
import org.lattice.protocol.proto.FederationProto.Submission;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.simulation.Federation;
import org.lattice.trust.Keyring;
import org.lattice.trust.Seals;
import org.lattice.trust.Signer;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * A trusted domain that says whatever a test tells it to. By itself it only greets, and answers
 * listings, pulls and signer requests from what the test has put on its shelves.
 */
final class ScriptedDomain implements RelayPort.Receiver {
  private static final long EPOCH = 7;
  private static final int ANSWER_BYTES = 128 << 10;

  private final Federation federation;
  private final Keyring keyring;
  private final SimulatedProcess process;
  private final RelayPort port;
  private final Seals seals;
  private final Set<String> met = new HashSet<>();
  private final Map<ByteString, ByteString> signerInfos = new LinkedHashMap<>();
  private final Map<String, Shelf> shelves = new HashMap<>();
  private final List<Packet> heard = new ArrayList<>();
  private boolean answers = true;
  private UnaryOperator<Packet.Builder> tampering = packet -> packet;

  /** What one peer is told. */
  private static final class Shelf {
    final Map<String, List<Segment>> histories = new TreeMap<>();
    long index;
  }

  ScriptedDomain(Federation federation, String name) {
    this.federation = federation;
    this.keyring = federation.trust().keyring(name);
    this.process = federation.scheduler().newProcess(name);
    this.port = federation.relay().attach(name, process);
    this.seals = new Seals(keyring, process.random(), process::wallMillis);
    port.claim(1, this);
  }

  long wallMillis() {
    return process.wallMillis();
  }

  /** The packets that it has been sent. */
  List<Packet> heard() {
    return heard;
  }

  /** Whether it answers questions. It greets either way. */
  void setAnswering(boolean answering) {
    answers = answering;
  }

  /** Changes each packet just before it is sealed. */
  void setTampering(UnaryOperator<Packet.Builder> change) {
    tampering = change;
  }

  void withholdSigner(ByteString id) {
    signerInfos.put(id, ByteString.EMPTY);
  }

  void supplySigner(Signer signer) {
    signerInfos.put(signer.id(), signer.info());
  }

  /** Shows the peer its present key, and runs until the peer has answered. */
  void greet(String peer) {
    var _ = federation.domain(peer).leader();
    met.remove(peer);
    port.send(peer, seals.hello(true));
    port.send(peer, seals.hello(true));
    federation.await(peer + " greets", () -> met.contains(peer));
  }

  /** Runs until the peer also knows where its log stands. */
  void meet(String peer) {
    greet(peer);
    push(peer, List.of());
    federation.await(peer + " asks", () -> heard.stream().anyMatch(Packet::hasListRequest));
    heard.clear();
  }

  /** Answers the peer's questions with this history from now on. */
  void shelve(String peer, ScriptedHistory history, int segmentEntries) {
    shelve(peer, history.segmentsAfter(0, segmentEntries), history.signerInfos());
  }

  void shelve(String peer, List<Segment> segments, List<ByteString> signers) {
    shelf(peer).histories.put(segments.getFirst().conversation(), segments);
    for (ByteString info : signers) {
      try {
        signerInfos.putIfAbsent(Signer.parse(info).id(), info);
      } catch (UntrustedException e) {
        throw new IllegalArgumentException(e);
      }
    }
  }

  /** Shelves the history, and pushes what follows a version. */
  void publish(String peer, ScriptedHistory history, long after) {
    shelve(peer, history, 1);
    push(peer, history.segmentsAfter(after, 1).stream().map(Segment::bytes).toList());
  }

  void push(String peer, List<ByteString> segments) {
    send(peer, Packet.newBuilder().setPush(nextPush(peer).addAllSegments(segments)));
  }

  Push.Builder nextPush(String peer) {
    Shelf shelf = shelf(peer);
    return Push.newBuilder().setFrom(shelf.index++).setTo(position(shelf));
  }

  /** Deltas for one conversation, under one signature. */
  static Submission.Builder submission(String conversation, List<Delta> deltas, Keyring signer) {
    Proof proof =
        signer
            .sign(deltas.stream().map(delta -> Leaves.delta(conversation, delta)).toList())
            .getFirst();
    Submission.Builder submission =
        Submission.newBuilder().setSigner(proof.getSigner()).setSignature(proof.getSignature());
    deltas.forEach(
        delta ->
            submission.addDeltasBuilder().setConversation(conversation).setDelta(delta.bytes()));
    return submission;
  }

  void submit(String conversation, List<Delta> deltas) {
    send(
        Names.hostOf(conversation),
        Packet.newBuilder().setSubmission(submission(conversation, deltas, keyring)));
  }

  void send(String peer, Packet.Builder packet) {
    if (!packet.hasMeasures()) {
      packet.setMeasures(Measures.newBuilder().setCopies(2).setWantedCopies(2));
    }
    ByteString payload = tampering.apply(packet.setProtocol(1)).build().toByteString();
    byte[] frame = requireNonNull(seals.seal(peer, payload), "meet the peer first");
    if (frame.length <= RelayPort.MAX_FRAME_BYTES) {
      port.send(peer, frame);
      port.send(peer, frame);
    }
  }

  @Override
  public void receive(String from, byte[] frame) {
    switch (seals.open(from, frame)) {
      case Seals.Opened.Payload payload ->
          receive(from, Stored.parse(Packet.parser(), payload.bytes().toByteArray()));
      case Seals.Opened.Met hello -> {
        met.add(from);
        if (hello.wantsReply()) {
          port.send(from, seals.hello(false));
        }
      }
      case Seals.Opened.Stranger _ -> port.send(from, seals.hello(true));
      case Seals.Opened.Repeat _, Seals.Opened.Rejected _ -> {}
    }
  }

  @Override
  public void reconnected() {}

  private void receive(String from, Packet packet) {
    heard.add(packet);
    Packet.Builder reply = Packet.newBuilder();
    if (answers) {
      if (packet.hasListRequest()) {
        reply.setListing(list(from, packet.getListRequest()));
      }
      packet.getPullsList().forEach(pull -> answer(from, pull));
      for (ByteString id : packet.getSignerRequestsList()) {
        reply.addSignerInfos(signerInfos.getOrDefault(id, keyring.own().info()));
      }
    }
    if (packet.hasPush()) {
      reply.setConfirmed(packet.getPush().getTo());
    }
    if (packet.getWantsReply() || reply.build().getSerializedSize() > 0) {
      send(from, reply);
    }
  }

  private Listing.Builder list(String peer, ListRequest request) {
    Listing.Builder listing =
        Listing.newBuilder().setId(request.getId()).setThrough(position(shelf(peer)));
    shelf(peer)
        .histories
        .forEach(
            (id, segments) -> {
              if (request.hasSince() != Names.hostOf(id).equals(peer)) {
                listing.addHeadsBuilder().setConversation(id).setVersion(segments.getLast().end());
              }
            });
    return listing;
  }

  private void answer(String peer, Pull pull) {
    History.Builder part = History.newBuilder().setPull(pull.getId());
    History.Builder last = History.newBuilder().setPull(pull.getId()).setLast(true).setParts(1);
    int bytes = 0;
    for (Range range : pull.getRangesList()) {
      long head = 0;
      for (Segment segment :
          shelf(peer).histories.getOrDefault(range.getConversation(), List.of())) {
        head = segment.end();
        if (head > range.getAfter() && bytes < ANSWER_BYTES) {
          part.addSegments(segment.bytes());
          bytes += segment.bytes().size();
        }
      }
      last.addHeadsBuilder().setConversation(range.getConversation()).setVersion(head);
    }
    send(peer, Packet.newBuilder().addHistories(part).addHistories(last));
  }

  private Shelf shelf(String peer) {
    return shelves.computeIfAbsent(peer, _ -> new Shelf());
  }

  private static Position.Builder position(Shelf shelf) {
    return Position.newBuilder().setEpoch(EPOCH).setIndex(shelf.index);
  }
}
