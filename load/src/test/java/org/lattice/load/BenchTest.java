package org.lattice.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.load.support.Folders;
import org.lattice.load.support.Parallel;
import org.lattice.network.Ports;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Whole runs, on real processes. */
final class BenchTest {
  private static final String OUTAGE =
      """
      {"about": "", "seed": 1, "warmup_s": 1, "settle_s": 90,
       "domains": {"count": 2, "nodes": 3, "accounts": 20, "skew": 0},
       "relay": {"delay_ms": [5, 10], "jitter_ms": 2, "loss": 0.01, "duplicate": 0.01, "mbit_s": 100},
       "conversations": [{"name": "pad", "count": 3, "servers": [2, 2], "host": 0, "history": 5}],
       "clients": [
         {"name": "typists", "count": 6, "in": "pad", "rate": 5, "shared": true, "stop": "back"},
         {"name": "late", "count": 2, "in": "pad", "open": 3, "start": "back"}],
       "phases": [
         {"name": "away", "seconds": 1, "fill": {"in": "pad", "versions": 120},
          "faults": [{"do": "link_down", "domain": 1}, {"do": "kill", "domain": 1, "node": "follower"}]},
         {"name": "back", "seconds": 90, "catch_up": true,
          "faults": [{"do": "heal", "domain": 1}, {"do": "restart", "domain": 1, "disk": "old"}]}]}
      """;

  private static final String NEIGHBOURS =
      """
      {"about": "", "seed": 1, "warmup_s": 1, "settle_s": 90,
       "domains": {"count": 1, "nodes": 3, "accounts": 20, "skew": 0},
       "relay": {"delay_ms": [0, 0], "jitter_ms": 0, "loss": 0, "duplicate": 0, "mbit_s": 100},
       "conversations": [{"name": "pad", "count": 1, "servers": [1, 1]}],
       "clients": [
         {"name": "typists", "count": 2, "in": "pad", "rate": 5},
         {"name": "readers", "count": 2, "in": "pad"}],
       "phases": [{"name": "calm", "seconds": 3}]}
      """;

  private final Path dir;
  private final StringWriter out = new StringWriter();

  BenchTest(@TempDir Path dir) {
    this.dir = dir;
  }

  @Test
  void killingAHostsLeaderLosesNothing() throws IOException {
    bench(
        Scenarios.FOLDER.resolve("own/smoke-leader-killed.json"),
        "--report",
        file("report"),
        // The other runs have one core a node. With four, a node uses more threads.
        "--node-jvm=-XX:ActiveProcessorCount=4");

    assertThat(out.toString()).containsPattern("\np99_ms=[0-9.]+ actions_per_cpu_s=[0-9.]+\n$");
    JsonNode report = report();
    assertThat(report.get("promises").propertyNames())
        .containsExactly(
            "saved_stays", "one_order", "at_most_once", "no_gap_or_regress", "no_false_ack");
    assertThat(report.get("promises")).allMatch(promise -> promise.get("checked").asInt() > 0);
    assertThat(report.get("faults").findValuesAsString("fault"))
        .containsExactly("kill", "restart_same");
    JsonNode phase = report.at("/phases/1");
    assertThat(phase.propertyNames()).contains("caught_up", "server_cpu_s", "relay_bytes", "open");
    assertThat(phase.get("delivered").propertyNames())
        .containsExactly("samples", "missing", "p50_ms", "p99_ms", "p999_ms", "max_ms");
    assertThat(phase.at("/saved/samples")).isEqualTo(phase.get("actions"));
    assertThat(ProcessHandle.current().children().map(child -> child.info().command().orElse("")))
        .noneMatch(command -> command.endsWith("/java"));
  }

