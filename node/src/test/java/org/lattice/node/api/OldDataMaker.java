package org.lattice.node.api;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.lattice.node.admin.Admin;
import org.lattice.node.api.Program.Answer;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;
import org.lattice.trust.folder.Issuer;
import org.lattice.trust.folder.KeysFolder;

/** Writes an archive for {@link OldDataTest}. The README beside the archives says when and how. */
final class OldDataMaker {
  private static final List<String> DOMAINS = List.of("a.test", "b.test");

  /** Longer than a node waits before it stores a conversation's document beside its history. */
  private static final Duration DOCUMENT_GAP = Duration.ofSeconds(21);

  private OldDataMaker() {}

  /** Takes an empty folder to work in, and the archive to write. */
  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    for (String domain : DOMAINS) {
      var keys = new KeysFolder(dir.resolve("keys").resolve(domain));
      Issuer.createRoot(keys, domain, InstantSource.fixed(Instant.parse("2025-01-01T00:00:00Z")))
          .rotate(Duration.ZERO, Duration.ofDays(29 * 365));
    }
    try (var federation =
        LocalFederation.start(LocalFederation.Options.of(dir, DOMAINS).withNodes(1))) {
      write(federation);
    }
    archive(dir, List.of("a.test/data0", "keys/a.test"), Path.of(args[1]));
  }

  private static void write(LocalFederation federation) throws Exception {
    LocalNode node = federation.domain("a.test").nodes().getFirst();
    Program alice = Program.signUp(federation.domain("a.test"), "alice");
    Program bob = Program.signUp(federation.domain("b.test"), "bob");
    Program carol = Program.signUp(federation.domain("a.test"), "carol");
    node.admin().putAccounts(List.of(new Admin.NewAccount("alice", "alice's password", null)));

    Pad hosted = Pad.start(alice, bob, "Outage", "🔥 db is down");
    Pad followed = Pad.start(bob, alice, "Plan", "ship it");
    for (Pad pad : List.of(hosted, followed)) {
      pad.edit(bob, 1, "{'position':0,'insert':'Now: '}");
      pad.edit(alice, 1, "{'position':2,'format':2,'attributes':{'bold':'1'}}");
    }
    alice.call("PUT " + hosted.path + "/participants/carol@a.test", "{'role':'editor'}").ok();
    carol.call("POST " + hosted.path + "/messages", "{'text':'Looking'}").ok();
    alice.call("DELETE " + hosted.path + "/participants/carol@a.test").ok();
    alice.call("POST " + followed.path + "/messages?wait=60", "{'parent':7,'text':'keep me'}");
    alice.call("PUT " + followed.path + "/read", "{'version':2}").ok();
    Thread.sleep(DOCUMENT_GAP);
    for (int i = 0; i < 70; i++) {
      alice.call("PATCH " + hosted.path, "{'title':'Outage " + i + "'}").ok();
    }

    // A backup puts every conversation in the store, and a clean stop puts the store on disk.
    node.admin().backup(OutputStream.nullOutputStream());
    node.process().stop();
    node.process().start();
    node.awaitReady();

    // The rest is only in the log when the node is killed.
    hosted.edit(bob, 1, "{'position':8,'delete':4,'insert':'back up'}");
    followed.edit(alice, 1, "{'position':7,'insert':' on Friday'}");
    alice.await(followed.path, 4);
    node.admin().putAccounts(List.of(new Admin.NewAccount("dave", null, null)));
    for (Pad pad : List.of(hosted, followed)) {
      System.out.println(bob.call("GET " + pad.path).ok().text());
    }
    federation.domain("b.test").nodes().getFirst().process().kill();
    alice.call("POST " + followed.path + "/messages?wait=0", "{'text':'anyone?'}").ok();
  }

  /** A conversation of two, and its first message. */
  private record Pad(String path, String message) {
    static Pad start(Program owner, Program guest, String title, String text) throws Exception {
      Answer created =
          owner.call(
              "POST conversations",
              "{'title':'%s','text':'%s','participants':[{'address':'%s','role':'editor'}]}"
                  .formatted(title, text, guest.address()));
      String path = "conversations/" + created.ok().at("/conversation");
      guest.await(path, 1);
      return new Pad(path, created.at("/message"));
    }

    void edit(Program author, long version, String edit) throws Exception {
      author
          .call(
              "PATCH " + path + "/messages/" + message + "?wait=60",
              "{'version':" + version + ",'edits':[" + edit + "]}")
          .ok();
    }
  }

  private static void archive(Path dir, List<String> folders, Path file) throws IOException {
    try (var zip = new ZipOutputStream(Files.newOutputStream(file))) {
      for (String folder : folders) {
        try (var paths = Files.walk(dir.resolve(folder))) {
          for (Path path : paths.filter(OldDataMaker::isData).sorted().toList()) {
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
}
