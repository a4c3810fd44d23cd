package org.lattice.load.audit;

import static org.lattice.load.audit.Observation.shorten;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;
import org.lattice.client.Update;
import org.lattice.document.Change;
import org.lattice.document.Delta;
import org.lattice.load.audit.Observation.Kind;
import org.lattice.protocol.proto.ClientProto.Resumed;
import org.lattice.protocol.proto.ClientProto.Saved;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Snapshot;

/**
 * Notes what one client sends and receives in one conversation. It judges nothing and takes no
 * samples: the audit does both after the run, where the work delays nobody.
 *
 * @param client its index in the plan; for a creator or filler, a negative number of its own
 */
public record ClientObserver(ObservationLog log, int conversation, int client) {
  public void opening(long micros) {
    note(Kind.OPENING, micros, 0, 0, 0, 0);
  }

  public void sent(long micros, Delta delta) {
    note(Kind.SENT, micros, 0, delta.number(), delta.writer().id(), shorten(delta.digest()));
  }

  public void received(long micros, ServerMessage message) {
    switch (message.getKindCase()) {
      case SNAPSHOT -> received(micros, message.getSnapshot());
      case RESUMED -> received(micros, message.getResumed());
      case SAVED -> received(micros, message.getSaved());
      default -> {}
    }
  }

  private void received(long micros, Snapshot snapshot) {
    byte[] content =
        Hashing.sha256().hashBytes(snapshot.getContent().asReadOnlyByteBuffer()).asBytes();
    long contentHash = shorten(ByteString.copyFrom(content));
    note(Kind.SNAPSHOT, micros, snapshot.getVersion(), 0, contentHash, shorten(snapshot.getHash()));
  }

  private void received(long micros, Resumed resumed) {
    note(Kind.RESUMED, micros, resumed.getVersion(), 0, 0, 0);
  }

  public void received(long micros, Update update) {
    List<Change> changes = update.changes();
    long first = update.version() - changes.size() + 1;
    long sum = 0;
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      sum += Observation.fingerprint(first + i, change.writer(), change.number());
    }
    note(Kind.UPDATE, micros, update.version(), changes.size(), sum, shorten(update.hash()));
  }

  private void received(long micros, Saved saved) {
    long hash = shorten(saved.getHash());
    note(Kind.SAVED, micros, saved.getVersion(), saved.getNumber(), saved.getWriter(), hash);
  }

  /** The client's document as the run ends, with nothing unsaved. */
  public void ended(long version, ByteString contentHash) {
    note(Kind.FINAL, 0, version, 0, shorten(contentHash), 0);
  }

  private void note(Kind kind, long micros, long version, long number, long detail, long hash) {
    log.add(
        new Observation(
            kind, conversation, client, micros, clamp(version), clamp(number), detail, hash));
  }

  /** No history is this long, so a larger value still fails its check. */
  private static int clamp(long unsigned) {
    return unsigned < 0 ? Integer.MAX_VALUE : Math.clamp(unsigned, 0, Integer.MAX_VALUE);
  }
}
