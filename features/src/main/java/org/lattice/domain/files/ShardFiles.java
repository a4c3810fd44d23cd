package org.lattice.domain.files;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.domain.budget.Tally;
import org.lattice.domain.call.Method;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.lead.Leader;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.FilesProto.DueRow;
import org.lattice.domain.proto.FilesProto.Fetching;
import org.lattice.domain.proto.FilesProto.FileQuestion;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.proto.FilesProto.Inheritance;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.rewind.Rewinds;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Environment;
import org.lattice.domain.setup.Feature;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.LruMap;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Packet;

/** The files of one shard, at any of its copies. Its callers check who may do what. */
public final class ShardFiles implements Feature {
  private static final Method<FileQuestion, Fetching> WANTED =
      new Method<>(Kind.FILE_WANTED, FileQuestion.parser(), Fetching.parser());
  private static final long LEADERS_NANOS = 5 * SECOND;
  private static final long LOOK_NANOS = 50 * MILLI;

  /** Each holds about 256 KiB. */
  private static final int MOST_UPLOADS = 128;

  private static final int MOST_UPLOADS_OF_ONE = 8;

  private final FileParts parts;
  private final Ledger ledger;
  private final Leadership leadership;
  private final FileStore files;
  private final PastFiles past;
  private final Heirlooms heirlooms;
  private final Tally ofAccounts;
  private final Tally ofAll;
  private @Nullable Term term;
  private boolean serving;

  public ShardFiles(FileParts parts, Environment environment, Settings settings, Rewinds rewinds) {
    this.parts = parts;
    this.ledger = parts.ledger();
    this.leadership = parts.leadership();
    this.files = new FileStore(parts, environment, settings.fileQuotas());
    this.ofAccounts = new Tally(parts.loop(), settings.commons(), "uploads", MOST_UPLOADS_OF_ONE);
    this.ofAll = new Tally(parts.loop(), settings.commons(), "all uploads", MOST_UPLOADS);
    this.past = new PastFiles(parts, files, rewinds, parts.loop().guard(environment.aside()));
    this.heirlooms = new Heirlooms(parts, files, past, this::askLeader);
    leadership.calls().serve(WANTED, this::wanted);
    heirlooms.serve(() -> serving);
    files.serve(() -> serving);
  }

  /** The leader may have changed. */
  @Override
  public void setServing(boolean nowServing) {
    serving = nowServing;
    Leader leader = leadership.leader();
    if (term != null && !term.leader.equals(leader)) {
      term.close();
      term = null;
    }
    if (term == null && leader != null) {
      term = new Term(leader);
      term.start();
    }
  }

  /** Nothing is asked of the source if the file is refused for its stated size. */
  public CompletableFuture<Upload.Kept> upload(Upload.Terms terms, Pieces source) {
    if (!ofAccounts.take(terms.payer())) {
      throw new UnavailableException("you have " + MOST_UPLOADS_OF_ONE + " uploads under way");
    }
    if (!ofAll.take("")) {
      ofAccounts.release(terms.payer());
      throw new UnavailableException("this node has all the uploads that it can take");
    }
    return parts
        .calls()
        .follow(Upload.run(parts.loop(), files, terms, source))
        .whenComplete(
            (_, _) -> {
              ofAccounts.release(terms.payer());
              ofAll.release("");
            })
        .thenCompose(
            kept ->
                past.noteUpload(
                        terms.payer(),
                        new FileId(terms.conversation(), kept.digest()),
                        terms.name())
                    .thenApply(_ -> kept));
  }

  /** Gives a file that is due its bytes, which had been counted against a quota before. */
  public CompletableFuture<?> supply(FileId id, String name, long size, Pieces source) {
    var terms = new Upload.Terms(id.conversation(), FileStore.PAID, name, size, id.digest(), true);
    return parts.calls().follow(Upload.run(parts.loop(), files, terms, source));
  }

  /** What a successor of this domain's continues, and whether it has that one's files yet. */
  public CompletableFuture<Inheritance> inheritance(String successor, String reader) {
    return heirlooms.inheritance(successor, reader);
  }

  /** Only while this copy leads. */
  public Awaited awaited() {
    return requireNonNull(term).fetches.awaited();
  }

  public PastFiles past() {
    return past;
  }

  /** Whether the bytes are here, or were lacking when the history named them. */
  public boolean knows(FileId id) {
    return files.find(id) != null
        || FileRows.due(ledger.store(), id.conversation(), id.digest()) != null;
  }

  /**
   * A file that only the history knows, for someone who cannot wait for the {@link Stocktaking}.
   */
  public CompletableFuture<Optional<String>> nameInHistory(FileId id) {
    if (!Stocktaking.isAhead(ledger, id.conversation())) {
      return completedFuture(Optional.empty());
    }
    AtomicLong version = new AtomicLong();
    return parts
        .calls()
        .inSteps(
            _ -> true,
            result -> {
              ConversationCopy copy = ledger.conversation(id.conversation());
              if (version.get() >= copy.version()) {
                result.complete(Optional.empty());
                return;
              }
              Segment segment = ledger.histories().after(copy, version.get());
              version.set(segment.end());
              segment.versions().stream()
                  .flatMap(one -> Attachment.namedBy(one.entry().delta().ops()))
                  .filter(file -> file.digest().equals(id.digest()))
                  .findFirst()
                  .ifPresent(file -> result.complete(Optional.of(file.name())));
            });
  }

  /**
   * Has a file that the conversation names fetched, and waits for a while. The result is empty if
   * no domain has it.
   */
  public CompletableFuture<Optional<FileRow>> await(FileId id, String name, long patienceNanos) {
    CompletableFuture<Optional<FileRow>> result = parts.calls().start();
    look(id, name, parts.loop().nanos() + patienceNanos, result);
    return result;
  }

