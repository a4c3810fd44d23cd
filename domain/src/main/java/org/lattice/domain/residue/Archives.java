package org.lattice.domain.residue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** Knows the files whose bytes do not show what they hold. */
final class Archives {
  /** How zip, gzip, bzip2, xz, zstd, lz4, 7z and rar files begin. */
  private static final List<byte[]> STARTS =
      Stream.of(
              "504b0304",
              "1f8b08",
              "425a68",
              "fd377a585a",
              "28b52ffd",
              "04224d18",
              "377abcaf",
              "52617221")
          .map(HexFormat.of()::parseHex)
          .toList();

  private static final byte[] TAR = {'u', 's', 't', 'a', 'r'};
  private static final int TAR_AT = 257;

  private Archives() {}

  static boolean is(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return begin(in.readNBytes(TAR_AT + TAR.length));
    }
  }

  /** Whether one begins with these bytes. */
  static boolean begin(byte[] bytes) {
    return has(bytes, TAR_AT, TAR) || STARTS.stream().anyMatch(start -> has(bytes, 0, start));
  }

  private static boolean has(byte[] bytes, int at, byte[] mark) {
    return bytes.length >= at + mark.length
        && Arrays.equals(bytes, at, at + mark.length, mark, 0, mark.length);
  }
}
