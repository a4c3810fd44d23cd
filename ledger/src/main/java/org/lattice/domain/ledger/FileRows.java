package org.lattice.domain.ledger;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.document.Op;
import org.lattice.domain.proto.FilesProto.DueRow;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.proto.FilesProto.NamingRow;
import org.lattice.platform.Store;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/** Which files of its conversations a shard has, and which it lacks. */
public final class FileRows {

  static final byte ENDED = Keys.FILE_ENDED.of()[0];

  private FileRows() {}

  /** Followed history is noted before it is checked. Its host could as well send real files. */
  static void note(Store store, ConversationCopy copy, Segment segment) {
    unnoted(store, segment)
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
            var row =
                NamingRow.newBuilder()
                    .setAuthor(author)
                    .setVersion(version.number())
                    .setMessage(edit.message())
                    .setName(file.name());
            rows.put(
                Keys.FILE_NAMING.of(segment.conversation(), file.digest(), author),
                row.build().toByteArray());
          }
        }
      }
    }
    if (rows.size() > 0) {
      store.write(rows);
    }
  }

  /** One for each author who has named the file. They may be ahead of the checked history. */
  public static List<NamingRow> namings(Store store, String conversation, String digest) {
    List<NamingRow> rows = new ArrayList<>();
    byte[] prefix = Keys.FILE_NAMING.of(conversation, digest);
    store.scan(
        prefix, Keys.end(prefix), (_, row) -> rows.add(Stored.parse(NamingRow.parser(), row)));
    return rows;
  }

  /** By digest, the files that the segment names, and that are neither stored nor due. */
  public static Map<String, DueRow> unnoted(Store store, Segment segment) {
    String id = segment.conversation();
    Map<String, DueRow> rows = new LinkedHashMap<>();
    for (Version version : segment.versions()) {
      for (Attachment file : Attachment.namedBy(version.entry().delta().ops()).toList()) {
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
