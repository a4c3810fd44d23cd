package org.lattice.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.CountingOutputStream;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.Domain;
import org.lattice.domain.Shards;
import org.lattice.domain.admin.AccountLists;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.shard.ShardKey;
import org.lattice.node.admin.Admin;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.admin.NodeStatus;
import org.lattice.node.launch.Deployment;
import org.lattice.node.launch.Layout;

/** Three nodes split their domain on real threads, sockets and disks. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ShardHardwareTest {
  private static final String NAME = "a.test";
  private static final String ALICE = "alice@a.test";
  private static final List<String> IDS =
      IntStream.range(0, 12).mapToObj(n -> NAME + "/pad" + n).toList();

  private final List<Node> nodes = new ArrayList<>();
  private final List<NodeConfig> configs = new ArrayList<>();

  @TempDir Path dir;

  @BeforeEach
  void splitTwice() throws Exception {
    Deployment files = Deployment.write(Layout.loopback(List.of(NAME), 3, 1, 0), dir);
    for (int node = 0; node < 3; node++) {
      configs.add(NodeConfig.read(files.nodeConfig(NAME, node)));
    }
    startAll();
    var alice = List.of(new AccountLists.NewAccount("alice", null, null));
    await(() -> call(first().root(), root -> root.accounts().lists().put(alice)) != null);
    writeAll(1);

    halve(0);
    writeAll(2);
    halve(1);
    writeAll(3);
  }

  @Test
  void conversationsOutlastSplitsARestartAndALostDisk() throws Exception {
    assertThat(IDS).extracting(id -> copyOf(first(), id).shard()).containsOnly(1, 2);

    stopAll();
    MoreFiles.deleteRecursively(
        configs.getFirst().paths().data(), RecursiveDeleteOption.ALLOW_INSECURE);
    startAll();
    await(() -> serveAll(3));
    for (Node node : nodes) {
      for (String id : IDS) {
        await(() -> version(node.shards(), id) == 3);
      }
    }
    writeAll(4);
  }

  @Test
  void theAdminApiOfEveryNodeCoversEveryShard() throws Exception {
    for (NodeConfig config : configs) {
      AdminClient admin = AdminClient.of(config, config.index());
      assertThat(admin.heads("", 100))
          .map(Admin.Head::conversation)
          .isEqualTo(IDS.stream().sorted().toList());
      assertThat(admin.heads(IDS)).map(Admin.Head::version).containsOnly(3L);
      assertThat(admin.inspect(IDS)).map(Admin.Checked::version).containsOnly(3L);
      assertThat(admin.history(IDS.stream().map(id -> new Admin.Range(id, 1, 9)).toList()))
          .allSatisfy(history -> assertThat(history.entries()).hasSize(2));
      for (String id : IDS) {
        assertThat(admin.content(id)).isNotEmpty();
        assertThat(admin.export(id, OutputStream.nullOutputStream())).isEqualTo("live");
      }
      assertThatThrownBy(() -> admin.resume(IDS.getFirst()))
          .hasMessageContaining("not one of the stopped");
      var backup = new CountingOutputStream(OutputStream.nullOutputStream());
      admin.backup(backup);
      assertThat(backup.getCount()).isPositive();
      assertThat(admin.status().shards()).map(NodeStatus.Shard::shard).containsExactly(0, 1, 2);
      assertThat(admin.metrics())
          .contains("\nlattice_serving 1\n", "\nlattice_shard_serving{shard=\"2\"} 1\n")
          .contains("lattice_stage_seconds_count{stage=\"loop_turn\",shard=\"0\"}");
    }
  }

  @Test
  void aNodeWithAShardThatIsHeldUpIsNotReady() throws Exception {
    AdminClient admin = AdminClient.of(configs.getLast(), 2);
    CompletableFuture<Void> release = new CompletableFuture<>();
    requireNonNull(nodes.getLast().shards().copy(2)).loop().execute(release::join);
    try {
      assertThat(admin.ready()).isFalse();
      assertThat(admin.status().serving()).isFalse();
      assertThat(admin.status().state()).isEqualTo("shard 2: its thread is held up");
    } finally {
      release.complete(null);
    }
    await(admin::ready);
  }

  /** Or {@code may-stop} would let a sibling stop too, while this one moves its clients. */
  @Test
  void aNodeThatIsStoppingDoesNotCountAsServing() throws Exception {
    AdminClient admin = AdminClient.of(configs.getLast(), 2);

    nodes.getLast().shards().announceStop();

    assertThat(admin.ready()).isFalse();
    assertThat(admin.status().serving()).isFalse();
    assertThat(admin.status().state()).isEqualTo("stopping");
  }

  @Test
  void aNodeThatStopsHandsOverEveryShard() throws Exception {
    Node stopping = nodes.get(leaderOf(first(), 2));
    int number = nodes.indexOf(stopping);
    nodes.remove(stopping);

    stopping.stop();

    for (int shard = 0; shard < 3; shard++) {
      int led = shard;
      assertThat(nodes)
          .map(node -> leaderOf(node.shards(), led))
          .doesNotContain(number)
          .anyMatch(leader -> leader >= 0);
    }
  }

  private static int leaderOf(Shards shards, int shard) {
    return requireNonNull(
        call(
            requireNonNull(shards.copy(shard)),
            copy -> CompletableFuture.completedFuture(copy.logStatus().leader())));
  }

  @AfterEach
  void stopAll() throws Exception {
    for (Node node : nodes) {
      node.stop();
    }
    nodes.clear();
  }

  /** The first node has one core, and so runs all of its shards on one loop. */
  private void startAll() throws Exception {
    for (NodeConfig config : configs) {
      nodes.add(
          new Node(
              config, new Node.Hardware(List.of(1, 2, 5).get(config.index()), (same, _) -> same)));
      nodes.getLast().start();
    }
    AdminClient admin = AdminClient.of(configs.getFirst(), 0);
    await(
        () -> {
          try {
            return !admin.found();
          } catch (IOException _) {
            return false;
          }
        });
  }

  private void halve(int shard) throws InterruptedException {
    int before = first().map().shards().size();
    await(() -> serveAll(before));
    Boolean begun = call(first().root(), root -> root.operator().halve(shard));
    assertThat(begun).isTrue();
    await(() -> serveAll(before + 1));
  }

  private boolean serveAll(int count) {
    return nodes.stream()
        .map(Node::shards)
        .allMatch(
            shards ->
                shards.map().shards().size() == count
                    && shards.copies().size() == count
                    && shards.copies().stream().allMatch(ShardHardwareTest::isServing));
  }

  private static boolean isServing(Shards.Copy copy) {
    return Boolean.TRUE.equals(
        call(copy, shard -> CompletableFuture.completedFuture(shard.logStatus().serving())));
  }

  /** Each version has a writer of its own, who has seen only the one before. */
  private void writeAll(long version) throws InterruptedException {
    for (String id : IDS) {
      List<Op> ops =
          version == 1
              ? List.of(new Op.SetParticipant(ALICE, Role.OWNER), new Op.AddMessage(1, 0))
              : List.of(new Op.AddMessage(version, 0));
      while (version(first(), id) != version) {
        submit(id, version, ops);
        Thread.sleep(10);
      }
    }
  }

  private void submit(String id, long version, List<Op> ops) {
    var _ =
        call(
            copyOf(first(), id),
            shard ->
                shard.read(
                    services -> {
                      var copy = services.ledger().conversation(id);
                      if (copy.version() == version - 1) {
                        ByteString base = version == 1 ? Conversation.firstHash(id) : copy.hash();
                        WriterId writer = new WriterId(ALICE, version);
                        Delta delta = Delta.of(writer, 1, version - 1, base, ByteString.EMPTY, ops);
                        Order.Builder order = Order.newBuilder().setDelta(delta.bytes());
                        services
                            .leadership()
                            .send(Command.newBuilder().setConversation(id).setOrder(order).build());
                      }
                      return true;
                    }));
  }

  private static long version(Shards shards, String id) {
    Long version =
        call(
            copyOf(shards, id),
            shard -> shard.read(services -> services.ledger().conversation(id).version()));
    return version == null ? -1 : version;
  }

  private static Shards.Copy copyOf(Shards shards, String id) {
    return requireNonNull(shards.copy(shards.map().holding(ShardKey.of(id, NAME)).number()));
  }

  private Shards first() {
    return nodes.getFirst().shards();
  }

  /** Null if the call fails. */
  private static <T> @Nullable T call(
      Shards.Copy copy, Function<Domain, CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(copy.domain())
        .thenComposeAsync(call, copy.loop()::execute)
        .exceptionally(_ -> null)
        .join();
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
