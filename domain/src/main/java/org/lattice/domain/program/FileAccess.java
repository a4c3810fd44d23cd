package org.lattice.domain.program;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.lattice.document.Attachment;
import org.lattice.document.Conversation;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.domain.call.NotHeldException;
import org.lattice.domain.files.FileId;
import org.lattice.domain.files.NoRoomException;
import org.lattice.domain.files.NotHereYetException;
import org.lattice.domain.files.PastFiles;
import org.lattice.domain.files.Pieces;
import org.lattice.domain.files.Upload;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;

/** What one account may do with a conversation's files: all who take part read, and editors add. */
public final class FileAccess {
  private static final String UNNAMED = "This conversation has no such file.";
  private static final String LOST = "No server of this conversation has the file.";

  private final DomainAccess domain;
  private final String address;
  private final String conversation;
  private final Reads reads;

  public FileAccess(DomainAccess domain, String address, String conversation) {
    this.domain = domain;
    this.address = address;
    this.conversation = conversation;
    this.reads = new Reads(domain, address);
  }

  /**
   * Completes once two disks hold the file.
   *
   * @param size what the source is said to have, or 0
   */
  public CompletableFuture<Upload.Kept> add(String name, long size, Pieces source) {
    AtomicLong taken = new AtomicLong();
    Pieces bounded =
        () ->
            source
                .next()
                .thenApply(
                    piece -> {
                      checkSize(taken.addAndGet(piece.size()));
                      return piece;
                    });
    var terms = new Upload.Terms(conversation, address, name, size, null, false);
    return checkEditor()
        .thenRun(() -> checkSize(size))
        .thenCompose(_ -> call(services -> services.files().upload(terms, bounded)));
  }

  public CompletableFuture<?> checkEditor() {
    return reads.document(
        conversation,
        document -> {
          if (reads.role(document) == Role.READER) {
            throw new DeniedException(Refusal.FORBIDDEN, "A reader cannot add files.");
          }
          return true;
        });
  }

  /** Waits for a while, if the bytes have yet to come from another domain. */
  public CompletableFuture<FileRow> find(String digest, long patienceNanos) {
    checkArgument(Attachment.isDigest(digest), "A digest is a SHA-256 in lower-case hex.");
    FileId id = new FileId(conversation, digest);
    return reads.start(
        conversation, document -> call(services -> find(services, document, id, patienceNanos)));
  }

  /** A stored name may be one that the account may not see. */
  private CompletableFuture<FileRow> find(
      Services services, Conversation document, FileId id, long patienceNanos) {
    PastFiles past = services.files().past();
    if (!past.limits(conversation, address)) {
      return name(services, document, id).thenCompose(name -> await(id, name, patienceNanos));
    }
    return past.nameFor(address, id, document)
        .thenApply(name -> name.orElseThrow(() -> notFound(UNNAMED)))
        .thenCompose(
            name ->
                await(id, name, patienceNanos)
                    .thenApply(file -> file.toBuilder().setName(name).build()));
  }

  private CompletableFuture<FileRow> await(FileId id, String name, long patienceNanos) {
    return call(services -> services.files().await(id, name, patienceNanos))
        .thenApply(file -> file.orElseThrow(() -> notFound(LOST)));
  }

  /**
   * Whether {@link #find} failed because this domain lacks the bytes. Otherwise it may have them.
   */
  public static boolean isLacking(Throwable failure) {
    Throwable cause = Absence.cause(failure);
    return cause instanceof NotHereYetException
        || DeniedException.hasCode(cause, DeniedException.OVER_QUOTA)
        || UNNAMED.equals(cause.getMessage())
        || LOST.equals(cause.getMessage());
  }

  /** Some bytes from the offset on, for as long as the account takes part. */
  public CompletableFuture<ByteString> read(FileRow file, long offset) {
    return call(
        services -> {
          Ledger ledger = services.ledger();
          return ledger.access().lists(ledger.conversation(conversation), address)
              ? services.files().read(conversation, file, offset)
              : failedFuture(DeniedException.notFound(conversation));
        });
  }

  /** What was named before an upgrade may be only in the document or its history. */
  private static CompletableFuture<String> name(
      Services services, Conversation document, FileId id) {
    if (services.files().knows(id)) {
      return completedFuture("");
    }
    Attachment named = Attachment.find(document, id.digest());
    return named != null
        ? completedFuture(named.name())
        : services
            .files()
            .nameInHistory(id)
            .thenApply(name -> name.orElseThrow(() -> notFound(UNNAMED)));
  }

  /** A file takes so long that its conversation may move meanwhile. */
  private <T> CompletableFuture<T> call(Function<Services, CompletableFuture<T>> work) {
    return domain
        .<T>call(
            services ->
                services.ledger().holds(conversation)
                    ? work.apply(services)
                    : failedFuture(new NotHeldException()))
        .exceptionallyCompose(
            failure ->
                failedFuture(
                    Absence.cause(failure) instanceof NoRoomException full
                        ? new DeniedException(
                            DeniedException.OVER_QUOTA, String.valueOf(full.getMessage()))
                        : failure));
  }

  private static void checkSize(long bytes) {
    if (bytes > Attachment.MOST_BYTES) {
      throw new DeniedException(
          Refusal.TOO_LARGE, "A file is at most " + (Attachment.MOST_BYTES >> 20) + " MiB.");
    }
  }

  private static DeniedException notFound(String reason) {
    return new DeniedException(DeniedException.NOT_FOUND, reason);
  }
}
