package org.lattice.domain.files;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.FilesProto.DueRow;
import org.lattice.domain.proto.RecordsProto.BlankingRow;
import org.lattice.platform.LruMap;

/** The files that this domain may yet get before another erases them. At the leader. */
public final class Awaited {
  private static final int MOST_SOUGHT = 64;

  private final Ledger ledger;
  private final BiConsumer<FileId, DueRow> seek;
  private final Source source;
  private final Heirs heirs;

  /** The domains from which a file cannot be had, by what they did after the erasure. */
  private final Map<FileId, Set<String>> denials = new LruMap<>(1 << 16);

  interface Source {
    /** Whether the file would be fetched from that domain. */
    boolean is(String domain, FileId id, DueRow due);
  }

  Awaited(Ledger ledger, Source source, BiConsumer<FileId, DueRow> seek, Heirs heirs) {
    this.heirs = heirs;
    this.ledger = ledger;
    this.source = source;
    this.seek = seek;
  }

  /** Those that its successors may yet get before it erases them itself. */
  public Heirs heirs() {
    return heirs;
  }

  /**
   * Whether that domain may still give some file that was named up to a version. Those are then
   * asked for, so the answer becomes no as they arrive or are denied.
   */
  public boolean from(String domain, String conversation, long version) {
    Map<FileId, DueRow> awaited = new LinkedHashMap<>();
    byte[] prefix = Keys.FILE_DUE.of(conversation);
    ledger
        .store()
        .scan(
            prefix,
            Keys.end(prefix),
            (key, row) -> {
              FileId id = new FileId(conversation, Keys.name(key, prefix.length));
              DueRow due = Stored.parse(DueRow.parser(), row);
              if (due.getVersion() <= version
                  && !denials.getOrDefault(id, Set.of()).contains(domain)
                  && source.is(domain, id, due)) {
                awaited.put(id, due);
              }
              return awaited.size() < MOST_SOUGHT;
            });
    awaited.forEach(seek);
    return !awaited.isEmpty();
  }

  /** It lacks the file or will not give it, or this domain cannot keep what it gives. */
  void denied(FileId id, String domain) {
    BlankingRow messages = ledger.erasures().ofMessages(id.conversation());
    if (ledger.erasures().of(id.conversation()) != null
        || (messages != null && messages.getStage() == BlankingRow.Stage.HIDDEN)) {
      denials.computeIfAbsent(id, _ -> new HashSet<>()).add(domain);
    }
  }
}
