package org.lattice.node.api;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;
import org.lattice.node.launch.ManagedProcess;

/** Writes an archive for {@link UpgradeTest}. The README beside the archives says when and how. */
final class UpgradeDataMaker {
  private static final List<String> DOMAINS = List.of("a.test", "b.test");

  private final Program alice;
  private final Program bob;
  private final Pad alices;
  private final Pad bobs;

  private UpgradeDataMaker(LocalDomain a, LocalDomain b) throws Exception {
    alice = Program.signUp(a, "alice");
    bob = Program.signUp(b, "bob");
    alices = Pad.start(alice, bob, "Outage", "db is down");
    bobs = Pad.start(bob, alice, "Plan", "ship it");
    alices.edit(bob, 1, "{'position':0,'insert':'Now: '}");
    bobs.edit(alice, 1, "{'position':0,'insert':'Now: '}");
    bob.await(alices.path(), 2);
    alice.await(bobs.path(), 2);
  }

  /** Takes an empty folder to work in, and the archive to write. */
  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    OldData.createLastingKeys(dir, DOMAINS);
    try (var federation = LocalFederation.start(LocalFederation.Options.of(dir, DOMAINS))) {
      LocalDomain a = federation.domain("a.test");
      new UpgradeDataMaker(a, federation.domain("b.test"))
          .write(a, federation.relay().getFirst(), dir.resolve("a.backup"));
    }
    List<String> kept = new ArrayList<>(List.of("a.backup"));
    for (String domain : DOMAINS) {
      kept.addAll(
          List.of("keys/" + domain, domain + "/data0", domain + "/data1", domain + "/data2"));
    }
    OldData.pack(dir, kept, Path.of(args[1]));
  }

  private void write(LocalDomain a, ManagedProcess relay, Path backup) throws Exception {
    relay.kill();
    writeApart("first");
    try (OutputStream file = Files.newOutputStream(backup)) {
      a.admin().backup(file);
    }
    relay.start();
    for (Program reader : List.of(alice, bob)) {
      for (Pad pad : List.of(alices, bobs)) {
        reader.await(pad.path(), 4);
      }
    }

    relay.kill();
    writeApart("second");
    String news =
        "{'text':'unheard of','participants':[{'address':'alice@a.test','role':'editor'}]}";
    System.out.println(bob.call("POST conversations", news).ok().text());
    System.out.println(alice.call("GET " + alices.path()).ok().text());
    System.out.println(bob.call("GET " + bobs.path()).ok().text());
    for (LocalNode node : a.nodes()) {
      node.process().stop();
    }
  }

  /** Each posts where they host, which is saved, and where they do not, which is held. */
  private void writeApart(String outage) throws Exception {
    post(alice, alices, "alice at home, " + outage, 60);
    post(bob, bobs, "bob at home, " + outage, 60);
    post(alice, bobs, "alice held, " + outage, 0);
    post(bob, alices, "bob held, " + outage, 0);
  }

  private static void post(Program author, Pad pad, String text, int waitSeconds) throws Exception {
    author
        .call("POST " + pad.path() + "/messages?wait=" + waitSeconds, "{'text':'" + text + "'}")
        .ok();
  }
}
