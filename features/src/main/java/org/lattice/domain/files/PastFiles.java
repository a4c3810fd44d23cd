package org.lattice.domain.files;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.document.Document;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.FilesProto.NamingRow;
import org.lattice.domain.proto.FilesProto.UploaderRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.rewind.Aside;
import org.lattice.domain.rewind.HeldVersions;
import org.lattice.domain.rewind.Rewinds;
import org.lattice.platform.LruMap;
import org.lattice.platform.Worker;

/**
 * Keeps from an account the files that only text from before its time names. Anyone can type a
 * digest, so the account's own naming of such a file does not count.
 */
public final class PastFiles {
  private final FileParts parts;
  private final Ledger ledger;
  private final FileStore files;
  private final Rewinds rewinds;
  private final Worker worker;
  private final Aside aside = this::runAside;
  private final Map<Sought, Optional<String>> found = new LruMap<>(256);

  /** A file in the document with a history hash. */
  private record Sought(ByteString hash, String digest) {}

  PastFiles(FileParts parts, FileStore files, Rewinds rewinds, Worker worker) {
    this.parts = parts;
    this.ledger = parts.ledger();
    this.files = files;
    this.rewinds = rewinds;
    this.worker = worker;
  }

  /** Whether the account may read only some of the conversation's files. */
  public boolean limits(String conversation, String address) {
    return ledger.access().readsFrom(ledger.conversation(conversation), address) > 0;
  }

  /**
   * For an account that it {@link #limits}: a name under which that may see the file, or nothing if
   * it may not have it. The {@code present} document spares most files a look at an earlier one.
   */
  public CompletableFuture<Optional<String>> nameFor(
      String address, FileId id, @Nullable Document present) {
    ConversationCopy copy = ledger.conversation(id.conversation());
    long from = ledger.access().readsFrom(copy, address);
    List<NamingRow> namings = FileRows.namings(ledger.store(), id.conversation(), id.digest());
    boolean theirsAlone =
        namings.stream()
            .allMatch(naming -> naming.getAuthor().isEmpty() || naming.getAuthor().equals(address));
    boolean claims = false;
    for (NamingRow naming : namings) {
      if (naming.getVersion() > from) {
        if (!naming.getAuthor().equals(address) || theirsAlone) {
          return completedFuture(Optional.of(naming.getName()));
        }
        claims = true;
      }
    }
    if (present != null && !claims) {
      for (NamingRow naming : namings) {
        Attachment item = Attachment.find(present, naming.getMessage(), id.digest());
        if (item != null) {
          return completedFuture(Optional.of(item.name()));
        }
      }
    }
    return nameAt(from, id);
  }

  /** As {@link #nameFor}, of a file that is in the text which the account sees. */
  public CompletableFuture<Boolean> mayCopy(String address, FileId id) {
    boolean claims =
        FileRows.namings(ledger.store(), id.conversation(), id.digest()).stream()
            .anyMatch(naming -> naming.getAuthor().equals(address));
    return claims
        ? nameFor(address, id, null).thenApply(Optional::isPresent)
        : completedFuture(true);
  }

  /**
   * Whoever has the bytes may share them again, and no erasure of another's message takes them
   * meanwhile.
   */
  CompletableFuture<?> noteUpload(String address, FileId id, String name) {
    long next = ledger.conversation(id.conversation()).version() + 1;
    List<Row> rows = new ArrayList<>();
    if (limits(id.conversation(), address)) {
      NamingRow row = NamingRow.newBuilder().setVersion(next).setName(name).build();
      byte[] key = Keys.FILE_NAMING.of(id.conversation(), id.digest(), "");
      rows.add(Stored.put(key, row.toByteString()));
    }
    if (ledger.format() >= FileRows.UPLOADERS_FORMAT) {
      var row = UploaderRow.newBuilder().setVersion(next).setName(name).build();
      byte[] key = Keys.FILE_UPLOADER.of(id.conversation(), id.digest(), address);
      rows.add(Stored.put(key, row.toByteString()));
    }
    Row file = files.asStored(Keys.FILE.of(id.conversation(), id.digest()));
    if (!file.hasValue()) {
      return failedFuture(new UnavailableException("the file was erased as it arrived"));
    }
    return rows.isEmpty()
        ? completedFuture(true)
        : files
            .write(id.conversation(), rows, List.of(file))
            .thenCompose(
                noted ->
                    noted
                        ? completedFuture(true)
                        : noteUpload(address, id, name).thenApply(_ -> true));
  }

  private CompletableFuture<Optional<String>> nameAt(long version, FileId id) {
    var sought = new Sought(HeldVersions.hashAt(ledger, id.conversation(), version), id.digest());
    Optional<String> known = found.get(sought);
    if (known != null) {
      return completedFuture(known);
    }
    return rewinds
        .to(id.conversation(), version, aside)
        .thenCompose(
            then ->
                aside.run(() -> Optional.ofNullable(Attachment.find(then.document(), id.digest()))))
        .thenApply(
            item -> {
              Optional<String> name = item.map(Attachment::name);
              found.put(sought, name);
              return name;
            });
  }

  private <T> CompletableFuture<T> runAside(Callable<T> work) {
    CompletableFuture<T> result = parts.calls().start();
    FutureTask<T> task = new FutureTask<>(work);
    worker.submit(
        task,
        () -> {
          if (task.state() == Future.State.SUCCESS) {
            result.complete(task.resultNow());
          } else {
            result.completeExceptionally(task.exceptionNow());
          }
        },
        result::completeExceptionally);
    return result;
  }
}
