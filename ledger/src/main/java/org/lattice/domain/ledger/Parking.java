package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Refusal;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.proto.ParkingProto.Parked;
import org.lattice.domain.proto.ParkingProto.Unpark;
import org.lattice.platform.Store;

/**
 * The conversations to which this replica could not apply a log entry, because that threw. Only a
 * bug can cause one.
 *
 * <p>A fault is no verdict: it leaves memory half changed, and a sibling may not have it. So the
 * replica notes it, starts again from its store, and from that entry on sets the conversation's
 * commands aside. It shows nothing of it, and decides nothing, until an {@link Unpark} is logged.
 */
public final class Parking {
  /** That of the first {@link Unpark}. */
  public static final int FIRST_FORMAT = 7;

  private static final String REASON =
      "The host failed on this edit, or on one that came with it. Its log says why.";

  private final Store store;
  private final Map<String, Parked> parked = new TreeMap<>();

  /** Work on one conversation threw while an entry was decided. The ledger must be closed. */
  public static final class Fault extends RuntimeException {
    private final String conversation;
    private final long index;

    Fault(String conversation, long index, Throwable cause) {
      super("log entry " + index + " cannot be applied to " + conversation, cause);
      this.conversation = conversation;
      this.index = index;
    }
  }

  Parking(Store store) {
    this.store = store;
  }

  public Collection<Parked> all() {
    return Collections.unmodifiableCollection(parked.values());
  }

  public @Nullable Parked of(String conversation) {
    return parked.get(conversation);
  }

  public boolean has(String conversation) {
    return parked.containsKey(conversation);
  }

  /** For the next ledger on this store. {@code appliedBefore} is as the log gives it. */
  public void note(Fault fault, long appliedBefore) {
    Parked earlier = parked.get(fault.conversation);
    Parked.Builder row =
        earlier == null
            ? Parked.newBuilder().setConversation(fault.conversation)
            : earlier.toBuilder();
    if (earlier != null && earlier.getIndex() <= fault.index) {
      row.setFailedUnpark(fault.index); // Nothing else is applied to it.
    } else {
      row.setIndex(fault.index).setAppliedBefore(Math.max(appliedBefore, row.getAppliedBefore()));
    }
    store.write(
        new Store.Batch().put(Keys.PARKED.of(fault.conversation), row.build().toByteArray()));
  }

  void open() {
    for (String id : Stored.names(store, Keys.PARKED.of())) {
      parked.put(id, Stored.parse(Parked.parser(), requireNonNull(store.get(Keys.PARKED.of(id)))));
    }
  }

  /** Earlier entries may be applied again, as after any start. */
  boolean covers(String conversation, long index) {
    Parked row = parked.get(conversation);
    return row != null && index >= row.getIndex();
  }

  /** Whether this command, of a conversation that is parked, ends that. */
  boolean isEndedBy(Command command, long index) {
    Parked row = requireNonNull(parked.get(command.getConversation()));
    return command.hasUnpark()
        && command.getUnpark().getIndex() == row.getIndex()
        && index > row.getFailedUnpark();
  }

  void setAside(Command command, long index, int place, Round round) {
    Round alone = round.toBuilder().clearCommands().addCommands(command).build();
    byte[] key = Keys.PARKED_COMMAND.of(command.getConversation(), index, (long) place);
    store.write(new Store.Batch().put(key, alone.toByteArray()));
  }

  /**
   * Applies the commands that some replica may have applied before, and so have called saved or
   * held. Nobody has had an answer to the others, and their senders repeat them. If the entry that
   * threw is among those, its deltas are refused, so that they do not come again.
   */
  void end(Ledger ledger, ConversationCopy copy, long index, Unpark unpark) {
    byte[] prefix = Keys.PARKED_COMMAND.of(copy.id());
    Store.Batch rows = new Store.Batch().delete(Keys.PARKED.of(copy.id()));
    Map<Long, Round.Builder> entries = new TreeMap<>();
    store.scan(
        prefix,
        Keys.end(prefix),
        (key, value) -> {
          long at = Keys.number(key, prefix.length);
          if (at <= Math.max(unpark.getIndex(), unpark.getAppliedBefore())) {
            Round alone = Stored.parse(Round.parser(), value);
            entries.computeIfAbsent(at, _ -> Round.newBuilder()).mergeFrom(alone);
          }
          rows.delete(key);
          return true;
        });
    if (!copy.hosted()) {
      // The position in its host's changes has passed the history that is dropped here.
      rows.put(Keys.LACKING.of(copy.id()), Keys.NOTHING);
    }
    store.write(rows);
    int applied = 0;
    for (Round.Builder entry : entries.values()) {
      Application application = new Application(ledger, copy, index, entry.build());
      application.skipHolds(applied);
      for (Command command : entry.getCommandsList()) {
        boolean isNew = unpark.getAppliedBefore() < unpark.getIndex();
        (isNew ? refusing(ledger, copy, command) : List.of(command)).forEach(application::apply);
        applied++;
      }
      application.finish();
    }
    parked.remove(copy.id());
  }

  /** A delta that comes after its refusal only has its text kept. */
  private static List<Command> refusing(Ledger ledger, ConversationCopy copy, Command command) {
    List<Command> commands = new ArrayList<>();
    if (command.hasOrder()) {
      Delta delta = Stored.delta(command.getOrder().getDelta());
      if (ledger.refusals().covering(copy, delta) == null) {
        var refusal = Refusals.refusal(copy, delta, Refusal.HOST_FAILED, REASON);
        commands.add(Command.newBuilder().setRefusal(refusal).build());
      }
      commands.add(command);
    }
    return commands;
  }
}
