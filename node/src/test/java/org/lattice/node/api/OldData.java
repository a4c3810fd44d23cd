package org.lattice.node.api;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.lattice.node.launch.LocalNode;
import org.lattice.protocol.export.ExportAudit;
import org.lattice.trust.RootTrust;
import org.lattice.trust.folder.Issuer;
import org.lattice.trust.folder.KeysFolder;

/** Writes and reads the archives of data that earlier releases stored. */
final class OldData {
  private OldData() {}

  /** Signing keys that last until the end of 2053. */
  static void createLastingKeys(Path dir, List<String> domains) throws IOException {
    for (String domain : domains) {
      var keys = new KeysFolder(dir.resolve("keys").resolve(domain));
      Issuer.createRoot(keys, domain, InstantSource.fixed(Instant.parse("2025-01-01T00:00:00Z")))
          .rotate(Duration.ZERO, Duration.ofDays(29 * 365));
    }
  }

  static void pack(Path dir, List<String> folders, Path file) throws IOException {
    try (var zip = new ZipOutputStream(Files.newOutputStream(file))) {
      for (String folder : folders) {
        try (var paths = Files.walk(dir.resolve(folder))) {
          for (Path path : paths.filter(OldData::isData).sorted().toList()) {
            zip.putNextEntry(new ZipEntry(dir.relativize(path).toString()));
            Files.copy(path, zip);
          }
        }
      }
    }
  }

  /** RocksDB's diagnostic logs describe the machine, and nothing reads them. */
  private static boolean isData(Path path) {
    return Files.isRegularFile(path) && !path.getFileName().toString().startsWith("LOG");
  }

  static InputStream open(String file) {
    return requireNonNull(OldData.class.getResourceAsStream("/old-data/" + file));
  }

  static void unpack(String archive, Path dir) throws IOException {
    try (var zip = new ZipInputStream(open(archive))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path file = dir.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(zip, file);
      }
    }
  }

  /** Checks the hash chain, every signature and every rebase. */
  static ExportAudit audit(LocalNode node, String conversation) throws Exception {
    var export = new ByteArrayOutputStream();
    node.admin().export(conversation, export);
    return ExportAudit.of(
        new ByteArrayInputStream(export.toByteArray()),
        new RootTrust(new KeysFolder(node.config().paths().keys()).roots()),
        System.currentTimeMillis());
  }
}
