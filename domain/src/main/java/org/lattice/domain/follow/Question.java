package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.SECOND;

import org.jspecify.annotations.Nullable;
import org.lattice.domain.link.Link;
import org.lattice.domain.schedule.Alarm;
import org.lattice.domain.schedule.Nanos;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.FederationProto.ListRequest;
import org.lattice.protocol.proto.FederationProto.Listing;

/** One request for a listing at a time, repeated until its answer comes. */
final class Question {
  private static final long LONGEST_WAIT_NANOS = 10 * SECOND;

  private final Loop loop;
  private final Link link;
  private final Alarm repeat;
  private @Nullable ListRequest open;
  private int attempts;

  Question(Loop loop, Link link) {
    this.loop = loop;
    this.link = link;
    this.repeat = new Alarm(loop, this::send);
  }

  boolean isOpen() {
    return open != null;
  }

  void ask(ListRequest.Builder request) {
    open = request.setId(loop.random().nextLong() >>> 1).build();
    askAgain();
  }

  void askAgain() {
    attempts = 0;
    send();
  }

  void withdraw() {
    open = null;
  }

  /** Whether this is the answer. The random id keeps an old answer from passing for a new one. */
  boolean answeredBy(Listing listing) {
    boolean answered = open != null && open.getId() == listing.getId();
    if (answered) {
      open = null;
    }
    return answered;
  }

  private void send() {
    if (open != null) {
      if (link.reachable()) {
        link.flush();
        link.out().setListRequest(open);
        repeat.after(Nanos.backoff(2 * link.timeoutNanos(), attempts++, LONGEST_WAIT_NANOS));
      }
      link.expectReply();
    }
  }
}
