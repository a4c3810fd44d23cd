package org.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.network.Addresses;
import org.lattice.network.Ports;
import org.lattice.node.NodeConfig;
import org.lattice.node.launch.JvmOptions;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;

/** Real processes. An operator swaps one of a split domain's machines for a new one. */
@Timeout(300)
class NodesTest {
  @Test
  void aNewNodeTakesOverFromOneThatIsDrained(@TempDir Path dir) throws Exception {
    var options = LocalFederation.Options.of(dir, List.of("a.test"));
    try (LocalFederation federation = LocalFederation.start(options);
        User alice = OperationsFixture.user(federation.domain("a.test"), "alice")) {
      LocalDomain domain = federation.domain("a.test");
      Path first = domain.nodes().getFirst().process().config();
      User.Page page = alice.create("a.test/pad", "alice@b.test").type("before").awaitSaved();
      assertThat(Run.on(first, "nodes", "add", "--url=nowhere", "--address=a:1").fails())
          .contains("The url must look like");
      assertThat(Run.on(first, "nodes", "drain", 0).fails()).contains("add one first");
      assertThat(Run.on(first, "split").succeeds()).contains("gain nothing", "has one shard");
      assertThat(Run.on(first, "split", "--hosted=1").fails()).contains("cannot be undone");
      assertThat(Run.on(first, "split", "--hosted=40", "--yes").fails()).contains("6 at most");
      assertThat(Run.on(first, "split", "--halve=5", "--yes").fails()).contains("no such shard");
      LocalNode last = domain.nodes().getLast();
      last.process().kill();
      await()
          .atMost(User.PATIENCE)
          .until(
              () -> domain.admin().placement().shards().getFirst().serving().equals(List.of(0, 1)));
      assertThat(Run.on(first, "split", "--hosted=1", "--yes").fails()).contains("is not serving");
      assertThat(domain.admin().placement().version()).isZero();
      last.process().start();
      await()
          .atMost(User.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(Run.on(first, "split", "--hosted=1", "--yes").succeeds())
                      .contains("has 2 shards"));

      LocalNode added = add(first);
      added.process().start();
      try {
        added.awaitReady();
        assertThat(Run.on(first, "may-stop").succeeds()).contains("nodes 1 and 2");
        await().atMost(User.PATIENCE).until(() -> Run.on(first, "nodes", "drain", 0).status() == 0);
        domain.nodes().getFirst().process().kill();

        assertThat(Run.on(first, "status", "--wait", 120).succeeds())
            .contains("3 of 3 nodes serving", added.url().toString(), "1, 2, 3");
        assertThat(added.admin().metrics())
            .contains("\nlattice_shard_serving_copies{shard=\"1\"}", "\nlattice_shard_leader{");
        Path own = added.process().config();
        await().atMost(User.PATIENCE).until(() -> Run.on(own, "finish-upgrade").status() == 0);
        domain.nodes().get(1).process().kill();
        assertThat(Run.on(own, "may-stop").fails()).contains("node 1 is not serving");

        page.type(", after").awaitSaved();
        assertThat(added.awaitAnswer(() -> added.admin().heads(List.of("a.test/pad"))))
            .singleElement()
            .satisfies(head -> assertThat(head.version()).isGreaterThan(1));

        last.process().kill();

        assertThat(Run.on(last.process().config(), "status").fails())
            .as("only its data folder names the node that is left")
            .containsPattern(added.url() + " +\\d");

        // An emptied node's map gives node 3 no copy.
        added.process().kill();
        Path emptied = last.process().config();
        MoreFiles.deleteRecursively(
            NodeConfig.read(emptied).paths().data(), RecursiveDeleteOption.ALLOW_INSECURE);
        last.process().start();
        await()
            .atMost(User.PATIENCE)
            .ignoreExceptions()
            .until(() -> !last.admin().status().serving());
        assertThat(Run.on(own, "may-stop").fails()).contains("serving");
        assertThat(Run.on(own, "replace-node").fails()).contains("must be serving");
      } finally {
        added.process().kill();
      }
    }
  }

  /** Does as the command says. */
  private static LocalNode add(Path config) throws Exception {
    List<String> ports = Ports.free(2).stream().map(Addresses::format).toList();
    String said =
        await()
            .atMost(User.PATIENCE)
            .until(
                () ->
                    Run.on(
                        config,
                        "nodes",
                        "add",
                        "--url=http://" + ports.getFirst(),
                        "--zone=east",
                        "--address=" + ports.getLast()),
                run -> run.status() == 0)
            .output();
    Path own = config.resolveSibling("node3.toml");
    Files.writeString(
        own, said.substring(0, said.indexOf("Added node 3")).replace("data0", "data3"));
    return LocalNode.of(own, JvmOptions.sharingLightly(4));
  }
}
