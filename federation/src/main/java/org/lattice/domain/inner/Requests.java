package org.lattice.domain.inner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lattice.document.Names;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.link.Interest;
import org.lattice.platform.Loop;
import org.lattice.protocol.Packets;
import org.lattice.protocol.proto.FederationProto.Answer;
import org.lattice.protocol.proto.FederationProto.BundleRequest;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Submission;
import org.lattice.protocol.proto.FederationProto.SubmittedDelta;
import org.lattice.protocol.proto.FederationProto.Want;

/** What a peer has asked of the hosted shards on one connection, for a new leader to hear too. */
final class Requests {
  /** An honest peer has far fewer open. */
  private static final int MOST_WANTS = 4096;

  /** The peer repeats what is not kept, after seconds. Each is sure of this much. */
  private static final int SURE_BYTES = 32 << 10;

  private static final int SHARED_BYTES = 16 << 20;

  private final Loop loop;
  private final Interest interest;

  /** By conversation, those that have not been answered. The peer never repeats one. */
  private final Map<String, Want> wants = new LinkedHashMap<>();

  /** By id, the requests for bundles that have not been sent. Nor does it repeat those. */
  private final Map<Long, BundleRequest> bundles = new LinkedHashMap<>();

  private final Deque<Submitted> submitted = new ArrayDeque<>(0);
  private final Kept all;
  private int submittedBytes;
  private boolean overflowed;

  private record Submitted(long nanos, Submission submission) {}

  /** Of all peers' submissions. */
  static final class Kept {
    private final Commons.Stake stake;
    private long bytes;

    Kept(LeaderTerm term) {
      stake = term.buffer("kept submissions", SHARED_BYTES);
    }
  }

  Requests(Loop loop, Kept all) {
    this.all = all;
    this.loop = loop;
    this.interest = Interest.atHost(loop);
  }

  boolean isWhole() {
    return !overflowed;
  }

  void add(Packet packet, String ownDomain) {
    for (int i = 0; i < packet.getWatchedCount(); i++) {
      interest.add(packet.getWatched(i));
    }
    for (Want want : packet.getWantsList()) {
      if (Names.isHostedBy(want.getConversation(), ownDomain)) {
        wanted(want);
      }
    }
    for (BundleRequest request : packet.getBundleRequestsList()) {
      if (bundles.size() == Packets.MOST_OPEN_BUNDLES) {
        overflowed = true;
      } else {
        bundles.put(request.getId(), request);
      }
    }
    if (packet.hasSubmission()) {
      submitted(packet.getSubmission());
    }
  }

  private void wanted(Want want) {
    if (wants.size() >= MOST_WANTS) {
      overflowed = true;
    } else if (Names.isConversation(want.getConversation())) {
      Want known =
          Want.newBuilder()
              .setId(want.getId())
              .setConversation(want.getConversation())
              .setAfter(want.getAfter())
              .setUrgent(want.getUrgent())
              .setWantsHash(want.getWantsHash())
              .build();
      wants.merge(want.getConversation(), known, (a, b) -> a.getId() > b.getId() ? a : b);
    }
  }

  void answered(Answer answer) {
    wants.computeIfPresent(
        answer.getHead().getConversation(),
        (_, want) -> want.getId() == answer.getWant() ? null : want);
  }

  void bundleSent(long id) {
    bundles.remove(id);
  }

  private void submitted(Submission submission) {
    for (SubmittedDelta delta : submission.getDeltasList()) {
      interest.add(Interest.hash(delta.getConversation()));
    }
    long most = Math.max(SURE_BYTES, (all.stake.mostBytes() - all.bytes) / 3);
    if (submittedBytes + submission.getSerializedSize() <= most) {
      submitted.add(new Submitted(loop.nanos(), submission));
      count(submission.getSerializedSize());
    }
  }

  void close() {
    count(-submittedBytes);
    submitted.clear();
  }

  private void count(int bytes) {
    submittedBytes += bytes;
    all.bytes += bytes;
    all.stake.holds(all.bytes);
  }

  void forgetSubmittedBefore(long nanos) {
    while (!submitted.isEmpty() && submitted.getFirst().nanos() - nanos < 0) {
      count(-submitted.remove().submission().getSerializedSize());
    }
  }

  /** The interest, the wants and the requests for bundles. */
  Packet standing() {
    return Packet.newBuilder()
        .addAllWatched(interest.hashes())
        .addAllWants(wants.values())
        .addAllBundleRequests(bundles.values())
        .build();
  }

  /** Oldest first. */
  List<Packet> submissions() {
    List<Packet> packets = new ArrayList<>();
    submitted.forEach(
        one -> packets.add(Packet.newBuilder().setSubmission(one.submission()).build()));
    return packets;
  }
}
