package org.lattice.domain.current;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.lattice.document.Names;
import org.lattice.domain.call.PendingCalls;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.current.Waits.Wait;
import org.lattice.domain.lead.CopyQuestions;
import org.lattice.domain.lead.Leader;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Invitations;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Health;
import org.lattice.domain.proto.LedgerProto.Inquiry;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.ClientProto.Status;
import org.lattice.protocol.proto.FederationProto.Refusal;

/**
 * A node's one answer to "is this copy current?". It goes by what the leader says of each host
 * ({@link HostStates}), what the leader knows of each copy ({@link Targets}), and the host's own
 * word ({@link HostQuestion}). Whoever waits is woken by news from one of them, or by the log.
 */
public final class Copies implements Ledger.Listener, Leadership.Listener {
  /**
   * How long good news of a host stands: until a silent link is called lost, and past a failover.
   */
  public static final long GRACE_NANOS = 3 * SECOND;

  /** How many of an account's copies a listing asks about. */
  public static final int MOST_BUSY = 100;

  private static final String RECOVERING = "the server is recovering from a backup";
  private static final long CONFIRMATION_NANOS = 12 * SECOND;
  private static final long HOST_HEAD_NANOS = 5 * SECOND;

  /** Longer than a round trip on the slowest link. */
  private static final long LASTING_QUESTION_NANOS = 1800 * SECOND;

  private final Loop loop;
  private final Ledger ledger;
  private final Leadership leadership;
  private final PendingCalls calls;
  private final IntSupplier era;
  private final HostStates hosts;
  private final Targets targets;
  private final Waits waits = new Waits();
  private final Glances glances;
  private final BusyCopies busy;
  private final Map<String, HostQuestion> lasting = new HashMap<>();
  private final Map<List<String>, CompletableFuture<Void>> inboxWaits = new HashMap<>();

  public Copies(
      Loop loop, Ledger ledger, Leadership leadership, PendingCalls calls, IntSupplier era) {
    this.loop = loop;
    this.ledger = ledger;
    this.leadership = leadership;
    this.calls = calls;
    this.era = era;
    this.hosts = new HostStates(loop, ledger, leadership);
    this.targets = new Targets(leadership, hosts);
    this.glances = new Glances(loop, ledger, this, waits);
    this.busy = new BusyCopies(loop);
  }

  /** Starts from a store that is complete up to a log index. */
  public void open(long index) {
    if (index > 0) {
      busy.missedEarlierChanges();
    }
  }

  public Targets targets() {
    return targets;
  }

  /** How the copy stands at this moment, for all that this node has learnt. */
  public Status status(ConversationCopy copy) {
    return status(copy, copy.version());
  }

  /** As {@link #status(ConversationCopy)}, for a reader who has been brought only so far. */
  public Status status(ConversationCopy copy, long shown) {
    Status.Builder status =
        hostStatus(copy)
            .addAllVouched(ledger.vouchings().domains(copy))
            .setHostsWordThrough(copy.hostsWordThrough());
    Stop stop = copy.stop();
    if (stop != null) {
      return status.setState(Status.State.STOPPED).setReason(stop.getReason()).build();
    }
    if (!copy.hosted()
        && (status.getState() == Status.State.LIVE
            || (isBehind(copy) && hosts.mayBeSending(copy.host())))) {
      long target = Math.max(copy.version(), targets.of(copy.id()));
      if (target > shown || copy.isBorrowed() || isUnconfirmed(copy)) {
        status.setState(Status.State.CATCHING_UP).setVersion(shown).setTarget(target);
      }
    }
    return status.build();
  }

  /** What anyone may know, whether or not the conversation exists. */
  public Status.Builder hostStatus(ConversationCopy copy) {
    Status.Builder status = Status.newBuilder().setConversation(copy.id());
    if (copy.hosted() && mayHaveLost(copy)) {
      status.setState(Status.State.STOPPED).setReason(RECOVERING);
    } else if (!copy.hosted() && hosts.isUnreachable(copy.host())) {
      status.setState(Status.State.HOST_UNREACHABLE);
    }
    return status;
  }

  /** Whether a call that began then can go by the copy's status without asking anyone. */
  public boolean isKeptCurrent(ConversationCopy copy, long sinceNanos) {
    return copy.hosted() || (hosts.isSteadySince(copy.host(), sinceNanos) && glances.isAsked(copy));
  }

  /** Whether the copy may lack what this domain had before a restore or an override. */
  public boolean mayHaveLost(ConversationCopy copy) {
    return ledger.cache().restores().any()
        && (copy.hosted()
            ? ledger.isRecovering(copy)
            : copy.stop() != null || !hosts.wasSteadyIn(copy.host(), era.getAsInt()));
  }

  /** As {@link #mayHaveLost}, but a catch-up before this node started counts too. */
  public boolean awaitsFirstCatchUp(String host) {
    return !host.equals(ledger.domain())
        && !hosts.wasSteadyIn(host, era.getAsInt())
        && lacksCatchUp(host);
  }

