package org.lattice.domain.host;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.Standing;
import org.lattice.document.WriterId;
import org.lattice.domain.account.Doubts;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Invitations;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.WithdrawalsProto.LastRole;
import org.lattice.platform.Alarm;

/**
 * Takes away again the roles that ended after a restored backup, where the recovery did not bring
 * that back. It comes before any new edit, so nobody who was removed reads one.
 */
public final class EndedRoles implements Ledger.Listener {
  private static final int ROWS_PER_COMMAND = 256;
  private static final String OVERTAKEN =
      "The host was restored from a backup, and this change gives access that had ended since.";

  private final LeaderTerm term;
  private final Timekeeper time;
  private final Alarm next;
  private boolean waiting;
  private boolean proposed;

  public EndedRoles(LeaderTerm term, Timekeeper time) {
    this.term = term;
    this.time = time;
    this.next = new Alarm(term.loop(), this::propose);
    this.waiting =
        Restores.areWithdrawing(term.ledger()) || nextConversation(term.ledger()) != null;
    if (waiting) {
      next.after(0);
    }
  }

  /**
   * The row that asks for a participant to have no more than that. Later ones have higher places.
   */
  public static Row row(String conversation, LastRole last, long place) {
    return Stored.put(
        Keys.LAST_ROLE.of(conversation, last.getAddress(), place), last.toByteString());
  }

  /** Whether some are left that wait for nothing but the leader. */
  public static boolean areDue(Ledger ledger) {
    return !ledger.isRecovering() && nextConversation(ledger) != null;
  }

  /** Visits each address that is yet to be lowered there, and its role. That is null for none. */
  public static void forEachWaiting(
      Ledger ledger, String conversation, BiConsumer<String, @Nullable Role> visitor) {
    for (Row row : rows(ledger, conversation)) {
      LastRole last = parse(row);
      visitor.accept(last.getAddress(), Lowerings.role(last));
    }
  }

  public boolean isDone() {
    return !waiting;
  }

  @Override
  public void applied(Command command) {
    for (Row row : command.getRows().getRowsList()) {
      waiting |= isLastRole(row);
    }
    if (waiting) {
      next.within(0);
    }
  }

  private void propose() {
    if (proposed || term.ledger().isRecovering() || Restores.areWithdrawing(term.ledger())) {
      return;
    }
    String id = nextConversation(term.ledger());
    waiting = id != null;
    if (id != null
        && term.ledger().cache().hasRoomFor(term.ledger().conversation(id), () -> next.within(0))) {
      proposed = true;
      settle(term.ledger().conversation(id));
    }
  }

  /** The rows go last. A leader that takes over halfway finds what is left to do. */
  private void settle(ConversationCopy copy) {
    Conversation document = term.ledger().documents().of(copy);
    List<Row> rows = rows(term.ledger(), copy.id());
    List<Row> done = new ArrayList<>();
    List<LastRole> found =
        rows.stream()
            .map(EndedRoles::parse)
            .filter(last -> holds(document, last.getCreation()))
            .toList();
    Map<String, LastRole> lost = new TreeMap<>();
    Set<String> recovered = new HashSet<>();
    for (LastRole last : found) {
      // A history that has the change, or has had it repeated, may well have later ones.
      if (holds(document, last.getChange())
          || term.ledger().store().get(settledKey(copy, last)) != null) {
        recovered.add(last.getAddress());
      } else {
        lost.merge(last.getAddress(), last, EndedRoles::prevailing);
        done.add(Stored.put(settledKey(copy, last), ByteString.EMPTY));
      }
    }
    recovered.removeAll(lost.keySet());
    List<Lowerings.Change> changes =
        Lowerings.of(
            term.ledger().domain(),
            document,
            lost,
            recovered,
            term.ledger().invitations()::standing);
    listDoubts(document, lost.values(), changes);
    changes.forEach(change -> order(copy, document, change));
    refuseOvertaken(copy, document, found);
    rows.forEach(row -> done.add(Stored.delete(row.getKey().toByteArray())));
    List<List<Row>> parts = Lists.partition(done, ROWS_PER_COMMAND);
    parts.subList(0, parts.size() - 1).forEach(part -> term.rounds().add(Stored.write(part)));
    term.rounds()
        .add(
            Stored.write(parts.getLast()),
            () -> {
              proposed = false;
              next.within(0);
            });
  }

  private static LastRole prevailing(LastRole earlier, LastRole next) {
    return next.getInDoubt() && Lowerings.rank(next) >= Lowerings.rank(earlier) ? earlier : next;
  }

