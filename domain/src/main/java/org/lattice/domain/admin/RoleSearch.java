package org.lattice.domain.admin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.host.EndedRoles;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Members;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.FederationProto.Refusal;

/** Finds, in data that was set aside, how each participant of a hosted conversation last stood. */
final class RoleSearch {
  private final String domain;
  private final Store restored;
  private final Store later;
  private final boolean sameEpoch;
  private final long beganMillis;
  private final long lastIndex;
  private final BiPredicate<String, Long> hadAccount;

  /** By conversation, the changes that only the log has. */
  private final Map<String, List<Logged>> logged = new HashMap<>();

  /** By conversation and writer, the denials that the log has. */
  private final Map<Map.Entry<String, WriterId>, Refusal> denied = new HashMap<>();

  /**
   * @param decided it came back in a recovery, so the host had taken it
   */
  private record Logged(
      Delta delta, long timeMillis, long index, boolean decided, boolean anyAccount) {}

  /**
   * @param sameEpoch the old data went on from the backup with no restore in between
   * @param beganMillis when its epoch began. Earlier releases kept no time, so theirs is 0
   * @param lastIndex of the old log
   * @param hadAccount whether an address of ours had an account before that index of the old log
   */
  RoleSearch(
      String domain,
      Store restored,
      Store later,
      boolean sameEpoch,
      long beganMillis,
      long lastIndex,
      BiPredicate<String, Long> hadAccount) {
    this.domain = domain;
    this.restored = restored;
    this.later = later;
    this.sameEpoch = sameEpoch;
    this.beganMillis = beganMillis;
    this.lastIndex = lastIndex;
    this.hadAccount = hadAccount;
  }

  /** In the log's order, each command that came after the backup. */
  void read(Command command, long index, int format) {
    String id = command.getConversation();
    if (command.hasDenial()) {
      Refusal refusal = command.getDenial().getRefusal();
      denied.putIfAbsent(Map.entry(id, Refusals.writer(refusal)), refusal);
    }
    if (!(command.hasOrder() || command.hasAppend()) || !Names.isHostedBy(id, domain)) {
      return;
    }
    List<Logged> changes = new ArrayList<>();
    if (command.hasOrder()) {
      Order order = command.getOrder();
      Delta delta = Stored.delta(order.getDelta());
      boolean anyAccount = format == 1 || order.getRepeated();
      changes.add(new Logged(delta, order.getTimeMs(), index, false, anyAccount));
    } else {
      for (Version version : Stored.segment(command.getAppend().getSegment()).versions()) {
        changes.add(
            new Logged(version.entry().delta(), version.entry().timeMillis(), index, true, true));
      }
    }
    changes.removeIf(
        change ->
            !LostParticipants.areChangedBy(change.delta())
                || (!change.decided() && isRefused(id, change.delta())));
    if (!changes.isEmpty() && index > row(later, id).getAppliedIndex()) {
      logged.computeIfAbsent(id, _ -> new ArrayList<>()).addAll(changes);
    }
  }

  /** A refused delta is logged too, so that its text is kept. */
  private boolean isRefused(String id, Delta delta) {
    byte[] row = later.get(Keys.REFUSAL.of(id, delta.writer()));
    Refusal refusal =
        row != null
            ? Stored.parse(Refusal.parser(), row)
            : denied.get(Map.entry(id, delta.writer()));
    return refusal != null && refusal.getNumber() <= delta.number();
  }

  List<Row> rows() {
    Set<String> conversations = new TreeSet<>(Stored.names(later, Keys.CONVERSATION.of()));
    conversations.addAll(logged.keySet());
    List<Row> rows = new ArrayList<>();
    for (String id : conversations) {
      if (Names.isHostedBy(id, domain) && matters(id)) {
        follow(id).lastRoles().forEach(last -> rows.add(EndedRoles.row(id, last)));
      }
    }
    return rows;
  }

