package org.lattice.node.api;

import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.lattice.node.admin.Admin;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;

/** Writes an archive for {@link OldDataTest}. The README beside the archives says when and how. */
final class OldDataMaker {
  private static final List<String> DOMAINS = List.of("a.test", "b.test");

  /** Longer than a node waits before it stores a conversation's document beside its history. */
  private static final Duration DOCUMENT_GAP = Duration.ofSeconds(21);

  private OldDataMaker() {}

  /** Takes an empty folder to work in, and the archive to write. */
  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    OldData.createLastingKeys(dir, DOMAINS);
    try (var federation =
        LocalFederation.start(LocalFederation.Options.of(dir, DOMAINS).withNodes(1))) {
      write(federation);
    }
    OldData.pack(dir, List.of("a.test/data0", "keys/a.test"), Path.of(args[1]));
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
    alice.call("PUT " + hosted.path() + "/participants/carol@a.test", "{'role':'editor'}").ok();
    carol.call("POST " + hosted.path() + "/messages", "{'text':'Looking'}").ok();
    alice.call("DELETE " + hosted.path() + "/participants/carol@a.test").ok();
    alice.call("POST " + followed.path() + "/messages?wait=60", "{'parent':7,'text':'keep me'}");
    alice.call("PUT " + followed.path() + "/read", "{'version':2}").ok();
    Thread.sleep(DOCUMENT_GAP);
    for (int i = 0; i < 70; i++) {
      alice.call("PATCH " + hosted.path(), "{'title':'Outage " + i + "'}").ok();
    }

    // A backup puts every conversation in the store, and a clean stop puts the store on disk.
    node.admin().backup(OutputStream.nullOutputStream());
    node.process().stop();
    node.process().start();
    node.awaitReady();

    // The rest is only in the log when the node is killed.
    hosted.edit(bob, 1, "{'position':8,'delete':4,'insert':'back up'}");
    followed.edit(alice, 1, "{'position':7,'insert':' on Friday'}");
    alice.await(followed.path(), 4);
    node.admin().putAccounts(List.of(new Admin.NewAccount("dave", null, null)));
    for (Pad pad : List.of(hosted, followed)) {
      System.out.println(bob.call("GET " + pad.path()).ok().text());
    }
    federation.domain("b.test").nodes().getFirst().process().kill();
    alice.call("POST " + followed.path() + "/messages?wait=0", "{'text':'anyone?'}").ok();
  }
}
