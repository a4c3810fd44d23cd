package org.lattice.cli.operate;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.Admin;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.http.Json;
import tools.jackson.core.JacksonException;

/**
 * Gathers conversations and their files into a zip file. Each is downloaded whole before it goes
 * in, so that a node's failure costs only a repeat.
 */
final class DiscoveryArchive {
  private static final int TRIES = 5;
  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final int PAGE = 500;

  /**
   * A followed conversation waits a round trip for its host's word, and a file that is not here for
   * a search of the other domains.
   */
  private static final int AT_ONCE = 16;

  private final NodeConfig config;
  private final AdminClient.Scope scope;
  private final Path folder;
  private final Index index;
  private volatile AdminClient node;

  record Index(
      String domain,
      String made,
      AdminClient.Scope scope,
      List<Listed> conversations,
      List<Missing> missing) {}

  record Listed(String conversation, @Nullable String title, String copy, int files) {}

  record Missing(String conversation, @Nullable String file, String reason) {}

  /** What is needed here of a conversation's JSON. */
  private record Summary(String copy, Map<String, String> attributes, List<Named> files) {}

  private record Named(String digest, String path) {}

  /** Without a summary, either the scope has none of it, or there is a reason. */
  private record Fetched(
      String id, Path json, @Nullable Summary summary, @Nullable String reason) {}

  private record FetchedFile(String path, Path bytes, @Nullable String reason) {}

  private interface Call<T> {
    T run(AdminClient node) throws IOException;
  }

  /** Downloads wait in the folder for their turn. */
  DiscoveryArchive(NodeConfig config, AdminClient.Scope scope, Path folder) throws IOException {
    this.config = config;
    this.scope = scope;
    this.folder = folder;
    this.node = DomainCommand.servingNode(config);
    String now = InstantSource.system().instant().toString();
    this.index = new Index(config.domain(), now, scope, new ArrayList<>(), new ArrayList<>());
  }

  Index index() {
    return index;
  }

  void writeTo(OutputStream out) throws IOException {
    Path spool = Files.createTempDirectory(folder, "discover.partial.");
    Thread cleaner = new Thread(() -> delete(spool));
    Runtime.getRuntime().addShutdownHook(cleaner);
    try {
      ZipOutputStream zip = new ZipOutputStream(new BufferedOutputStream(out));
      zip.setLevel(Deflater.BEST_SPEED);
      for (List<Admin.Head> page = page(""); !page.isEmpty(); ) {
        List<Fetched> all =
            page.stream()
                .gather(Gatherers.mapConcurrent(AT_ONCE, head -> fetch(head.conversation(), spool)))
                .toList();
        for (Fetched fetched : all) {
          add(fetched, spool, zip);
        }
        page = page(page.getLast().conversation());
      }
      zip.putNextEntry(new ZipEntry("index.json"));
      zip.write(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(index));
      zip.finish();
      zip.flush();
    } finally {
      Runtime.getRuntime().removeShutdownHook(cleaner);
      delete(spool);
    }
  }

  private List<Admin.Head> page(String after) throws IOException {
    return steadily(node -> node.heads(after, PAGE, scope.person()));
  }

  private Fetched fetch(String id, Path spool) {
    try {
      Path json = Files.createTempFile(spool, "", "");
      try {
        return steadily(node -> new Fetched(id, json, download(node, id, json), null));
      } catch (AdminClient.RefusedException | AdminClient.CutShortException e) {
        return new Fetched(id, json, null, reason(e));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable Summary download(AdminClient from, String id, Path json) throws IOException {
    try (OutputStream out = Files.newOutputStream(json)) {
      from.record(id, scope, out);
    }
    try {
      return Files.size(json) == 0 ? null : Json.MAPPER.readValue(json, Summary.class);
    } catch (JacksonException e) {
      throw new IOException("the download of " + id + " was cut short", e);
    }
  }

  private void add(Fetched fetched, Path spool, ZipOutputStream zip) throws IOException {
    String id = fetched.id();
    Summary summary = fetched.summary();
    if (fetched.reason() != null) {
      index.missing().add(new Missing(id, null, fetched.reason()));
    } else if (summary != null) {
      put(id + "/conversation.json", fetched.json(), zip);
      int files = 0;
      for (List<Named> some : Lists.partition(summary.files(), AT_ONCE)) {
        for (FetchedFile one :
            some.stream()
                .gather(Gatherers.mapConcurrent(AT_ONCE, file -> fetch(id, file, spool)))
                .toList()) {
          if (one.reason() == null) {
            put(id + "/" + one.path(), one.bytes(), zip);
            files++;
          } else {
            index.missing().add(new Missing(id, one.path(), one.reason()));
          }
          Files.delete(one.bytes());
        }
      }
      index
          .conversations()
          .add(new Listed(id, summary.attributes().get("title"), summary.copy(), files));
    }
    Files.delete(fetched.json());
  }

  private FetchedFile fetch(String id, Named file, Path spool) {
    try {
      Path bytes = Files.createTempFile(spool, "", "");
      try {
        return new FetchedFile(
            file.path(), steadily(node -> download(node, id, file, bytes)), null);
      } catch (AdminClient.RefusedException e) {
        return new FetchedFile(file.path(), bytes, reason(e));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path download(AdminClient from, String id, Named file, Path to)
      throws IOException {
    try (var out = new HashingOutputStream(Hashing.sha256(), Files.newOutputStream(to))) {
      from.file(id, file.digest(), out);
      if (!out.hash().toString().equals(file.digest())) {
        throw new IOException("the download of " + file.digest() + " was cut short");
      }
    }
    return to;
  }

  private static void put(String name, Path file, ZipOutputStream zip) throws IOException {
    zip.putNextEntry(new ZipEntry(name));
    Files.copy(file, zip);
  }

  /** A failure of one conversation is noted, but one of the operator's secret ends it all. */
  private String reason(IOException failure) throws IOException {
    var _ = steadily(node -> node.heads("", 1));
    return String.valueOf(failure.getMessage());
  }

  private <T> T steadily(Call<T> call) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        if (tries > 1) {
          node = DomainCommand.servingNode(config);
        }
        return call.run(node);
      } catch (IOException e) {
        if (tries == TRIES
            || (e instanceof AdminClient.RefusedException it && it.status() != 503)) {
          throw e;
        }
        sleepUninterruptibly(PAUSE);
      }
    }
  }

  private static void delete(Path spool) {
    try {
      MoreFiles.deleteRecursively(spool, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