  private void listDoubts(
      Conversation document, Collection<LastRole> lost, List<Lowerings.Change> changes) {
    Set<String> changed =
        changes.stream()
            .filter(change -> !Names.isServer(change.author()))
            .map(Lowerings.Change::subject)
            .collect(toSet());
    for (LastRole last : lost) {
      String subject = last.getAddress();
      boolean made = changed.contains(subject);
      if (Lowerings.isDue(document, last) && (last.getInDoubt() || !made)) {
        String banned = Controls.bannedBy(subject);
        String what = Lowerings.role(last) == null ? "removed" : "demoted";
        what = banned != null ? "banned" : Lowerings.isSwitch(subject) ? "set" : what;
        String reason =
            made
                ? what + " again, though that may have been undone on purpose"
                : what + " in old data, but nobody here may repeat that";
        Row doubt = Doubts.ofPart(requireNonNullElse(banned, subject), document.id(), reason);
        term.rounds().add(Stored.write(doubt));
      }
    }
  }

  private void order(ConversationCopy copy, Conversation document, Lowerings.Change change) {
    WriterId writer =
        new WriterId(change.author(), term.loop().random().nextLong(1, Limits.MAX_INTEGER));
    Delta delta = Delta.of(writer, 1, copy.version(), copy.hash(), ByteString.EMPTY, change.ops());
    Order.Builder order =
        time.stamp(
            Order.newBuilder().setDelta(delta.bytes()).setRepeated(true), document.keyTimeMillis());
    if (change.ops().stream().anyMatch(this::namesLostAccount)) {
      // As with any invitation from before the restore, nobody may take over from that address.
      term.rounds().add(Stored.write(Invitations.began(order.getTimeMs() + 1)));
    }
    term.rounds().add(Command.newBuilder().setConversation(copy.id()).setOrder(order).build());
  }

  /** One whose author never heard that it was saved would come again, after what had ended it. */
  private void refuseOvertaken(ConversationCopy copy, Conversation document, List<LastRole> found) {
    Map<WriterId, Long> firsts = new TreeMap<>();
    found.stream()
        .flatMap(last -> last.getOvertakenList().stream())
        .filter(grant -> !holds(document, grant))
        .forEach(grant -> firsts.merge(writer(grant), grant.getNumber(), Math::min));
    firsts.forEach(
        (writer, number) -> {
          if (term.ledger().refusals().of(copy, writer) == null) {
            var refusal = Refusals.refusal(copy, writer, number, Refusal.REMOVED, OVERTAKEN);
            term.rounds()
                .add(Command.newBuilder().setConversation(copy.id()).setRefusal(refusal).build());
          }
        });
  }

  private boolean namesLostAccount(Op op) {
    return op instanceof Op.SetParticipant set
        && Names.isAt(set.address(), term.ledger().domain())
        && term.ledger().invitations().standing(set.address()) == Standing.UNKNOWN;
  }

  private static boolean holds(Conversation document, LastRole.Origin delta) {
    return document.lastNumber(writer(delta)) >= delta.getNumber();
  }

  private static WriterId writer(LastRole.Origin delta) {
    return new WriterId(delta.getAuthor(), delta.getWriter());
  }

  private static byte[] settledKey(ConversationCopy copy, LastRole last) {
    LastRole.Origin change = last.getChange();
    return Keys.SETTLED_ROLE.of(copy.id(), last.getAddress(), writer(change), change.getNumber());
  }

  /** By address, and then oldest first. */
  private static List<Row> rows(Ledger ledger, String conversation) {
    byte[] prefix = Keys.LAST_ROLE.of(conversation);
    List<Row> rows = new ArrayList<>();
    ledger
        .store()
        .scan(
            prefix,
            Keys.end(prefix),
            (key, value) -> rows.add(Stored.put(key, Stored.wrap(value))));
    return rows;
  }

  private static @Nullable String nextConversation(Ledger ledger) {
    List<String> first = new ArrayList<>();
    byte[] table = Keys.LAST_ROLE.of();
    ledger.store().scan(table, Keys.end(table), (key, _) -> !first.add(Keys.name(key, 1)));
    return Iterables.getFirst(first, null);
  }

  private static boolean isLastRole(Row row) {
    return row.hasValue() && row.getKey().byteAt(0) == Keys.LAST_ROLE.of()[0];
  }

  private static LastRole parse(Row row) {
    return Stored.parse(LastRole.parser(), row.getValue().toByteArray());
  }
}
