package org.lattice.domain;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.admin.Accounts;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.admin.Operator;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.platform.Loop;
import org.lattice.platform.RelayPort;
import org.lattice.platform.Siblings;
import org.lattice.platform.Store;
import org.lattice.platform.Worker;
import org.lattice.platform.meter.Counter;
import org.lattice.platform.meter.Stage;
import org.lattice.replication.ReplicatedLog;
import org.lattice.trust.Keyring;

/**
 * One node's share of a domain. It owns no socket, clock or thread: all come in as {@link Parts},
 * so the same code runs in production and in the simulation. Every call is made on the loop.
 *
 * <p>A keystroke's path: {@code session.Lane}, {@code follow.Courier}, the relay, {@code
 * host.Reception}, the log, {@code ledger.Application}, {@code host.Pusher}, the relay, {@code
 * follow.Fetcher}, the log, {@code session.View}.
 */
public final class Domain {
  private final Settings settings;
  private final Parts parts;
  private @Nullable Live live;

  /**
   * {@code aside} is for computing that nobody waits for. {@code siblings} is a channel apart from
   * the log's. {@code spareCores}, if there are any, parse and check what peers send.
   */
  public record Parts(
      Loop loop,
      Worker aside,
      Store store,
      ReplicatedLog log,
      Siblings siblings,
      RelayPort relay,
      Keyring keyring,
      List<Worker> spareCores) {
    Parts on(Loop other) {
      return new Parts(other, aside, store, log, siblings, relay, keyring, spareCores);
    }
  }

  public Domain(Settings settings, Parts parts) {
    this.settings = settings;
    this.parts = parts;
  }

  public void start() {
    parts.siblings().listen(this::fromSibling);
    parts.log().start(new Machine());
  }

  public Settings settings() {
    return settings;
  }

  public Connection connect(ClientLink link) {
    if (live != null) {
      return live.sessions().connect(link);
    }
    link.close();
    return new Connection() {
      @Override
      public void receive(ByteString frame) {}

      @Override
      public void closed() {}
    };
  }

  public Accounts accounts() {
    return new Accounts(this);
  }

  public Inspector inspector() {
    return new Inspector(this);
  }

  public Operator operator() {
    return new Operator(this);
  }

  public ReplicatedLog.Status logStatus() {
    return parts.log().status();
  }

  /** Null while the store is being rebuilt. */
  public @Nullable Live live() {
    return live;
  }

  /**
   * Makes a call, or fails it at once with {@link UnavailableException} if this node may not
   * answer.
   */
  public <T> CompletableFuture<T> call(Function<Live, CompletableFuture<T>> call) {
    ReplicatedLog.Status status = logStatus();
    if (live == null || !status.serving()) {
      return CompletableFuture.failedFuture(
          new UnavailableException("this node is not serving: " + status.state()));
    }
    return call.apply(live);
  }

  private void fromSibling(int node, byte[] message) {
    Note note = Stored.parse(Note.parser(), message);
    Stored.checkFormat(note.getFormat());
    if (live != null) {
      live.receive(node, note);
    }
  }

  private final class Machine implements ReplicatedLog.StateMachine {
    private final Stage applying = parts.loop().meters().stage("apply_round");
    private final Counter leaderships =
        parts.loop().meters().counter("leaderships", "How often this node took the lead.");
    private long ledTerm = -1;

    @Override
    public void open(long index) {
      // Assigned before the store is read, so that it is closed even if that fails. Left running,
      // its timers would later tell the next log that entries were stored which are not.
      live = new Live(settings, parts);
      live.ledger().open(index);
    }

    @Override
    public void apply(long index, byte[] entry) {
      long sinceNanos = parts.loop().nanos();
      requireNonNull(live).apply(index, entry);
      applying.record(parts.loop().nanos() - sinceNanos);
    }

    @Override
    public void changed(ReplicatedLog.Status status) {
      if (status.leading() && status.term() != ledTerm) {
        ledTerm = status.term();
        leaderships.add(1);
      }
      if (live != null) {
        live.changed(status);
      }
    }

    @Override
    public void seemsCutOff() {
      if (live != null) {
        live.sessions().seemsCutOff();
      }
    }

    @Override
    public void close() {
      Live closing = live;
      live = null;
      if (closing != null) {
        closing.close();
      }
    }
  }
}