  /** Some bytes from the offset on, or none at the end. */
  public CompletableFuture<ByteString> read(String conversation, FileRow file, long offset) {
    return files.read(conversation, file, offset);
  }

  /**
   * What a successor takes over.
   *
   * @param sizes by digest, of the files that the origin has. Others count when they arrive.
   */
  public record Bequest(String origin, String successor, String author, Map<String, Long> sizes) {}

  /** Fails with {@link NoRoomException} if {@link #bequeath} would not take all of it. */
  public CompletableFuture<Void> checkRoom(Bequest bequest) {
    long[] sizes =
        sizes(bequest, bequest.sizes().keySet().stream().filter(digest -> isNew(bequest, digest)));
    return sizes.length == 0 ? completedFuture(null) : files.checkRoom(bequest.author(), sizes);
  }

  /**
   * Lets a successor take over files of its origin, once it names them. They count against the
   * quota now, so that it cannot stop them later.
   */
  public CompletableFuture<?> bequeath(Bequest bequest, List<Attachment> named) {
    Map<String, String> names = new LinkedHashMap<>();
    named.forEach(file -> names.put(file.digest(), file.name()));
    names.keySet().removeIf(digest -> !isNew(bequest, digest));
    if (names.isEmpty()) {
      return completedFuture(true);
    }
    String successor = bequest.successor();
    List<Row> rows = new ArrayList<>();
    List<Row> expected = new ArrayList<>();
    names.forEach(
        (digest, name) -> {
          String payer = bequest.sizes().containsKey(digest) ? FileStore.PAID : bequest.author();
          var due = DueRow.newBuilder().setName(name).setAuthor(payer).setOrigin(bequest.origin());
          rows.add(Stored.put(Keys.FILE_DUE.of(successor, digest), due.build().toByteString()));
          expected.add(Stored.delete(Keys.FILE.of(successor, digest)));
          expected.add(files.asStored(Keys.FILE_DUE.of(successor, digest)));
        });
    long[] sizes = sizes(bequest, names.keySet().stream());
    Charge charge = new Charge(parts.loop(), files, successor, bequest.author(), sizes);
    return parts
        .calls()
        .follow(charge.write(rows, expected))
        .thenCompose(
            current ->
                current ? completedFuture(true) : bequeath(bequest, named).thenApply(_ -> true));
  }

  private boolean isNew(Bequest bequest, String digest) {
    DueRow due = FileRows.due(ledger.store(), bequest.successor(), digest);
    return (due == null || due.getOrigin().isEmpty())
        && files.find(new FileId(bequest.successor(), digest)) == null;
  }

  private static long[] sizes(Bequest bequest, Stream<String> digests) {
    return digests
        .flatMap(digest -> Stream.ofNullable(bequest.sizes().get(digest)))
        .mapToLong(size -> size)
        .toArray();
  }

  private void wanted(FileQuestion question, Consumer<Fetching> answers) {
    if (term != null && ledger.holds(question.getConversation())) {
      FileId id = new FileId(question.getConversation(), question.getDigest());
      answers.accept(term.fetches.want(id, question.getName(), !question.getUnhurried()));
    }
  }

  private CompletableFuture<Fetching> askLeader(FileQuestion question) {
    return leadership.calls().call(leadership::leaderNode, WANTED, question, LEADERS_NANOS);
  }

  private void look(
      FileId id, String name, long endNanos, CompletableFuture<Optional<FileRow>> result) {
    FileRow file = files.find(id);
    if (file != null) {
      result.complete(Optional.of(file));
      return;
    }
    var question =
        FileQuestion.newBuilder()
            .setConversation(id.conversation())
            .setDigest(id.digest())
            .setName(name);
    var _ =
        askLeader(question.build())
            .thenAccept(
                state -> {
                  if (state.getLost()) {
                    result.complete(Optional.empty());
                  } else if (state.hasNoRoom()) {
                    throw new NoRoomException(state.getNoRoom());
                  } else if (parts.loop().nanos() - endNanos >= 0) {
                    throw new NotHereYetException(
                        "This server does not have the file yet: " + state.getComing() + ".");
                  } else {
                    parts.loop().schedule(LOOK_NANOS, () -> look(id, name, endNanos, result));
                  }
                })
            .exceptionally(
                failure -> {
                  result.completeExceptionally(failure);
                  return null;
                });
  }

  /** The exchange with other domains, while this copy leads. */
  private final class Term {
    private final Leader leader;
    private final ScopedLoop scope = new ScopedLoop(parts.loop());
    private final Fetches fetches;
    private final Map<PeerChannel, Supply> supplies = new LruMap<>(4096);

    Term(Leader leader) {
      this.leader = leader;
      this.fetches = new Fetches(scope, parts, files, heirlooms, leader.channels());
    }

    void start() {
      leader.passFilesTo(this::receive);
      ledger.listen(fetches);
      fetches.start();
      new Leftovers(scope, ledger.store(), files).start();
      new Stocktaking(scope, parts, files, fetches::sweepSoon).start();
    }

    void close() {
      scope.close();
      ledger.forget(fetches);
      fetches.close();
    }

    private void receive(PeerChannel peer, Packet packet) {

      Supply supply =
          supplies.computeIfAbsent(peer, _ -> new Supply(scope, ledger, files, fetches, peer));
      packet.getFileRequestsList().forEach(supply::receive);
      packet.getFileAnswersList().forEach(answer -> fetches.receive(peer.peer(), answer));
      packet.getFilePiecesList().forEach(piece -> fetches.receive(peer.peer(), piece));
    }
  }
}
