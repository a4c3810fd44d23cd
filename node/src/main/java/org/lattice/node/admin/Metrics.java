package org.lattice.node.admin;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.io.Files;
import java.io.File;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.Shards;
import org.lattice.domain.erasure.Scrubs;
import org.lattice.domain.lead.PeerStatus;
import org.lattice.network.NettyLoop;
import org.lattice.network.monitor.MetricsPage;
import org.lattice.node.http.Request;
import org.lattice.node.http.Response;
import org.lattice.node.http.Router;
import org.lattice.node.http.Traffic;
import org.lattice.node.http.Worker;
import org.lattice.node.shards.ShardLoops;
import org.lattice.platform.Loop;
import org.lattice.platform.local.Folders;
import org.lattice.platform.meter.Meters;

/** A node's figures in Prometheus's text format. */
final class Metrics implements Router.Handler {
  private final Machinery node;
  private final Problems problems;
  private final Worker worker;
  private final long startNanos;

  /** What a shard's thread has done. The meters are a copy. */
  private record Work(int shard, long busyNanos, Meters meters) {
    static Work none(int shard) {
      return new Work(shard, 0, new Meters(System::nanoTime));
    }
  }

  Metrics(Machinery node, Problems problems) {
    this.problems = problems;
    this.node = node;
    this.startNanos = node.loop().nanos();
    this.worker = new Worker(node.loop(), "metrics", 10);
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    request.allowQuery(List.of());
    CompletableFuture<Scrubs.Progress> scrubs = node.domain().operator().scrubs();
    return problems
        .status()
        .thenCompose(
            status ->
                new ShardLoops(node.shards())
                    .each(this::workOf, (shard, _) -> Work.none(shard))
                    .thenCompose(work -> scrubs.thenCompose(now -> respond(status, work, now))));
  }

  /** Shards that share a thread are counted with the first of them. */
  private Work workOf(Shards.Copy copy) {
    Loop loop = copy.loop();
    return node.shards().copies().stream()
            .anyMatch(other -> other.shard() < copy.shard() && other.loop().equals(loop))
        ? Work.none(copy.shard())
        : new Work(
            copy.shard(), loop.busyNanos(), new Meters(loop::nanos).add(loop.meters(), _ -> true));
  }

  private CompletableFuture<Response> respond(
      NodeStatus status, List<Work> work, Scrubs.Progress scrubs) {
    MetricsPage page = new MetricsPage();
    addDomain(page, status);
    page.add(
        "lattice_backup_timestamp_seconds",
        "When the last backup was taken. 0 if none was, or this node has no copy of the root.",
        node.domain().operator().lastBackupMillis() / 1000);
    page.add(
        "lattice_unfinished_scrubs",
        "How many obstacles keep erased text on disk, as `lattice scrub --status` lists them.",
        scrubs.obstacles().size());
    page.add(
        "lattice_resting_scrubs",
        "1 if one of those is only the rest before the next scrub.",
        scrubs.wanted() ? 1 : 0);
    addShards(page, status.shards(), work);
    node.placement().addTo(page, node.config().index());
    addLoop(page, node.loop());
    addRelays(page, status.relays());
    addPeers(page, status.peers());
    addTraffic(page, node.traffic());
    return worker.run(
        () -> {
          addSocketLoops(work.getFirst().meters());
          page.addFormatted(
              MeterText.of(work.stream().collect(toImmutableMap(Work::shard, Work::meters))));
          addProcess(page);
          return Response.bytes(MetricsPage.CONTENT_TYPE, page.toBytes());
        });
  }

  /** The turns that are reported are those of the node's own loop. */
  private void addSocketLoops(Meters meters) {
    for (NettyLoop loop : node.socketLoops()) {
      if (!loop.equals(node.loop())) {
        loop.call(() -> meters.add(loop.meters(), stage -> !stage.equals("loop_turn")));
      }
    }
  }

  private static void addDomain(MetricsPage page, NodeStatus status) {
    page.add("lattice_serving", "1 if the node serves clients.", status.serving());
    page.add("lattice_leading", "1 if the node leads its domain.", status.leading());
    page.add("lattice_term", "Rises with each election.", status.term());
    page.add("lattice_problems", "Problems that lattice status shows.", status.problems().size());
    page.add("lattice_upgrading", "1 until lattice finish-upgrade is run.", status.upgrading());
    page.add("lattice_log_applied_index", "The last entry applied.", status.log().appliedIndex());
    page.add("lattice_log_bytes", "The replicated log on disk.", status.log().logBytes());
    page.add("lattice_versions_total", "Edits added to histories.", status.counters().entries());
    page.add("lattice_clients", "Connected clients.", status.counters().clients());
    page.add(
        "lattice_open_conversations", "Open on this node.", status.counters().openConversations());
    page.add(
        "lattice_outbox_bytes", "Edits held for other hosts.", status.counters().outboxBytes());
    page.add("lattice_stopped_conversations", "Failed a check.", status.stopped().size());
    page.add(
        "lattice_recovery_peers", "Yet to report after a restore.", status.unreported().size());
    page.add(
        "lattice_save_wait_seconds",
        "An edit's longest wait, in the last 15 to 30 s.",
        "host",
        status.saveWaitSeconds());
  }

