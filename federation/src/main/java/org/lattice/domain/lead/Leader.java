package org.lattice.domain.lead;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Prerequisite;
import org.lattice.document.WriterId;
import org.lattice.domain.follow.HostSubscription;
import org.lattice.domain.follow.RootConflicts;
import org.lattice.domain.follow.Submitter;
import org.lattice.domain.host.Publisher;
import org.lattice.domain.inner.Arrivals;
import org.lattice.domain.inner.NameRoute;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.Rounds;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.ledger.Signing;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.link.PeerChannels;
import org.lattice.domain.presence.Exchange;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Health;
import org.lattice.domain.proto.LedgerProto.Inquiry;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.proto.LedgerProto.Watched;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Environment;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.tracing.Tracing;
import org.lattice.platform.Worker;
import org.lattice.platform.meter.Probe;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Refusal;

/**
 * The node that leads, for one term: the only one that proposes to the log or talks to other
 * domains. All its state is a cache of the ledger or a hint, and is thrown away when the term ends.
 * This class only routes; the decisions are in the host and follow packages.
 */
public final class Leader implements Ledger.Listener {
  /** A successor must meet each peer again, and catch up with it. */
  private static final int MANY_PEERS = 32;

  private final ScopedLoop scope;
  private final Ledger ledger;

  private final LeaderTerm term;
  private final RootConflicts rootConflicts;

  /** For a split: the root's begins the feed of accounts, and another's is its child's base. */
  private final long epoch;

  private final Outside outside;
  private final Arrivals arrivals;
  private final AccountCheck accountCheck;
  private final RowGate rowGate;
  private final Lease lease;
  private final Timekeeper time;

  /**
   * @param nodes takes a note for every node, this one included
   * @param gatherMillis for how long this domain asks that changes be gathered
   */
  public Leader(
      Settings settings,
      Environment environment,
      Ledger ledger,
      Consumer<Note.Builder> nodes,
      IntSupplier gatherMillis) {
    this.scope = new ScopedLoop(environment.loop());
    this.ledger = ledger;

    int format = ledger.isBlank() ? settings.firstFormat() : ledger.format();
    var room =
        settings.commons().join("rounds", settings.budget().buffer(Rounds.NODE_BYTES), scope);
    Rounds rounds = new Rounds(scope, environment.log(), settings.roundNanos(), format, room);
    if (!ledger.isBlank() && format < Stored.EARLIEST_WRITTEN_FORMAT) {
      rounds.raiseFormat(Stored.EARLIEST_WRITTEN_FORMAT);
      rounds.add(Stored.write(List.of()));
    }
    ledger
        .cache()
        .restores()
        .noteOverride(environment.log().status().era(), ledger.appliedIndex(), rounds);
    ledger.hallmarks().ensureSecret(scope.random(), rounds);
    SignerGate signerGate = new SignerGate(scope, ledger, environment.keyring(), rounds);
    Signing signing = new Signing(scope, ledger.signers());
    this.time = new Timekeeper(scope, ledger, rounds);
    BackgroundWork background = new BackgroundWork(scope);
    this.term = new LeaderTerm(scope, ledger, rounds);
    this.rootConflicts = new RootConflicts(term, signerGate, background);
    this.accountCheck = new AccountCheck(ledger.store(), rounds);
    this.rowGate = new RowGate(rounds);
    this.lease = new Lease(scope, environment.log());
    // An operator's override may lose history as a restore does, and followers must hear of it.
    long setup = epoch(rounds);
    long told = setup + environment.log().eraId();
    this.epoch = ledger.shard() == ShardMap.ROOT ? setup + environment.log().status().era() : told;
    var publishing = new Publisher.Term(told, lease::confirm, gatherMillis);
    this.arrivals = new Arrivals(scope);
    var parts =
        new LeaderParts(
            term,
            signerGate,
            signing,
            time,
            background,
            scope.guard(environment.aside()),
            publishing,
            arrivals,
            nodes);
    List<Worker> spareCores = environment.spareCores().stream().map(scope::guard).toList();
    this.outside =
        ledger.keys().hasFollowed()
            ? new Peers(parts, environment, spareCores)
            : new ThroughHome(parts, environment.neighbours());
  }

  public Rounds rounds() {
    return term.rounds();
  }

  public RowGate rowGate() {
    return rowGate;
  }

  public Timekeeper time() {
    return time;
  }

  /** {@code before} is the last that an earlier leader told this node. */
  public void start(long termNumber, Health before) {
    listeners().forEach(ledger::listen);
    outside.start(termNumber, before);
    lease.keepRenewing();
    rootConflicts.start();
    for (ConversationCopy copy : ledger.copiesWithOutbox()) {
      home().host(copy.host()).submitter().found(copy);
    }
    for (String id : Stored.names(ledger.store(), Keys.LACKING.of())) {
      ConversationCopy copy = ledger.conversation(id);
      subscription(copy).resumeNoted(copy);
    }
    Stored.names(ledger.store(), Keys.STOPPED.of())
        .forEach(id -> stopChanged(ledger.conversation(id)));
  }