  private boolean lacksCatchUp(String host) {
    long index = ledger.appliedIndex();
    return (Restores.lieBetween(0, index) || era.getAsInt() > 0)
        && !ledger.cache().restores().hasCaughtUp(host, index, era.getAsInt());
  }

  /** Whether the copy holds all that the host had at an earlier call. For one who asks often. */
  public boolean isCurrent(ConversationCopy copy, String address) {
    String id = copy.id();
    if (!lasting.containsKey(id)) {
      HostQuestion asked = ask(copy, address, () -> lasting.containsKey(id), () -> {});
      lasting.put(id, asked);
      loop.schedule(LASTING_QUESTION_NANOS, () -> lasting.remove(id, asked));
    }
    HostQuestion question = lasting.get(id);
    return question.endsBy(copy.version()) && lasting.remove(id, question);
  }

  /** Keeps asking the host, and has the copy fetched first, for as long as it is {@code wanted}. */
  public HostQuestion ask(
      ConversationCopy copy, String address, BooleanSupplier wanted, Runnable answered) {
    // A departure from a backup may have been answered long ago.
    boolean shutOut =
        Access.isLeaving(copy, address) && !Access.isDeclining(copy, address) && !mayHaveLost(copy);
    HostQuestion question = new HostQuestion(ledger, targets, copy.id(), address, shutOut);
    if (!copy.hosted()) {
      Inquiry inquiry =
          Inquiry.newBuilder()
              .setTicket(loop.random().nextLong())
              .setConversation(copy.id())
              .setAddress(address)
              .build();
      Consumer<Inquiry> answers =
          answer -> {
            question.take(answer);
            answered.run();
          };
      leadership
          .calls()
          .ask(leadership::leaderNode, CopyQuestions.HOST_HEAD, inquiry, wanted, answers);
    }
    return question;
  }

  /** For a task that runs on its {@code own} loop when there is news of the copies. */
  public Wait newWait(Loop own, List<String> conversations, Runnable task) {
    return waits.new Wait(own, conversations, task);
  }

  /** Runs {@code done} once the hosts have sent what they held back, or that has taken too long. */
  public void catchUp(Loop own, List<String> conversations, String address, Runnable done) {
    List<String> followed = followed(conversations, address);
    followed.forEach(id -> glances.read(ledger.conversation(id), address));
    waits.until(own, followed, glances::patienceNanos, Runnable::run, done);
  }

  /** False for a while after a start or a split. */
  public boolean knowsBusyCopies() {
    return busy.isComplete();
  }