  private static void addShards(MetricsPage page, List<NodeStatus.Shard> shards, List<Work> work) {
    var byShard = page.by("shard", shards, shard -> Integer.toString(shard.shard()));
    byShard.add("lattice_shard_serving", "1 if this copy serves.", s -> s.serving() ? 1 : 0);
    byShard.add("lattice_shard_leading", "1 if this copy leads.", s -> s.leading() ? 1 : 0);
    byShard.add("lattice_shard_term", "Rises with each election.", NodeStatus.Shard::term);
    byShard.add(
        "lattice_shard_applied_index", "The last entry applied.", s -> s.log().appliedIndex());
    byShard.add("lattice_shard_log_bytes", "Its log on disk.", s -> s.log().logBytes());
    byShard.add(
        "lattice_shard_versions_total",
        "Edits added to its histories.",
        s -> s.counters().entries());
    page.by("shard", work, shard -> Integer.toString(shard.shard()))
        .add(
            "lattice_shard_busy_seconds_total",
            "How long its thread had work.",
            s -> s.busyNanos() / 1e9);
  }

  private void addLoop(MetricsPage page, Loop loop) {
    page.add(
        "lattice_uptime_seconds_total",
        "Since the node started.",
        (loop.nanos() - startNanos) / 1e9);
    page.add(
        "lattice_loop_busy_seconds_total", "How long the loop had work.", loop.busyNanos() / 1e9);
  }

  private static void addRelays(MetricsPage page, List<NodeStatus.Relay> relays) {
    var byRelay = page.by("relay", relays, NodeStatus.Relay::address);
    byRelay.add("lattice_connected_to_relay", "1 if the node is.", r -> r.connected() ? 1 : 0);
    byRelay.add("lattice_peers_by_relay", "Heard through it.", NodeStatus.Relay::peers);
  }

  private void addPeers(MetricsPage page, List<PeerStatus> all) {
    var peers = all.stream().filter(peer -> node.keys().welcomes(peer.domain())).toList();
    var byPeer = page.by("peer", peers, PeerStatus::domain);
    byPeer.add("lattice_peer_reachable", "1 if the peer answers.", p -> p.reachable() ? 1 : 0);
    byPeer.add(
        "lattice_peer_round_trip_seconds", "Through the relay.", p -> p.roundTripMillis() / 1000);
    byPeer.add(
        "lattice_peer_silent_seconds", "Since it was last heard.", p -> p.silentMillis() / 1000.0);
    byPeer.add("lattice_peer_relays", "Through which it is heard.", p -> p.relays().size());
    byPeer.add("lattice_peer_protocol", "The version that it speaks.", PeerStatus::protocol);
    byPeer.add(
        "lattice_peer_unsent",
        "Our conversations with history yet to send it.",
        PeerStatus::unsent);
    byPeer.add(
        "lattice_peer_stopped_copies",
        "Our conversations that it has stopped.",
        PeerStatus::stoppedCopies);
    byPeer.add("lattice_peer_loss_ratio", "Of its recent frames.", PeerStatus::loss);
    byPeer.add("lattice_peer_outbox", "Edits that it has not answered.", PeerStatus::outbox);
    byPeer.add("lattice_peer_missing", "Its conversations in which we lag.", PeerStatus::missing);
  }

  private static void addTraffic(MetricsPage page, Traffic traffic) {
    page.add("lattice_http_connections", "WebSockets included.", traffic.connections());
    page.add("lattice_http_requests_total", "HTTP requests.", traffic.requests());
    page.add(
        "lattice_http_shed_total", "Connections closed at a limit.", traffic.connectionsShed());
    page.add("lattice_frames_received_total", "From clients.", traffic.framesReceived());
    page.add("lattice_frames_sent_total", "To clients.", traffic.framesSent());
    page.add("lattice_unread_bytes", "Queued for clients.", traffic.queuedOutputBytes());
  }

  private void addProcess(MetricsPage page) {
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    long gcMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    Runtime runtime = Runtime.getRuntime();
    Folders.freeBytes(node.config().paths().data())
        .ifPresent(free -> page.add("lattice_disk_free_bytes", "On the data folder's disk.", free));
    page.add("lattice_data_bytes", "In the data folder.", bytesIn(node.config().paths().data()));
    page.add(
        "lattice_certificate_expiry_timestamp_seconds",
        "When it stops being accepted.",
        "certificate",
        Maps.transformValues(node.keys().expiries(), Instant::getEpochSecond));
    page.add(
        "lattice_heap_bytes", "Garbage included.", runtime.totalMemory() - runtime.freeMemory());
    page.add("lattice_gc_seconds_total", "Spent collecting garbage.", gcMillis / 1000.0);
    page.add("process_cpu_seconds_total", "User and system time.", cpu.toMillis() / 1000.0);
  }

  /** Files come and go meanwhile, so this uses the API in which a missing one is just empty. */
  private static long bytesIn(Path folder) {
    return Streams.stream(Files.fileTraverser().depthFirstPreOrder(folder.toFile()))
        .mapToLong(File::length)
        .sum();
  }
}
