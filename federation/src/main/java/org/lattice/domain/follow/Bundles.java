package org.lattice.domain.follow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.lattice.domain.follow.Fetch.State;
import org.lattice.protocol.Packets;
import org.lattice.protocol.proto.FederationProto.BundleRequest;

/**
 * Asks one host for what it has listed and nobody waits for, many conversations at a time. A bundle
 * promises nothing, so what it does not bring is wanted. See journal/bundles.md.
 */
public final class Bundles {
  private static final int MOST_OPEN = 8;
  private static final int VERSIONS_PER_REQUEST = 1024;

  /** A history gains one bundle in a round trip, so a longer one comes sooner as a want. */
  private static final int LONGEST_VERSIONS = 8 * VERSIONS_PER_REQUEST;

  private final Room room;
  private final Consumer<BundleRequest.Builder> host;
  private final Wants wants;
  private final ToLongFunction<Fetch> reached;

  /** A request keeps to one page of the listing, since a page is from one of the host's shards. */
  private final Deque<Deque<Fetch>> pages = new ArrayDeque<>();

  private final Map<Long, List<Asked>> open = new HashMap<>();
  private long lastId;

  private record Asked(Fetch fetch, long after) {}

  /**
   * Bounds the requests that a leader has open, beyond one for each host. Credit counts packed
   * bytes, and would let hundreds of hosts send far more than fits in memory once it is decoded.
   */
  public static final class Room {
    private static final int MOST_OPEN_IN_ALL = 32;

    private int open;
  }

  /** {@code reached} gives the version after which a fetch needs history. */
  Bundles(
      Room room, Consumer<BundleRequest.Builder> host, Wants wants, ToLongFunction<Fetch> reached) {
    this.room = room;
    this.host = host;
    this.wants = wants;
    this.reached = reached;
  }

  /** The fetches that one page of the listing has begun, or given more to do. */
  void add(List<Fetch> listed) {
    Deque<Fetch> page = new ArrayDeque<>(listed.size());
    for (Fetch fetch : listed) {
      if (suits(fetch)) {
        fetch.state = State.BUNDLED;
        page.add(fetch);
      } else if (fetch.state != State.BUNDLED) {
        wants.ask(fetch);
      }
    }
    pages.add(page);
    request();
  }

  /** Call it once the packets before the host's word have been handled. */
  void sent(long id) {
    List<Asked> request = open.remove(id);
    if (request == null) {
      return;
    }
    room.open--;
    // A bundle that brought something may just have been full.
    boolean brought = request.stream().anyMatch(this::hasGained);
    Deque<Fetch> again = new ArrayDeque<>(0);
    for (Asked asked : request) {
      Fetch fetch = asked.fetch();
      if (fetch.state == State.BUNDLED) {
        if (reached.applyAsLong(fetch) >= fetch.target) {
          fetch.state = State.EXPECTING;
        } else if (brought) {
          again.add(fetch);
        } else {
          wants.ask(fetch);
        }
      }
    }
    pages.add(again);
    request();
  }

  /** The host has forgotten every request. The next connection wants what is left. */
  void disconnected() {
    room.open -= open.size();
    open.clear();
    pages.clear();
  }

  private boolean suits(Fetch fetch) {
    return fetch.state == State.EXPECTING
        && !fetch.urgent
        && !fetch.check
        && fetch.problem == null
        && fetch.target - reached.applyAsLong(fetch) <= LONGEST_VERSIONS;
  }

  private boolean hasGained(Asked asked) {
    return asked.fetch().state == State.DONE || reached.applyAsLong(asked.fetch()) > asked.after();
  }

  private void request() {
    while (!pages.isEmpty()
        && (open.isEmpty() || (open.size() < MOST_OPEN && room.open < Room.MOST_OPEN_IN_ALL))) {
      Deque<Fetch> page = pages.getFirst();
      BundleRequest.Builder request = BundleRequest.newBuilder();
      List<Asked> asked = new ArrayList<>();
      long versions = 0;
      while (!page.isEmpty()
          && asked.size() < Packets.MOST_BUNDLED
          && versions < VERSIONS_PER_REQUEST) {
        Fetch fetch = page.remove();
        if (fetch.state == State.BUNDLED) {
          long after = reached.applyAsLong(fetch);
          request.addHeldBuilder().setConversation(fetch.conversation).setVersion(after);
          asked.add(new Asked(fetch, after));
          versions += fetch.target - after;
        }
      }
      if (page.isEmpty()) {
        pages.remove();
      }
      if (!asked.isEmpty()) {
        open.put(++lastId, asked);
        room.open++;
        host.accept(request.setId(lastId));
      }
    }
  }
}
