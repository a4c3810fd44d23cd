package org.lattice.simulation.field;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.client.OpenConversation;
import org.lattice.relay.fault.Impairment;
import org.lattice.simulation.Federation;
import org.lattice.simulation.User;

/** History that would fill a link shares it with typists in other conversations. */
class BulkBesideTypingTest {
  private static final List<String> FOLLOWERS = List.of("b.test", "c.test", "d.test");
  private static final int TYPISTS = 10;
  private static final int STEP_MILLIS = 5;

  private final Federation federation =
      Federation.of(1, "a.test", "b.test", "c.test", "d.test", "e.test");
  private final User alice = federation.user("alice@a.test");
  private final Random random = new Random(1);
  private final List<Typist> typists = new ArrayList<>();
  private final List<Long> waitsMillis = new ArrayList<>();
  private long steps;

  /** Types on the host, five times a second, and is read on a domain that gets no bulk. */
  private record Typist(OpenConversation writer, OpenConversation reader, ArrayDeque<Long> typed) {}

  @ParameterizedTest
  @CsvSource({"3, 400, 250", "100, 12000, 150"})
  void anImportDelaysOthersLittleAndUsesMostOfTheLink(int mbit, int charsPerStep, int limitMillis) {
    List<OpenConversation> imported = start(mbit);
    List<OpenConversation> onlookers = watch(imported.getFirst());
    long start = federation.scheduler().nanos();
    for (int i = 0; i < 1500; i++) {
      type(imported.get(i % imported.size()), noise(charsPerStep));
      step();
    }
    finish(imported, onlookers, start, mbit, 1500L * charsPerStep, limitMillis);
  }

  @ParameterizedTest
  @CsvSource({"3, 400, 250", "100, 12000, 150"})
  void soDoesABackfill(int mbit, int charsPerStep, int limitMillis) {
    List<OpenConversation> imported = start(mbit);
    List<OpenConversation> onlookers = watch(imported.getFirst());
    FOLLOWERS.forEach(federation::linkDown);
    federation.runFor(ofSeconds(15));
    for (int i = 0; i < 1500; i++) {
      type(imported.get(i % imported.size()), noise(charsPerStep));
      federation.runFor(ofMillis(STEP_MILLIS));
    }
    FOLLOWERS.forEach(federation::heal);
    finish(
        imported,
        onlookers,
        federation.scheduler().nanos(),
        mbit,
        1500L * charsPerStep,
        limitMillis);
  }

  private List<OpenConversation> start(int mbit) {
    List<String> members = FOLLOWERS.stream().map(domain -> "bob@" + domain).toList();
    List<OpenConversation> imported =
        IntStream.range(0, 30).mapToObj(i -> alice.create("import" + i, ">", members)).toList();
    User reader = federation.user("eve@e.test");
    for (int i = 0; i < TYPISTS; i++) {
      OpenConversation pad = alice.create("pad" + i, ">", List.of(reader.address()));
      typists.add(new Typist(pad, reader.open(pad.id()), new ArrayDeque<>()));
    }
    federation.relay().change(faults -> faults.impair(limited(faults.impairment(), mbit)));
    federation.runFor(ofSeconds(3));
    return imported;
  }

  private List<OpenConversation> watch(OpenConversation conversation) {
    return FOLLOWERS.stream()
        .map(domain -> federation.user("bob@" + domain).open(conversation.id()))
        .toList();
  }

  private void finish(
      List<OpenConversation> imported,
      List<OpenConversation> onlookers,
      long startNanos,
      int mbit,
      long chars,
      int limitMillis) {
    // Printable ASCII compresses to about five sixths.
    double leastSeconds = chars * FOLLOWERS.size() * 5.0 / 6 * 8 / (mbit * 1e6);
    double seconds = 0;
    while (seconds < 3 * leastSeconds + 5 && !(steps % 20 == 0 && isSent())) {
      step();
      seconds = (federation.scheduler().nanos() - startNanos) / 1e9;
    }
    waitsMillis.sort(null);
    assertThat(waitsMillis.get(waitsMillis.size() * 99 / 100)).isLessThan(limitMillis);
    assertThat(seconds).isLessThan(3 * leastSeconds + 3);
    federation.runFor(ofSeconds(1));
    assertThat(onlookers).allMatch(open -> open.version() == imported.getFirst().version());
  }

  private boolean isSent() {
    return federation.domain("a.test").leader().domain().inspector().status().peers().stream()
        .filter(peer -> FOLLOWERS.contains(peer.domain()))
        .allMatch(peer -> peer.settled());
  }

  private void step() {
    if (++steps % (200 / STEP_MILLIS / TYPISTS) == 0) {
      Typist typist = typists.get((int) (steps / (200 / STEP_MILLIS / TYPISTS) % TYPISTS));
      typist.typed().add(federation.scheduler().nanos());
      type(typist.writer(), "x");
    }
    federation.runFor(ofMillis(STEP_MILLIS));
    for (Typist typist : typists) {
      int unseen = User.text(typist.writer()).length() - User.text(typist.reader()).length();
      while (typist.typed().size() > unseen) {
        waitsMillis.add((federation.scheduler().nanos() - typist.typed().remove()) / 1_000_000);
      }
    }
  }

  private String noise(int chars) {
    return new String(random.ints(chars, '!', '~').toArray(), 0, chars);
  }

  private static Impairment limited(Impairment usual, int mbit) {
    return new Impairment(
        usual.delays(), usual.jitterMs(), usual.loss(), usual.duplicate(), usual.reorder(), mbit);
  }
}
