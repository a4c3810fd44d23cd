package org.lattice.simulation.random;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Conversation;
import org.lattice.document.Names;
import org.lattice.document.Role;
import org.lattice.domain.Domain;
import org.lattice.domain.admin.Records;
import org.lattice.domain.erasure.Scrubs;
import org.lattice.domain.program.OwnersErasure;
import org.lattice.domain.shard.ShardKey;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.Traces;
import org.lattice.simulation.User;
import org.lattice.simulation.check.Checker;
import org.lattice.simulation.check.History;
import org.lattice.simulation.check.Trace;

/**
 * People write, owners erase and operators hold, while the random runs' faults strike. Afterwards
 * what was erased is off every disk that no hold covers, and all else is still there. {@code
 * -Derasure.seeds=N} and {@code -Derasure.first=N} run others.
 */
final class ErasureRunTest {
  private static final List<String> NAMES = List.of("a.test", "b.test", "c.test");
  private static final int CONVERSATIONS = 8;
  private static final int STEPS = 80;

  static LongStream seeds() {
    long first = Long.getLong("erasure.first", 0);
    return LongStream.range(first, first + Long.getLong("erasure.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatIsErasedGoesAndNothingElse(long seed) {
    new Run(seed).play();
  }

  private static final class Run {
    private final Federation federation;
    private final World world;
    private final Dice dice;
    private final Splits splits;
    private final List<String> ids = new ArrayList<>();
    private final List<OpenConversation> editors = new ArrayList<>();
    private final Set<String> asked = new HashSet<>();
    private final Set<String> confirmed = new HashSet<>();

    /** Domain and conversation. They are placed before any backup, so no restore loses them. */
    private final SetMultimap<String, String> holds = HashMultimap.create();

    /** The line about a root shard that was put back by an override, if one was. */
    private String wentBack = "";

    Run(long seed) {
      dice = new Dice(new SplittableRandom(seed));
      federation = new Federation(seed, RandomRun.options(dice, settings -> settings), NAMES);

      world =
          new World(
              federation,
              new Checker(federation, Trace.NONE),
              dice,
              new Tally(),
              line -> wentBack = line.get().contains("old root") ? line.get() : wentBack);
      splits = new Splits(seed);
    }

    void play() {
      NAMES.forEach(name -> federation.enrol(user(name)));
      NAMES.forEach(name -> federation.enrol(visitor(name)));
      for (int i = 0; i < CONVERSATIONS; i++) {
        start(dice.pick(NAMES), "pad" + i);
      }
      federation.runFor(Duration.ofSeconds(5));
      splits.begin(world);

      Nemesis nemesis = new Nemesis(world, new Strangers(federation), List.of(Fault.values()));
      for (int step = 0; step < STEPS; step++) {
        act();
        splits.step(world, nemesis);
        federation.runFor(dice.millis(1, 4000));
        if (dice.oneIn(4)) {
          nemesis.strike();
        }
      }
      splits.heal();
      nemesis.heal();
      awaitOutcome();
      holds.forEach((name, id) -> operate(name, records -> records.release(id)));
      holds.clear();
      awaitOutcome();
    }

    private void start(String host, String name) {
      List<String> others = NAMES.stream().filter(one -> !one.equals(host)).map(Run::user).toList();
      String id = host + "/" + name;
      OpenConversation open = federation.user(user(host)).create(name, secret(id), others);
      others.forEach(other -> open.edit(edit -> edit.setParticipant(other, Role.OWNER)));
      NAMES.forEach(one -> open.edit(edit -> edit.setParticipant(visitor(one), Role.EDITOR)));
      ids.add(id);
      federation.await(
          "it is saved", () -> open.version() > 0 && open.document().unsavedOps() == 0);
      editors.add(open);
      editors.add(federation.user(dice.pick(others)).open(id));
      if (dice.oneIn(3)) {
        String holder = dice.pick(NAMES);
        operate(holder, records -> records.hold(id, "", 0));
        holds.put(holder, id);
      }
    }

    private void act() {
      OpenConversation open = dice.pick(editors);
      if (open.isEditable()) {
        User.type(open, secret(open.id()));
      }
      String id = dice.pick(ids.subList(0, CONVERSATIONS - 2));
      String name = dice.pick(NAMES);
      SimulatedNode node = dice.pick(federation.domain(name).nodes());
      if (dice.oneIn(6)) {
        asked.add(id);
        node.process()
            .execute(
                () -> {
                  var _ =
                      completedFuture(new OwnersErasure(node.domainOf(id), user(name), id))
                          .thenCompose(OwnersErasure::erase)
                          .thenRun(() -> confirmed.add(id));
                });
      }
    }

    private void awaitOutcome() {
      federation.runFor(Duration.ofSeconds(30));
      for (int i = 0; i < 30 && !wrong().isEmpty(); i++) {
        if (i == 20) {
          NAMES.forEach(this::endRest);
        }
        federation.runFor(Duration.ofSeconds(10));
      }
      assertThat(wrong()).isEmpty();
    }

    /** A scrub that a fault has drawn out is followed by a rest of a hundred times as long. */
    private void endRest(String name) {
      Scrubs.Progress last =
          ask(() -> new Records(federation.domain(name).leader().domain()).scrubs());
      if (last.finished() == last.begun()
          && ids.stream()
              .map(
                  id ->
                      ask(() -> holder(name, id).read(it -> it.ledger().erasures().wantedScrub())))
              .anyMatch(wanted -> wanted > last.begun())) {
        operate(name, Records::scrub);
      }
    }

    private List<String> wrong() {
      List<String> wrong = new ArrayList<>();
      for (String id : ids) {
        Map<String, ErasureState> told = listed(Names.hostOf(id), id);
        if (told.isEmpty() ? confirmed.contains(id) && !mayBeLost(id) : !asked.contains(id)) {
          wrong.add(id + " stands as " + told);
        }
        for (String name : NAMES) {
          if (!told.isEmpty() && wentBack.contains(name)) {
            continue; // It can have the text again: see the known issues.
          }
          boolean kept = told.isEmpty() || holds.containsEntry(name, id);
          ErasureState expected = kept ? ErasureState.KEPT : ErasureState.ERASED;
          if (!told.isEmpty()
              && (told.get(name) != expected || listed(name, id).get(name) != expected)) {
            wrong.add(
                "%s at %s is not %s: %s and %s"
                    .formatted(id, name, expected, told, listed(name, id)));
          } else if (kept && !has(name, id)) {
            wrong.add(id + " is lost at " + name);
          } else if (!kept) {
            Traces.of(federation.domain(name), id, secret(id))
                .forEach(place -> wrong.add(id + " at " + place));
          }
        }
      }
      return wrong;
    }

    private boolean mayBeLost(String id) {
      return !wentBack.isEmpty() || world.checker().restores(Names.hostOf(id)) > 0;
    }

    /** Visitors may have typed into the secret, so it is sought in the history. */
    private boolean has(String name, String id) {
      History history = world.checker().history(id);
      ByteString content = ask(() -> holder(name, id).inspector().read(id, Conversation::content));
      return ((history.isEnded() && (mayBeLost(id) || world.checker().restores(name) > 0))
              ? !content.isEmpty()
              : content.equals(history.contentAt(history.head())))
          && ask(() -> holder(name, id).inspector().history(id, 0, 1))
              .getFirst()
              .entry()
              .bytes()
              .toStringUtf8()
              .contains(secret(id));
    }

    private Map<String, ErasureState> listed(String name, String id) {
      ErasureReport report =
          ask(() ->
                  holder(name, id)
                      .read(services -> Optional.ofNullable(services.erasures().known(id))))
              .orElse(ErasureReport.getDefaultInstance());
      return report.getDomainsMap();
    }

    private Domain holder(String name, String id) {
      SimulatedDomain domain = federation.domain(name);
      int node = domain.leader().shards().map().holding(ShardKey.of(id, name)).nodes().getFirst();
      return domain.nodes().get(node).domainOf(id);
    }

    private void operate(String name, Function<Records, CompletableFuture<Boolean>> call) {
      var _ = ask(() -> call.apply(new Records(federation.domain(name).leader().domain())));
    }

    private <T> T ask(Supplier<CompletableFuture<T>> call) {
      for (int tries = 1; ; tries++) {
        CompletableFuture<T> result = completedFuture(call).thenCompose(Supplier::get);
        federation.await("a call is answered", result::isDone);
        if (!result.isCompletedExceptionally() || tries == 100) {
          return result.join();
        }
        federation.runFor(Duration.ofSeconds(1));
      }
    }

    private static String user(String domain) {
      return "owner@" + domain;
    }

    private static String visitor(String domain) {
      return "ann@" + domain;
    }

    private static String secret(String id) {
      return "[" + id.substring(id.indexOf('/') + 1) + " Zq9!xW]";
    }
  }
}