  private LostParticipants follow(String id) {
    LostParticipants participants = new LostParticipants(id);
    long shared = sharedVersion(id);
    // Another epoch may have begun from a backup, of another branch, that is older than this one.
    // What was done in that epoch is later all the same, whatever any clock said.
    long fresh = freshVersion(id);
    long backedUpMillis =
        sameEpoch ? Long.MIN_VALUE : Math.min(row(restored, id).getTimeMs(), beganMillis - 1);
    if (sameEpoch) {
      // A killed node's store may end before the backup, and its log does not say what was refused.
      forEachChange(
          restored,
          id,
          0,
          version ->
              participants.saved(version.entry().delta(), version.entry().timeMillis(), false));
    }
    forEachChange(
        later,
        id,
        sameEpoch ? shared : 0,
        version -> {
          long millis = version.entry().timeMillis();
          boolean lost =
              version.number() > shared && (version.number() >= fresh || millis > backedUpMillis);
          participants.saved(version.entry().delta(), millis, lost);
        });
    for (Logged change : logged.getOrDefault(id, List.of())) {
      boolean lost = !change.decided() || change.timeMillis() > backedUpMillis;
      if (change.decided()) {
        participants.saved(change.delta(), change.timeMillis(), lost);
      } else {
        participants.asked(
            change.delta(),
            change.timeMillis(),
            lost,
            address ->
                change.anyAccount()
                    || !Names.isAt(address, domain)
                    || hadAccount.test(address, change.index()));
      }
    }
    return participants;
  }

  /**
   * Whether a lost change may have taken access away. After another restore any change counts,
   * since it may outdate a removal that still older data shows.
   */
  private boolean matters(String id) {
    List<Delta> lost = new ArrayList<>();
    forEachChange(later, id, sharedVersion(id), version -> lost.add(version.entry().delta()));
    logged.getOrDefault(id, List.of()).forEach(change -> lost.add(change.delta()));
    if (lost.isEmpty() || !sameEpoch) {
      return !lost.isEmpty();
    }
    ConversationRow row = row(restored, id);
    Set<String> known = new HashSet<>(row.getLocalsList());
    Set<String> others = new HashSet<>(Members.parse(row.getMembers()).domains());
    others.remove(domain);
    for (Delta delta : lost) {
      for (Op op : delta.ops()) {
        if (op instanceof Op.RemoveParticipant
            || (op instanceof Op.SetParticipant set
                && (!known.add(set.address()) || others.contains(Names.domainOf(set.address())))
                && set.role() != Role.OWNER)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The first version that the old data's own epoch ordered, as far as its store says. */
  private long freshVersion(String id) {
    ConversationRow row = row(later, id);
    return row.getFreshVersion() == 0 || Restores.lieBetween(row.getFreshIndex(), lastIndex)
        ? Long.MAX_VALUE
        : row.getFreshVersion();
  }

  /** The last version that the backup surely has too. */
  private long sharedVersion(String id) {
    long reordered = sameEpoch ? 0 : row(later, id).getReorderedFrom();
    long backedUp = row(restored, id).getVersion();
    return reordered == 0 ? backedUp : Math.min(backedUp, reordered - 1);
  }

  private static void forEachChange(Store store, String id, long after, Consumer<Version> visitor) {
    store.scan(
        Keys.BLOCK.of(id, after + 1),
        Keys.end(Keys.BLOCK.of(id)),
        (_, block) -> {
          for (Version version : Stored.segment(Stored.wrap(block)).versions()) {
            if (version.number() > after
                && LostParticipants.areChangedBy(version.entry().delta())) {
              visitor.accept(version);
            }
          }
          return true;
        });
  }

  private static ConversationRow row(Store store, String conversation) {
    byte[] row = store.get(Keys.CONVERSATION.of(conversation));
    return row == null
        ? ConversationRow.getDefaultInstance()
        : Stored.parse(ConversationRow.parser(), row);
  }
}
