package org.lattice.load.peers;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.lattice.load.peers.PeersCommand.JSON;

import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.lattice.client.Client;
import org.lattice.client.ClientListener;
import org.lattice.client.net.WebSocketTransport;
import org.lattice.load.peers.Typist.Member;
import org.lattice.network.NettyLoop;
import tools.jackson.databind.JsonNode;

/**
 * Many clients on one loop, with the commands of benchmarks/peers/worker.mjs. Times are
 * milliseconds on the machine's monotonic clock, which Node.js reads too.
 */
final class Worker {
  private static final int OPENING_AT_ONCE = 30;
  private static final int MAX_LATENCY_MILLIS = 600_000;
  private static final long TICK_NANOS = MILLISECONDS.toNanos(1);
  private static final double FOREVER = Double.POSITIVE_INFINITY;

  private record Key(double atMillis, Typist typist) {}

  private record Copy(int doc, String text) {}

  private record Return(Optional<Double> saved, Optional<Double> caughtUp) {}

  private final NettyLoop loop;
  private final DelayedLink link;
  private final List<Typist> typists = new ArrayList<>();
  private final Queue<Key> keys = new ArrayDeque<>();

  /** Deliveries by their latency in whole milliseconds. */
  private final long[] histogram = new long[MAX_LATENCY_MILLIS + 1];

  private List<URI> urls = List.of();
  private double[][][] keyTimes = {};
  private long delayMillis;
  private double warmupMillis;
  private double startAt = FOREVER;
  private double stopAt = FOREVER;
  private int worstMillis;

  Worker(NettyLoop loop) {
    this.loop = loop;
    this.link = new DelayedLink(loop, new WebSocketTransport(loop));
  }

  CompletableFuture<?> call(String command, JsonNode argument) {
    return switch (command) {
      case "plan" -> plan(argument);
      case "open" -> open(List.of(read(argument, "members", Member[].class)));
      case "type" -> type(argument.required("startAt").asDouble());
      case "finish" -> finish(argument);
      case "editOffline" -> editOffline(find(argument), read(argument, "places", double[].class));
      case "fill" -> fill(argument);
      case "reconnect" -> reconnect(argument);
      case "allHave" -> allHave(read(argument, "keys", int[].class), timeout(argument));
      case "takeWorst" -> takeWorst();
      default -> throw new IllegalArgumentException("no such command: " + command);
    };
  }

  private CompletableFuture<?> plan(JsonNode plan) {
    urls = List.of(read(plan, "urls", URI[].class));
    keyTimes = read(plan, "keyTimes", double[][][].class);
    delayMillis = plan.required("delayMs").asLong();
    warmupMillis = plan.required("warmupMs").asDouble();
    return completedFuture(true);
  }

  private CompletableFuture<?> open(List<Member> members) {
    Queue<Member> waiting = new ArrayDeque<>(members);
    List<Typist> opening = new ArrayList<>();
    return timeOf(
        () -> {
          opening.removeIf(Typist::isLoaded);
          while (opening.size() < OPENING_AT_ONCE && !waiting.isEmpty()) {
            opening.add(add(waiting.remove()));
          }
          return opening.isEmpty();
        },
        FOREVER);
  }

  private Typist add(Member member) {
    List<URI> nodes = new ArrayList<>(urls);
    Collections.rotate(nodes, member.doc() + member.author());
    Client.Settings settings =
        new Client.Settings(Server.credentials(member.doc(), member.author()), nodes);
    typists.add(
        new Typist(member, new Client(loop, link, settings, ClientListener.NONE), this::arrived));
    return typists.getLast();
  }

  private CompletableFuture<?> type(double at) {
    startAt = at;
    link.delayBy(MILLISECONDS.toNanos(delayMillis));
    List<Key> all = new ArrayList<>();
    for (Typist typist : typists) {
      double[][] schedules = keyTimes[typist.member().doc()];
      if (typist.member().author() < schedules.length) {
        for (double time : schedules[typist.member().author()]) {
          all.add(new Key(time, typist));
        }
      }
    }
    all.sort(Comparator.comparingDouble(Key::atMillis));
    keys.addAll(all);
    tick();
    return completedFuture(true);
  }

  private void tick() {
    link.tick();
    double due = Math.min(now() - startAt, stopAt);
    while (!keys.isEmpty() && keys.element().atMillis < due) {
      keys.remove().typist.type();
    }
    loop.schedule(TICK_NANOS, this::tick);
  }

