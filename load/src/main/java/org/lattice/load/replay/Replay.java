package org.lattice.load.replay;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.client.Client;
import org.lattice.client.ClientListener;
import org.lattice.client.Credentials;
import org.lattice.client.net.WebSocketTransport;
import org.lattice.network.NettyLoop;
import org.lattice.node.admin.Admin.NewAccount;
import org.lattice.node.launch.LocalDomain;
import org.lattice.protocol.proto.ClientProto.Goodbye;

/** Plays scripts through running domains, many at a time, with one client on each domain. */
final class Replay implements Playback.Observer, ClientListener {
  private static final String ACCOUNT = "replay";
  private static final int AT_ONCE = 200;
  private static final int STALL_SECONDS = 60;

  private final NettyLoop loop;
  private final List<Script> scripts;
  private final Consumer<String> problems;
  private final CompletableFuture<Integer> result;
  private final List<DomainClient> sites = new ArrayList<>();
  private final Set<Playback> running = new LinkedHashSet<>();
  private final String run = UUID.randomUUID().toString().substring(0, 8);
  private int started;
  private int matched;
  private boolean progressed;

  private Replay(
      NettyLoop loop,
      List<Script> scripts,
      Consumer<String> problems,
      CompletableFuture<Integer> result) {
    this.loop = loop;
    this.scripts = scripts;
    this.problems = problems;
    this.result = result;
  }

  /** One for the host, and one for each writer. */
  static int domainsNeeded(List<Script> scripts) {
    return 1 + scripts.stream().mapToInt(Script::writers).max().orElseThrow();
  }

  /** Returns how many scripts matched everywhere, having described each one that did not. */
  static int run(List<Script> scripts, List<LocalDomain> domains, Consumer<String> problems)
      throws IOException, InterruptedException {
    CompletableFuture<Integer> result = new CompletableFuture<>();
    try (NettyLoop loop = new NettyLoop("replay", result::completeExceptionally)) {
      Replay replay = new Replay(loop, scripts, problems, result);
      for (LocalDomain domain : domains) {
        replay.site(domain);
      }
      loop.execute(replay::start);
      return result.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("the replay failed", e.getCause());
    }
  }

  private void site(LocalDomain domain) throws IOException {
    String token = ACCOUNT + "." + UUID.randomUUID().toString().replace("-", "");
    domain.admin().putAccounts(List.of(new NewAccount(ACCOUNT, null, token)));
    List<URI> nodes = new ArrayList<>(domain.urls());
    Collections.rotate(nodes, sites.size());
    Credentials credentials = new Credentials(ACCOUNT + "@" + domain.name(), token);
    UpdateHolder holder = new UpdateHolder(new WebSocketTransport(loop));
    Client client = new Client(loop, holder, new Client.Settings(credentials, nodes), this);
    sites.add(new DomainClient(domain.name(), client, holder));
  }

  private void start() {
    sites.forEach(site -> site.client().connect());
    watch();
    startMore();
  }

  private void startMore() {
    while (running.size() < AT_ONCE && started < scripts.size()) {
      String id = sites.getFirst().domain() + "/replay-" + run + "-" + started;
      Playback playback = new Playback(loop, sites, scripts.get(started++), id, this);
      running.add(playback);
      playback.start();
    }
    if (running.isEmpty()) {
      result.complete(matched);
    }
  }

  private void watch() {
    progressed = false;
    loop.schedule(
        SECONDS.toNanos(STALL_SECONDS),
        () -> {
          if (progressed) {
            watch();
          } else {
            giveUp("nothing happened for " + STALL_SECONDS + " s");
          }
        });
  }

  private void giveUp(String why) {
    for (Playback playback : running) {
      problems.accept(playback.script().name() + ": " + why + " while " + playback.state());
    }
    result.complete(matched);
  }

  @Override
  public void progressed() {
    progressed = true;
  }

  @Override
  public void finished(Playback playback, @Nullable String problem) {
    running.remove(playback);
    if (problem == null) {
      matched++;
    } else {
      problems.accept(playback.script().name() + ": " + problem);
    }
    startMore();
  }

  @Override
  public void rejected(Goodbye goodbye) {
    giveUp("a server rejected its client (" + goodbye.getReason() + ")");
  }
}
