package org.lattice.domain.restore;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Overlay;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.ShardKey;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.trust.Keyring;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An old store, as it would be once a ledger had applied its log. The changes stay in memory, so
 * the old data is never altered.
 */
final class Replayed {
  private static final Logger LOG = LoggerFactory.getLogger(Replayed.class);
  private static final int MOST_DIRTY = 256;

  private final Store store;
  private final Ledger ledger;

  /** By conversation, its version before the first entry that is in doubt changed it. */
  private final Map<String, Long> sureVersions = new HashMap<>();

  private final Set<String> failed = new HashSet<>();
  private long splitKey = ShardKey.END;
  private long reachedIndex;
  private boolean whole = true;

  /**
   * The entries that a store may lack.
   *
   * @param settledIndex the store has all up to here
   * @param sureIndex those up to here are committed, and follow the store without a gap
   */
  record Log(long settledIndex, long sureIndex, Consumer<ObjLongConsumer<ByteString>> entries) {}

  private Replayed(Settings settings, Keyring keyring, Store old) {
    store = new Overlay(old);
    ScopedLoop never = new ScopedLoop(new Scheduler(0).newProcess("replay"));
    ledger = new Ledger(settings, never, (_, _, _) -> {}, store, keyring, _ -> {});
  }

  /** An entry that cannot be applied may be the reason for the restore. */
  static Replayed of(Settings settings, Keyring keyring, Store old, Log log) {
    Replayed replayed = new Replayed(settings, keyring, old);
    try {
      replayed.replay(log, Long.MAX_VALUE);
      return replayed;
    } catch (Spool.Failure e) {
      throw e;
    } catch (RuntimeException | StackOverflowError e) {
      LOG.debug("Cannot apply entry {}", replayed.reachedIndex, e);
      Replayed careful = new Replayed(settings, keyring, old);
      careful.whole = false;
      careful.replay(log, replayed.reachedIndex);
      return careful;
    }
  }

  Store store() {
    return store;
  }

  /** Whether every entry could be applied. */
  boolean isWhole() {
    return whole;
  }

  /** The later versions, if any, may never have been given out. A block ends here. */
  long sureVersion(String conversation) {
    return sureVersions.getOrDefault(conversation, Long.MAX_VALUE);
  }

  /** From the entry that has failed on, each conversation goes by itself, and can fail alone. */
  private void replay(Log log, long failedIndex) {
    if (failedIndex > 0) {
      ledger.open(log.settledIndex());
    }
    long sureIndex = Math.min(log.sureIndex(), failedIndex - 1);
    log.entries()
        .accept(
            (entry, index) -> {
              Round round = Stored.parse(Round.parser(), entry.toByteArray());
              flush(reachedIndex <= sureIndex && index > sureIndex ? 0 : MOST_DIRTY);
              reachedIndex = index;
              if (index < failedIndex) {
                apply(index, round, round.getCommandsList(), index <= sureIndex);
              } else {
                byConversation(round).forEach((id, its) -> applyAlone(index, round, id, its));
              }
            });
    flush(0);
  }

  private static Map<String, List<Command>> byConversation(Round round) {
    return round.getCommandsList().stream()
        .collect(
            Collectors.groupingBy(
                command -> command.hasRows() ? "" : command.getConversation(),
                LinkedHashMap::new,
                Collectors.toList()));
  }

  private void applyAlone(long index, Round round, String id, List<Command> commands) {
    try {
      if (id.isEmpty() || !failed.contains(id)) {
        apply(index, round, commands, false);
      }
    } catch (RuntimeException | StackOverflowError e) {
      LOG.debug("Cannot apply entry {} to {}", index, id, e);
      failed.add(id);
    }
  }

  private void apply(long index, Round round, List<Command> commands, boolean sure) {
    Round.Builder own = round.toBuilder().clearCommands();
    for (Command command : commands) {
      String id = command.getConversation();
      if (command.hasRows() || command.hasSplit()) {
        own.addCommands(command);
      } else if (ledger.holds(id) && ShardKey.of(id, ledger.domain()) < splitKey) {
        own.addCommands(command);
        if (!sure) {
          sureVersions.computeIfAbsent(id, _ -> ledger.conversation(id).version());
        }
      }
    }
    var split = ledger.apply(index, own.build().toByteArray());
    if (split != null) {
      splitKey = Math.min(splitKey, split.getKey());
    }
  }

  private void flush(int leftDirty) {
    while (ledger.cache().dirty().size() > leftDirty) {
      ledger.cache().flushOldest();
    }
  }
}
