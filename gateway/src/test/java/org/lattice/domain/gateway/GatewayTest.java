package org.lattice.domain.gateway;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.news.NewsMark;
import org.lattice.domain.passage.Outlet;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToGateway.Shown;
import org.lattice.domain.passage.ToGateway.Stopped;
import org.lattice.domain.passage.ToShard;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.ShardKey;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Hello;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.Resumed;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Snapshot;
import org.lattice.protocol.proto.ClientProto.Status;
import org.lattice.protocol.proto.ClientProto.Submit;
import org.lattice.protocol.proto.ClientProto.Update;

/** A gateway between one client and a shard that the test plays. */
final class GatewayTest implements ClientLink {
  private static final String PAD = "a.test/pad";

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.newProcess("node");
  private final Gateway gateway =
      new Gateway(Settings.of("a.test", 0, List.of("http://a.test")), process);
  private final List<ToShard> asked = new ArrayList<>();
  private final Consumer<ToGateway> shard = gateway.passageTo(0, new Inward());
  private final List<ServerFrame> frames = new ArrayList<>();
  private final ClientInput client = connect();
  private long unreadBytes;
  private boolean full;

  @BeforeEach
  void signInAndOpen() {
    write(ClientMessage.newBuilder().setHello(Hello.newBuilder().setProtocol(1).setToken("a.b")));
    tell(new ToGateway.Joined(last(ToShard.Join.class).session(), "ann@a.test", "", true));
    write(ClientMessage.newBuilder().setOpen(Open.newBuilder().setConversation(PAD)));
  }

  @Test
  void aLostViewerIsResumedWhereItStoodAndWithWhatItWasTold() {
    ToShard.Open first = last(ToShard.Open.class);
    Status behind = Status.newBuilder().setState(Status.State.CATCHING_UP).build();
    told(first, ServerMessage.newBuilder().setStatus(behind));
    showSnapshot(first, 7);
    update(8);

    split();
    ToShard.Open second = last(ToShard.Open.class);
    told(second, ServerMessage.newBuilder().setResumed(Resumed.newBuilder().setVersion(8)));

    assertThat(second.open().getVersion()).isEqualTo(8);
    assertThat(second.open().getHash()).isEqualTo(hash(8));
    assertThat(second.status()).isEqualTo(behind);
    assertThat(received(message -> message.hasResumed() || message.hasGoodbye())).isEmpty();
  }

  @Test
  void aClientThatDozesGetsRareHeartbeatsAndAFrameAsSoonAsItWakes() {
    write(ClientMessage.newBuilder().setDozing(true));
    scheduler.runFor(ofSeconds(5));
    frames.clear();
    scheduler.runFor(ofSeconds(100));
    assertThat(frames).hasSize(4).allMatch(frame -> frame.getNextMs() > 25_000);

    frames.clear();
    write(ClientMessage.newBuilder().setDozing(false));
    assertThat(frames).singleElement().matches(frame -> frame.getNextMs() < 4000);
    scheduler.runFor(ofSeconds(10));
    assertThat(frames).hasSize(5);
  }

  @Test
  void whatWasMeantForAnEarlierSessionOrOpenIsDropped() {
    ToShard.Open lost = last(ToShard.Open.class);
    split();
    ToShard.Open replaced = last(ToShard.Open.class);
    write(ClientMessage.newBuilder().setOpen(Open.newBuilder().setConversation(PAD)));

    showSnapshot(lost, 5);
    showSnapshot(replaced, 6);
    update(7);
    showSnapshot(last(ToShard.Open.class), 7);

    assertThat(received(ServerMessage::hasSnapshot))
        .extracting(message -> message.getSnapshot().getVersion())
        .containsExactly(7L);
    assertThat(received(ServerMessage::hasUpdate)).isEmpty();
  }

  @Test
  void aSnapshotWithNoRoomIsAskedForAgainOnlyOnceTheClientHasRead() {
    ToShard.Open first = last(ToShard.Open.class);
    unreadBytes = (8 << 20) + 1;
    showSnapshot(first, 7);
    scheduler.runFor(ofSeconds(1));
    assertThat(last(ToShard.Open.class)).isEqualTo(first);

    unreadBytes = 0;
    scheduler.runFor(ofSeconds(1));
    showSnapshot(last(ToShard.Open.class), 9);

    assertThat(received(ServerMessage::hasSnapshot))
        .extracting(message -> message.getSnapshot().getVersion())
        .containsExactly(9L);
  }