  public void close() {
    scope.close();
    outside.close();
    listeners().forEach(ledger::forget);
  }

  public Exchange exchange() {
    return outside.hosting().exchange();
  }

  /** For people's names. Null unless this shard may call that domain. */
  public @Nullable PeerChannel channelTo(String peer) {
    if (!NameRoute.leadsToRoot(ledger) && (mayCall(peer) || !(outside instanceof Peers))) {
      return channels().to(peer);
    }
    return mayCall(peer) ? home().fellows().to(peer) : null;
  }

  public void passNamesTo(BiConsumer<PeerChannel, Packet> receiver) {
    outside.hosting().names = receiver;
    if (outside instanceof Peers peers) {
      peers.fellows().names = receiver;
    }
  }

  public PeerChannels channels() {
    return outside.hosting().links;
  }

  public void passFilesTo(BiConsumer<PeerChannel, Packet> receiver) {
    outside.hosting().files = receiver;
  }

  public void passErasuresTo(
      BiConsumer<PeerChannel, Packet> asHost, BiConsumer<PeerChannel, Packet> asMember) {
    outside.hosting().memberWords = asHost;
    outside.hosting().hostWords = asMember;
  }

  public boolean isCostlyToReplace() {
    return outside.peerCount() >= MANY_PEERS;
  }

  /** How long the oldest live work has waited for the loop or the log. */
  long queueNanos() {
    long inbound = Math.max(outside.inboundWaitNanos(), arrivals.waitNanos());
    return Math.max(inbound, term.rounds().waitNanos());
  }

  /** The ledger has applied this leader's oldest round. */
  public void roundApplied() {
    term.rounds().applied();
  }

  /** A command from one of this domain's nodes. */
  public void command(Command command) {
    if (command.hasPause()) {
      if (command.getPause()) {
        term.rounds().addAndPause(command.toBuilder().clearPause().build());
      } else {
        term.rounds().endPause();
      }
      return;
    }
    if (!takes(command)) {
      return;
    }
    if (command.getRaisedFormat() > 0) {
      term.rounds().raiseFormat(command.getRaisedFormat());
    }
    switch (command.getKindCase()) {
      case ORDER -> order(command);
      case HOLD -> hold(command.toBuilder().clearToken().build());
      case APPEND -> term.rounds().add(withRecency(command));
      case CHECKED -> term.rounds().addUnhurried(command, null);
      case SPLIT ->
          term.rounds()
              .add(
                  command.toBuilder()
                      .setSplit(command.getSplit().toBuilder().setEpoch(epoch))
                      .build());
      case ERASURE -> erasure(command);
      case ROWS -> rowGate.pass(command.getConversation(), () -> write(command));
      default -> term.rounds().add(command);
    }
  }

  private void erasure(Command command) {
    if (command.getErasure().hasRemains()) {
      rowGate.alone(command.getConversation(), () -> term.rounds().add(command));
    } else {
      term.rounds().add(command);
    }
  }

  /** Its token may have ended while it waited. */
  private void write(Command command) {
    if (takes(command)) {
      accountCheck.write(command);
    }
  }

  /** For history that a restore has found in some node's old data. */
  private Command withRecency(Command append) {
    Command.Builder dated = append.toBuilder();
    String host = Names.hostOf(append.getConversation());
    dated.getAppendBuilder().setRecency(time.estimate(host, append.getAppend().getTimeMs()));
    var _ = time.reserve();
    return dated.build();
  }

  /** Logs a command's rows in an entry of their own, if the rows that it expects are still so. */
  public void writeAlone(Command command) {
    accountCheck.write(command, term.rounds()::proposeAlone);
  }

  private boolean takes(Command command) {
    return !term.rounds().overloaded()
        && (command.getConversation().isEmpty() || ledger.holds(command.getConversation()))
        && (command.getToken().isEmpty() || accountCheck.admits(command.getToken()));
  }

  private void order(Command command) {
    String id = command.getConversation();
    Delta delta = Stored.delta(command.getOrder().getDelta());
    Tracing.mark(scope, Probe.AT_LEADER, delta);
    if (!ledger.readAhead().isOn()) {
      submit(id, delta);
      return;
    }
    // The term, or the token, may end while the disk is read.
    Runnable later =
        scope.guard(
            () -> {
              if (takes(command)) {
                submit(id, delta);
              }
            });
    ledger
        .readAhead()
        .withEverywhere(() -> Stream.of(Need.documentFor(id, delta.writer().author())), later);
  }

  private void submit(String id, Delta delta) {
    outside.hosting().reception().submit(ledger.conversation(id), delta);
  }

