package org.lattice.domain.files;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.lattice.document.Attachment;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.domain.call.Method;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.FilesProto.DueRow;
import org.lattice.domain.proto.FilesProto.Fetching;
import org.lattice.domain.proto.FilesProto.FileChunk;
import org.lattice.domain.proto.FilesProto.FileQuestion;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.platform.LruMap;
import org.lattice.protocol.proto.FederationProto.FileAnswer;

/** The files that a successor takes over from its origin, which may be in another shard. */
final class Heirlooms {
  private static final Method<FileQuestion, FileChunk> CHUNK =
      new Method<>(Kind.FILE_CHUNK, FileQuestion.parser(), FileChunk.parser());

  private final FileParts parts;
  private final FileStore files;
  private final Function<FileQuestion, CompletableFuture<Fetching>> leader;

  /** By the hash of a conversation's head, what it says that it continues, or nothing. */
  private final Map<ByteString, String> origins = new LruMap<>(256);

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

  /**
   * A row that was made from history, as after a restore, has no origin. The conversation's first
   * version may name one, which counts only if the row's author may read it.
   */
  DueRow withOrigin(FileId id, DueRow due) {
    String domain = parts.ledger().domain();
    if (!due.getOrigin().isEmpty()
        || !Names.isHostedBy(id.conversation(), domain)
        || !Names.isAddress(due.getAuthor())
        || !Names.isAt(due.getAuthor(), domain)) {
      return due;
    }
    ConversationCopy copy = parts.ledger().cache().glance(id.conversation());
    String origin =
        copy.version() == 0 ? "" : origins.computeIfAbsent(copy.hash(), _ -> originOf(copy));
    return due.toBuilder().setOrigin(origin).setOriginIsClaimed(!origin.isEmpty()).build();
  }

  private String originOf(ConversationCopy copy) {
    for (Op op : parts.ledger().histories().after(copy, 0).versions().getFirst().entry().ops()) {
      if (op instanceof Op.SetAttribute set && set.key().equals("origin") && set.value() != null) {
        String id = set.value().split("#", 2)[0];
        return Names.isConversation(id) && !id.equals(copy.id()) ? id : "";
      }
    }
    return "";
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
