package org.lattice.domain.erasure;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Levels;
import org.lattice.document.Names;
import org.lattice.document.Role;
import org.lattice.domain.files.Awaited;
import org.lattice.domain.host.EndedRoles;
import org.lattice.domain.lead.Leader;
import org.lattice.domain.lead.RowGate;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.LegalHolds;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Rounds;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.ledger.WrongClocks;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.RecordsProto.BlankingRow;
import org.lattice.domain.proto.RecordsProto.ErasureRow;
import org.lattice.domain.proto.RecordsProto.ErasureStep;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.protocol.proto.ErasureProto.Erasure;
import org.lattice.protocol.proto.ErasureProto.ErasureState;

/** What a leader's work on erasures runs on. */
record ErasureTerm(
    ScopedLoop loop, Ledger ledger, Leader leader, Supplier<Awaited> awaited, Backlog backlog) {
  /** A member that is under a hold may be away. It has this long to copy what it lacks. */
  private static final long WAIT_MILLIS = TimeUnit.DAYS.toMillis(7);

  Rounds rounds() {
    return leader.rounds();
  }

  RowGate gate() {
    return leader.rowGate();
  }

  Timekeeper time() {
    return leader.time();
  }

  private static final int MOST_OWNERS = 2000;

  Erasures erasures() {
    return ledger.erasures();
  }

  /** A time that has surely come, so that no wrong clock ends a wait. */
  long provenMillis() {
    return ledger.keyClock().provenMillis();
  }

  ErasureState state(String conversation, ErasureRow row) {
    return erasures().state(conversation, row, provenMillis());
  }

  ErasureState state(String conversation, BlankingRow row) {
    return erasures().state(conversation, row, provenMillis());
  }

  /** After a restore, a hosted conversation's owners and the holds may not be the latest. */
  boolean isUnsure(ConversationCopy copy) {
    return ledger.isRecovering(copy)
        || Restores.areWithdrawing(ledger)
        || EndedRoles.areDue(ledger);
  }

  /** Whether a host waits for this member before it drops what is erased. */
  boolean awaits(String conversation, String member, ErasureState heard, long sinceMillis) {
    boolean awaits =
        heard == ErasureState.PENDING
            && waits(sinceMillis)
            && ledger.federatesWith(member)
            && !erasures().isOutdated(member);
    if (awaits) {
      backlog.waits(conversation, member + " has yet to answer, and has seven days for that");
    }
    return awaits;
  }

  /** Whether a wait that began then has yet to run out. */
  boolean waits(long sinceMillis) {
    return provenMillis() < latestAt(sinceMillis) + WAIT_MILLIS;
  }

  /** From when a period runs that began at a time which a leader gave out. */
  long latestAt(long shownMillis) {
    return WrongClocks.latestAt(ledger.store(), shownMillis, provenMillis());
  }

  /** Whether a peer may have the only copy of an erased file, which a hold may cover. */
  boolean awaitsFiles(String peer, String conversation, long version, long sinceMillis) {
    return (sinceMillis == 0 || waits(sinceMillis))
        && awaited.get().from(peer, conversation, version);
  }

  /** Whether a saved successor may have yet to copy files that a drop would take. */
  boolean awaitsHeirs(String conversation, long mark, long sinceMillis) {
    boolean awaits =
        (sinceMillis == 0 || waits(sinceMillis))
            && awaited.get().heirs().mayBeCopying(conversation, mark);
    if (awaits) {
      backlog.waits(conversation, "a successor may be copying its files, and has seven days");
    }
    return awaits;
  }

  /** The next few files of a conversation that this domain has yet to fetch. */
  List<byte[]> dueFiles(String conversation, int most) {
    List<byte[]> keys = new ArrayList<>();
    byte[] prefix = Keys.FILE_DUE.of(conversation);
    ledger
        .store()
        .scanSizes(prefix, Keys.end(prefix), (key, _) -> keys.add(key) && keys.size() < most);
    return keys;
  }

  /** Whether a peer has named a conversation of this shard and that host. */
  boolean holds(String conversation, String host) {
    return Names.isConversation(conversation)
        && Names.isHostedBy(conversation, host)
        && ledger.holds(conversation);
  }

  /** Null unless the peer can be told something now. Every word is repeated, so none is queued. */
  @Nullable PeerChannel open(String peer) {
    if (!ledger.federatesWith(peer)) {
      return null;
    }
    PeerChannel link = leader.channels().to(peer);
    link.wantConnection();
    return link.isConnected() && link.level() > Levels.FIRST && link.hasLiveRoom(0) ? link : null;
  }

  void close(String conversation, ErasureStep.Close.Builder close, @Nullable Runnable applied) {
    close.setSteadyMs(time().wrongClocks().date());
    log(conversation, ErasureStep.newBuilder().setClose(close), applied);
  }

  /** Only in the turn in which nothing was found to hold it. */
  void drop(String conversation) {
    long closedMillis = requireNonNull(erasures().of(conversation)).getClosedMs();
    // A restore's findings may yet bring back a hold.
    if (!Restores.areWithdrawing(ledger)
        && !awaitsHeirs(conversation, Long.MAX_VALUE, closedMillis)) {
      log(conversation, ErasureStep.newBuilder().setDrop(LegalHolds.placed(ledger.store())), null);
    }
  }

  void heard(String conversation, String domain, ErasureState state) {
    var heard = ErasureStep.Heard.newBuilder().setDomain(domain).setState(state);
    log(conversation, ErasureStep.newBuilder().setHeard(heard), null);
  }

  /** This domain's decision on a conversation that it hosts. */
  ErasureStep.Close.Builder decide(ConversationCopy copy, String by) {
    long createdMillis = Erasures.createdMillis(ledger, copy);
    return ErasureStep.Close.newBuilder()
        .setErasure(
            Erasure.newBuilder()
                .setVersion(copy.version())
                .setBy(by)
                .setTimeMs(loop.wallMillis())
                .setCreatedMs(createdMillis)
                .setSeal(erasures().seal(copy.id(), createdMillis)));
  }

  /** Those who may read the report later: whoever erases, and then first those who can ask. */
  List<String> owners(Conversation document, String by) {
    Comparator<String> order =
        comparing((String owner) -> !owner.equals(by))
            .thenComparing(owner -> !Names.isAt(owner, ledger.domain()))
            .thenComparing(owner -> !ledger.federatesWith(Names.domainOf(owner)));
    return Maps.filterValues(document.participants(), Role.OWNER::equals).keySet().stream()
        .sorted(order)
        .limit(MOST_OWNERS)
        .toList();
  }

  private void log(String conversation, ErasureStep.Builder step, @Nullable Runnable applied) {
    rounds().add(Erasures.command(conversation, step), applied);
  }
}