  @Test
  void aFocusedRunChecksEveryPromiseAndSaysWhatItLeftOut() throws IOException {
    bench(
        Scenarios.FOLDER.resolve("smoke.json"),
        "--focus=1",
        "--max-seconds=8",
        "--like-browsers",
        "--report",
        file("report"));

    JsonNode report = report();
    assertThat(report.get("departures").toString())
        .contains("focused on domains [1]", "cut to 8.0 s", "shared cursors");
    JsonNode phase = report.at("/phases/0");
    assertThat(phase.at("/delivered/samples").asInt()).isPositive();
    assertThat(phase.get("relay_frames").asInt()).isPositive();
    assertThat(phase.get("processes").findValuesAsString("name"))
        .containsExactlyInAnyOrder(
            "d1-node0", "d1-node1", "d1-node2", "stand-ins-0", "shard-0", "worker-0");
    assertThat(phase.findValues("loop_busy")).hasSize(3).allMatch(busy -> busy.asDouble() > 0);
    assertThat(phase.findValues("submit_to_saved")).isNotEmpty();
    JsonNode delivered = phase.at("/time/waits/delivered");
    // So small a run traces every delta.
    assertThat(delivered.at("/traced/samples").asInt()).isPositive();
    assertThat(phase.at("/time/waits/saved/traced/samples")).isEqualTo(phase.at("/saved/samples"));
    // A probe that is lost gives its time to the next, so only this notices.
    assertThat(phase.at("/time/waits").findValuesAsString("kind"))
        .contains(
            "schedule",
            "client",
            "to_gateway",
            "to_shard",
            "to_leader",
            "outbox",
            "sign_submission",
            "relay_to_host",
            "host_packets",
            "host_intake",
            "host_round",
            "host_commit",
            "sign_head",
            "feed",
            "relay_to_follower",
            "follower_packets",
            "follower_round",
            "follower_commit",
            "show",
            "to_viewers_gateway",
            "write",
            "to_client");
    assertThat(phase.at("/time/machines/0/threads/nodes/loops/computing").asDouble()).isPositive();
  }

  @Test
  void realPagesAreTimedAcrossTheRelay() throws IOException {
    Path app = Scenarios.FOLDER.resolveSibling("web/dist").toAbsolutePath();
    assumeTrue(Files.exists(app), "./lattice test builds the web app first");
    System.setProperty("lattice.web", app.toString());
    try {
      bench(
          Scenarios.FOLDER.resolve("smoke.json"),
          "--focus=0",
          "--max-seconds=4",
          "--pages=3",
          "--report",
          file("report"));
    } finally {
      System.clearProperty("lattice.web");
    }

    JsonNode drawn = report().at("/phases/0/drawn");
    assertThat(drawn.get("samples").asInt()).isPositive();
    assertThat(drawn.get("missing").asInt()).isZero();
    assertThat(drawn.get("p50_ms").asDouble()).as("the relay's least delay").isGreaterThan(30);
  }

  @Test
  void aRelayThatIsTakenDownStaysDownAndTheOtherCarriesOn() throws IOException {
    Files.writeString(
        file("scenario"),
        OUTAGE.replace(
            "{\"do\": \"link_down\"", "{\"do\": \"relay_down\"}, {\"do\": \"link_down\""));

    bench(file("scenario"), "--report", file("report"));

    JsonNode report = report();
    assertThat(report.get("faults"))
        .filteredOn(fault -> fault.get("target").asString().startsWith("shard-"))
        .map(fault -> fault.get("fault").asString() + " " + fault.get("target").asString())
        .containsExactly("kill shard-0");
    assertThat(report.at("/phases/1/caught_up").asBoolean()).isTrue();
  }

  @Test
  void aShardedDomainSplitsAgainUnderLoad() throws IOException {
    bench(
        Scenarios.FOLDER.resolve("own/smoke-split.json"),
        "--focus=0",
        "--shards=0=2",
        "--node-jvm=-XX:ActiveProcessorCount=4",
        "--report",
        file("report"));

    JsonNode report = report();
    assertThat(report.get("faults").findValuesAsString("fault"))
        .containsExactly("split", "split", "kill", "restart_same");
    assertThat(report.at("/phases/0").findValues("shards_busy"))
        .isNotEmpty()
        .allSatisfy(shards -> assertThat(shards.propertyNames()).containsExactly("0", "1", "2"));
    assertThat(report.at("/phases/2").findValues("shards_busy"))
        .isNotEmpty()
        .allSatisfy(shards -> assertThat(shards.propertyNames()).contains("3"));
  }

