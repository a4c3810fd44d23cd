package org.lattice.simulation.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;

/**
 * What one conversation's groups and bans give to whom. Any domain may add one of the {@link
 * Teams}, and the other groups have their default inviters.
 */
final class GroupRights {
  private static final long PRESENT = Long.MAX_VALUE;

  private final String id;
  private final Teams teams;

  /** The listed groups that their domains have let in, each with the version since which. */
  private final Map<String, Long> letIn = new HashMap<>();

  private final Set<String> everKeptOut = new HashSet<>();
  private final Map<Way, Span> spans = new HashMap<>();
  private final Map<Sent, Long> sentNanos = new HashMap<>();

  private record Way(String group, String person) {}

  /** The last stretch in which the group was let in and the person not banned. */
  private record Span(long from, long through) {}

  private record Sent(WriterId writer, long number) {}

  GroupRights(String id, Teams teams) {
    this.id = id;
    this.teams = teams;
  }

  static boolean isBanned(Conversation document, String person) {
    return document.attributes().containsKey("!ban." + person);
  }

  /** Whether its author is no owner, and adds someone who is banned. */
  static boolean addsBanned(Delta delta, Conversation document) {
    return document.role(delta.writer().author()) != Role.OWNER
        && delta.ops().stream()
            .anyMatch(
                op ->
                    op instanceof Op.SetParticipant set
                        && document.role(set.address()) == null
                        && isBanned(document, set.address()));
  }

  void submitted(Delta delta) {
    if (!teams.people().isEmpty()) {
      sentNanos.putIfAbsent(new Sent(delta.writer(), delta.number()), teams.now());
    }
  }

  /** The document has just taken the delta. */
  void extend(Delta delta, Conversation document) {
    for (Op op : delta.ops()) {
      if (op instanceof Op.RemoveParticipant(String gone)) {
        letIn.remove(gone);
      } else if (op instanceof Op.SetParticipant set && Group.is(set.address())) {
        if (mayAdd(delta, set.address())) {
          letIn.putIfAbsent(set.address(), document.version());
        } else if (!letIn.containsKey(set.address())) {
          everKeptOut.add(set.address());
        }
      }
    }
    if (!letIn.isEmpty() || !spans.isEmpty()) {
      teams.people().stream().flatMap(GroupRights::ways).forEach(way -> extend(way, document));
    }
  }

  private void extend(Way way, Conversation document) {
    Span last = spans.get(way);
    boolean open = letIn.containsKey(way.group()) && !isBanned(document, way.person());
    if (last != null && last.through() == PRESENT) {
      spans.put(way, open ? last : new Span(last.from(), document.version()));
    } else if (open) {
      spans.put(way, new Span(document.version(), PRESENT));
    }
  }

  boolean isUsed() {
    return !spans.isEmpty() || !everKeptOut.isEmpty();
  }

  boolean wasKeptOut(String group) {
    return everKeptOut.contains(group);
  }

  /** Whether the delta adds a group of the host's that its author may not. */
  boolean intrudes(Delta delta, Conversation document) {
    return delta.ops().stream()
        .anyMatch(
            op ->
                op instanceof Op.SetParticipant set
                    && Group.is(set.address())
                    && Names.isAt(set.address(), Names.hostOf(id))
                    && document.role(set.address()) == null
                    && !mayAdd(delta, set.address()));
  }

  /** The last version that any group lets the person read, which may be beyond the head. */
  long readable(String person) {
    long last = 0;
    for (Way way : spans.isEmpty() ? List.<Way>of() : ways(person).toList()) {
      long through = spans.getOrDefault(way, new Span(0, 0)).through();
      boolean named = Group.isNamed(way.group());
      last = Math.max(last, named ? Math.min(through, teams.readable(person, id)) : through);
    }
    return last;
  }

  /** The groups that have surely admitted the person ever since that version and that time. */
  Stream<String> admitting(String person, long since, long sinceNanos) {
    return ways(person)
        .filter(
            way -> {
              Span span = spans.get(way);
              return span != null && span.through() == PRESENT && span.from() <= since;
            })
        .map(Way::group)
        .filter(group -> !Group.isNamed(group) || teams.isInSince(person, sinceNanos));
  }

  /** What the author's domain may have named with the delta, the most first. */
  List<List<String>> namings(Delta delta, long head) {
    String author = delta.writer().author();
    Long sent = sentNanos.get(new Sent(delta.writer(), delta.number()));
    if (sent == null || !teams.people().contains(author)) {
      return List.of(List.of());
    }
    List<List<String>> namings = new ArrayList<>();
    if (!teams.isOutSince(author, sent)) {
      namings.add(List.of(Teams.of(author)));
    }
    // Its copy has the delta's base, unless a restore has taken that back.
    if (!teams.isInSince(author, sent)
        || teams.wasRestored(Names.domainOf(author))
        || delta.baseVersion() > head
        || delta.baseVersion() < letIn.getOrDefault(Teams.of(author), PRESENT)) {
      namings.add(List.of());
    }
    return namings;
  }

  private static boolean mayAdd(Delta delta, String group) {
    return Group.isNamed(group) || Names.isAt(delta.writer().author(), Names.domainOf(group));
  }

  private static Stream<Way> ways(String person) {
    String domain = Names.domainOf(person);
    return Stream.of(Group.all(domain), Group.open(domain), Teams.of(person))
        .map(group -> new Way(group, person));
  }
}
