package org.lattice.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lattice.client.Client;
import org.lattice.client.ClientListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Names;
import org.lattice.domain.admin.AccountTokens;
import org.lattice.domain.shard.ShardMap;
import org.lattice.protocol.proto.ClientProto;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.User;
import org.lattice.simulation.check.Checker;
import org.lattice.simulation.check.Convergence;
import org.lattice.simulation.check.Trace;

/**
 * People type and watch their inboxes at six nodes, most of which lack any one shard, while shards
 * split and move and nodes fail. Beside the checker's promises, a watcher whose socket lasts hears
 * of every change, and one whose token was revoked hears of no later one. Run more with {@code
 * -Dseeds=N -DfirstSeed=S}.
 */
class PassageRunTest {
  private static final String NAME = "a.test";
  private static final String ALICE = "alice@a.test";
  private static final int NODES = 6;
  private static final int STEPS = 120;
  private static final List<Fault> FAULTS =
      List.of(
          Fault.KILL,
          Fault.POWER_LOSS,
          Fault.PAUSE,
          Fault.ISOLATION,
          Fault.ONE_WAY_CUT,
          Fault.BAD_NETWORK,
          Fault.SLOW_DISK,
          Fault.STEP_DOWN);

  /** Never swap a failing seed for another: fix the system. */
  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 1);
    return LongStream.range(first, first + Long.getLong("seeds", 20));
  }

  static LongStream someSeeds() {
    return seeds().filter(seed -> seed % 4 == 0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyPromiseIsKept(long seed) {
    new Run(seed, ALICE, false).play();
  }

  /** The busy conversations are another domain's, so their keystrokes take shortcuts. */
  @ParameterizedTest
  @MethodSource("someSeeds")
  void soIsEveryPromiseOfAFollower(long seed) {
    new Run(seed, "bob@b.test", false).play();
  }

  /** Sockets come and go. Whoever is told that its news goes on must miss none. */
  @ParameterizedTest
  @MethodSource("someSeeds")
  void newsThatIsResumedIsWhole(long seed) {
    new Run(seed, ALICE, true).play();
  }

  private static final class Run {
    private final Dice dice;
    private final Federation federation;
    private final Checker checker;
    private final SimulatedDomain domain;
    private final Nemesis nemesis;
    private final List<Watcher> watchers = new ArrayList<>();
    private final List<OpenConversation> busy = new ArrayList<>();

    /** Each changes once, so no later news can make up for its own. */
    private final Queue<OpenConversation> quiet = new ArrayDeque<>();

    private final List<Client> pages = new ArrayList<>();
    private final boolean resumes;
    private int resumptions;

    Run(long seed, String busyHost, boolean resumes) {
      this.resumes = resumes;
      dice = new Dice(new SplittableRandom(seed).split());
      federation =
          Federation.of(
              seed, Stream.of(NAME, Names.domainOf(busyHost)).distinct().toArray(String[]::new));
      Trace trace =
          Boolean.getBoolean("trace")
              ? line -> System.out.println(federation.scheduler().nanos() / 1e9 + " " + line.get())
              : Trace.NONE;
      checker = new Checker(federation, trace);
      domain = federation.domain(NAME);
      List<String> people =
          IntStream.range(0, 2 * NODES).mapToObj(i -> "w" + i + "@" + NAME).toList();
      people.forEach(federation::account);
      while (domain.nodes().size() < NODES) {
        int number = domain.startAnother().number();
        domain.call(root -> root.operator().addNode(domain.member(number)));
      }
      federation.runFor(Duration.ofSeconds(3));
      User alice = federation.user(ALICE);
      IntStream.range(0, STEPS).forEach(i -> quiet.add(alice.create("quiet" + i, ">", people)));
      User creator = busyHost.equals(ALICE) ? alice : federation.user(busyHost);
      List<String> ids =
          IntStream.range(0, 6)
              .mapToObj(i -> creator.create("busy" + i, ">", people).id())
              .toList();
      if (resumes) {
        federation.runFor(
            Duration.ofSeconds(10)); // A creation would be the one change that is told.
      }
      for (String address : people) {
        Watcher watcher = new Watcher(address);
        User user = federation.user(address, watchers.size() % NODES, watcher);
        if (resumes) {
          pages.add(user.client());
          user.client().disconnect();
          user.client().watchInboxNews();
          user.client().connect();
        } else {
          user.client().watchInbox();
        }
        if (dice.oneIn(2)) {
          ids.stream().filter(_ -> dice.oneIn(2)).forEach(id -> busy.add(user.open(id)));
        }
        watchers.add(watcher);
      }
      busy.add(federation.user(busyHost).open(ids.getFirst()));
      nemesis =
          new Nemesis(
              new World(federation, checker, dice, new Tally(), trace),
              new Strangers(federation),
              FAULTS);
    }

    void play() {
      int stepsPerFault = dice.scaled(4, 40);
      List<OpenConversation> changed = new ArrayList<>();
      for (int step = 0; step < STEPS; step++) {
        if (dice.oneIn(stepsPerFault)) {
          nemesis.strike(dice.pick(FAULTS), domain, dice.pick(domain.nodes()));
        }
        if (dice.oneIn(8)) {
          domain.currentLeader().ifPresent(this::operate);
        }
        if (resumes) {
          dice.pick(pages).disconnect();
          pages.stream().filter(_ -> dice.oneIn(2)).forEach(Client::connect);
        }
        User.type(dice.pick(busy), "x");
        changed.add(quiet.remove());
        User.type(changed.getLast(), "x");
        watchers.forEach(watcher -> watcher.expect(changed.getLast().id()));
        federation.runFor(dice.millis(1, 2000));
      }
      nemesis.heal();
      pages.forEach(Client::connect);
      changed.addAll(busy);
      Convergence convergence = new Convergence(federation, checker);
      convergence.await(
          () ->
              changed.stream()
                  .filter(this::lags)
                  .map(open -> "a client lags in " + open.id())
                  .findFirst());
      convergence.compareDocuments();
      busy.forEach(checker::compare);
      federation.runFor(Duration.ofSeconds(10));
      watchers.forEach(watcher -> assertThat(watcher.owed).as(watcher.address).isEmpty());
      assertThat(resumptions > 0).isEqualTo(resumes);
    }

    private boolean lags(OpenConversation open) {
      return open.saveState() != SaveState.SAVED
          || open.version() != checker.history(open.id()).head();
    }

    private void operate(SimulatedNode leader) {
      ShardMap map = leader.shards().map();
      int shards = map.shards().size();
      Watcher watcher = dice.pick(watchers);
      if (dice.oneIn(6)) {
        var _ = leader.domain().operator().setDraining(dice.between(1, NODES - 1), true);
      } else if (dice.oneIn(2) && shards < 6) {
        var _ = leader.domain().operator().halve(shards == 1 ? 0 : dice.between(1, shards - 1));
      } else if (watcher.onlyWatches) {
        String token = federation.account(watcher.address).token();
        var revoked =
            leader
                .domain()
                .accounts()
                .tokens()
                .revoke(token.substring(0, token.lastIndexOf('.')), AccountTokens.idOf(token))
                .thenRun(() -> watcher.revoked = true);
        var _ = federation.scheduler().runUntil(revoked::isDone, Duration.ofMillis(500));
      }
    }

    private final class Watcher implements ClientListener {
      final String address;
      final Set<String> owed = new HashSet<>();
      final Set<String> secret = new HashSet<>();
      private final ClientListener judge;
      boolean onlyWatches = true;
      boolean revoked;
      private boolean connected;

      Watcher(String address) {
        this.address = address;
        this.judge = checker.client(address);
      }

      void expect(String conversation) {
        if (revoked) {
          secret.add(conversation);
        } else if (connected || resumes) {
          owed.add(conversation);
        }
      }

      @Override
      public void sent(ClientMessage message) {
        onlyWatches &= !message.hasOpen();
        judge.sent(message);
      }

      @Override
      public void received(ServerMessage message) {
        judge.received(message);
        String changed =
            resumes ? message.getInboxNews().getConversation() : message.getInboxChanged();
        owed.remove(changed);
        assertThat(secret).as(address).doesNotContain(changed);
        if (message.getWelcome().getResumesNews()) {
          resumptions++;
        } else if (resumes && message.hasWelcome()) {
          owed.clear();
        }
      }

      @Override
      public void connected(URI node) {
        connected = true;
      }

      @Override
      public void disconnected(String reason) {
        connected = false;
        if (!resumes) {
          owed.clear();
        }
      }

      @Override
      public void rejected(ClientProto.Goodbye goodbye) {
        disconnected(goodbye.getReason());
        revoked = true;
        owed.clear();
      }
    }
  }
}
