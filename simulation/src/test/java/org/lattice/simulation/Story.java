package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.lattice.client.ClientListener;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.client.Unsaved;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.protocol.proto.ClientProto;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.simulation.check.Checker;
import org.lattice.simulation.check.Convergence;
import org.lattice.simulation.check.Trace;

/** Three honest domains under the checker's eye. Every story ends with all of them converging. */
public abstract class Story {
  protected static final String A = "a.test";
  protected static final String B = "b.test";
  protected static final String C = "c.test";
  protected static final String ALICE = "alice@a.test";
  protected static final String BOB = "bob@b.test";
  protected static final String CAROL = "carol@c.test";
  protected static final String PAD = "a.test/pad";

  protected final Federation federation = Federation.of(1, A, B, C);
  protected final Checker checker = new Checker(federation, Trace.NONE);

  /** Keeps what a user is told about a conversation. */
  protected static final class Told implements ConversationListener {
    public final List<ClientProto.Status> statuses = new ArrayList<>();
    public final List<String> refusals = new ArrayList<>();
    public final StringBuilder refusedText = new StringBuilder();
    public final List<Closed.Cause> closings = new ArrayList<>();
    public int saved;

    public Told() {}

    @Override
    public void statusChanged(ClientProto.Status status) {
      statuses.add(status);
    }

    @Override
    public void saved(Delta delta, long version, ByteString hash) {
      saved++;
    }

    @Override
    public void refused(Unsaved edits, String code, String reason) {
      assertThat(reason).isNotBlank();
      refusals.add(code);
      refusedText.append(edits.text());
    }

    @Override
    public void closed(Closed.Cause cause) {
      closings.add(cause);
    }
  }

  /** Keeps what befalls a client's connection, while the checker sees every message. */
  protected final class Wire implements ClientListener {
    public final List<String> disconnections = new ArrayList<>();
    public final List<ClientProto.Deferred> deferrals = new ArrayList<>();
    private final ClientListener watch;

    public Wire(String address) {
      watch = checker.client(address);
    }

    @Override
    public void sent(ClientProto.ClientMessage message) {
      watch.sent(message);
    }

    @Override
    public void received(ClientProto.ServerMessage message) {
      watch.received(message);
      if (message.hasDeferred()) {
        deferrals.add(message.getDeferred());
      }
    }

    @Override
    public void rejected(ClientProto.Goodbye goodbye) {
      watch.rejected(goodbye);
    }

    @Override
    public void disconnected(String reason) {
      disconnections.add(reason);
    }
  }

  @AfterEach
  final void everyServerEndsWithTheSameDocuments() {
    converge();
    new Convergence(federation, checker).compareDocuments();
  }

  protected final void converge() {
    new Convergence(federation, checker).await(Optional::empty);
  }

  /** Alice starts {@link #PAD} with the text ">". */
  protected final OpenConversation startPad(String... editors) {
    return federation.user(ALICE).create("pad", ">", List.of(editors));
  }

  /** A client that starts on its domain's leader. */
  protected final User onLeader(String address, Wire wire) {
    federation.account(address);
    int leader = federation.domain(Names.domainOf(address)).leader().number();
    return federation.user(address, leader, wire);
  }

  protected final void awaitSaved(OpenConversation open) {
    federation.await(
        "the edits are saved",
        () -> open.saveState() == SaveState.SAVED && open.document().unsavedOps() == 0);
  }

  protected final void awaitText(OpenConversation open, String expected, Duration limit) {
    var _ = federation.scheduler().runUntil(() -> text(open).equals(expected), limit);
    assertThat(text(open)).isEqualTo(expected);
  }

  protected final void awaitText(OpenConversation open, String expected) {
    awaitText(open, expected, Duration.ofSeconds(30));
  }

  /** How much simulated time something takes. */
  protected final Duration timed(Runnable action) {
    long start = federation.scheduler().nanos();
    action.run();
    return Duration.ofNanos(federation.scheduler().nanos() - start);
  }

  protected final void powerCycle(String domain, Duration off) {
    federation.domain(domain).nodes().forEach(SimulatedNode::losePower);
    federation.runFor(off);
    federation.domain(domain).nodes().forEach(SimulatedNode::restart);
  }
}