  private void arrived(int doc, int author, int key) {
    if (author < keyTimes[doc].length && keyTimes[doc][author][key] >= warmupMillis) {
      double latency = now() - startAt - keyTimes[doc][author][key];
      int millis = Math.clamp(Math.round(latency), 0, MAX_LATENCY_MILLIS);
      histogram[millis]++;
      worstMillis = Math.max(worstMillis, millis);
    }
  }

  private CompletableFuture<?> finish(JsonNode argument) {
    stopAt = argument.required("endMs").asDouble();
    int[][] expected = read(argument, "keys", int[][].class);
    List<Typist> waiting = new ArrayList<>(typists);
    return timeOf(
            () -> {
              waiting.removeIf(
                  typist -> typist.isSaved() && typist.has(expected[typist.member().doc()]));
              return waiting.isEmpty();
            },
            timeout(argument))
        .thenApply(_ -> Map.of("histogram", bins(), "texts", texts()));
  }

  private List<List<Long>> bins() {
    return IntStream.range(0, histogram.length)
        .filter(millis -> histogram[millis] > 0)
        .mapToObj(millis -> List.of((long) millis, histogram[millis]))
        .toList();
  }

  private List<Map<String, Object>> texts() {
    List<Map<String, Object>> texts = new ArrayList<>();
    typists.stream()
        .collect(groupingBy(typist -> new Copy(typist.member().doc(), typist.text()), counting()))
        .forEach(
            (copy, count) ->
                texts.add(Map.of("doc", copy.doc, "text", copy.text, "clients", count)));
    return texts;
  }

  private static CompletableFuture<?> editOffline(Typist typist, double[] places) {
    typist.client().disconnect();
    for (double place : places) {
      typist.insert(typist.positionAt(place));
    }
    return completedFuture(true);
  }

  /** One delta for each key. It is not timed, so it waits only after each run of them. */
  private CompletableFuture<?> fill(JsonNode argument) {
    Typist typist = find(argument);
    double[] places = read(argument, "places", double[].class);
    int run = argument.required("run").asInt();
    return timeOf(
        () -> {
          int runsSaved = (int) (typist.savedDeltas() / run);
          if (typist.isSaved() && runsSaved < places.length) {
            int position = typist.positionAt(places[runsSaved]);
            for (int i = 0; i < run; i++) {
              typist.insert(position + i);
              typist.endDelta();
            }
          }
          return runsSaved == places.length;
        },
        FOREVER);
  }

  private CompletableFuture<?> reconnect(JsonNode argument) {
    Typist typist = find(argument);
    int[] missed = read(argument, "keys", int[].class);
    typist.client().connect();
    return timeOf(typist::isSaved, timeout(argument))
        .thenCombine(timeOf(() -> typist.has(missed), timeout(argument)), Return::new);
  }

  private CompletableFuture<?> allHave(int[] written, double timeoutMillis) {
    return timeOf(() -> typists.stream().allMatch(typist -> typist.has(written)), timeoutMillis);
  }

  private CompletableFuture<?> takeWorst() {
    int worst = worstMillis;
    worstMillis = 0;
    return completedFuture(worst);
  }

  /** When the condition was first seen to hold, unless it took too long. */
  private CompletableFuture<Optional<Double>> timeOf(
      BooleanSupplier condition, double timeoutMillis) {
    CompletableFuture<Optional<Double>> time = new CompletableFuture<>();
    poll(condition, now() + timeoutMillis, time);
    return time;
  }

  private void poll(
      BooleanSupplier condition, double deadline, CompletableFuture<Optional<Double>> time) {
    if (condition.getAsBoolean()) {
      time.complete(Optional.of(now()));
    } else if (now() > deadline) {
      time.complete(Optional.empty());
    } else {
      loop.schedule(2 * TICK_NANOS, () -> poll(condition, deadline, time));
    }
  }

  private double now() {
    return loop.nanos() / 1e6;
  }

  private Typist find(JsonNode argument) {
    int author = argument.required("author").asInt();
    return typists.stream().filter(t -> t.member().author() == author).findAny().orElseThrow();
  }

  private static double timeout(JsonNode argument) {
    return argument.required("timeoutMs").asDouble();
  }

  private static <T> T read(JsonNode argument, String name, Class<T> type) {
    return JSON.treeToValue(argument.required(name), type);
  }
}
