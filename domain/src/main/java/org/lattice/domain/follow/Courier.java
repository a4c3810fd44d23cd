package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.lattice.document.Delta;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.ledger.Outbox;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.Signing;
import org.lattice.domain.link.Link;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.schedule.Alarm;
import org.lattice.domain.schedule.Nanos;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Receipt;
import org.lattice.protocol.proto.FederationProto.Refusal;
import org.lattice.protocol.proto.FederationProto.Submission;
import org.lattice.trust.MerkleTree;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Carries the outbox to one host, until its history or its refusal answers each delta. A keystroke
 * leaves at once, while its outbox entry is still committing. A backlog leaves as paced bulk.
 */
public final class Courier {
  private static final int LIVE_BYTES = 16 << 10;
  private static final int KEYSTROKE_BYTES = 256;
  private static final int LIVE_RUN = 16;
  private static final int MOST_REFUSAL_BYTES = 4 << 10;
  private static final int SLICE_DELTAS = 64;
  private static final int WINDOW_DELTAS = 2048;
  private static final long RECEIVED_PATIENCE_NANOS = 2 * SECOND;
  private static final long LONGEST_RETRY_NANOS = 10 * SECOND;

  private final Office office;
  private final Link link;
  private final Map<Key, Lane> lanes = new LinkedHashMap<>();

  /** The lanes' conversations. */
  private final Multiset<String> conversations = HashMultiset.create();

  private final LinkedHashSet<Lane> backlog = new LinkedHashSet<>();
  private final Alarm retry;
  private Parcel live = new Parcel();
  private boolean bulkQueued;

  private record Key(String conversation, WriterId writer) {}

  /** How far one writer's deltas have got. The deltas themselves are in the outbox. */
  private static final class Lane {
    final Key key;
    long sent;
    long received;
    long waitingSinceNanos;
    long rewoundNanos;
    int attempts;
    boolean refusalLogged;

    Lane(Key key, long now) {
      this.key = key;
      this.waitingSinceNanos = now;
      this.rewoundNanos = now - 60 * SECOND;
    }
  }

  /** Deltas that will share a signature. */
  private final class Parcel implements Signing.Batch {
    final Submission.Builder submission = Submission.newBuilder();
    final List<ByteString> leaves = new ArrayList<>();
    int bytes;

    void add(Lane lane, Delta delta) {
      String conversation = lane.key.conversation();
      submission.addDeltasBuilder().setConversation(conversation).setDelta(delta.bytes());
      leaves.add(Leaves.delta(conversation, delta));
      bytes += delta.bytes().size();
      lane.sent = delta.number();
    }

    Submission.Builder submission(Proof stem) {
      link.expectReply();
      return submission
          .setSigner(stem.getSigner())
          .setSignature(stem.getSignature())
          .setTurns(stem.getTurns())
          .setSiblings(stem.getSiblings());
    }

    @Override
    public List<ByteString> leaves() {
      return leaves;
    }

    /** The live parcel leaves, in one frame with the round's push if there is one. */
    @Override
    public void signed(MerkleTree tree, Proof stem) {
      if (link.out().hasSubmission()) {
        link.flush();
      }
      link.out().setSubmission(submission(stem));
      live = new Parcel();
    }
  }

  public Courier(Office office, Link link) {
    this.office = office;
    this.link = link;
    this.retry = new Alarm(office.loop(), this::retry);
  }

  /** A delta that is about to enter the outbox. */
  public void hurry(Book book, Delta delta) {
    Lane lane = lane(book.id(), delta.writer());
    boolean next =
        lane.sent == 0
            ? book.outbox().lastNumber(delta.writer()) == 0
            : delta.number() == lane.sent + 1;
    if (!link.reachable()) {
      link.expectReply();
    } else if (next && live.bytes + delta.bytes().size() <= LIVE_BYTES) {
      sendLive(lane, delta);
    } else {
      // It joins a backlog, which must shrink faster than it grows, however low the pace falls.
      link.earn(3 * Math.min(delta.bytes().size(), KEYSTROKE_BYTES));
    }
  }

  public void held(Book book, WriterId writer) {
    Lane lane = lane(book.id(), writer);
    if (book.outbox().lastNumber(writer) > lane.sent) {
      send(lane);
    }
  }

  public void appended(Book book, Segment segment) {
    if (!conversations.contains(book.id())) {
      return; // Most history answers nobody here, and need not be decoded.
    }
    for (Version version : segment.versions()) {
      Key key = new Key(book.id(), version.writer());
      Lane lane = lanes.get(key);
      if (lane == null) {
        continue;
      }
      long number = version.entry().delta().number();
      long last = book.outbox().lastNumber(key.writer());
      progress(lane, number);
      if (last == 0 && lane.sent == number) {
        remove(lane);
      } else if (last > lane.sent) {
        send(lane);
      }
    }
  }

  public void receipt(Receipt receipt) {
    Lane lane =
        lanes.get(
            new Key(
                receipt.getConversation(), new WriterId(receipt.getAuthor(), receipt.getWriter())));
    if (lane == null) {
      return;
    }
    if (receipt.getNumber() > lane.received) {
      progress(lane, receipt.getNumber());
    }
    long now = office.loop().nanos();
    if (receipt.getGap() && now - lane.rewoundNanos > link.roundTripNanos()) {
      lane.rewoundNanos = now;
      lane.received = receipt.getNumber();
      lane.sent = receipt.getNumber();
    }
    send(lane);
  }

