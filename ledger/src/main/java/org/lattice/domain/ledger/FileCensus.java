package org.lattice.domain.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.document.ErasedMessages;
import org.lattice.document.Op;
import org.lattice.document.Step;
import org.lattice.domain.proto.FilesProto.NamingRow;
import org.lattice.platform.Store;
import org.lattice.protocol.Version;

/**
 * Reads one stored history for the files that an erasure concerns, and for what still names each.
 * For any one thread at a time.
 */
public final class FileCensus {
  private static final int BYTES_PER_STEP = 1 << 20;

  private final Store store;
  private final String id;
  private final ErasedMessages erased;
  private final long settled;
  private final long end;
  private final long through;
  private final SortedMap<String, Named> files = new TreeMap<>();

  /** By author, the last version that was blank before this domain had looked at its files. */
  private final Map<String, Long> unseen = new HashMap<>();

  private long read;
  private boolean failed;

  /** What the history says of one file. */
  public static final class Named {
    /** By author, the last version whose erased text names it. */
    public final Map<String, Long> erased = new TreeMap<>();

    /** By author, the last naming that stays. */
    public final Map<String, NamingRow> staying = new TreeMap<>();

    private @Nullable String name;
    private long mark;

    /** The first that stays. */
    public @Nullable String name() {
      return name;
    }

    /** The last that erased a naming of it, or 0. */
    public long mark() {
      return mark;
    }
  }

  /**
   * @param settled the version through which an earlier census has been acted on
   * @param end the last version that is erased here
   */
  public FileCensus(
      Store store, ConversationCopy copy, ErasedMessages erased, long settled, long end) {
    this.store = store;
    this.id = copy.id();
    this.erased = erased;
    this.settled = settled;
    this.end = end;
    this.through = copy.storedVersion();
  }

  /** Blocks. Returns whether more remains. */
  public boolean step() {
    if (read == 0 && !FileRows.any(store, id)) {
      return false;
    }
    for (long work = 0; read < through; ) {
      if (work >= BYTES_PER_STEP) {
        return true;
      }
      List<StoredBlocks.Block> row = StoredBlocks.read(store, id, read);
      if (row.isEmpty()) {
        failed = true;
        return false;
      }
      for (StoredBlocks.Block stored : row) {
        var block = stored.decode();
        work += block.entryBytes();
        block.versions().forEach(this::add);
        read = block.end();
      }
    }
    if (isBlind()) {
      addStored();
    } else {
      files.values().removeIf(file -> file.erased.isEmpty());
    }
    return false;
  }

  /** Whether the history was cut meanwhile. */
  public boolean hasFailed() {
    return failed;
  }

  /** By digest: those that erased text names, or all if it {@link #isBlind}. */
  public SortedMap<String, Named> files() {
    return files;
  }

  /** Whether some erased text was blank already, and so may have named any file. */
  public boolean isBlind() {
    return !unseen.isEmpty();
  }

  /** The last version of that text which is by this author, or 0. */
  public long lastUnseenOf(String author) {
    return unseen.getOrDefault(author, 0L);
  }

  public long end() {
    return end;
  }

  /** It knows of every naming up to this version. */
  public long through() {
    return Math.max(through, read);
  }

  private void add(Version version) {
    String author = version.writer().author();
    long number = version.number();
    boolean blank = number > settled && number <= end && version.entry().delta().isBlank();
    for (Op op : version.entry().delta().ops()) {
      if (op instanceof Op.Edit edit) {
        if (blank && edit.steps().stream().anyMatch(FileCensus::mayHideFile)) {
          unseen.put(author, number);
        }
        Attachment.namedBy(List.of(edit)).forEach(file -> add(version, edit, file));
      }
    }
  }

  private void add(Version version, Op.Edit edit, Attachment file) {
    Named named = files.computeIfAbsent(file.digest(), _ -> new Named());
    String author = version.writer().author();
    if (erased.covers(version.number(), edit.message())) {
      named.erased.put(author, version.number());
      named.mark = Math.max(named.mark, erased.messages().getOrDefault(edit.message(), 0L) + 1);
    } else {
      named.staying.put(author, FileRows.naming(version, edit, file));
      named.name = named.name == null ? file.name() : named.name;
    }
  }

  private static boolean mayHideFile(Step step) {
    return step instanceof Step.Format
        || (step instanceof Step.Insert insert && insert.text().startsWith("*"));
  }

  private void addStored() {
    for (Keys table : List.of(Keys.FILE, Keys.FILE_DUE)) {
      byte[] prefix = table.of(id);
      List<String> digests = new ArrayList<>();
      store.scanSizes(
          prefix, Keys.end(prefix), (key, _) -> digests.add(Keys.name(key, prefix.length)));
      digests.forEach(digest -> files.computeIfAbsent(digest, _ -> new Named()));
    }
  }
}