  @Test
  void noHeartbeatHidesAShardWhoseThreadIsStuck() {
    tell(new ToGateway.Alive(false, OptionalInt.empty()));
    scheduler.runFor(ofSeconds(1));
    frames.clear();
    scheduler.runFor(ofSeconds(10));
    assertThat(frames).isEmpty();

    tell(new ToGateway.Alive(false, OptionalInt.empty()));
    scheduler.runFor(ofMillis(100));
    assertThat(frames).isNotEmpty();
  }

  @Test
  void aFullShardHoldsUpOnlyItsOwnDeltasAndCostsNoSocket() {
    List<ToShard> askedOfHosted = new ArrayList<>();
    tell(new Stopped(Stopped.Why.SPLITTING));
    tell(new ToGateway.Serving(2, KeyRange.ALL.below(ShardKey.FIRST_HOSTED)));
    gateway
        .passageTo(1, askedOfHosted::add)
        .accept(new ToGateway.Serving(1, KeyRange.ALL.startingAt(ShardKey.FIRST_HOSTED)));

    full = true;
    submit("b.test/pad");
    submit(PAD);
    scheduler.runFor(ofSeconds(10));
    assertThat(asked).noneMatch(ToShard.Submit.class::isInstance);
    assertThat(askedOfHosted).anyMatch(ToShard.Submit.class::isInstance);
    assertThat(received(message -> message.hasDeferred() || message.hasGoodbye())).isEmpty();
    full = false;
    scheduler.runFor(ofMillis(200));

    assertThat(received(ServerMessage::hasDeferred))
        .extracting(message -> message.getDeferred().getConversation())
        .containsExactly("b.test/pad");
  }

  @Test
  void aCopyThatHasYetToSplitIsNotUsedBesideItsChild() {
    List<ToShard> askedOfChild = new ArrayList<>();
    gateway
        .passageTo(1, askedOfChild::add)
        .accept(new ToGateway.Serving(1, KeyRange.ALL.startingAt(ShardKey.FIRST_HOSTED)));
    split();

    submit(PAD);

    assertThat(asked).noneMatch(ToShard.Submit.class::isInstance);
    assertThat(askedOfChild).anyMatch(ToShard.Submit.class::isInstance);
  }

  @Test
  void aWatchThatACopyNeverLookedBackForIsAskedOfTheNextFromItsStart() {
    tell(new ToGateway.Through(0, new NewsMark(0, 10)));
    write(ClientMessage.newBuilder().setWatchInbox(true));
    tell(new ToGateway.Through(0, new NewsMark(0, 20)));
    split();
    assertThat(last(ToShard.Watch.class).since().index()).isEqualTo(10);

    tell(new ToGateway.Through(last(ToShard.Watch.class).serial(), new NewsMark(0, 30)));
    split();

    assertThat(last(ToShard.Watch.class).since().index()).isEqualTo(30);
  }

  @Test
  void anIdleThreadSendsLocalUpdatesAtOnce() {
    showSnapshot(last(ToShard.Open.class), 7);

    update(8, true);

    assertThat(received(ServerMessage::hasUpdate)).hasSize(1);
  }

  @Test
  void aBusyThreadSendsLocalUpdatesTogetherButNotLate() {
    viewOnABusyThread();

    update(8, true);
    scheduler.runFor(ofMillis(10));
    update(9, true);
    scheduler.runFor(ofMillis(10));

    assertThat(frames).extracting(ServerFrame::getMessagesCount).containsExactly(2);
  }

  @Test
  void aClientThatWaitsForEachAnswerIsNotKeptWaiting() {
    viewOnABusyThread();

    submit(PAD);
    update(8, true);
    assertThat(received(ServerMessage::hasUpdate)).hasSize(1);

    scheduler.runFor(ofMillis(20));
    submit(PAD);
    update(9, true);
    assertThat(received(ServerMessage::hasUpdate)).hasSize(1);
  }