  /** Returns false if the refusal cannot be believed, so that the rest need not be checked. */
  public boolean refused(Refusal refusal) {
    Lane lane = lanes.get(new Key(refusal.getConversation(), Refusals.writer(refusal)));
    if (lane == null || lane.refusalLogged) {
      return true;
    }
    if (refusal.getNumber() < 1 || refusal.getSerializedSize() > MOST_REFUSAL_BYTES) {
      link.blame("sent a malformed refusal");
      return false;
    }
    Proof proof = refusal.getProof();
    var signer = office.admissions().find(proof.getSigner());
    if (signer == null) {
      link.out().addSignerRequests(proof.getSigner());
      return false;
    }
    Signatures signatures = office.ledger().signers().signatures();
    if (!office.admissions().vouches(signer, office.loop().wallMillis())
        || !signatures.signed(link.peer(), Leaves.refusal(refusal), proof)) {
      link.blame("sent a refusal without a valid signature");
      return false;
    }
    lane.refusalLogged = true;
    office
        .rounds()
        .add(
            Command.newBuilder()
                .setConversation(refusal.getConversation())
                .setRefusal(refusal)
                .build());
    return true;
  }

  /** Sends everything again. */
  public void back() {
    for (Lane lane : List.copyOf(lanes.values())) {
      lane.attempts = 0;
      rewind(lane);
    }
  }

  public long waitingDeltas() {
    return lanes.values().stream().mapToLong(lane -> outbox(lane).count(lane.key.writer())).sum();
  }

  private Lane lane(String conversation, WriterId writer) {
    retry.within(link.timeoutNanos());
    return lanes.computeIfAbsent(
        new Key(conversation, writer),
        key -> {
          conversations.add(conversation);
          return new Lane(key, office.loop().nanos());
        });
  }

  private void remove(Lane lane) {
    if (lanes.remove(lane.key, lane)) {
      conversations.remove(lane.key.conversation());
    }
  }

  private void progress(Lane lane, long number) {
    lane.received = Math.max(lane.received, number);
    lane.sent = Math.max(lane.sent, number);
    lane.attempts = 0;
    lane.waitingSinceNanos = office.loop().nanos();
  }

  /** Sends the outbox's deltas after the last one sent. */
  private void send(Lane lane) {
    if (!link.reachable()) {
      link.expectReply();
      return;
    }
    if (backlog.contains(lane)) {
      return;
    }
    List<Delta> unsent = unsent(lane, LIVE_RUN + 1);
    int bytes = unsent.stream().mapToInt(delta -> delta.bytes().size()).sum();
    if (unsent.size() <= LIVE_RUN && live.bytes + bytes <= LIVE_BYTES) {
      unsent.forEach(delta -> sendLive(lane, delta));
    } else {
      backlog.add(lane);
      if (!bulkQueued) {
        bulkQueued = true;
        link.addBulk(frameBytes -> bulkQueued = sendSlice(frameBytes), true);
      }
    }
  }

  private List<Delta> unsent(Lane lane, int limit) {
    Outbox outbox = outbox(lane);
    WriterId writer = lane.key.writer();
    long first = outbox.lastNumber(writer) - outbox.count(writer) + 1;
    long windowEnd = Math.max(lane.received, first) + WINDOW_DELTAS;
    List<Delta> unsent = new ArrayList<>();
    for (Delta delta : outbox.after(writer, lane.sent)) {
      if (unsent.size() == limit || delta.number() > windowEnd) {
        break;
      }
      unsent.add(delta);
    }
    return unsent;
  }

  private void sendLive(Lane lane, Delta delta) {
    if (live.leaves.isEmpty()) {
      office.signing().soon(live);
    }
    live.add(lane, delta);
  }

  private boolean sendSlice(int frameBytes) {
    if (!link.reachable()) {
      backlog.clear();
    }
    Parcel parcel = new Parcel();
    while (!backlog.isEmpty() && parcel.bytes < frameBytes && parcel.leaves.size() < SLICE_DELTAS) {
      Lane lane = backlog.removeFirst();
      for (Delta delta : unsent(lane, SLICE_DELTAS + 1)) {
        if (parcel.bytes >= frameBytes || parcel.leaves.size() == SLICE_DELTAS) {
          backlog.add(lane);
          break;
        }
        parcel.add(lane, delta);
      }
      lane.waitingSinceNanos = office.loop().nanos();
    }
    if (!parcel.leaves.isEmpty()) {
      Proof stem = office.ledger().signers().signAlone(new MerkleTree(parcel.leaves));
      link.sendBulk(Packet.newBuilder().setSubmission(parcel.submission(stem)));
    }
    return !backlog.isEmpty();
  }

  private void retry() {
    if (!link.reachable()) {
      return;
    }
    for (Lane lane : List.copyOf(lanes.values())) {
      // Once the host has it all, only the history is missing, and that has its own retries.
      long first = lane.received >= lane.sent ? RECEIVED_PATIENCE_NANOS : link.timeoutNanos();
      long wait = Nanos.backoff(first, lane.attempts, LONGEST_RETRY_NANOS);
      long left = lane.waitingSinceNanos + wait - office.loop().nanos();
      if (left <= 0 && !backlog.contains(lane)) {
        lane.attempts++;
        rewind(lane);
      } else {
        retry.within(Math.max(left, link.timeoutNanos() / 4));
      }
    }
  }

  private void rewind(Lane lane) {
    if (outbox(lane).count(lane.key.writer()) == 0) {
      remove(lane);
      return;
    }
    lane.sent = 0;
    lane.received = 0;
    lane.waitingSinceNanos = office.loop().nanos();
    retry.within(link.timeoutNanos());
    send(lane);
  }

  private Outbox outbox(Lane lane) {
    return office.book(lane.key.conversation()).outbox();
  }
}
