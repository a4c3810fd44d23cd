package org.lattice.domain.residue;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexCommit;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.StandardDirectoryReader;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.backup.Dumps;
import org.lattice.domain.index.CheckedDirectory;
import org.lattice.domain.index.Grams;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.text.Folding;
import org.lattice.platform.Store;
import org.lattice.platform.local.TableFile;
import org.lattice.replication.copy.DumpLoader;
import org.lattice.replication.log.LeftEntries;

/**
 * Searches data folders and backups file by file, so it finds what a node itself no longer reads:
 * replaced rows, reused log files and deleted entries of the index. It changes nothing, and blocks.
 */
public final class Residue {
  private static final byte[] BACKUP = "lattice backup ".getBytes(US_ASCII);
  private static final int PIECE_BYTES = 1 << 20;

  private final Needle needle;
  private final Set<Finding> findings = new LinkedHashSet<>();
  private final Set<Unread> unread = new LinkedHashSet<>();
  private final Set<Path> indexed = new HashSet<>();

  /**
   * Where the text is.
   *
   * @param place a table, "log", "index", or "bytes" in a file of no known kind
   * @param conversation empty if it is not known
   */
  public record Finding(Path file, String place, String conversation) {}

  /** Some of this file could not be decoded, and may have the text. */
  public record Unread(Path file, String reason) {}

  private interface Reading {
    void run() throws IOException;
  }

  public Residue(String text) {
    this.needle = new Needle(text);
  }

  public Set<Finding> findings() {
    return findings;
  }

  public Set<Unread> unread() {
    return unread;
  }

  /** The numbers of the text's lines that are too short to be sought. */
  public List<Integer> unsought() {
    return needle.tooShort();
  }

  /** A file, or a folder with all that is in it. */
  public void search(Path path) throws IOException {
    List<Path> all;
    try (Stream<Path> walk = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
      all = walk.sorted().toList();
    }
    if (all.stream().noneMatch(Files::isRegularFile)) {
      unread.add(new Unread(path, "it has no file"));
    }
    for (Path one : all) {
      if (isIndex(one)) {
        attempt(one, () -> searchIndex(one));
      } else if (Files.isRegularFile(one) && !indexed.contains(one)) {
        attempt(one, () -> searchFile(one));
      }
    }
  }

  private void searchFile(Path file) throws IOException {
    Contents contents =
        new Contents(
            needle,
            (place, id) -> findings.add(new Finding(file, place, id)),
            reason -> unread.add(new Unread(file, reason)));
    BiConsumer<byte[], byte[]> rows =
        (key, row) -> attempt(file, () -> contents.searchRow(key, row));
    String name = file.getFileName().toString();
    if (name.endsWith(".sst")) {
      if (TableFile.forEachRow(file, rows) > 0) {
        unread.add(new Unread(file, "it keeps earlier values of its own rows"));
      }
    } else if (LeftEntries.isLogFile(name)) {
      LeftEntries.forEach(
          ByteBuffer.wrap(Files.readAllBytes(file)),
          entry -> attempt(file, () -> contents.searchEntry(entry)));
    } else if (isIndex(file.resolveSibling("")) && Files.size(file) > 0) {
      unread.add(new Unread(file, "it is in no whole segment of the index"));
    } else if (Archives.is(file)) {
      unread.add(new Unread(file, "it is compressed, or an archive; unpack it"));
    } else {
      searchIfBackup(file, rows);
    }
    if (findings.stream().noneMatch(finding -> finding.file().equals(file))) {
      searchBytes(file);
    }
  }

  private void searchBytes(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      forEachPiece(
          in,
          piece -> {
            if (needle.endsIn(file, piece)) {
              findings.add(new Finding(file, "bytes", ""));
            }
          });
    }
  }

  private static void forEachPiece(InputStream in, Consumer<byte[]> visitor) throws IOException {
    for (byte[] piece = in.readNBytes(PIECE_BYTES);
        piece.length > 0;
        piece = in.readNBytes(PIECE_BYTES)) {
      visitor.accept(piece);
    }
  }

  private static void searchIfBackup(Path file, BiConsumer<byte[], byte[]> rows)
      throws IOException {
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      if (!Arrays.equals(in.readNBytes(BACKUP.length), BACKUP)) {
        return;
      }
      for (int next = 0; next != '\n' && next >= 0; next = in.read()) {
        // The rest of the line names the domain.
      }
      Dumps.forEach(
          in,
          (shard, dump) -> {
            if (shard < ShardMap.ROOT) {
              dump.transferTo(OutputStream.nullOutputStream()); // It says since when.
              return;
            }
            DumpLoader loader = new DumpLoader(new RowSink(rows));
            forEachPiece(dump, piece -> loader.load(ByteString.copyFrom(piece)));
            if (!loader.isComplete()) {
              throw new IOException("the backup is cut short");
            }
          });
    }
  }

  /** Segment by segment, since a node commits them only now and then. */
  private void searchIndex(Path folder) throws IOException {
    try (Directory files = new CheckedDirectory(new NIOFSDirectory(folder))) {
      if (DirectoryReader.indexExists(files)) {
        for (IndexCommit commit : DirectoryReader.listCommits(files)) {
          commit.getFileNames().forEach(name -> indexed.add(folder.resolve(name)));
        }
      }
      for (String name : files.listAll()) {
        if (name.endsWith(".si")) {
          attempt(folder.resolve(name), () -> searchSegment(folder, files, name));
        }
      }
    }
  }

  /** It is opened without its deletions. */
  private void searchSegment(Path folder, Directory files, String infoFile) throws IOException {
    byte[] id = new byte[StringHelper.ID_LENGTH];
    try (IndexInput header = files.openInput(infoFile, IOContext.READONCE)) {
      header.seek(Integer.BYTES);
      header.seek(CodecUtil.headerLength(header.readString()));
      header.readBytes(id, 0, id.length);
    }
    Codec codec = Codec.getDefault();
    SegmentInfo info =
        codec
            .segmentInfoFormat()
            .read(files, IndexFileNames.parseSegmentName(infoFile), id, IOContext.DEFAULT);
    info.setCodec(codec);
    SegmentInfos alone = new SegmentInfos(info.getVersion().major);
    alone.add(new SegmentCommitInfo(info, 0, 0, -1, -1, -1, id));
    try (DirectoryReader reader = StandardDirectoryReader.open(files, alone, null, null)) {
      for (String line : needle.lines()) {
        String word = Grams.withSingleSpaces(Folding.fold(line));
        if (new IndexSearcher(reader).count(Grams.query(List.of(word))) > 0) {
          findings.add(new Finding(folder, "index", ""));
        }
      }
    }
    info.files().forEach(name -> indexed.add(folder.resolve(name)));
  }

  private static boolean isIndex(Path path) {
    return path.endsWith("index") && Files.isDirectory(path);
  }

  private void attempt(Path file, Reading reading) {
    try {
      reading.run();
    } catch (IOException | RuntimeException e) {
      unread.add(new Unread(file, String.valueOf(e.getMessage())));
    }
  }

  /** Keeps nothing. */
  private record RowSink(BiConsumer<byte[], byte[]> rows) implements Store {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return null;
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {}

    @Override
    public void write(Batch batch) {
      for (int i = 0; i < batch.size(); i++) {
        rows.accept(batch.key(i), requireNonNull(batch.value(i)));
      }
    }
  }
}
