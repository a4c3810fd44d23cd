package org.lattice.domain.program;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.lattice.document.Delta;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.service.DomainAccess;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Submit;

/** One delta, from being submitted until its caller has an answer. */
final class Submission implements LocalConnection.Listener {
  /** Long enough for an election. */
  static final long GIVE_UP_NANOS = 10 * SECOND;

  private final Loop loop;
  private final LocalConnection connection;
  private final Alarm deadline;
  private final long waitUntilNanos;
  private final CompletableFuture<Outcome> result = new CompletableFuture<>();
  private boolean welcomed;
  private boolean held;

  /** Once held, the delta waits for the host until {@code waitMillis} from now. */
  Submission(Loop loop, long waitMillis) {
    this.loop = loop;
    this.connection = new LocalConnection(loop, this);
    this.deadline = new Alarm(loop, () -> stopWaiting(unanswered()));
    this.waitUntilNanos = loop.nanos() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
  }

  CompletableFuture<Outcome> submit(
      DomainAccess domain, String token, String conversation, Delta delta) {
    domain.requireCaller();
    deadline.after(GIVE_UP_NANOS);
    connection.open(domain::connect, token);
    connection.tell(
        ClientMessage.newBuilder()
            .setSubmit(Submit.newBuilder().setConversation(conversation).setDelta(delta.bytes())));
    return result.whenComplete(
        (_, _) -> {
          deadline.clear();
          connection.hangUp();
        });
  }

  static DeniedException keyReused() {
    return new DeniedException(
        DeniedException.KEY_REUSED, "This Idempotency-Key was used for a different request.");
  }

  @Override
  public void fail() {
    stopWaiting(unanswered());
  }

  @Override
  public long unreadBytes() {
    return 0;
  }

  @Override
  public void receive(ByteString bytes) {
    ServerFrame frame = Stored.parse(ServerFrame.parser(), bytes.toByteArray());
    for (ServerMessage message : frame.getMessagesList()) {
      switch (message.getKindCase()) {
        case SAVED ->
            result.complete(
                new Outcome.Saved(message.getSaved().getVersion(), message.getSaved().getHash()));
        case REFUSED ->
            result.complete(
                new Outcome.Refused(
                    message.getRefused().getCode(), message.getRefused().getReason()));
        case WELCOME -> welcomed = true;
        case HELD -> {
          held = true;
          deadline.after(waitUntilNanos - loop.nanos());
        }
        case DEFERRED -> stopWaiting(new UnavailableException(message.getDeferred().getReason()));
        case GOODBYE -> goodbye(message.getGoodbye());
        default -> {}
      }
    }
  }

  private void goodbye(Goodbye goodbye) {
    // The delta is well formed and the caller's own, which leaves one way to be a bad request.
    if (goodbye.getCause() == Goodbye.Cause.BAD_REQUEST) {
      result.completeExceptionally(keyReused());
    } else if (!welcomed && goodbye.getCause() == Goodbye.Cause.UNAVAILABLE) {
      stopWaiting(new UnavailableException(goodbye.getReason()));
    } else {
      // Even a revoked token leaves it open whether the delta got through first.
      stopWaiting(unanswered());
    }
  }

  private void stopWaiting(RuntimeException unlessHeld) {
    if (held) {
      result.complete(new Outcome.Held());
    } else {
      result.completeExceptionally(unlessHeld);
    }
  }

  static UnavailableException unanswered() {
    return new UnavailableException(
        "There is no answer yet, and the write may still be applied. Repeat it with the same"
            + " Idempotency-Key.");
  }
}
