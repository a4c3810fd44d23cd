package org.lattice.domain.files;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.FilesProto.DueRow;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Loop;

/**
 * Takes one file into the log, whether it comes from a user, a peer or another conversation. Each
 * write expects the length that the one before it left, so a file has no hole, whatever is repeated
 * or swept away meanwhile.
 */
public final class Upload {
  private static final int WRITE_BYTES = 2 * FileStore.CHUNK_BYTES;

  private final Loop loop;
  private final FileStore files;
  private final Terms terms;
  private final Pieces source;
  private final long number;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private final CompletableFuture<Kept> result = new CompletableFuture<>();
  private ByteString unwritten = ByteString.EMPTY;
  private long written;

  /**
   * What is known of a file beforehand.
   *
   * @param payer the address or the domain whose quota it counts against
   * @param size what it is said to have, or 0
   * @param digest what it must have, if that is known
   * @param due whether it is wanted only while it is due, which an erasure ends
   */
  public record Terms(
      String conversation,
      String payer,
      String name,
      long size,
      @Nullable String digest,
      boolean due) {}

  /** A file that is on two disks. */
  public record Kept(String digest, long size) {}

  private Upload(Loop loop, FileStore files, Terms terms, Pieces source) {
    this.loop = loop;
    this.files = files;
    this.terms = terms;
    this.source = source;
    this.number = loop.random().nextLong();
  }

  /** The source must fail past the size that a file may have. */
  static CompletableFuture<Kept> run(Loop loop, FileStore files, Terms terms, Pieces source) {
    Upload upload = new Upload(loop, files, terms, source);
    upload.then(files.checkRoom(terms.payer(), terms.size()), _ -> upload.advance());
    return upload.result;
  }

  /** Deletes an unfinished upload, unless it has grown or ended since it had that length. */
  static void discard(FileStore files, String conversation, long number, long length) {
    List<Row> rows = new ArrayList<>(List.of(progress(conversation, number, 0)));
    for (long chunk = 0; chunk < length / FileStore.CHUNK_BYTES; chunk++) {
      rows.add(Stored.delete(Keys.FILE_CHUNK.of(conversation, number, chunk)));
    }
    var _ = files.write(conversation, rows, List.of(progress(conversation, number, length)));
  }

  private static Row progress(String conversation, long number, long length) {
    byte[] key = Keys.FILE_BEGUN.of(conversation, number);
    return length == 0
        ? Stored.delete(key)
        : Stored.put(key, Stored.wrap(Longs.toByteArray(length)));
  }

  private Row progress(long length) {
    return progress(terms.conversation(), number, length);
  }

  private <T> void then(CompletableFuture<T> step, Consumer<T> next) {
    var _ =
        step.thenAcceptAsync(next, loop::execute)
            .exceptionallyAsync(
                failure -> {
                  abandon();
                  result.completeExceptionally(failure);
                  return null;
                },
                loop::execute);
  }

  private void advance() {
    if (unwritten.size() >= WRITE_BYTES) {
      write();
      return;
    }
    then(
        source.next(),
        piece -> {
          if (piece.isEmpty()) {
            finish(hasher.hash().toString());
          } else {
            piece.asReadOnlyByteBufferList().forEach(hasher::putBytes);
            unwritten = unwritten.concat(piece);
            advance();
          }
        });
  }

  private void write() {
    Row after = progress(written + WRITE_BYTES);
    var _ = files.charge(terms.payer(), written + WRITE_BYTES);
    files.checkDisks(WRITE_BYTES);
    List<Row> rows = chunks(WRITE_BYTES);
    rows.add(after);
    then(
        files.write(
            terms.conversation(), rows, whileWanted(progress(written), Stored.delete(endedKey()))),
        _ -> {
          requireStored(after);
          written += WRITE_BYTES;
          unwritten = unwritten.substring(WRITE_BYTES);
          advance();
        });
  }

  private void finish(String digest) {
    checkArgument(
        terms.digest() == null || terms.digest().equals(digest), "the bytes have another digest");
    Kept kept = new Kept(digest, written + unwritten.size());
    var found = files.find(new FileId(terms.conversation(), digest));
    if (found != null) {
      if (found.getUpload() != number) {
        abandon();
      }
      result.complete(kept);
      return;
    }
    requireStored(progress(written));
    byte[] key = Keys.FILE.of(terms.conversation(), digest);
    var file = FileRow.newBuilder().setUpload(number).setSize(kept.size()).setName(name(digest));
    file.setCameUnnamed(
        files.isUnnamed(new FileId(terms.conversation(), digest)) && terms.digest() == null);
    List<Row> rows = chunks(unwritten.size());
    rows.add(Stored.put(key, file.build().toByteString()));
    rows.add(Stored.put(endedKey(), ByteString.EMPTY));
    rows.add(Stored.delete(Keys.FILE_DUE.of(terms.conversation(), digest)));
    rows.add(progress(0));
    List<Row> expected = whileWanted(progress(written), Stored.delete(key));
    Charge charge = new Charge(loop, files, terms.conversation(), terms.payer(), kept.size());
    then(charge.write(rows, expected), _ -> finish(digest));
  }

  /** An erasure may have taken the name under which a file became due. */
  private String name(String digest) {
    DueRow due = terms.due() ? files.due(new FileId(terms.conversation(), digest)) : null;
    return due == null ? terms.name() : due.getName();
  }

  /** What a write expects. */
  private List<Row> whileWanted(Row... rows) {
    List<Row> expected = new ArrayList<>(List.of(rows));
    if (terms.due()) {
      Row due =
          files.asStored(Keys.FILE_DUE.of(terms.conversation(), requireNonNull(terms.digest())));
      if (!due.hasValue()) {
        throw new UnavailableException("the file is no longer due");
      }
      expected.add(due);
    }
    return expected;
  }

  private byte[] endedKey() {
    return Keys.FILE_ENDED.of(terms.conversation(), number);
  }

  private void requireStored(Row row) {
    if (!files.isStored(row)) {
      throw new UnavailableException("the upload stood still for too long");
    }
  }

  private List<Row> chunks(int bytes) {
    List<Row> rows = new ArrayList<>();
    for (int at = 0; at < bytes; at += FileStore.CHUNK_BYTES) {
      long chunk = (written + at) / FileStore.CHUNK_BYTES;
      rows.add(
          Stored.put(
              Keys.FILE_CHUNK.of(terms.conversation(), number, chunk),
              unwritten.substring(at, Math.min(bytes, at + FileStore.CHUNK_BYTES))));
    }
    return rows;
  }

  private void abandon() {
    if (written > 0) {
      discard(files, terms.conversation(), number, written);
    }
  }
}