  /**
   * As {@link #catchUp}, for whichever of an account's copies a host may be holding back.
   *
   * @param latest its last changed conversations, unless this {@link #knowsBusyCopies}
   */
  public CompletableFuture<Void> catchUpInbox(String address, List<String> latest) {
    Stream<String> suspects =
        Stream.concat(
                busy.of(
                    Stream.concat(Stream.of(address), ledger.groups().inInboxOf(address).stream())),
                latest.stream())
            .distinct();
    List<String> followed = followed(suspects.limit(MOST_BUSY).toList(), address);
    if (followed.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> shared = inboxWaits.get(followed);
    if (shared != null) {
      return shared;
    }
    CompletableFuture<Void> done = calls.start();
    shared = done.whenComplete((_, _) -> inboxWaits.remove(followed));
    inboxWaits.put(followed, shared);
    followed.forEach(id -> leadership.watches().glance(ledger.conversation(id)));
    catchUp(calls.loopOf(done), followed, address, () -> done.complete(null));
    return shared;
  }

  /**
   * Completes once each copy is as fresh as a short wait can make it, and its status is known. One
   * that lacks only its host's word is waited for, so that it does not seem to be behind.
   */
  public CompletableFuture<Void> confirm(List<String> conversations, String address) {
    CompletableFuture<Void> done = calls.start();
    ScopedLoop own = calls.loopOf(done);
    long endNanos = loop.nanos() + CONFIRMATION_NANOS;
    Consumer<Runnable> learn =
        then -> {
          Loop.Timer timeout = calls.failWithoutLeader(done);
          targets.learn(
              conversations,
              () -> !done.isDone(),
              () -> {
                timeout.cancel();
                own.guard(then).run();
              });
        };
    List<String> followed = followed(conversations, address);
    for (String id : followed) {
      leadership.watches().glance(ledger.conversation(id));
      glances.read(ledger.conversation(id), address);
    }
    ToLongFunction<String> patience = id -> Math.min(patienceNanos(id), endNanos - loop.nanos());
    waits.until(own, followed, patience, learn, () -> done.complete(null));
    return done;
  }

  /**
   * Completes with true once the account may be told that what the copy lacks is not there, or with
   * false once that has {@code arrived}. In doubt it is unavailable.
   */
  public CompletableFuture<Boolean> awaitHostHead(
      ConversationCopy copy, String address, Predicate<ConversationCopy> arrived) {
    HeadWait wait = new HeadWait(copy, address, arrived);
    wait.look();
    return wait.done;
  }

  @Override
  public void health(Health before, Health now) {
    Set<String> changed = hosts.take(now, era.getAsInt());
    changed.forEach(this::noteCatchUp);
    if (!changed.isEmpty()) {
      targets.forgetSettled();
      waits.wakeAll(id -> changed.contains(Names.hostOf(id)));
    }
  }

  private void noteCatchUp(String host) {
    if (hosts.wasSteadyIn(host, era.getAsInt()) && lacksCatchUp(host)) {
      long index = ledger.appliedIndex();
      List<Row> rows = new ArrayList<>(List.of(Restores.caughtUp(host, index, era.getAsInt())));
      Leader leader = leadership.leader();
      if (leader != null) {
        leader
            .time()
            .clockOf(host)
            .ifPresent(now -> rows.add(Restores.caughtUpAt(host, index, now)));
      }
      leadership.send(Stored.write(rows));
    }
  }

  @Override
  public void refused(ConversationCopy copy, Refusal refusal) {
    waits.wake(copy.id());
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    if (!copy.hosted()) {
      busy.changed(copy);
    }
    if (segment.after() == 0 && copy.pinned()) {
      // It was opened while it was empty, of which the host is not told.
      leadership.watches().glance(copy);
    }
    waits.wake(copy.id());
  }

  @Override
  public void applied(Command command) {

    Invitations.forEachArrived(command, (_, conversation) -> waits.wake(conversation));
  }

  @Override
  public void stopChanged(ConversationCopy copy) {
    if (!copy.hosted() && copy.stop() == null) {
      // The host may have written any amount during the stop or the loan that has just ended.
      copy.locals().stream()
          .filter(account -> ledger.access().lists(copy, account))
          .findFirst()
          .ifPresent(account -> glances.doubt(copy, account));
    }
    waits.wake(copy.id());
  }

  private long patienceNanos(String conversation) {
    ConversationCopy copy = ledger.conversation(conversation);
    boolean inDoubt = isBehind(copy) || isUnconfirmed(copy) || hosts.isUnreachable(copy.host());
    long due = inDoubt && isFollowing(copy) ? glances.answerDueNanos(copy, isBehind(copy)) : 0;
    return Math.max(due, glances.patienceNanos(conversation));
  }

  private List<String> followed(List<String> conversations, String address) {
    return conversations.stream()
        .map(ledger::conversation)
        .filter(copy -> isFollowing(copy) && ledger.access().lists(copy, address))
        .map(ConversationCopy::id)
        .toList();
  }

  /** Whether more of it can be expected to arrive. */
  private boolean isFollowing(ConversationCopy copy) {
    return !copy.hosted()
        && copy.stop() == null
        && (!hosts.isUnreachable(copy.host()) || hosts.mayBeSending(copy.host()));
  }

  private boolean isBehind(ConversationCopy copy) {
    return targets.of(copy.id()) > copy.version();
  }

  private boolean isUnconfirmed(ConversationCopy copy) {
    return targets.isUnconfirmed(copy.id()) || glances.mayLack(copy.id());
  }

  private final class HeadWait {
    private final CompletableFuture<Boolean> done = calls.start();
    private final long endNanos = loop.nanos() + HOST_HEAD_NANOS;
    private final String conversation;
    private final String address;
    private final Predicate<ConversationCopy> arrived;
    private final Wait wait;
    private final HostQuestion question;

    HeadWait(ConversationCopy copy, String address, Predicate<ConversationCopy> arrived) {
      this.conversation = copy.id();
      this.address = address;
      this.arrived = arrived;
      this.wait = newWait(calls.loopOf(done), List.of(conversation), this::look);
      this.question = ask(copy, address, () -> !done.isDone(), wait::wake);
    }

    void look() {
      ConversationCopy copy = ledger.conversation(conversation);
      Stop stop = copy.stop();
      if (copy.hosted() && ledger.isRecovering(copy)) {
        fail(RECOVERING);
      } else if (stop != null && (ledger.access().lists(copy, address) || question.takesPart())) {
        fail("this copy is stopped, and may lack later changes: " + stop.getReason());
      } else if (arrived.test(copy)) {
        done.complete(false);
      } else if (question.allowsDenial(copy.version())) {
        done.complete(true);
      } else if (loop.nanos() - endNanos >= 0) {
        fail(
            "what the call names has not arrived from %s, which may have it"
                .formatted(copy.host()));
      } else {
        wait.atMost(endNanos - loop.nanos());
      }
    }

    private void fail(String reason) {
      done.completeExceptionally(new UnavailableException(reason));
    }
  }
}
