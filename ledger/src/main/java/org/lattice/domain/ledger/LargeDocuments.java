package org.lattice.domain.ledger;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.budget.Residence;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/** One shard's documents in the node's {@link Residence}. */
final class LargeDocuments {
  /** Between two looks at whether a document may come, or go. */
  static final long LOOK_NANOS = 20 * MILLI;

  private final Loop loop;
  private final Residence residence;
  private final DocumentSaver saver;
  private final Consumer<ConversationCopy> unload;
  private final Set<ConversationCopy> placed = new LinkedHashSet<>();

  /** Those that go as soon as their last save has ended. */
  private final Set<ConversationCopy> leaving = new LinkedHashSet<>();

  private final Alarm look;

  LargeDocuments(
      Loop loop, Residence residence, DocumentSaver saver, Consumer<ConversationCopy> unload) {
    this.loop = loop;
    this.residence = residence;
    this.saver = saver;
    this.unload = unload;
    this.look = new Alarm(loop, this::unloadDisplaced);
    loop.whenClosed(() -> List.copyOf(placed).forEach(this::release));
  }

  /** Whether work on the document may go on now. If not, room is being made: ask again. */
  boolean admits(ConversationCopy copy, boolean urgent) {
    Residence.Place place = copy.place;
    if (place != null && place.heldBytes() > 0) {
      place.use(loop.nanos());
      // A check that went on after the last save would be lost.
      return !place.isDisplaced() || (copy.hosted() && copy.document != null);
    }
    long weight = copy.unloadedWeight();
    if (weight < Loads.LARGE_BYTES) {
      return copy.hosted() || copy.charged || !residence.isOverrun();
    }
    if (residence.tryEnter(placeOf(copy), weight, urgent, loop.nanos())) {
      return true;
    }
    int before = placed.size();
    unloadDisplaced(other -> !isInUse(other)); // The caller may be in the middle of another.
    return placed.size() < before
        && residence.tryEnter(placeOf(copy), weight, urgent, loop.nanos());
  }

  boolean isOverrun() {
    return residence.isOverrun();
  }

  /** The document has come or changed. A keystroke seldom changes it enough to take the lock. */
  void count(ConversationCopy copy) {
    if (copy.document == null) {
      return;
    }
    long weight = copy.charged ? 0 : copy.documentWeight();
    if (weight < Loads.LARGE_BYTES) {
      release(copy);
    } else if (Math.abs(weight - placeOf(copy).heldBytes()) > weight / 32) {
      residence.hold(placeOf(copy), weight, loop.nanos());
    }
  }

  void use(ConversationCopy copy) {
    if (copy.place != null) {
      copy.place.use(loop.nanos());
    }
  }

  boolean isInUse(ConversationCopy copy) {
    return copy.place != null && !copy.place.isIdle(loop.nanos());
  }

  void release(ConversationCopy copy) {
    if (copy.place != null) {
      residence.leave(copy.place);
      copy.place = null;
      placed.remove(copy);
      leaving.remove(copy);
    }
  }

  private Residence.Place placeOf(ConversationCopy copy) {
    if (copy.place == null) {
      copy.place = residence.place(() -> loop.execute(this::unloadDisplaced));
      placed.add(copy);
    }
    return copy.place;
  }

  private void unloadDisplaced() {
    unloadDisplaced(_ -> true);
  }

  private void unloadDisplaced(Predicate<ConversationCopy> now) {
    for (ConversationCopy copy : List.copyOf(placed)) {
      if (copy.place == null || !copy.place.isDisplaced() || !now.test(copy)) {
        continue;
      }
      if (!leaving.contains(copy) && !copy.saving && saver.keepBeforeUnloading(copy)) {
        leaving.add(copy);
      }
      if (leaving.contains(copy) && !copy.saving) {
        unload.accept(copy);
      } else {
        look.within(LOOK_NANOS);
      }
    }
  }
}
