package org.lattice.domain.session;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.AccountRows;
import org.lattice.domain.account.Tokens;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.inbox.News;
import org.lattice.domain.inbox.ReadMarks;
import org.lattice.domain.ledger.AccountFeed;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToGateway.Stopped;
import org.lattice.domain.passage.ToShard;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.TokenRow;
import org.lattice.domain.setup.Feature;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.split.SharedAccounts;
import org.lattice.platform.Chain;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.ClientProto.Goodbye;

/** The clients of this copy of the shard: who may come, and who must leave. */
public final class Sessions implements Feature, Ledger.Listener {
  private final Settings settings;
  private final SessionParts parts;
  private final Doors doors;
  private final SharedAccounts shared;
  private final Loads snapshots;
  private final Views views;
  private final News news;
  private final IdleResumes idleResumes;
  private final ParticipantPages participantPages;
  private final Set<Session> all = new LinkedHashSet<>();

  /** Those that had a run when their waits were last read, or have submitted since. */
  private final Chain<Session> writing = new Chain<>();

  private final Map<String, AccountUse> accounts = new HashMap<>();
  private boolean ended;

  public Sessions(
      Settings settings,
      SessionParts parts,
      Doors doors,
      SharedAccounts shared,
      Views views,
      News news) {
    this.settings = settings;
    this.parts = parts;
    this.doors = doors;
    this.shared = shared;
    this.snapshots = new Loads(parts.loop(), settings.commons(), "snapshots");
    this.views = views;
    this.news = news;
    this.idleResumes = new IdleResumes(parts);
    this.participantPages = new ParticipantPages(parts);
  }

  ParticipantPages participantPages() {
    return participantPages;
  }

  void markRead(String address, ConversationCopy copy, long version) {
    Command mark = ReadMarks.raise(parts.ledger(), address, copy, version);
    if (mark != null) {
      parts.leadership().send(mark);
    }
  }

  @Override
  public void open() {
    noteAccounts();
  }

  /** A copy that may be behind its shard keeps no sessions. */
  @Override
  public void setServing(boolean serving) {
    if (ended) {
      return;
    }
    if (serving) {
      noteAccounts(); // A muster numbers them anew, even if it changes none.
      doors.open(this, parts.ledger().keys());
    } else {
      doors.shut(Stopped.Why.BEHIND);
    }
  }

  /** The shard's last entry before a split has been applied. */
  public void endForSplit() {
    news.tellAllNow();
    end(Stopped.Why.SPLITTING);
  }

  String nameSuffix() {
    return Epochs.nameSuffix(parts.ledger());
  }

  @Override
  public void close() {
    end(Stopped.Why.REPAIRING);
  }

  /** This store serves nobody again. */
  private void end(Stopped.Why why) {
    if (!ended) {
      ended = true;
      doors.shut(why);
    }
  }

  /** Gives the host of each writer that has unsaved edits here, and how long one has waited. */
  public void eachWait(ObjLongConsumer<String> waits) {
    for (Session next = writing.first(); next != null; ) {
      Session session = next;
      next = session.next();
      session.runs.forEach(run -> run.reportWait(waits));
      if (session.runs.isEmpty()) {
        writing.remove(session);
      }
    }
  }

  void submits(Session session) {
    if (!writing.contains(session)) {
      writing.moveToEnd(session);
    }
  }

  public int count() {
    return all.size();
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    idleResumes.changed(copy.id());
  }

  /** Ends the sessions whose token is no longer valid. */
  @Override
  public void applied(Command command) {
    for (String name : AccountRows.threatenedBy(command)) {
      AccountUse account = accounts.get(name + "@" + settings.domain());
      for (Session session : account == null ? Set.<Session>of() : account.sessions) {
        if (valid(session.tokenKey()) == null) {
          session.goodbye(Goodbye.Cause.UNAUTHORIZED, "the token was revoked");
        }
      }
    }
    if (AccountFeed.isChangedBy(command.getRows().getRowsList())) {
      noteAccounts();
    }
  }

