package org.lattice.domain.ledger;

import com.google.common.primitives.Longs;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.domain.proto.FilesProto.DueRow;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.proto.FilesProto.NamingRow;
import org.lattice.domain.proto.RecordsProto.ErasedFiles;
import org.lattice.platform.Store;

/**
 * Applies what a leader has found of the files of erased messages. No upload is logged between its
 * look and this, but text is: a file stays if a later version or a held delta names it.
 */
final class FileErasing {
  private final Store store;
  private final String id;
  private final ErasedFiles step;
  private final Store.Batch rows;

  /** By digest, the name in a held delta. */
  private final Map<String, String> held = new HashMap<>();

  FileErasing(Store store, ConversationCopy copy, ErasedFiles step, Store.Batch rows) {
    this.store = store;
    this.id = copy.id();
    this.step = step;
    this.rows = rows;
    copy.outbox.inOrder().stream()
        .flatMap(delta -> Attachment.namedBy(delta.ops()))
        .forEach(file -> held.putIfAbsent(file.digest(), file.name()));
  }

  void apply() {
    for (ErasedFiles.File file : step.getFilesList()) {
      String name = file.hasName() ? file.getName() : laterName(file.getDigest());
      if (name == null) {
        delete(file.getDigest());
      } else {
        keep(file, name);
      }
    }
    if (step.getUnfinished()) {
      byte[] prefix = Keys.FILE_BEGUN.of(id);
      store.scan(
          prefix,
          Keys.end(prefix),
          (key, length) -> {
            deleteChunks(Keys.number(key, prefix.length), Longs.fromByteArray(length));
            rows.delete(key);
            return true;
          });
    }
  }

  private @Nullable String laterName(String digest) {
    return FileRows.namings(store, id, digest).stream()
        .filter(naming -> !naming.getAuthor().isEmpty() && naming.getVersion() > step.getVersion())
        .map(NamingRow::getName)
        .findFirst()
        .orElse(held.get(digest));
  }

  private void delete(String digest) {
    FileRow file = FileRows.find(store, id, digest);
    if (file != null) {
      deleteChunks(file.getUpload(), file.getSize());
      rows.delete(Keys.FILE_ENDED.of(id, file.getUpload()));
    }
    rows.delete(Keys.FILE.of(id, digest)).delete(Keys.FILE_DUE.of(id, digest));
    FileRows.namings(store, id, digest)
        .forEach(naming -> rows.delete(Keys.FILE_NAMING.of(id, digest, naming.getAuthor())));
    FileRows.uploaders(store, id, digest)
        .keySet()
        .forEach(address -> rows.delete(Keys.FILE_UPLOADER.of(id, digest, address)));
  }

  private void deleteChunks(long upload, long bytes) {
    for (long chunk = 0; chunk * FileRows.CHUNK_BYTES < bytes; chunk++) {
      rows.delete(Keys.FILE_CHUNK.of(id, upload, chunk));
    }
  }

  /** None of its rows keeps a name that only erased text gave it. */
  private void keep(ErasedFiles.File kept, String name) {
    String digest = kept.getDigest();
    FileRow file = FileRows.find(store, id, digest);
    if (file != null) {
      rows.put(Keys.FILE.of(id, digest), file.toBuilder().setName(name).build().toByteArray());
    }
    DueRow due = FileRows.due(store, id, digest);
    if (due != null) {
      rows.put(Keys.FILE_DUE.of(id, digest), due.toBuilder().setName(name).build().toByteArray());
    }
    Map<String, NamingRow> staying = new HashMap<>();
    kept.getNamingsList().forEach(naming -> staying.put(naming.getAuthor(), naming));
    for (NamingRow naming : FileRows.namings(store, id, digest)) {
      byte[] key = Keys.FILE_NAMING.of(id, digest, naming.getAuthor());
      NamingRow earlier = staying.get(naming.getAuthor());
      if (naming.getAuthor().isEmpty()) {
        rows.put(key, naming.toBuilder().setName(name).build().toByteArray());
      } else if (earlier != null && naming.getVersion() <= step.getVersion()) {
        rows.put(key, earlier.toByteArray());
      } else if (naming.getVersion() <= step.getVersion()
          && kept.getErasedAuthorsList().contains(naming.getAuthor())) {
        rows.delete(key);
      }
    }
    kept.getSpentList()
        .forEach(address -> rows.put(Keys.FILE_UPLOADER.of(id, digest, address), Keys.NOTHING));
  }
}