  @Test
  void aNodeIsAddedAndTheLeaderDrainedUnderLoad() throws IOException {
    Files.writeString(
        file("scenario"),
        NEIGHBOURS.replace(
            "\"seconds\": 3",
            """
        "seconds": 6, "faults": [{"do": "add", "domain": 0}, {"do": "drain", "domain": 0, "node": "leader"}]
        """));

    bench(file("scenario"), "--report", file("report"));

    assertThat(report().get("faults").findValuesAsString("fault")).containsExactly("add", "drain");
  }

  @Test
  void slowDisksAndDistantSiblingsAddToEveryCommit() throws IOException {
    Files.writeString(file("scenario"), NEIGHBOURS);

    bench(
        file("scenario"),
        "--sync-ms=40",
        "--sibling-ms=50",
        "--readers=2",
        "--report",
        file("report"));

    JsonNode phase = report().at("/phases/0");
    assertThat(phase.at("/saved/p50_ms").asDouble()).isGreaterThan(90);
    assertThat(phase.at("/delivered_locally/p50_ms").asDouble()).isGreaterThan(90);
    // The other typist and four readers see each action.
    assertThat(phase.at("/delivered_locally/samples").asInt())
        .isEqualTo(5 * phase.get("actions").asInt());
    assertThat(phase.at("/delivered/samples").asInt()).isZero();
  }

  @Test
  void severalMachinesPlayOneScenarioAndRecordIt() throws Exception {
    List<String> hosts = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
    Files.writeString(
        file("inventory"),
        """
        node 127.0.0.1 2
        node 127.0.0.2 2
        node 127.0.0.3 2
        relay 127.0.0.1
        relay 127.0.0.2
        load 127.0.0.2
        load 127.0.0.3
        """);
    Files.writeString(file("scenario"), OUTAGE);

    run(
        "prepare",
        patient(file("scenario")),
        file("inventory"),
        file("run"),
        "--base-port",
        Ports.freeRange(15));
    Parallel.forEach(
        hosts,
        host ->
            run(
                "machine",
                file("run"),
                host,
                "--work=" + file("work/" + host),
                "--out=" + file("out/" + host),
                "--record=" + file("record/" + host)));
    run("merge", file("run"), file("out"), "--report", file("report"));

    JsonNode report = report();
    JsonNode away = report.at("/phases/0");
    assertThat(away.at("/delivered/samples").asInt()).isPositive();
    assertThat(report.at("/phases/1/caught_up").asBoolean()).isTrue();
    assertThat(report.at("/phases/1/actions").asInt()).isZero();
    assertThat(report.at("/phases/1/open/samples").asInt()).isEqualTo(6);
    assertThat(report.at("/phases/1/open_current/samples").asInt()).isEqualTo(6);
    assertThat(file("work")).isEmptyDirectory();
    List<JsonNode> events = recording();
    assertThat(events.stream().map(event -> event.get("event").asString()))
        .contains("connected", "sent", "received", "document", "entries", "phase", "fault");
    assertThat(events).filteredOn(event -> event.get("event").asString().equals("head")).hasSize(6);
    assertThat(events).noneMatch(event -> event.path("hello").has("token"));
  }

  private void bench(Path scenario, Object... options) throws IOException {
    run(Stream.concat(Stream.of(patient(scenario)), Stream.of(options)).toArray());
  }

  /** On a busy machine anyone may stay behind. */
  private Path patient(Path scenario) throws IOException {
    String json = Files.readString(scenario).replaceFirst("\\{", "{\"behind_s\": 600,");
    return Files.writeString(file("patient.json"), json);
  }

  private void run(Object... arguments) {
    var err = new StringWriter();
    int status =
        new CommandLine(new BenchCommand())
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    assertThat(status).as("%s%s", err, out).isZero();
  }

  private Path file(String name) {
    return dir.resolve(name);
  }

  private JsonNode report() {
    return JsonMapper.shared().readTree(file("report"));
  }

  private List<JsonNode> recording() throws IOException {
    var events = new ArrayList<JsonNode>();
    for (Path path : Folders.walk(file("record"))) {
      if (Files.isRegularFile(path)) {
        Files.readAllLines(path).forEach(line -> events.add(JsonMapper.shared().readTree(line)));
      }
    }
    return events;
  }
}
