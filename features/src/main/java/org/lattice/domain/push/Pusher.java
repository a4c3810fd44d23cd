package org.lattice.domain.push;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.lattice.document.Conversation;
import org.lattice.domain.call.PendingCalls;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.inbox.Mention;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.AttentionProto.Push;
import org.lattice.domain.proto.AttentionProto.PushDue;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.setup.Feature;
import org.lattice.domain.setup.Pushes;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;

/**
 * While this node leads, works through the mentions that are to be pushed. A row goes, through the
 * log, only once its pushes are settled. So a new leader loses none, and may repeat the last, which
 * a browser then recognises. See journal/notifications.md.
 */
public final class Pusher implements Feature, Ledger.Listener {
  private static final long GAP_NANOS = 50 * MILLI;
  private static final int ROWS_PER_PASS = 256;

  private final Loop loop;
  private final Ledger ledger;
  private final PendingCalls calls;
  private final Consumer<Command> leader;
  private final Pushes pushes;
  private final BackgroundWork background;
  private final Alarm next;

  /** By the key of its row, each that has taken all its steps. */
  private final Map<ByteString, Fanout> sent = new HashMap<>();

  /** Whom each of the others is for, and where. A flood of one mention takes one turn. */
  private final Set<List<String>> stepping = new HashSet<>();

  private byte[] from = Keys.PUSH_DUE.of();
  private boolean leading;

  /** {@code leader} takes a command for the log, and may lose it. */
  public Pusher(
      Loop loop, Ledger ledger, PendingCalls calls, Consumer<Command> leader, Pushes pushes) {
    this.loop = loop;
    this.ledger = ledger;
    this.calls = calls;
    this.leader = leader;
    this.pushes = pushes;
    this.background = new BackgroundWork(loop);
    this.next = new Alarm(loop, this::pass);
  }

  @Override
  public void setLeading(boolean now) {
    leading = now;
    if (!leading) {
      sent.clear(); // Their pushes are dropped, so their rows must stay.
    }
    wake();
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    if (segment.outline().mentions()) {
      wake();
    }
  }

  @Override
  public void applied(Command command) {
    if (!sent.isEmpty()) {
      command.getRows().getRowsList().forEach(row -> sent.remove(row.getKey()));
    }
  }

  private void wake() {
    if (leading) {
      next.within(GAP_NANOS);
    }
  }

  private void pass() {
    if (!leading) {
      return;
    }
    boolean fromStart = from.length == 1;
    LinkedHashMap<ByteString, byte[]> rows = new LinkedHashMap<>();
    ledger
        .store()
        .scan(
            from,
            Keys.end(Keys.PUSH_DUE.of()),
            (key, row) -> {
              rows.put(Stored.wrap(key), row);
              return rows.size() < ROWS_PER_PASS;
            });
    from =
        rows.size() < ROWS_PER_PASS
            ? Keys.PUSH_DUE.of()
            : Keys.next(rows.lastEntry().getKey().toByteArray());
    if (!rows.isEmpty() || !fromStart) {
      wake();
    }
    List<Row> settled = new ArrayList<>();
    rows.forEach(
        (key, row) -> {
          Fanout fanout = sent.get(key);
          if (fanout == null || fanout.mayResume()) {
            start(key, Stored.parse(PushDue.parser(), row));
          } else if (fanout.isSettled(loop.wallMillis())) {
            settled.add(Stored.delete(key.toByteArray()));
          }
        });
    if (!settled.isEmpty()) {
      leader.accept(Stored.write(settled));
    }
  }

  private void start(ByteString key, PushDue due) {
    List<String> subject = List.of(due.getWhom(), due.getConversation());
    if (!stepping.add(subject)) {
      return;
    }
    Fanout fanout = resumedOrNew(key, due);
    background.add(
        () -> (leading && step(fanout)) || end(subject, key, fanout),
        () -> end(subject, key, fanout));
  }

  private Fanout resumedOrNew(ByteString key, PushDue due) {
    Fanout earlier = sent.remove(key);
    if (earlier != null) {
      earlier.resume();
      return earlier;
    }
    return new Fanout(
        ledger, push -> pushes.send(push, () -> current(push)), due, loop.wallMillis());
  }

  /** From any thread. It reads the latest commit, since this node may have been paused. */
  private Future<Optional<Push>> current(Push push) {
    return CompletableFuture.completedFuture(push)
        .thenComposeAsync(
            _ -> calls.read(() -> leading && mayRead(push) ? reworded(push) : Optional.empty()),
            loop::execute);
  }

  /** Its words may have been deleted or erased since it was made. It may fail as the next does. */
  private Optional<Push> reworded(Push push) {
    PushDue due = push.getDue();
    ConversationCopy copy = ledger.conversation(due.getConversation());
    try {
      if (!ledger.cache().hasRoomFor(copy) || ledger.documents().advance(copy)) {
        throw new UnavailableException("its conversation is being read");
      }
    } catch (Documents.FailedCheck failure) {
      leader.accept(failure.remedy());
    }
    Conversation document = ledger.documents().of(copy);
    return Optional.ofNullable(
            Mention.at(ledger, document, due.getWhom(), due.getVersion(), push.getMessage()))
        .map(
            mention ->
                push.toBuilder()
                    .setTitle(document.attributes().getOrDefault("title", ""))
                    .setSnippet(mention.snippet())
                    .build());
  }

  /** If it fails, the sender asks again later. */
  private boolean mayRead(Push push) {
    String id = push.getDue().getConversation();
    if (ledger.holds(id) && Access.isLeaving(ledger.conversation(id), push.getAddress())) {
      throw new UnavailableException("the host has yet to answer a departure");
    }
    return ledger.holds(id)
        && !Erasures.isBack(ledger, id)
        && ledger.access().lists(ledger.conversation(id), push.getAddress())
        && Subscriptions.of(ledger.store(), push.getAddress(), loop.wallMillis())
            .contains(push.getTo());
  }

  /** After a failed check it goes on, with the history that is good. */
  private boolean step(Fanout fanout) {
    try {
      return fanout.step();
    } catch (Documents.FailedCheck failure) {
      leader.accept(failure.remedy());
      fanout.checkNoMore();
      return true;
    }
  }

  /** Returns that no step remains. */
  private boolean end(List<String> subject, ByteString key, Fanout fanout) {
    stepping.remove(subject);
    if (leading) {
      sent.put(key, fanout);
    }
    return false;
  }
}