  private void hold(Command command) {
    Delta delta = Stored.delta(command.getHold().getDelta());
    Submitter submitter = home().host(Names.hostOf(command.getConversation())).submitter();
    if (submitter.holdInTurn(command, delta)) {
      return;
    }
    if (!lease.holds() || command.getHold().getCommitFirst()) {
      // A later leader may have ended the token, so the delta leaves only once it is committed.
      term.rounds().add(command);
      return;
    }
    ConversationCopy copy = ledger.conversation(command.getConversation());
    Tracing.mark(scope, Probe.AT_LEADER, delta);
    term.rounds()
        .addUnhurried(
            command, delta.number() == 1 ? () -> submitter.decided(copy, delta.writer()) : null);
    if (ledger.refusals().covering(copy, delta) == null) {
      submitter.hurry(copy, delta);
    }
  }

  /**
   * Sends a keystroke to its host, ahead of the command that will hold it. It has passed no copy's
   * checks, so all else is left to that command. See journal/a-keystrokes-hops.md.
   */
  public void hurry(String conversation, Delta delta, ByteString token) {
    if (delta.number() == 1
        || !delta.ops().stream().allMatch(op -> op instanceof Op.Edit)
        || !lease.holds()
        || term.rounds().overloaded()
        || !ledger.holds(conversation)
        || !accountCheck.letsWrite(token, conversation)) {
      return;
    }
    ConversationCopy copy = ledger.conversation(conversation);
    if (ledger.access().wasInvited(copy, delta.writer().author())
        && ledger.refusals().of(copy, delta.writer()) == null) {
      Tracing.mark(scope, Probe.AT_LEADER, delta);
      home().host(copy.host()).submitter().hurry(copy, delta);
    }
  }

  /** Someone on one of this domain's nodes waits for a followed conversation. */
  void wanted(String conversation) {
    ifFollowed(conversation, copy -> subscription(copy).want(copy));
  }

  /** Someone on one of this domain's nodes waits to hear how far a conversation's host has it. */
  void inquire(Inquiry inquiry, Consumer<Inquiry> answer) {
    String id = inquiry.getConversation();
    ledger
        .readAhead()
        .with(
            Need.row(id),
            scope.guard(
                () -> ifFollowed(id, copy -> subscription(copy).inquire(copy, inquiry, answer))));
  }

  /** A sibling may have asked before it applied a split. */
  boolean holds(String conversation) {
    return ledger.holds(conversation);
  }

  private void ifFollowed(String conversation, Consumer<ConversationCopy> task) {
    if (holds(conversation) && mayCall(Names.hostOf(conversation))) {
      task.accept(ledger.conversation(conversation));
    }
  }

  /** Someone on one of this domain's nodes has opened or read a followed conversation. */
  void opened(String conversation) {
    ifFollowed(conversation, copy -> subscription(copy).watch(copy));
  }

  void watched(Watched watched) {
    if (ledger.keys().peers().includes(watched.getHost()) && mayCall(watched.getHost())) {
      home().host(watched.getHost()).subscription().watchAll(watched.getHashesList());
    }
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    if (!copy.hosted()) {
      subscription(copy).appended(copy);
    }
  }

  @Override
  public void answered(ConversationCopy copy, List<Delta> deltas) {
    home().host(copy.host()).submitter().answered(copy, deltas);
  }

  @Override
  public void refused(ConversationCopy copy, Refusal refusal) {
    if (!copy.hosted() && (refusal.hasProof() || refusal.getCode().equals(Prerequisite.REFUSED))) {
      home().host(copy.host()).submitter().dropped(copy, Refusals.writer(refusal));
    }
  }

  @Override
  public void misfit(ConversationCopy copy) {
    if (!copy.hosted()) {
      subscription(copy).misfit(copy);
    }
  }

  @Override
  public void held(ConversationCopy copy, WriterId writer) {
    home().host(copy.host()).submitter().held(copy, writer);
  }

  @Override
  public void stopChanged(ConversationCopy copy) {
    if (!copy.hosted()) {
      subscription(copy).stopChanged(copy);
    }
  }

  /** What users should be told. */
  public Health health() {
    return outside.health();
  }

  /** The version that the host is known to have, if the copy counts as behind, and otherwise 0. */
  long target(String conversation) {
    return home().target(conversation);
  }

  /** Whether {@link #target} rests on something that the host has said. */
  boolean isConfirmed(String conversation) {
    return home().isConfirmed(conversation);
  }

  /** What operators should be told. */
  public List<PeerStatus> peers() {
    return outside.statuses();
  }

  private HostSubscription subscription(ConversationCopy copy) {
    return home().host(copy.host()).subscription();
  }

  /** For followed conversations, which only the home holds. */
  private Peers home() {
    return (Peers) outside;
  }

  private boolean mayCall(String host) {
    return outside instanceof Peers && (ledger.trusts(host) || ledger.isPeer(host));
  }

  /** A domain's first leader, and the first after a restore, names the epoch. */
  private long epoch(Rounds rounds) {
    long setup = Epochs.setup(ledger.store());
    if (setup == 0) {
      setup = Epochs.draw(scope);
      Epochs.naming(setup, scope, ledger).forEach(row -> rounds.add(Stored.write(row)));
    }
    return setup;
  }

  private List<Ledger.Listener> listeners() {
    List<Ledger.Listener> listeners = new ArrayList<>(outside.listeners());
    listeners.add(this);
    return listeners;
  }
}
