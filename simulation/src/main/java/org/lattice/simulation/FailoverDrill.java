package org.lattice.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import java.util.ArrayList;
import java.util.List;
import org.lattice.client.OpenConversation;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.program.Inbox;
import org.lattice.replication.ReplicaSettings;

/**
 * Two made-up domains that type to each other while their leaders fail. A node plays this as it
 * starts, because a follower has otherwise never loaded or compiled a leader's code, and would do
 * so just when its whole domain is waiting for it. It is the same every time, and nothing is kept.
 */
public final class FailoverDrill {
  private static final List<String> DOMAINS = List.of("a.invalid", "b.invalid");
  private static final List<String> PEOPLE =
      List.of("ann@a.invalid", "bo@b.invalid", "cy@a.invalid", "di@b.invalid");

  /** The JVM compiles a method once it has run 200 times. */
  private static final int KEYS_PER_ACT = 160;

  private static final int KEY_GAP_MILLIS = 8;

  private final Federation federation =
      Federation.of(
          0,
          new Federation.Options(
              settings -> settings, node -> ReplicaSettings.rehearsed(node, SimulatedDomain.NODES)),
          DOMAINS);
  private final List<OpenConversation> pads = new ArrayList<>();
  private int keys;

  private FailoverDrill() {}

  /** Takes a few CPU-seconds. Returns how many keystrokes reached everyone. */
  public static int play() {
    FailoverDrill drill = new FailoverDrill();
    drill.gather();
    drill.list("");
    drill.list("@a.invalid");
    return drill.failOver();
  }

  private int failOver() {
    type();
    federation.domain(DOMAINS.getFirst()).leader().kill();
    type();
    federation.domain(DOMAINS.getLast()).leader().process().pause();
    type();
    federation.runFor(ofSeconds(6)); // Until the stores have been written.
    return pads.stream().mapToInt(pad -> User.text(pad).length()).sum() / PEOPLE.size();
  }

  private void gather() {
    List<User> users = PEOPLE.stream().map(federation::user).toList();
    for (User creator : users.subList(0, DOMAINS.size())) {
      List<String> others = PEOPLE.stream().filter(who -> !who.equals(creator.address())).toList();
      OpenConversation pad = creator.create("pad", "", others);
      users.forEach(user -> pads.add(user == creator ? pad : user.open(pad.id())));
    }
  }

  /** The first real inbox would otherwise wait for a hundred classes. */
  private void list(String words) {
    InboxQuery query = new InboxQuery(words, null, "", PEOPLE.size());
    InboxPage page =
        federation
            .domain(DOMAINS.getFirst())
            .call(root -> new Inbox(root, PEOPLE.getFirst()).list(query));
    checkState(page.conversations().size() == DOMAINS.size());
  }

  private void type() {
    for (int left = KEYS_PER_ACT; left > 0; left--) {
      User.type(pads.get(keys++ % pads.size()), "x");
      federation.runFor(ofMillis(KEY_GAP_MILLIS));
    }
  }
}
