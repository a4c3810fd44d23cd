package org.lattice.load.imitation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import java.time.Duration;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/** What a page does for a conversation on its screen, which its reader has not seen before. */
final class Visit {
  static final Backoff.Gaps MARK_GAPS = new Backoff.Gaps(ofMillis(1500), ofSeconds(30));

  /** In a larger conversation, a change of participants makes the page ask for nothing. */
  static final int MOST_FOLLOWED_PEOPLE = 50;

  private static final Duration FIRST_NAMES_GAP = ofSeconds(3);
  private static final Duration CROWDS_FIRST_NAMES_GAP = ofSeconds(48);
  private static final Duration LONGEST_NAMES_GAP = ofMinutes(10);

  private final Calls calls;
  private final OpenConversation conversation;
  private final Backoff marks;
  private final Alarm markGap;
  private final Alarm namesRepeat;
  private long namesGapNanos;
  private long marked;
  private boolean mayMark = true;
  private int people;

  Visit(Loop loop, Calls calls, OpenConversation conversation) {
    this.calls = calls;
    this.conversation = conversation;
    this.marks = new Backoff(loop, MARK_GAPS);
    this.markGap = new Alarm(loop, this::mark);
    this.namesRepeat = new Alarm(loop, this::loadNames);
    this.marked = conversation.version();
    loadPeople();
    listPrivateReplies();
    calls.put(path("read"), "{\"version\":" + marked + "}");
    calls.get(path("entry"));
  }

  SaveState saveState() {
    return conversation.saveState();
  }

  void listPrivateReplies() {
    calls.get("conversations?limit=100&parent=" + conversation.id());
  }

  void changed() {
    if (!conversation.isEditable()) {
      return;
    }
    if (mayMark) {
      mark();
    }
    if (people <= MOST_FOLLOWED_PEOPLE && people != conversation.document().participants().size()) {
      loadPeople();
      calls.get(path("entry"));
    }
  }

  void end() {
    markGap.cancel();
    namesRepeat.cancel();
  }

  private void mark() {
    mayMark = conversation.version() <= marked;
    if (!mayMark) {
      marked = conversation.version();
      conversation.markRead();
      markGap.after(marks.next());
    }
  }

  private void loadPeople() {
    people =
        conversation.hasAllParticipants()
            ? conversation.document().participants().size()
            : Integer.MAX_VALUE;
    namesGapNanos =
        (people > MOST_FOLLOWED_PEOPLE ? CROWDS_FIRST_NAMES_GAP : FIRST_NAMES_GAP).toNanos();
    loadNames();
    if (people <= MOST_FOLLOWED_PEOPLE) {
      calls.get(path("participants"));
    }
  }

  private void loadNames() {
    calls.get(path("names"), this::named);
  }

  private void named(String answer) {
    if (answer.contains("\"complete\":true")) {
      namesGapNanos = LONGEST_NAMES_GAP.toNanos();
    }
    namesRepeat.clear();
    namesRepeat.roughlyWithin(namesGapNanos);
    namesGapNanos = Math.min(4 * namesGapNanos, LONGEST_NAMES_GAP.toNanos());
  }

  private String path(String part) {
    return "conversations/" + conversation.id() + "/" + part;
  }
}
