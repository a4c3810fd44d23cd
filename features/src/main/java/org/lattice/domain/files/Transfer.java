package org.lattice.domain.files;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.PeerChannel;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.FederationProto.FileAnswer;
import org.lattice.protocol.proto.FederationProto.FilePiece;
import org.lattice.protocol.proto.FederationProto.FileRequest;

/** One file as it comes from a peer. Pieces arrive in any order, and only within a window. */
final class Transfer implements Pieces {
  static final int WINDOW_BYTES = 2 << 20;

  private static final int REQUEST_BYTES = WINDOW_BYTES / 8;
  private static final int MOST_EARLY_PIECES = 2048;
  private static final long LEAST_PATIENCE_NANOS = 2 * SECOND;

  /** A peer that sends no chunk's worth in so many patiences is given up. */
  private static final int MOST_SLOW_CHECKS = 60;

  final long number;
  private final PeerChannel peer;
  private final FileId id;
  private final long size;
  private final Alarm check;
  private final TreeMap<Long, ByteString> early = new TreeMap<>();
  private long earlyBytes;
  private ByteString ready = ByteString.EMPTY;

  /** All before this offset has come. */
  private long received;

  private long asked;
  private long receivedAtCheck;
  private long milestone;
  private int slowChecks;
  private CompletableFuture<ByteString> wanted = completedFuture(ByteString.EMPTY);
  private boolean closed;

  Transfer(Loop loop, PeerChannel peer, FileId id, long size) {
    this.number = loop.random().nextLong() | 1;
    this.peer = peer;
    this.id = id;
    this.size = size;
    this.check = new Alarm(loop, this::check);
  }

  @Override
  public CompletableFuture<ByteString> next() {
    CompletableFuture<ByteString> next = new CompletableFuture<>();
    wanted = next;
    if (closed) {
      close();
    } else {
      check.within(patienceNanos());
      deliver();
    }
    return next;
  }

  String progress() {
    return "%d of %d bytes have come from %s".formatted(received, size, peer.peer());
  }

  void receive(String from, FilePiece piece) {
    long offset = piece.getOffset();
    int length = piece.getBytes().size();
    if (!from.equals(peer.peer()) || offset < 0 || offset > asked - length) {
      return;
    }
    boolean hasRoom = earlyBytes + length <= WINDOW_BYTES && early.size() < MOST_EARLY_PIECES;
    if (!early.containsKey(offset) && (offset <= received || hasRoom)) {
      // Otherwise it would keep its whole packet in memory.
      early.put(offset, Stored.wrap(piece.getBytes().toByteArray()));
      earlyBytes += length;
    }
    while (!early.isEmpty() && early.firstKey() <= received) {
      Map.Entry<Long, ByteString> first = early.pollFirstEntry();
      ByteString bytes = first.getValue();
      earlyBytes -= bytes.size();
      ByteString fresh = bytes.substring((int) Math.min(bytes.size(), received - first.getKey()));
      ready = ready.concat(fresh);
      received += fresh.size();
    }
    deliver();
  }

  /** Its peer may have been restored. While pieces still come, such an answer is an old one. */
  boolean isEndedBy(String from, FileAnswer answer) {
    return from.equals(peer.peer())
        && !answer.hasSize()
        && slowChecks > 0
        && received == receivedAtCheck
        && received < size;
  }

  void close() {
    closed = true;
    check.cancel();
    wanted.completeExceptionally(new UnavailableException(peer.peer() + " stopped sending it"));
  }

  private void deliver() {
    if (!wanted.isDone() && (!ready.isEmpty() || received == size)) {
      ByteString bytes = ready.substring(0, Math.min(ready.size(), REQUEST_BYTES));
      ready = ready.substring(bytes.size());
      wanted.complete(bytes);
    }
    if (limit() > asked && (limit() == size || limit() >= asked + REQUEST_BYTES)) {
      ask(false);
    }
  }

  private long limit() {
    return Math.min(size, received - ready.size() + WINDOW_BYTES);
  }

  private void ask(boolean again) {
    if (peer.hasLiveRoom(0)) {
      asked = limit();
      peer.out()
          .addFileRequests(
              FileRequest.newBuilder()
                  .setConversation(id.conversation())
                  .setDigest(id.digest())
                  .setTransfer(number)
                  .setFrom(received)
                  .setUntil(asked)
                  .setAgain(again));
    }
  }

  /** What was on its way is lost when a connection ends, or a leader on the way changes. */
  private void check() {
    if (received == size) {
      return;
    }
    if (received >= milestone + FileStore.CHUNK_BYTES) {
      milestone = received;
      slowChecks = 0;
    } else if (++slowChecks >= MOST_SLOW_CHECKS) {
      close();
      return;
    }
    if (received == receivedAtCheck) {
      peer.wantConnection();
      ask(true);
    }
    receivedAtCheck = received;
    check.after(patienceNanos());
  }

  private long patienceNanos() {
    return Math.max(LEAST_PATIENCE_NANOS, 2 * peer.timeoutNanos());
  }
}
