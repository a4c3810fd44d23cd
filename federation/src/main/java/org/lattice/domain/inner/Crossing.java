package org.lattice.domain.inner;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Levels;
import org.lattice.domain.host.Publisher;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.link.Link;
import org.lattice.domain.link.PacedSender;
import org.lattice.domain.proto.InnerProto.Carried;
import org.lattice.domain.proto.InnerProto.Connected;
import org.lattice.domain.proto.InnerProto.Event;
import org.lattice.domain.proto.InnerProto.Progress;
import org.lattice.domain.tracing.Tracing;
import org.lattice.platform.Loop;
import org.lattice.platform.meter.Probe;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Confirmation;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Position;
import org.lattice.protocol.proto.FederationProto.SignedHead;
import org.lattice.protocol.proto.FederationProto.Traffic;

/**
 * Makes the hosted shards one host, for one connection of one peer: one epoch, one listing and one
 * position. Each shard's packets are numbered in the order that it cut them, because a position or
 * an answer speaks for all that is numbered before it.
 */
final class Crossing {
  private static final int LIVE_PACKET_BYTES = 15 << 10;
  private static final int FULL_LINK_BYTES = 4 << 10;
  private static final int MOST_ADVANCE_BYTES = 512 << 10;

  /** A change is below the mark after next, since the next may be on its way into the log. */
  private static final int MARKS_PAST_A_CHANGE = 2;

  final long number;
  final Link link;
  final Testimony testimony;
  final Requests requests;
  final Errands errands;
  private final Loop loop;
  private List<Leg> legs;
  private final Pulls urgent;
  private final Pulls bulk;

  /** Null if some hosted keys have no leg. Nothing can then be said of all changes. */
  private @Nullable Long epoch;

  /**
   * It began while some hosted shards were changing leaders, and can take them on as they answer. A
   * node's loss often changes a home's leader and a hosted shard's together.
   */
  boolean awaitsShards;

  /** What the peer has asked of all shards while there was no epoch. */
  private final Packet.Builder postponed = Packet.newBuilder();

  private @Nullable RenewedHeads renewing;

  /** Null until the peer has subscribed. */
  private @Nullable Position subscription;

  private boolean owesEpoch;
  private long listedHeads;
  private long listLimit;
  private long told;

  /** Until the peer has been told this position, a later one is worth a packet of its own. */
  private long owed = 1;

  private Confirmation confirmed = Confirmation.getDefaultInstance();
  private long confirmedInPacket;
  private int toldGatherMillis;

  Crossing(
      long number,
      Loop loop,
      Requests.Kept kept,
      Link link,
      PacedSender paced,
      List<HostedShard> shards,
      @Nullable Long epoch) {
    this.number = number;
    this.loop = loop;
    this.requests = new Requests(loop, kept);
    this.errands = new Errands(loop, link);
    this.link = link;
    this.testimony = new Testimony(link);
    this.legs = shards.stream().map(shard -> new Leg(shard, number)).toList();
    this.urgent = new Pulls(link, paced, Traffic.URGENT);
    this.bulk = new Pulls(link, paced, Traffic.BULK);
    this.epoch = epoch;
  }

  /** The hosted shards', and then the homes'. */
  List<Leg> legs() {
    return errands.legs.isEmpty()
        ? legs
        : ImmutableList.<Leg>builder().addAll(legs).addAll(errands.legs).build();
  }

  void addHome(HostedShard home) {
    Leg leg = new Leg(home, number);
    errands.legs.add(leg);
    leg.tell(connected(0));
  }

  void open(long nowNanos) {
    tellAll(connected(nowNanos - link.heardBeforeNanos()));
  }

  /** Whether new legs can take the ended or missing ones' place without the peer's help. */
  boolean canCarryOn(@Nullable Long newEpoch) {
    return (epoch == null ? awaitsShards : epoch.equals(newEpoch))
        && requests.isWhole()
        && testimony.isIdle()
        && (renewing == null || !renewing.isOpen())
        && legs.stream().noneMatch(leg -> leg.owesHistory && leg.shard.session.isOver());
  }

