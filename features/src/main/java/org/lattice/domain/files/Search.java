package org.lattice.domain.files;

import static java.util.Objects.requireNonNull;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.domain.proto.FilesProto.DueRow;
import org.lattice.domain.proto.FilesProto.Fetching;
import org.lattice.domain.schedule.Nanos;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.FederationProto.FileAnswer;

/**
 * Looks for a domain that has one file. A member asks the host. The host asks the author's domain,
 * and then every other that may know of it.
 */
final class Search {
  private static final long FIRST_WAIT_NANOS = 400 * MILLI;
  private static final long LONGEST_WAIT_NANOS = 10 * SECOND;
  private static final long URGENT_WAIT_NANOS = 500 * MILLI;

  /** For so long someone counts as waiting, and a file as lost. */
  private static final long MEMORY_NANOS = 5 * SECOND;

  /** Nobody has it now. */
  static final Fetching LOST = Fetching.newBuilder().setLost(true).build();

  private static final Fetching SOUGHT = coming("it is being looked for");

  final FileId id;
  final DueRow due;
  private final Loop loop;
  private final Owner owner;
  private final Alarm again;
  private final Set<String> lacking = new HashSet<>();

  /** Those whose bytes could not be kept. */
  private final Set<String> failed = new HashSet<>();

  private final long startNanos;
  private final long patienceNanos;
  private long urgentUntilNanos;
  private int tries;
  private @Nullable Offer offer;
  private Fetching state = SOUGHT;

  /** This domain's own name stands for the conversation that a successor came from. */
  record Offer(String domain, long size) {}

  /** What all of a leader's searches share. */
  interface Owner {
    /** The likeliest first. */
    List<String> holders(FileId id, DueRow due);

    /** False while history is coming back, which may name more. */
    boolean knowsAllHolders(FileId id);

    void ask(Search search, String domain, boolean likeliest);

    void found(Search search);

    void lost(Search search);

    void ended(Search search);
  }

  Search(Loop loop, Owner owner, FileId id, DueRow due, long patienceNanos) {
    this.loop = loop;
    this.owner = owner;
    this.id = id;
    this.due = due;
    this.again = new Alarm(loop, this::ask);
    this.urgentUntilNanos = loop.nanos();
    this.startNanos = loop.nanos();
    this.patienceNanos = patienceNanos;
    again.after(0);
  }

  static Fetching coming(String reason) {
    return Fetching.newBuilder().setComing(reason).build();
  }

  static boolean isOffer(FileAnswer answer) {
    return answer.hasSize() && answer.getSize() >= 0 && answer.getSize() <= Attachment.MOST_BYTES;
  }

  Fetching state() {
    return state;
  }

  long ageNanos() {
    return loop.nanos() - startNanos;
  }

  boolean hasOffer() {
    return offer != null;
  }

  Offer offer() {
    return requireNonNull(offer);
  }

  boolean isUrgent() {
    return loop.nanos() - urgentUntilNanos < 0;
  }

  /**
   * What was said while nobody waited may be out of date: this domain may have been let in again.
   */
  void hurry() {
    if (!isUrgent() && offer == null) {
      lacking.clear();
      state = state.getLost() ? SOUGHT : state;
      again.within(0);
    }
    urgentUntilNanos = loop.nanos() + MEMORY_NANOS;
  }

  void heard(String domain, FileAnswer answer) {
    if (offer != null
        || (answer.hasSize() && failed.contains(domain))
        || !owner.holders(id, due).contains(domain)) {
      return;
    }
    if (isOffer(answer)) {
      again.cancel();
      tries = Math.max(1, tries);
      offer = new Offer(domain, answer.getSize());
      state = coming("other files are ahead of it");
      owner.found(this);
    } else if (answer.getComing()) {
      state = coming(domain + " is still fetching it");
    } else if (lacking.add(domain) && (tries == 1 || lacking.containsAll(owner.holders(id, due)))) {
      ask();
    }
  }

  /** The offer came to nothing. Its domain's next one is taken only after a while. */
  void failed(Fetching why) {
    String domain = offer().domain();
    failed.add(domain);
    loop.schedule(3 * LONGEST_WAIT_NANOS, () -> failed.remove(domain));
    offer = null;
    state = why;
    again.after(FIRST_WAIT_NANOS);
  }

  void end() {
    again.cancel();
    owner.ended(this);
  }

  private void ask() {
    if (state.getLost() || (tries > 0 && !isUrgent() && ageNanos() > patienceNanos)) {
      end();
      return;
    }
    List<String> holders = new ArrayList<>(owner.holders(id, due));
    holders.removeAll(lacking);
    if (holders.isEmpty() && owner.knowsAllHolders(id)) {
      state = LOST;
      again.after(MEMORY_NANOS);
      owner.lost(this);
      return;
    }
    boolean first = tries == 0;
    if (holders.isEmpty()) {
      state = coming("this domain is recovering from a backup");
    } else if (first) {
      state = coming(holders.getFirst() + " has not answered, and may be down or run 0.3.0");
    }
    again.after(
        Nanos.backoff(
            FIRST_WAIT_NANOS, tries++, isUrgent() ? URGENT_WAIT_NANOS : LONGEST_WAIT_NANOS));
    for (int i = 0; i < holders.size() && (i == 0 || !first); i++) {
      owner.ask(this, holders.get(i), i == 0);
    }
  }
}