  @Test
  void anUpdateFromAPeerWaitsForNothing() {
    viewOnABusyThread();

    update(8, true);
    update(9, false);
    assertThat(frames).extracting(ServerFrame::getMessagesCount).containsExactly(2);

    scheduler.runFor(ofMillis(100));
    assertThat(frames).hasSize(1);
  }

  @Test
  void aClientWaitsForASplitButNotForEver() {
    tell(new Stopped(Stopped.Why.SPLITTING));
    scheduler.runFor(ofSeconds(4));
    assertThat(received(ServerMessage::hasGoodbye)).isEmpty();

    scheduler.runFor(ofSeconds(2));
    assertThat(received(ServerMessage::hasGoodbye)).hasSize(1);
  }

  @Test
  void whereNothingServesTheClientIsSentAwayAtOnce() {
    tell(new Stopped(Stopped.Why.BEHIND));

    assertThat(received(ServerMessage::hasGoodbye)).hasSize(1);
  }

  private void viewOnABusyThread() {
    process.saturate();
    scheduler.runFor(ofSeconds(2));
    showSnapshot(last(ToShard.Open.class), 7);
    frames.clear();
  }

  private ClientInput connect() {
    tell(new ToGateway.Serving(1, KeyRange.ALL));
    return gateway.connect(this);
  }

  private void split() {
    tell(new Stopped(Stopped.Why.SPLITTING));
    tell(new ToGateway.Serving(2, KeyRange.ALL));
  }

  private void showSnapshot(ToShard.Open to, long version) {
    ServerMessage snapshot =
        ServerMessage.newBuilder().setSnapshot(Snapshot.newBuilder().setVersion(version)).build();
    ByteString frame = ClientFrames.of(snapshot);
    tell(
        new Shown(
            to.session(), PAD, to.viewer(), Shown.Kind.DOCUMENT, frame, version, hash(version)));
    tell(new ToGateway.Live(to.session(), PAD, to.viewer()));
  }

  private void update(long version) {
    update(version, false);
  }

  private void update(long version, boolean local) {
    ServerMessage update =
        ServerMessage.newBuilder().setUpdate(Update.newBuilder().setVersion(version)).build();
    tell(new ToGateway.Update(PAD, ClientFrames.of(update), version, hash(version), local));
  }

  private void told(ToShard.Open to, ServerMessage.Builder message) {
    tell(new ToGateway.Told(to.session(), PAD, to.viewer(), message.build()));
  }

  private static ByteString hash(long version) {
    return ByteString.copyFromUtf8("hash " + version);
  }

  private void tell(ToGateway message) {
    shard.accept(message);
    scheduler.runFor(ofMillis(1));
  }

  private void write(ClientMessage.Builder message) {
    client.receive(ClientFrame.newBuilder().addMessages(message).build().toByteString());
    scheduler.runFor(ofMillis(1));
  }

  private final class Inward implements Outlet<ToShard> {
    @Override
    public void send(ToShard message) {
      asked.addAll(message instanceof ToShard.Later later ? later.messages() : List.of(message));
    }

    @Override
    public boolean isFull() {
      return full;
    }
  }

  private void submit(String conversation) {
    Delta first =
        Delta.of(
            new WriterId("ann@a.test", 1),
            1,
            0,
            ByteString.copyFrom(new byte[32]),
            ByteString.EMPTY,
            List.of(new Op.SetParticipant("ann@a.test", Role.OWNER)));
    write(
        ClientMessage.newBuilder()
            .setSubmit(Submit.newBuilder().setConversation(conversation).setDelta(first.bytes())));
  }

  private <T> T last(Class<T> kind) {
    return asked.stream().filter(kind::isInstance).map(kind::cast).toList().getLast();
  }

  private List<ServerMessage> received(Predicate<ServerMessage> kind) {
    return frames.stream().flatMap(frame -> frame.getMessagesList().stream()).filter(kind).toList();
  }

  @Override
  public void send(ByteString frame) {
    frames.add(Stored.parse(ServerFrame.parser(), frame.toByteArray()));
  }

  @Override
  public void close() {}

  @Override
  public long queuedBytes() {
    return unreadBytes;
  }
}