  /**
   * Gives each of the shards that has no leg one, and tells it what the peer has asked.
   *
   * @param silentNanos for how long the ended legs have not been heard
   */
  void carryOn(
      Collection<HostedShard> shards,
      @Nullable Long newEpoch,
      long silentNanos,
      Function<List<Leg>, Routing> routings) {
    List<Leg> kept = legs.stream().filter(leg -> !leg.shard.session.isOver()).toList();
    long named =
        legs.stream()
            .filter(leg -> !kept.contains(leg))
            .mapToLong(leg -> leg.through)
            .min()
            .orElse(0);
    List<Leg> added =
        shards.stream()
            .filter(shard -> kept.stream().noneMatch(leg -> leg.shard.equals(shard)))
            .map(shard -> new Leg(shard, number))
            .toList();
    legs = Stream.concat(kept.stream(), added.stream()).toList();
    Routing routing = routings.apply(added);
    for (Leg leg : added) {
      leg.tell(connected(silentNanos));
      leg.tell(Event.newBuilder().setPeerGatherMs(toldGatherMillis));
      if (subscription != null) {
        subscribe(
            leg,
            named == 0 ? subscription : subscription.toBuilder().setIndex(named).build(),
            routing);
        allowPage(leg);
      }
    }
    if (epoch == null && newEpoch != null) {
      epoch = newEpoch;
      receive(postponed.build(), routing);
    }
    var _ = routing.divide(requests.standing());
    routing.send();
    for (Packet submission : requests.submissions()) {
      routing = routings.apply(added);
      var _ = routing.divide(submission);
      routing.send();
    }
  }

  private Event.Builder connected(long silentNanos) {
    return Event.newBuilder()
        .setConnected(
            Connected.newBuilder()
                .setPeer(link.peer())
                .setLevel(Levels.toField(link.level()))
                .setSilentNanos(silentNanos)
                .setRoundTripNanos(link.roundTripNanos()));
  }

  void close() {
    tellAll(Event.newBuilder().setDisconnected(true));
    legs().forEach(this::stopPulling);
    errands.close();
    requests.close();
  }

  /** Their positions stay, and so hold the peer's back. */
  void forgetEnded() {
    legs().stream().filter(leg -> leg.shard.session.isOver()).forEach(this::stopPulling);
    errands.forgetEnded();
  }

  void granted() {
    legs.forEach(this::makeRoom);
  }

  void tellGathering() {
    if (toldGatherMillis != link.gatherMillis()) {
      toldGatherMillis = link.gatherMillis();
      tellAll(Event.newBuilder().setPeerGatherMs(toldGatherMillis));
    }
  }

  Publisher.Progress progress() {
    boolean caughtUp =
        epoch != null
            && legs.stream().allMatch(leg -> leg.idle && !leg.shard.session.isOver())
            && told >= owed
            && confirmed.getStored().getIndex() >= told;
    int unsent = legs.stream().mapToInt(leg -> leg.unsent).sum();
    return new Publisher.Progress(caughtUp, unsent, confirmed.getStopped());
  }

  /** The parts of a peer's packet that concern all shards together. */
  void receive(Packet packet, Routing routing) {
    if (epoch == null) {
      postpone(packet);
      return;
    }
    if (packet.hasConfirmation()
        && packet.getConfirmation().getStored().getEpoch() == epoch
        && link.packetNumber() > confirmedInPacket) {
      confirmedInPacket = link.packetNumber();
      confirmed = packet.getConfirmation();
    }
    if (packet.hasSubscribe()) {
      subscribe(packet.getSubscribe(), epoch, routing);
    }
    listLimit = Math.max(listLimit, packet.getListLimit());
    if (packet.hasSubscribe() || packet.getListLimit() > 0) {
      legs.forEach(this::allowPage);
    }
    int heads = packet.getHeadRequestsCount();
    if (heads > 0 && heads <= SignerGate.MOST_PER_PACKET) {
      renewing = new RenewedHeads(link.packetNumber(), heads, legs.size());
      legs.forEach(leg -> routing.to(leg).addAllHeadRequests(packet.getHeadRequestsList()));
    }
  }

