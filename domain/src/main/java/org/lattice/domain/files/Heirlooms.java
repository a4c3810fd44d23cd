package org.lattice.domain.files;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.lattice.document.Attachment;
import org.lattice.domain.call.Method;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.FilesProto.Fetching;
import org.lattice.domain.proto.FilesProto.FileChunk;
import org.lattice.domain.proto.FilesProto.FileQuestion;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.protocol.proto.FederationProto.FileAnswer;

/** The files that a successor takes over from its origin, which may be in another shard. */
final class Heirlooms {
  private static final Method<FileQuestion, FileChunk> CHUNK =
      new Method<>(Kind.FILE_CHUNK, FileQuestion.parser(), FileChunk.parser());

  private final FileParts parts;
  private final FileStore files;
  private final Function<FileQuestion, CompletableFuture<Fetching>> leader;

  /** {@code leader} has a file of this shard looked for. */
  Heirlooms(
      FileParts parts,
      FileStore files,
      Function<FileQuestion, CompletableFuture<Fetching>> leader) {
    this.leader = leader;
    this.parts = parts;
    this.files = files;
  }

  void serve(BooleanSupplier serving) {
    parts.gathering().serve(CHUNK, serving, this::stored);
  }

  /** It fails while the origin is itself waiting for the bytes. */
  CompletableFuture<FileAnswer> ask(Search search) {
    return chunk(search, Attachment.MOST_BYTES)
        .thenApply(
            end ->
                end.hasSize()
                    ? FileAnswer.newBuilder().setSize(end.getSize()).build()
                    : FileAnswer.getDefaultInstance());
  }

  Pieces read(Search search) {
    AtomicLong offset = new AtomicLong();
    return () ->
        chunk(search, offset.getAndAdd(FileStore.CHUNK_BYTES)).thenApply(FileChunk::getBytes);
  }

  private CompletableFuture<FileChunk> chunk(Search search, long offset) {
    FileId id = new FileId(search.due.getOrigin(), search.id.digest());
    FileQuestion question =
        FileQuestion.newBuilder()
            .setConversation(id.conversation())
            .setDigest(id.digest())
            .setName(search.due.getName())
            .setOffset(offset)
            .setUnhurried(!search.isUrgent())
            .setReader(search.due.getOriginIsClaimed() ? search.due.getAuthor() : "")
            .build();
    return parts.ledger().holds(id.conversation())
        ? stored(question)
        : parts.gathering().askHolder(id.conversation(), CHUNK, question);
  }

  private CompletableFuture<FileChunk> stored(FileQuestion question) {
    FileId id = new FileId(question.getConversation(), question.getDigest());
    return parts
        .calls()
        .read(() -> Optional.ofNullable(files.find(id)))
        .thenCompose(
            found ->
                !mayRead(question)
                    ? completedFuture(FileChunk.getDefaultInstance())
                    : found
                        .map(file -> present(id, file, question.getOffset()))
                        .orElseGet(() -> lacking(question)));
  }

  private boolean mayRead(FileQuestion question) {
    Ledger ledger = parts.ledger();
    return question.getReader().isEmpty()
        || ledger
            .access()
            .lists(ledger.conversation(question.getConversation()), question.getReader());
  }

  private CompletableFuture<FileChunk> present(FileId id, FileRow file, long offset) {
    return files
        .read(id.conversation(), file, offset)
        .thenApply(bytes -> FileChunk.newBuilder().setSize(file.getSize()).setBytes(bytes).build());
  }

  private CompletableFuture<FileChunk> lacking(FileQuestion question) {
    return leader
        .apply(question)
        .thenCompose(
            state ->
                state.getLost()
                    ? completedFuture(FileChunk.getDefaultInstance())
                    : failedFuture(new UnavailableException("the file has yet to come")));
  }
}
