package org.lattice.domain.admin;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.RoleChangeMark;
import org.lattice.document.WriterId;
import org.lattice.domain.host.Lowerings;
import org.lattice.domain.proto.LastRoleProto.LastRole;

/** Follows who took part in one conversation, through its history and then an old log. */
final class LostParticipants {
  /** Only a change whose answer was still on its way is sent again. */
  private static final int MOST_OVERTAKEN = 16;

  /** One is enough to name the others again. */
  private static final int MOST_HEIRS = 16;

  /** Takes only the changes of participants, and so tells which logged ones the host refused. */
  private final Conversation outline;

  private final Set<ByteString> seen = new HashSet<>();
  private final Set<String> everOwners = new HashSet<>();
  private final Set<WriterId> refused = new HashSet<>();
  private final Map<String, List<LastRole>> changes = new TreeMap<>();
  private LastRole.Origin creation = LastRole.Origin.getDefaultInstance();
  private long timeMillis;

  LostParticipants(String conversation) {
    outline = Conversation.empty(conversation);
  }

  static boolean areChangedBy(Delta delta) {
    return delta.ops().stream().anyMatch(LostParticipants::isOfParticipants);
  }

  /** Of the history. It is {@code lost} if the backup lacks it. */
  void saved(Delta delta, long atMillis, boolean lost) {
    if (seen.add(delta.bytes())) {
      var _ = order(delta);
      note(delta, atMillis, lost);
    }
  }

  /** The log has what was asked, and not the answer. */
  void asked(Delta delta, long atMillis, boolean lost, Predicate<String> mayBeNamed) {
    if (seen.contains(delta.bytes()) || refused.contains(delta.writer())) {
      return;
    }
    if (delta.creates() == (outline.version() == 0)
        && delta.ops().stream()
            .allMatch(
                op -> !(op instanceof Op.SetParticipant set) || mayBeNamed.test(set.address()))
        && keepsItsMarks(delta)
        && order(delta)) {
      seen.add(delta.bytes());
      note(delta, atMillis, lost);
    } else {
      refused.add(delta.writer());
    }
  }

  /** One for each address that a lost change names. */
  List<LastRole> lastRoles() {
    List<String> heirs =
        outline.participants().entrySet().stream()
            .filter(one -> one.getValue() == Role.OWNER)
            .map(Map.Entry::getKey)
            .sorted(
                Comparator.comparing((String owner) -> outline.absent().containsKey(owner))
                    .thenComparing(owner -> !Names.isAt(owner, Names.hostOf(outline.id()))))
            .limit(MOST_HEIRS)
            .toList();
    return changes.values().stream().map(ofOne -> last(ofOne, heirs)).toList();
  }

  private boolean keepsItsMarks(Delta delta) {
    try {
      RoleChangeMark.check(outline, delta);
      return true;
    } catch (Refusal _) {
      return false;
    }
  }

  private boolean order(Delta delta) {
    WriterId writer = new WriterId(delta.writer().author(), outline.version() + 1);
    List<Op> ops = delta.ops().stream().filter(LostParticipants::isOfParticipants).toList();
    try {
      var _ =
          outline.order(
              Delta.of(writer, 1, outline.version(), outline.hash(), ByteString.EMPTY, ops), 0);
      return true;
    } catch (Refusal _) {
      return false;
    }
  }

  private void note(Delta delta, long atMillis, boolean lost) {
    LastRole.Origin origin =
        LastRole.Origin.newBuilder()
            .setAuthor(delta.writer().author())
            .setWriter(delta.writer().id())
            .setNumber(delta.number())
            .build();
    if (delta.creates()) {
      creation = origin;
    }
    for (Op op : delta.ops()) {
      if (op instanceof Op.SetParticipant(String address, Role role) && role == Role.OWNER) {
        everOwners.add(address);
      }
    }
    if (!lost) {
      return;
    }
    // Times order the changes, also among those that other nodes find.
    timeMillis = Math.max(atMillis, timeMillis + 1);
    LastRole change =
        LastRole.newBuilder().setTimeMs(timeMillis).setChange(origin).setCreation(creation).build();
    for (Op op : delta.ops()) {
      if (op instanceof Op.SetParticipant(String address, Role role)) {
        add(change.toBuilder().setAddress(address).setRole(role.name()).build());
      } else if (op instanceof Op.RemoveParticipant(String address)) {
        add(change.toBuilder().setAddress(address).build());
      }
    }
  }

  private void add(LastRole change) {
    changes.computeIfAbsent(change.getAddress(), _ -> new ArrayList<>()).add(change);
  }

  private LastRole last(List<LastRole> ofOne, List<String> heirs) {
    LastRole last = ofOne.getLast();
    LastRole.Builder whole = last.toBuilder();
    ofOne.reversed().stream()
        .filter(earlier -> Lowerings.rank(earlier) > Lowerings.rank(last))
        .filter(earlier -> !earlier.getChange().equals(last.getChange()))
        .limit(MOST_OVERTAKEN)
        .forEach(earlier -> whole.addOvertaken(earlier.getChange()));
    if (everOwners.contains(last.getAddress()) && !last.getRole().equals(Role.OWNER.name())) {
      whole.addAllHeirs(heirs);
    }
    return whole.build();
  }

  private static boolean isOfParticipants(Op op) {
    return op instanceof Op.SetParticipant
        || op instanceof Op.RemoveParticipant
        || op instanceof Op.SetStanding;
  }
}