  void receive(Door door, ToShard message) {
    switch (message) {
      case ToShard.Join join -> join(door, join);
      case ToShard.Check check ->
          door.send(new ToGateway.Checked(check.session(), valid(check.tokenKey()) != null));
      case ToShard.OfSession one -> {
        Session session = door.sessions.get(one.session());
        if (session != null) {
          session.receive(one);
        }
      }
      case ToShard.Watch watch -> {
        news.unwatch(door, watch.removed());
        news.watch(door, watch.serial(), watch.since(), watch.added());
      }
      case ToShard.Reset _ -> {
        dismiss(door);
        news.subscribe(door);
      }
    }
  }

  /** Ends all that a gateway has here. */
  void dismiss(Door door) {
    Session.closeAll(door.sessions.values(), loop());
    door.sessions.clear();
    news.unsubscribe(door);
  }

  boolean leads() {
    return parts.leadership().leader() != null;
  }

  Loads snapshots() {
    return snapshots;
  }

  Loop loop() {
    return parts.loop();
  }

  Views views() {
    return views;
  }

  IdleResumes idleResumes() {
    return idleResumes;
  }

  void inSteps(BooleanSupplier step) {
    parts.inSteps(step);
  }

  void promptly(BooleanSupplier step) {
    parts.promptly(step);
  }

  void remove(Session session) {
    all.remove(session);
    writing.remove(session);
    session.door.sessions.remove(session.number);
    if (session.account().sessions.remove(session) && session.account().sessions.isEmpty()) {
      accounts.remove(session.address());
    }
  }

  private void noteAccounts() {
    Ledger ledger = parts.ledger();
    long last = AccountFeed.through(ledger.store());
    doors.setAccounts(
        last, ledger.shard() == ShardMap.ROOT ? Math.max(last, ledger.appliedIndex()) : last);
  }

  /**
   * The token may have been issued or ended a moment ago, through another node. A whole crowd can
   * pass one barrier, so each is admitted in a step of its own.
   */
  private void join(Door door, ToShard.Join join) {
    Session session = new Session(this, door, join);
    all.add(session);
    door.sessions.put(session.number, session);
    SessionParts own = parts.attempting(session::fail);
    Runnable check =
        () -> {
          if (!admit(session)) {
            admitOnceCaughtUp(session, own.loop());
          }
        };
    idleResumes.arrived();
    own.barrier(() -> session.awaitTurn(own.loop().guard(check)));
  }

  /** A sign-in waits for no shard but the root, so this one may not have heard of it yet. */
  private void admitOnceCaughtUp(Session session, Loop loop) {
    var _ =
        shared
            .catchUp()
            .whenComplete((_, failure) -> loop.execute(() -> lookAgain(session, failure == null)));
  }

  private void lookAgain(Session session, boolean caughtUp) {
    if (!caughtUp) {
      session.goodbye(Goodbye.Cause.UNAVAILABLE, "the token cannot be checked now");
    } else if (!admit(session)) {
      session.goodbye(Goodbye.Cause.UNAUTHORIZED, "the token is not valid");
    }
  }

  /** Returns false if it still needs an answer, because its token is unknown. */
  private boolean admit(Session session) {
    TokenRow token = session.isClosed() ? null : valid(session.tokenKey());
    if (token == null) {
      return session.isClosed();
    }
    String address = Tokens.name(session.tokenKey()) + "@" + settings.domain();
    AccountUse account = accounts.computeIfAbsent(address, _ -> new AccountUse());

    account.sessions.add(session);
    session.admit(address, account, token);
    return true;
  }

  private @Nullable TokenRow valid(ByteString tokenKey) {
    return new AccountRows(parts.ledger().store()).validAt(tokenKey, loop().wallMillis());
  }
}
