package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Pairwise transformation, the server's stamped index, the client's marks and its leaps must agree
 * on random sessions. {@code -Dlattice.seeds=N} runs N times as many seeds.
 */
final class ConvergenceTest {
  private static final int SCALE = Integer.getInteger("lattice.seeds", 1);

  /**
   * The shape of a session.
   *
   * @param offline how many of the writers neither send nor receive in the first half, and then
   *     send without receiving
   */
  private record Shape(
      int writers, int offline, int events, int startLength, int longestChange, int checkEvery) {}

  @Test
  void fewWritersInATinyText() {
    run(400, new Shape(3, 0, 80, 3, 3, 1));
  }

  @Test
  void manyWritersWithManyDeltasInFlight() {
    run(12, new Shape(16, 0, 1_000, 200, 40, 50));
  }

  @Test
  void largePastesAndCuts() {
    run(8, new Shape(4, 1, 400, 3_000, 3_000, 100));
  }

  @Test
  void staleBacklogsInALargeMessage() {
    run(3, new Shape(6, 3, 4_000, 20_000, 200, 1_000));
  }

  /** Enough is in flight for branches to list their inserts, and to split while they do. */
  @Test
  void aCrowdInOneGrowingMessage() {
    run(1, new Shape(40, 0, 4_000, 2_000, 100, 2_000));
  }

  private static void run(int seeds, Shape shape) {
    LongStream.range(0, (long) seeds * SCALE)
        .forEach(
            seed -> {
              try {
                new Session(shape, new Random(seed)).run();
              } catch (Exception | AssertionError e) {
                throw new AssertionError("seed " + seed + " of " + shape, e);
              }
            });
  }

  /** Another writer's version, transformed over the deltas that a writer has sent since. */
  private record Unseen(int version, List<Op> ops) {}

  /** An editor, beside a client and a host that do everything pairwise. */
  private static final class Shadowed {
    final Editor editor;
    final PlainDocument plain = new PlainDocument();
    final List<List<Op>> unsaved = new ArrayList<>();
    final List<Unseen> unseenAtHost = new ArrayList<>();

    Shadowed(Host host) throws MalformedException {
      editor = host.open(Host.BOB);
      host.history.forEach(entry -> plain.apply(entry.ops()));
    }

    void send(List<Op> ops) {
      editor.send(ops);
      plain.apply(ops);
      unsaved.add(ops);
    }

    List<Op> rebasePairwise(Delta delta) {
      unseenAtHost.removeIf(unseen -> unseen.version <= delta.baseVersion());
      List<Op> ops = delta.ops();
      for (int i = 0; i < unseenAtHost.size(); i++) {
        Unseen unseen = unseenAtHost.get(i);
        Transform.Result result = Transform.transform(unseen.ops, ops);
        unseenAtHost.set(i, new Unseen(unseen.version, result.earlier()));
        ops = result.later();
      }
      return ops;
    }

    void receive() {
      receivePairwise(editor.receive());
    }

    void leap(List<Entry> history) {
      history.subList(editor.version, history.size()).forEach(this::receivePairwise);
      editor.leap();
    }

    private void receivePairwise(Entry entry) {
      if (entry.delta().writer().equals(editor.writer)) {
        assertThat(unsaved.removeFirst()).isEqualTo(entry.ops());
        return;
      }
      List<Op> incoming = entry.ops();
      for (int i = 0; i < unsaved.size(); i++) {
        Transform.Result result = Transform.transform(incoming, unsaved.get(i));
        unsaved.set(i, result.later());
        incoming = result.earlier();
      }
      plain.apply(incoming);
    }
  }

  private static final class Session {
    private final Shape shape;
    private final Random random;
    private final RandomEdits edits;
    private final Host host;
    private final PlainDocument plain = new PlainDocument();
    private final List<Shadowed> writers = new ArrayList<>();

    Session(Shape shape, Random random) throws Exception {
      this.shape = shape;
      this.random = random;
      edits = new RandomEdits(random, shape.longestChange);
      host = Host.withText("x".repeat(shape.startLength));
      host.history.forEach(entry -> plain.apply(entry.ops()));
      for (int i = 0; i < shape.writers; i++) {
        writers.add(new Shadowed(host));
      }
    }

    void run() throws Exception {
      for (int event = 1; event <= shape.events; event++) {
        int index = random.nextInt(writers.size());
        Shadowed writer = writers.get(index);
        boolean offline = index < shape.offline;
        act(writer, !offline || event > shape.events / 2, !offline);
        if (event % shape.checkEvery == 0) {
          writer.plain.assertSameAs(writer.editor.local);
          plain.assertSameAs(host.conversation);
          if (random.nextInt(4) == 0) {
            host.restart();
          }
        }
      }
      for (Shadowed writer : writers) {
        deliver(writer, Integer.MAX_VALUE);
      }
      for (Shadowed writer : writers) {
        receive(writer, host.history.size() / 2);
        writer.plain.assertSameAs(writer.editor.local);
        if (random.nextBoolean()) {
          writer.leap(host.history);
        }
        receive(writer, Integer.MAX_VALUE);
        writer.plain.assertSameAs(host.conversation);
        assertThat(writer.editor.local.content()).isEqualTo(host.conversation.content());
      }
      assertThat(host.follower.content()).isEqualTo(host.conversation.content());
      assertThat(host.open(Host.BOB).local.content()).isEqualTo(host.conversation.content());
    }

    private void act(Shadowed writer, boolean sends, boolean receives) throws Exception {
      switch (random.nextInt(5)) {
        case 0, 1, 2 -> writer.send(edits.act(writer.editor.local));
        case 3 -> deliver(writer, sends ? random.nextInt(10) : 0);
        default -> {
          if (receives && random.nextInt(10) == 0) {
            writer.leap(host.history);
          } else {
            receive(writer, receives ? random.nextInt(8 * writers.size()) : 0);
          }
        }
      }
    }

    private void deliver(Shadowed writer, int most) throws Exception {
      for (int i = 0; i < most && !writer.editor.inFlight.isEmpty(); i++) {
        Delta delta = writer.editor.inFlight.element();
        if (random.nextInt(8) == 0) {
          refuseSpoiledCopy(delta);
        }
        Entry entry = writer.editor.deliver();
        assertThat(entry.ops()).isEqualTo(writer.rebasePairwise(delta));
        plain.apply(entry.ops());
        for (Shadowed other : writers) {
          if (!other.equals(writer)) {
            other.unseenAtHost.add(new Unseen(host.history.size(), entry.ops()));
          }
        }
      }
    }

    /** The good operations of a refused delta must leave no trace for later checks to find. */
    private void refuseSpoiledCopy(Delta delta) {
      List<Op> ops = new ArrayList<>(delta.ops());
      ops.add(Host.edit(Host.insert(Limits.MESSAGE_ITEMS, "far")));
      Delta spoiled =
          Delta.of(
              delta.writer(),
              delta.number(),
              delta.baseVersion(),
              delta.baseHash(),
              delta.previous(),
              ops);
      assertThatThrownBy(() -> host.order(spoiled)).hasMessageContaining("past the end");
    }

    private static void receive(Shadowed writer, int most) {
      for (int i = 0; i < most && writer.editor.isBehind(); i++) {
        writer.receive();
      }
    }
  }
}
