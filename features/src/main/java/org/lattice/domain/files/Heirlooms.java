package org.lattice.domain.files;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
import org.lattice.domain.ledger.Departures;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.FilesProto.Bequeathed;
import org.lattice.domain.proto.FilesProto.DueRow;
import org.lattice.domain.proto.FilesProto.Fetching;
import org.lattice.domain.proto.FilesProto.FileChunk;
import org.lattice.domain.proto.FilesProto.FileQuestion;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.proto.FilesProto.Inheritance;
import org.lattice.platform.LruMap;
import org.lattice.protocol.proto.FederationProto.FileAnswer;

/** The files that a successor takes over from its origin, which may be in another shard. */
final class Heirlooms {

  private static final Method<FileQuestion, FileChunk> CHUNK =
      new Method<>(Kind.FILE_CHUNK, FileQuestion.parser(), FileChunk.parser());

  private static final Method<FileQuestion, Inheritance> INHERITANCE =
      new Method<>(Kind.INHERITANCE, FileQuestion.parser(), Inheritance.parser());

  private static final Method<FileQuestion, Bequeathed> HEIRS =
      new Method<>(Kind.HEIRS, FileQuestion.parser(), Bequeathed.parser());

  private static final int MOST_LISTED = 2048;

  private final FileParts parts;
  private final FileStore files;
  private final PastFiles past;
  private final Function<FileQuestion, CompletableFuture<Fetching>> leader;

  /** By the hash of a conversation's head, what it says that it continues, or nothing. */
  private final Map<ByteString, String> origins = new LruMap<>(256);

  /** {@code leader} has a file of this shard looked for. */
  Heirlooms(
      FileParts parts,
      FileStore files,
      PastFiles past,
      Function<FileQuestion, CompletableFuture<Fetching>> leader) {
    this.leader = leader;
    this.parts = parts;
    this.files = files;
    this.past = past;
  }

  void serve(BooleanSupplier serving) {
    parts.gathering().serve(CHUNK, serving, this::stored);
    parts.gathering().serve(INHERITANCE, serving, this::inherited);
    parts
        .gathering()
        .serve(
            HEIRS, serving, asked -> parts.calls().read(() -> bequeathed(asked.getConversation())));
  }

  /**
   * Whether a successor has yet to copy a file that this conversation has. Before format 7, only
   * this shard can say. Call it at the leader.
   */
  CompletableFuture<Boolean> areBeingCopied(String origin) {
    var question = FileQuestion.newBuilder().setConversation(origin).build();
    CompletableFuture<List<Bequeathed>> answers =
        parts.gathering().isAlone() || parts.ledger().format() < FileRows.UPLOADERS_FORMAT
            ? completedFuture(List.of(bequeathed(origin)))
            : parts.gathering().askEach(parts.gathering().shards(), HEIRS, _ -> question);
    return answers.thenApply(all -> all.stream().anyMatch(one -> canGive(origin, one)));
  }

  private boolean canGive(String origin, Bequeathed due) {
    return due.getMore()
        || due.getDigestsList().stream()
            .anyMatch(digest -> files.find(new FileId(origin, digest)) != null);
  }

  private Bequeathed bequeathed(String origin) {
    byte[] terminated = Keys.FILE_DUE.of(parts.ledger().domain() + "/");
    byte[] hosted = Arrays.copyOf(terminated, terminated.length - 1);
    Bequeathed.Builder due = Bequeathed.newBuilder();
    parts
        .ledger()
        .store()
        .scan(
            hosted,
            Keys.end(hosted),
            (key, value) -> {
              DueRow row = Stored.parse(DueRow.parser(), value);
              String id = Keys.name(key, 1);
              if (row.getOrigin().equals(origin)
                  && row.getAuthor().equals(FileStore.PAID)
                  && parts.ledger().holds(id)) {
                due.addDigests(Keys.name(key, Keys.FILE_DUE.of(id).length));
              }
              return due.getDigestsCount() < MOST_LISTED;
            });
    return due.setMore(due.getDigestsCount() == MOST_LISTED).build();
  }

  CompletableFuture<Inheritance> inheritance(String successor, String reader) {
    var question = FileQuestion.newBuilder().setConversation(successor).setReader(reader).build();
    return parts.ledger().holds(successor)
        ? inherited(question)
        : parts.gathering().askHolder(successor, INHERITANCE, question);
  }

