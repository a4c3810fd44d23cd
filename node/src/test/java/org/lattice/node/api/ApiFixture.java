package org.lattice.node.api;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.node.admin.NodeStatus;
import org.lattice.node.api.Program.Answer;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;
import org.lattice.trust.folder.KeysFolder;

/** Two domains of real processes, and a conversation that Alice's hosts and Bob's follows. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ApiFixture {
  static final AtomicInteger TESTS = new AtomicInteger();
  static LocalFederation federation;
  static KeysFolder keys;
  static LocalDomain a;
  static LocalDomain b;

  Program alice;
  Program bob;
  String id;
  String pad;
  String first;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    federation =
        LocalFederation.start(
            LocalFederation.Options.of(dir, List.of("a.test", "b.test")).withFaultInjection());
    a = federation.domain("a.test");
    b = federation.domain("b.test");
    keys = new KeysFolder(a.nodes().getFirst().config().paths().keys());
  }

  /** Leaves the root and two hosted shards, which every node serves. */
  static void splitTwice(LocalDomain domain) throws Exception {
    for (int shard = 0; shard < 2; shard++) {
      domain.admin().halve(shard);
      for (LocalNode node : domain.nodes()) {
        for (NodeStatus status = node.admin().status();
            status.shards().size() < shard + 2 || !status.serving();
            status = node.admin().status()) {
          Thread.sleep(20);
        }
      }
    }
  }

  @AfterAll
  static void stop() {
    federation.close();
  }

  @BeforeEach
  void shareAConversation() throws Exception {
    int test = TESTS.incrementAndGet();
    alice = Program.signUp(a, "alice" + test);
    bob = Program.signUp(b, "bob" + test);
    Answer created =
        alice.call(
            "POST conversations",
            "{'title':'Outage','text':'🔥 db is down','participants':[{'address':'%s','role':'editor'}]}"
                .formatted(bob.address()));
    id = created.ok().at("/conversation");
    pad = "conversations/" + id;
    first = pad + "/messages/" + created.at("/message");
    bob.await(pad, 1);
  }

  /** Calls a route with a request that is well formed. */
  Answer probe(Program caller, UserApi.Route route, String conversation) throws Exception {
    String path =
        route
                .path()
                .replace("/v1/", "")
                .replace("{host}/{name}", conversation)
                .replace("{id}", first.substring(first.lastIndexOf('/') + 1))
                .replace("{digest}", "0".repeat(64))
                .replace("{address}", caller.address())
            + (route.uploads() ? "?name=x" : "")
            + (route.query().contains("author") ? "?author=" + caller.address() : "");
    String body =
        switch (route.method()) {
          case "POST" ->
              path.endsWith("/erasure")
                  ? "{'confirm':'" + conversation + "'}"
                  : path.endsWith("/erasure/messages")
                      ? "{'confirm':'%s','author':'%s'}".formatted(conversation, caller.address())
                      : path.endsWith("/successor") ? "{}" : "{'text':'x'}";
          case "PUT" -> path.endsWith("/read") ? "{'version':1}" : "{'role':'reader'}";
          case "PATCH" ->
              path.endsWith("/attention")
                  ? "{'muted':true}"
                  : path.contains("/messages") ? "{'version':1,'text':'x'}" : "{'title':'x'}";
          default -> "";
        };
    String version = (path.contains("?") ? "&" : "?") + "version=1";
    return caller.call(
        route.method() + " " + path + (route.query().contains("version") ? version : ""), body);
  }
}