  /** The answer to a request for heads goes by its packet's number, so that must come again. */
  private void postpone(Packet packet) {
    if (packet.hasSubscribe()) {
      postponed.setSubscribe(packet.getSubscribe());
    }
    postponed.setListLimit(Math.max(postponed.getListLimit(), packet.getListLimit()));
    awaitsShards &= packet.getHeadRequestsCount() == 0;
  }

  void receive(HostedShard shard, Event event) {
    Leg leg =
        (shard.keys.hasHosted() ? legs : errands.legs)
            .stream().filter(one -> one.shard.equals(shard)).findFirst().orElseThrow();
    switch (event.getKindCase()) {
      case CARRIED -> pass(leg, event.getCarried());
      case WAITING -> pulls(event.getWaiting()).add(leg);
      case PULLED -> pulls(event.getPulled().getTraffic()).done(leg, event.getPulled().getMore());
      case PROGRESS -> progress(leg, event.getProgress());
      case BLAME -> link.blame(event.getBlame());
      case RESTART -> link.restart();
      default -> throw new IllegalStateException("a hosted shard sent " + event.getKindCase());
    }
  }

  private void subscribe(Position since, long ownEpoch, Routing routing) {
    Position from =
        since.getEpoch() == ownEpoch ? since : Position.newBuilder().setEpoch(ownEpoch).build();
    subscription = from;
    owesEpoch = true;
    legs.forEach(leg -> subscribe(leg, from, routing));
  }

  private static void subscribe(Leg leg, Position from, Routing routing) {
    leg.subscribing = true;
    leg.listed = false;
    routing.to(leg).setSubscribe(from);
  }

  private void subscribed(Leg leg) {
    leg.subscribing = false;
    if (epoch != null && owesEpoch && legs.stream().noneMatch(one -> one.subscribing)) {
      owesEpoch = false;
      link.out().setEpoch(epoch);
      link.flush(); // Its number must be below that of any position.
    }
  }

  /** The peer's limit is for all of them, so each may list one page at a time. */
  private void allowPage(Leg leg) {
    if (listedHeads < listLimit && leg.listLimit <= leg.listedHeads) {
      leg.listLimit = leg.listedHeads + 1;
      leg.carry(Packet.newBuilder().setListLimit(leg.listLimit));
    }
  }

  private void pass(Leg leg, Carried carried) {
    Packet cut = carried.getPacket();
    Tracing.mark(loop, Probe.AT_HOME, cut, link.peer());
    Packet.Builder packet = cut.toBuilder().clearEpoch().clearThrough().clearRenewedHeads();
    if (cut.hasReportAfter() || cut.getWantsCount() > 0) {
      testimony.ask(leg, cut);
      packet.clearReportAfter().clearWants();
    }
    errands.passing(leg, packet);
    if (cut.getEpoch() != 0) {
      subscribed(leg);
    }
    leg.owesHistory = carried.getOwesHistory();
    cut.getAnswersList().forEach(requests::answered);
    cut.getBundlesSentList().forEach(requests::bundleSent);
    leg.asksForSigners |= cut.getSignerRequestsCount() > 0;
    leg.through = Math.max(leg.through, cut.getThrough());
    if (cut.hasListing()) {
      leg.listed = !leg.subscribing && !cut.getListing().getMore();
      listedHeads += cut.getListing().getHeadsCount();
      leg.listedHeads += cut.getListing().getHeadsCount();
      packet.getListingBuilder().setMore(!legs.stream().allMatch(one -> one.listed));
      allowPage(leg);
    }
    if (leg.shard.lagMillis != 0) {
      cut.getSegmentsList()
          .forEach(one -> packet.putClockLagsMs(Segment.conversationOf(one), leg.shard.lagMillis));
      cut.getPacksList()
          .forEach(one -> packet.putClockLagsMs(one.getConversation(), leg.shard.lagMillis));
    }
    boolean history = cut.hasListing() || cut.getSegmentsCount() + cut.getHeadsCount() > 0;
    if (history) {
      leg.idle = false;
      owed = Math.max(owed, leg.shard.mark + MARKS_PAST_A_CHANGE);
      addPosition(packet);
    }
    if (carried.getTraffic() == Traffic.LIVE) {
      sendLive(packet.build());
      leg.liveBytes += cut.getSerializedSize();
      makeRoom(leg);
    } else {
      link.flush();
      link.sendPaced(packet, carried.getTraffic(), carried.getLast());
    }
    if (cut.getRenewedHeadsCount() > 0 && renewing != null) {
      renew(renewing, carried);
    }
  }

