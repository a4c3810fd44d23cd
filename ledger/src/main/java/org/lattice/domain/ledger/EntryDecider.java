package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;

/**
 * Decides what a log entry does to the {@link Ledger}'s copies and rows. After a restart the store
 * may be ahead of the entry, and what a copy or the rows have had already is skipped.
 */
final class EntryDecider {
  /**
   * Release 0.4.0 writes logged rows again, so nothing can say how far they are while it may run.
   */
  private static final int FORMAT_WITH_ROWS_THROUGH = 5;

  private final Ledger ledger;
  private final EntryStore entryStore;
  private final HeldRows store;
  private final ConversationCache cache;

  private long unheardIndex;
  private long rowsThrough;
  private long historyEntries;

  /** The conversation whose work is being done, and that a fault would park. */
  private @Nullable String working;

  private boolean hasUnparked;

  /** {@code store} reads and writes through {@code entryStore}. */
  EntryDecider(Ledger ledger, EntryStore entryStore, HeldRows store, ConversationCache cache) {
    this.ledger = ledger;
    this.entryStore = entryStore;
    this.store = store;
    this.cache = cache;
  }

  /** Starts from a store that is complete up to a log index. */
  void open(long index) {
    unheardIndex = index;
    byte[] through = store.get(Keys.ROWS_THROUGH.of());
    rowsThrough = through == null ? 0 : Longs.fromByteArray(through);
  }

  long unheardIndex() {
    return unheardIndex;
  }

  long historyEntries() {
    return historyEntries;
  }

  boolean hasUnparked() {
    return hasUnparked;
  }

  /**
   * Adds the copies that the entry has commands for. One whose commands used a shared row is stored
   * with the entry's rows, so that those commands are never applied again.
   *
   * @throws Parking.Fault if the work on one conversation throws. The store then has none of the
   *     entry
   */
  @Nullable Split decide(long index, Round round, List<ConversationCopy> copies) {
    try {
      return entryStore.<@Nullable Split>atomically(() -> applyCommands(index, round, copies));
    } catch (RuntimeException | StackOverflowError e) {
      if (working == null || e instanceof StorageException) {
        throw e;
      }
      throw new Parking.Fault(working, index, e);
    }
  }

  private @Nullable Split applyCommands(long index, Round round, List<ConversationCopy> copies) {
    List<Command> commands = round.getCommandsList();
    @Nullable ConversationCopy[] named = copies(commands, index);
    Set<ConversationCopy> unrepeatable = new LinkedHashSet<>();
    Split split = null;
    for (int i = 0; i < named.length; i++) {
      Command command = commands.get(i);
      ConversationCopy copy = named[i];
      working = command.hasRows() || command.hasSplit() ? null : command.getConversation();
      if (command.hasRows()) {
        if (!write(command.getRows().getRowsList(), round.getFormat(), index, i)) {
          continue;
        }
      } else if (command.hasSplit()) {
        split = isDue(command.getSplit()) ? command.getSplit() : split;
      } else if (copy == null && ledger.parking().covers(command.getConversation(), index)) {
        if (!applyToParked(command, index, i, round)) {
          continue;
        }
      } else if (copy == null) {
        continue; // It was on its way when its conversation moved. Its sender repeats it there.
      } else if (index > copy.storedIndex) {
        if (copy.application == null) {
          copy.application = new Application(ledger, copy, index, round);
          copies.add(copy);
        }
        long uses = entryStore.sharedUses();
        copy.application.apply(command);
        if (entryStore.sharedUses() != uses) {
          unrepeatable.add(copy);
        }
      } else {
        unheardIndex = index;
      }
      if (command.hasRows() || command.getTicket() != 0) {
        ledger.announce(listener -> listener.applied(command));
      }
    }
    for (ConversationCopy copy : copies) {
      working = copy.id();
      Application application = requireNonNull(copy.application);
      copy.application = null;
      long uses = entryStore.sharedUses();
      application.finish();
      if (entryStore.sharedUses() != uses) {
        unrepeatable.add(copy);
      }
      historyEntries += copy.version - application.startVersion();
      ledger.countOutbox(copy);
    }
    working = null;
    unrepeatable.removeIf(copy -> !copy.dirty());
    if (!unrepeatable.isEmpty()) {
      unrepeatable.forEach(copy -> copy.hurried = true);
      cache.flush(List.copyOf(unrepeatable));
      unrepeatable.forEach(copy -> copy.hurried = false);
    }
    return split;
  }

  /** Returns whether the command ended the parking. The entry's later ones are then dropped. */
  private boolean applyToParked(Command command, long index, int place, Round round) {
    Parking parking = ledger.parking();
    if (!parking.isEndedBy(command, index)) {
      if (!command.hasUnpark() && !command.hasLeadersHead()) {
        parking.setAside(command, index, place, round);
      }
      return false;
    }
    ConversationCopy copy = cache.get(command.getConversation());
    parking.end(ledger, copy, index, command.getUnpark());
    cache.touch(copy, index);
    cache.flush(List.of(copy));
    hasUnparked = true;
    return true;
  }

  /** One that is repeated or replayed finds its key gone. */
  private boolean isDue(Split split) {
    return split.getParent() == ledger.shard() && store.keys().canSplitAt(split.getKey());
  }

  /**
   * Each command's copy, if this shard holds one and has not parked it. Looked up together, so that
   * their waits for memory overlap.
   */
  private @Nullable ConversationCopy[] copies(List<Command> commands, long index) {
    @Nullable ConversationCopy[] copies = new ConversationCopy[commands.size()];
    for (int i = 0; i < copies.length; i++) {
      Command command = commands.get(i);
      String id = command.getConversation();
      if (!command.hasRows()
          && !command.hasSplit()
          && store.holds(id)
          && !ledger.parking().covers(id, index)) {
        working = id;
        copies[i] = command.hasLeadersHead() ? cache.glance(id) : cache.get(id);
      }
    }
    return copies;
  }

  /**
   * Returns whether all of them are this shard's. Those that are, are written in any case, unless
   * the store has had them: they would then undo what later commands did.
   */
  private boolean write(List<Row> rows, int entryFormat, long index, int place) {
    Store.Batch batch = new Store.Batch();
    for (Row row : rows) {
      byte[] key = row.getKey().toByteArray();
      if (!store.holdsRow(key)) {
        continue;
      }
      String reliant = Vouchings.reliant(row);
      if (reliant != null) {
        ledger.vouchings().changing(cache.get(reliant));
      }
      ledger.groups().changing(row);
      if (row.hasValue()) {
        batch.put(key, Invitations.dated(row, index));
      } else {
        batch.delete(key);
      }
      cache.restores().written(row);
    }
    boolean all = batch.size() == rows.size();
    if (index <= rowsThrough) {
      return all;
    }
    if (entryFormat >= FORMAT_WITH_ROWS_THROUGH) {
      batch.put(Keys.ROWS_THROUGH.of(), Longs.toByteArray(index));
    }
    if (ledger.shard() == ShardMap.ROOT && !store.isWhole()) {
      AccountFeed.add(rows, index, place, batch);
    }
    store.write(batch);
    ledger.groups().written(rows);
    return all;
  }
}
