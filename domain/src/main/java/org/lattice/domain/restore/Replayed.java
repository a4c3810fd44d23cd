package org.lattice.domain.restore;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Overlay;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.trust.Keyring;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An old store, as it would be once a ledger had applied its log's changes of access. They stay in
 * memory, so the old data is never altered.
 */
final class Replayed implements Store {
  private static final Logger LOG = LoggerFactory.getLogger(Replayed.class);

  private final Store rows;

  Replayed(Store old) {
    this.rows = new Overlay(old);
  }

  /** Says whether every entry could be applied. One of them may be the reason for the restore. */
  boolean replay(String domain, Keyring keyring, Consumer<ObjLongConsumer<ByteString>> log) {
    ScopedLoop never = new ScopedLoop(new Scheduler(0).newProcess("replay"));
    Ledger ledger =
        new Ledger(
            Settings.of(domain, 0, List.of()), never, (_, _, _) -> {}, this, keyring, _ -> {});
    Set<String> changed = new HashSet<>();
    log.accept(
        (entry, index) -> {
          Round round = Stored.parse(Round.parser(), entry.toByteArray());
          apply(ledger, index, round, command -> command.hasRows() || isClosing(command));
          round.getCommandsList().stream()
              .filter(command -> Names.isHostedBy(command.getConversation(), domain))
              .filter(RoleSearch::mayChangeParticipants)
              .forEach(command -> changed.add(command.getConversation()));
        });
    int count = changed.size();
    log.accept(
        (entry, index) -> {
          Round round = Stored.parse(Round.parser(), entry.toByteArray());
          try {
            apply(ledger, index, round, command -> changed.contains(command.getConversation()));
          } catch (RuntimeException | StackOverflowError e) {
            LOG.debug("Cannot apply entry {}", index, e);
            round.getCommandsList().forEach(command -> changed.remove(command.getConversation()));
          }
        });
    while (!ledger.cache().dirty().isEmpty()) {
      ledger.cache().flushOldest();
    }
    return changed.size() == count;
  }

  /** Whether one with a condition took effect depends on edits that are not replayed. */
  private static boolean isClosing(Command command) {
    return command.getErasure().hasClose() && !command.getErasure().getClose().getIfUnchanged();
  }

  private static void apply(Ledger ledger, long index, Round round, Predicate<Command> which) {
    List<Command> some = round.getCommandsList().stream().filter(which).toList();
    ledger.apply(
        index, round.toBuilder().clearCommands().addAllCommands(some).build().toByteArray());
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    rows.scan(from, to, visitor);
  }

  @Override
  public void write(Batch batch) {
    rows.write(batch);
  }
}