  /** What several shards send in one turn shares a frame. */
  private void sendLive(Packet packet) {
    if (packet.getSerializedSize() > 0) {
      int waiting = link.out().getSegmentsList().stream().mapToInt(ByteString::size).sum();
      if (waiting > 0 && waiting + packet.getSerializedSize() > LIVE_PACKET_BYTES) {
        link.flush();
      }
      link.out().mergeFrom(packet);
      if (packet.getHostWordsCount() > 0) {
        link.flushAfterLarge(packet.getSerializedSize());
      }
    }
  }

  private void renew(RenewedHeads request, Carried answer) {
    List<SignedHead> all =
        answer.getNumber() == request.packetNumber
            ? request.add(answer.getPacket().getRenewedHeadsList())
            : List.of();
    if (!all.isEmpty()) {
      link.flush();
      link.out().addAllRenewedHeads(all);
    }
  }

  /**
   * A window for each inner trip is too little once the loops are full, so legs share the credit.
   * On a full link it is too much, since a shard joins only what it may not send.
   */
  private void makeRoom(Leg leg) {
    int shares = Math.max(1, legs.size()); // There may be only errands.
    long advance = Math.min(MOST_ADVANCE_BYTES, link.creditBytes(Traffic.LIVE) / shares);
    if (link.isFull()) {
      advance = FULL_LINK_BYTES - InnerChannel.WINDOW_BYTES;
      if (leg.advanceBytes > advance) {
        leg.tell(Event.newBuilder().setHandledBytes(advance - leg.advanceBytes));
        leg.advanceBytes = advance;
      }
    }
    long windowBytes = InnerChannel.WINDOW_BYTES + Math.min(0, leg.advanceBytes);
    if (leg.liveBytes >= windowBytes / 4 && link.hasLiveRoom(0)) {
      long room = Math.max(0, leg.liveBytes + advance - leg.advanceBytes);
      leg.tell(Event.newBuilder().setHandledBytes(room));
      leg.advanceBytes += room - leg.liveBytes;
      leg.liveBytes = 0;
    }
  }

  private void progress(Leg leg, Progress progress) {
    leg.through = Math.max(leg.through, progress.getThrough());
    leg.unsent = progress.getUnsent();
    leg.idle = progress.getIdle();
    if (told < owed && through() > told) {
      addPosition(link.later());
    }
  }

  private void addPosition(Packet.Builder packet) {
    long through = through();
    if (through > told) {
      told = through;
      packet.setThrough(through);
    }
  }

  private long through() {
    long least = epoch == null ? 0 : Long.MAX_VALUE;
    for (Leg leg : legs) {
      least = Math.min(least, leg.through);
    }
    return least;
  }

  private void stopPulling(Leg leg) {
    urgent.done(leg, false);
    bulk.done(leg, false);
  }

  private Pulls pulls(Traffic traffic) {
    return traffic == Traffic.BULK ? bulk : urgent;
  }

  private void tellAll(Event.Builder event) {
    legs().forEach(leg -> leg.tell(event));
  }
}