  private CompletableFuture<Inheritance> inherited(FileQuestion question) {
    String id = question.getConversation();
    return parts
        .calls()
        .read(() -> parts.ledger().conversation(id))
        .thenCompose(
            copy -> {
              boolean known = parts.ledger().access().lists(copy, question.getReader());
              var answer = Inheritance.newBuilder().setSource(known ? source(copy) : "");
              return known
                  ? lacksFiles(id, "").thenApply(lacks -> answer.setLacksFiles(lacks).build())
                  : completedFuture(answer.build());
            });
  }

  /** After that digest. One that nobody has is not waited for. */
  private CompletableFuture<Boolean> lacksFiles(String conversation, String after) {
    byte[] prefix = Keys.FILE_DUE.of(conversation);
    List<String> next = new ArrayList<>(1);
    parts
        .ledger()
        .store()
        .scanSizes(
            Keys.next(Keys.FILE_DUE.of(conversation, after)),
            Keys.end(prefix),
            (key, _) -> !next.add(Keys.name(key, prefix.length)));
    if (next.isEmpty()) {
      return completedFuture(false);
    }
    return leader
        .apply(
            FileQuestion.newBuilder()
                .setConversation(conversation)
                .setDigest(next.getFirst())
                .build())
        .thenCompose(
            state ->
                state.getLost()
                    ? lacksFiles(conversation, next.getFirst())
                    : completedFuture(true));
  }

  /**
   * A row that was made from history, as after a restore, has no origin. The conversation's first
   * version may name one, which counts only if the row's author could read it.
   */
  DueRow withOrigin(FileId id, DueRow due) {
    String domain = parts.ledger().domain();
    if (!due.getOrigin().isEmpty()
        || !Names.isHostedBy(id.conversation(), domain)
        || !Names.isAddress(due.getAuthor())
        || !Names.isAt(due.getAuthor(), domain)) {
      return due;
    }
    String origin = source(parts.ledger().cache().glance(id.conversation())).split("#", 2)[0];
    return Names.isConversation(origin) && !origin.equals(id.conversation())
        ? due.toBuilder().setOrigin(origin).setOriginIsClaimed(true).build()
        : due;
  }

  private String source(ConversationCopy copy) {
    return copy.version() == 0 ? "" : origins.computeIfAbsent(copy.hash(), _ -> readSource(copy));
  }

  private String readSource(ConversationCopy copy) {
    for (Op op : Departures.versionAt(parts.ledger(), copy, 1).entry().ops()) {
      if (op instanceof Op.SetAttribute set && set.key().equals("origin") && set.value() != null) {
        return set.value();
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
        claim(search)
            .setConversation(id.conversation())
            .setDigest(id.digest())
            .setName(search.due.getName())
            .setOffset(offset)
            .setUnhurried(!search.isUrgent())
            .build();
    return parts.ledger().holds(id.conversation())
        ? stored(question)
        : parts.gathering().askHolder(id.conversation(), CHUNK, question);
  }

  private FileQuestion.Builder claim(Search search) {
    FileQuestion.Builder claim = FileQuestion.newBuilder();
    if (!search.due.getOriginIsClaimed()) {
      return claim;
    }
    ConversationCopy copy = parts.ledger().cache().glance(search.id.conversation());
    long named = search.due.getVersion();
    if (named > 0 && named <= copy.version()) {
      claim
          .setSource(source(copy))
          .setNamedMs(Departures.versionAt(parts.ledger(), copy, named).entry().timeMillis());
    }
    return claim.setReader(search.due.getAuthor());
  }

  private CompletableFuture<FileChunk> stored(FileQuestion question) {
    FileId id = new FileId(question.getConversation(), question.getDigest());
    return parts
        .calls()
        .read(() -> id)
        .thenCompose(_ -> mayRead(id, question))
        .thenCompose(
            allowed ->
                !allowed
                    ? completedFuture(FileChunk.getDefaultInstance())
                    : Optional.ofNullable(files.find(id))
                        .map(file -> present(id, file, question.getOffset()))
                        .orElseGet(() -> lacking(question)));
  }

  private CompletableFuture<Boolean> mayRead(FileId id, FileQuestion question) {
    String reader = question.getReader();
    if (reader.isEmpty()
        || parts.ledger().conversation(id.conversation()).isErased()
        || !OriginClaims.hold(parts.ledger(), question)) {
      return completedFuture(reader.isEmpty());
    }
    return past.limits(id.conversation(), reader)
        ? past.nameFor(reader, id, null).thenApply(Optional::isPresent)
        : completedFuture(true);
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
