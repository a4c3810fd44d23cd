package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.follow.Fetch.Question;
import org.lattice.domain.follow.Fetch.State;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.schedule.Batcher;
import org.lattice.domain.schedule.Nanos;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.FederationProto.Want;

/**
 * Moves one peer's fetches from state to state, and sends their wants. Only so many are open at
 * once, and urgent ones have places of their own, so they never wait behind a backfill. The link
 * delivers each want and its answer, so nothing here times out. A want that its fetch has given up
 * keeps its place until it is answered, because the peer goes on serving it.
 */
final class Wants {
  private static final int MOST_URGENT = 1024;
  private static final int MOST_ORDINARY = 512;
  private static final long LONGEST_REST_NANOS = 30 * SECOND;

  private final Loop loop;
  private final Peer peer;
  private final ToLongFunction<Fetch> reached;
  private final Batcher sender;
  private final LinkedHashSet<Fetch> urgent = new LinkedHashSet<>();
  private final LinkedHashSet<Fetch> ordinary = new LinkedHashSet<>();

  /** The last want of each conversation, while the peer has not answered it. */
  private final Map<String, Question> unanswered = new HashMap<>();

  private int openUrgent;
  private int openOrdinary;
  private long lastId;

  /** Where wants go. */
  interface Peer {
    boolean canBeAsked();

    void send(Want.Builder want);

    long timeoutNanos();

    static Peer over(PeerChannel link) {
      return new Peer() {
        @Override
        public boolean canBeAsked() {
          link.wantConnection();
          return link.isConnected();
        }

        @Override
        public void send(Want.Builder want) {
          link.out().addWants(want);
        }

        @Override
        public long timeoutNanos() {
          return link.timeoutNanos();
        }
      };
    }
  }

  /** {@code reached} gives the version after which a fetch needs history. */
  Wants(Loop loop, Peer peer, ToLongFunction<Fetch> reached) {
    this.loop = loop;
    this.peer = peer;
    this.reached = reached;
    this.sender = new Batcher(loop, 0, this::send);
  }

  /** Has the peer asked, unless an open want does as well, or the fetch must rest first. */
  void ask(Fetch fetch) {
    Question open = fetch.question;
    boolean covered =
        open != null
            && (open.urgent() || !fetch.urgent)
            && (open.check() || !fetch.check)
            && (open.inquiry() || !fetch.inquiry);
    if (!covered && !(fetch.state == State.RESTING && fetch.failures > 0)) {
      boolean continues = open != null || (fetch.state == State.QUEUED && fetch.continues);
      queue(fetch);
      fetch.continues = continues;
    }
  }

  /** Has the peer asked, whatever came before. */
  void queue(Fetch fetch) {
    fetch.continues = false;
    if (fetch.state != State.DONE) {
      if (fetch.state != State.QUEUED || (fetch.urgent && !urgent.contains(fetch))) {
        move(fetch, State.QUEUED);
        (fetch.urgent ? urgent : ordinary).add(fetch);
      }
      sender.request();
    }
  }

  /** The peer has answered this want, whether or not a fetch still waits for that. */
  void closed(String conversation, long id) {
    Question question = unanswered.get(conversation);
    if (question != null && question.id() == id) {
      unanswered.remove(conversation);
      count(question, -1);
      if (!urgent.isEmpty() || !ordinary.isEmpty()) {
        sender.request();
      }
    }
  }

  /** Every want that is sent from now on has a higher id. */
  long lastId() {
    return lastId;
  }

  /** The peer has forgotten every want. */
  void newConnection() {
    unanswered.clear();
    openUrgent = 0;
    openOrdinary = 0;
  }

  /** The question, if this is the answer to the fetch's open one. */
  @Nullable Question answered(Fetch fetch, long id) {
    Question question = fetch.question;
    if (question == null || question.id() != id) {
      return null;
    }
    move(fetch, State.EXPECTING);
    return question;
  }

  /** Asks again later, and the later the more often it has failed. */
  void rest(Fetch fetch) {
    if (fetch.state != State.RESTING && fetch.state != State.DONE) {
      move(fetch, State.RESTING);
      loop.schedule(
          Nanos.backoff(peer.timeoutNanos(), fetch.failures, LONGEST_REST_NANOS),
          () -> {
            if (fetch.state == State.RESTING) {
              queue(fetch);
            }
          });
    }
  }

  void end(Fetch fetch) {
    move(fetch, State.DONE);
  }

  private void move(Fetch fetch, State next) {
    if (fetch.state == State.QUEUED) {
      urgent.remove(fetch);
      ordinary.remove(fetch);
    }
    fetch.question = null;
    fetch.state = next;
  }

  private void count(Question question, int change) {
    if (question.urgent()) {
      openUrgent += change;
    } else {
      openOrdinary += change;
    }
  }

  private void send() {
    if (!peer.canBeAsked()) {
      return;
    }
    while (!urgent.isEmpty() && openUrgent < MOST_URGENT) {
      send(urgent.getFirst());
    }
    // A backfill asks in bunches, not in a frame for each answer.
    if (openOrdinary <= MOST_ORDINARY * 3 / 4) {
      while (!ordinary.isEmpty() && openOrdinary < MOST_ORDINARY) {
        send(ordinary.getFirst());
      }
    }
  }

  private void send(Fetch fetch) {
    move(fetch, State.ASKED);
    Question question =
        new Question(
            ++lastId,
            reached.applyAsLong(fetch),
            fetch.target,
            fetch.urgent,
            fetch.check,
            fetch.inquiry);
    fetch.question = question;
    Question replaced = unanswered.put(fetch.conversation, question);
    if (replaced != null) {
      count(replaced, -1);
    }
    count(question, 1);
    loop.meters().counter("wants_sent", "Requests for history or for a head.").add(1);
    peer.send(
        Want.newBuilder()
            .setId(question.id())
            .setConversation(fetch.conversation)
            .setAfter(fetch.disputed > 0 ? fetch.disputed - 1 : question.after())
            .setUrgent(fetch.urgent)
            .setContinues(fetch.continues)
            .setWantsHash(fetch.check));
  }
}
