package org.lattice.domain.ledger;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.document.ErasedMessages;
import org.lattice.document.Op;
import org.lattice.domain.proto.FilesProto.DueRow;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.proto.FilesProto.NamingRow;
import org.lattice.domain.proto.FilesProto.UploaderRow;
import org.lattice.platform.Store;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/** Which files of its conversations a shard has, and which it lacks. */
public final class FileRows {
  /** From which uploaders are noted, and an erasure takes files by {@link FileErasing}. */
  public static final int UPLOADERS_FORMAT = 7;

  /** Part of the stored format. */
  public static final int CHUNK_BYTES = 64 << 10;

  static final byte ENDED = Keys.FILE_ENDED.of()[0];

  private FileRows() {}

  /** Followed history is noted before it is checked. Its host could as well send real files. */
  static void note(Store store, ConversationCopy copy, Segment segment) {
    unnoted(store, segment, ErasedMessages.NONE)
        .forEach(
            (digest, due) ->
                store.write(
                    new Store.Batch().put(Keys.FILE_DUE.of(copy.id(), digest), due.toByteArray())));
  }

  static void noteNamings(Store store, Segment segment) {
    Store.Batch rows = new Store.Batch();
    for (Version version : segment.versions()) {
      String author = version.writer().author();
      for (Op op : version.entry().delta().ops()) {
        if (op instanceof Op.Edit edit) {
          for (Attachment file : Attachment.namedBy(List.of(edit)).toList()) {
            rows.put(
                Keys.FILE_NAMING.of(segment.conversation(), file.digest(), author),
                naming(version, edit, file).toByteArray());
          }
        }
      }
    }
    if (rows.size() > 0) {
      store.write(rows);
    }
  }

  static NamingRow naming(Version version, Op.Edit edit, Attachment file) {
    return NamingRow.newBuilder()
        .setAuthor(version.writer().author())
        .setVersion(version.number())
        .setMessage(edit.message())
        .setName(file.name())
        .build();
  }

  /** Whether the conversation has a file, a part of one, or one that is due. */
  public static boolean any(Store store, String conversation) {
    List<byte[]> keys = new ArrayList<>();
    for (Keys table : List.of(Keys.FILE, Keys.FILE_DUE, Keys.FILE_BEGUN)) {
      byte[] prefix = table.of(conversation);
      store.scanSizes(prefix, Keys.end(prefix), (key, _) -> !keys.add(key));
    }
    return !keys.isEmpty();
  }

  /** By address, this domain's accounts that have uploaded the file. */
  public static Map<String, UploaderRow> uploaders(
      Store store, String conversation, String digest) {
    Map<String, UploaderRow> rows = new LinkedHashMap<>();
    byte[] prefix = Keys.FILE_UPLOADER.of(conversation, digest);
    store.scan(
        prefix,
        Keys.end(prefix),
        (key, row) -> {
          rows.put(Keys.name(key, prefix.length), Stored.parse(UploaderRow.parser(), row));
          return true;
        });
    return rows;
  }

  /** One for each author who has named the file. They may be ahead of the checked history. */
  public static List<NamingRow> namings(Store store, String conversation, String digest) {
    List<NamingRow> rows = new ArrayList<>();
    byte[] prefix = Keys.FILE_NAMING.of(conversation, digest);
    store.scan(
        prefix, Keys.end(prefix), (_, row) -> rows.add(Stored.parse(NamingRow.parser(), row)));
    return rows;
  }

  /** By digest, the files that unerased text names, and that are neither stored nor due. */
  public static Map<String, DueRow> unnoted(Store store, Segment segment, ErasedMessages erased) {
    String id = segment.conversation();
    Map<String, DueRow> rows = new LinkedHashMap<>();
    for (Version version : segment.versions()) {
      List<Op> edits =
          version.entry().delta().ops().stream()
              .filter(
                  op ->
                      op instanceof Op.Edit edit
                          && !erased.covers(version.number(), edit.message()))
              .toList();
      for (Attachment file : Attachment.namedBy(edits).toList()) {
        if (find(store, id, file.digest()) == null && due(store, id, file.digest()) == null) {
          var due =
              DueRow.newBuilder()
                  .setName(file.name())
                  .setAuthor(version.writer().author())
                  .setVersion(version.number());
          rows.putIfAbsent(file.digest(), due.build());
        }
      }
    }
    return rows;
  }

  public static @Nullable FileRow find(Store store, String conversation, String digest) {
    byte[] row = store.get(Keys.FILE.of(conversation, digest));
    return row == null ? null : Stored.parse(FileRow.parser(), row);
  }

  public static @Nullable DueRow due(Store store, String conversation, String digest) {
    byte[] row = store.get(Keys.FILE_DUE.of(conversation, digest));
    return row == null ? null : Stored.parse(DueRow.parser(), row);
  }
}
