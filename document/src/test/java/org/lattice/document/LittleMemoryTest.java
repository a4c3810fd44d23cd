package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.document.Host.ALICE;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.openjdk.jol.info.GraphStats;

/** The host's document is short of memory. Its follower's is not, and must stay the same. */
final class LittleMemoryTest {
  private static final int LOOSE_BYTES = 256 << 10;
  private static final int MESSAGES = 100;

  private final Host host = Host.withText("");

  LittleMemoryTest() throws Exception {
    host.conversation.limitLooseBytes(LOOSE_BYTES);
  }

  @Test
  void aStyleOnEachCharacterTakesLessThanItsBulkEvenOnceRead() throws Exception {
    post(1000, i -> Integer.toHexString(i % 16));
    host.conversation.messages().forEach(message -> host.conversation.text(message.id()));

    assertThat(heapOf(host.conversation)).isLessThan(host.conversation.bulk());
    assertThat(host.conversation.content()).isEqualTo(host.follower.content());
  }

  @Test
  void longAttributesAreStoredAndKeptOnce() throws Exception {
    post(20, i -> i + "x".repeat(2000));
    long most = host.conversation.bulk() * 5 / 4;

    Save save = host.conversation.startSave(true);
    var saved = save.encode();
    save.finish();

    assertThat((long) saved.size()).isLessThan(most);
    assertThat(heapOf(host.conversation)).isLessThan(most);
    assertThat(Conversation.load(saved).content()).isEqualTo(host.follower.content());
  }

  @Test
  void packingBetweenEditsAndDuringSavesChangesNoRebase() throws Exception {
    post(300, i -> Integer.toHexString(i % 16));
    host.conversation.limitLooseBytes(0);
    long first = host.conversation.version();
    Random random = new Random(1);
    for (int round = 0; round < 20; round++) {
      Save save = host.conversation.startSave(round % 2 == 0);
      for (int i = 0; i < 50; i++) {
        int at = random.nextInt(250);
        Step step =
            random.nextBoolean()
                ? Host.insert(at, "y".repeat(200))
                : new Step.Format(at, 20, Attributes.of("n", Integer.toString(i)));
        long base = random.nextLong(first, host.conversation.version() + 1);
        var _ =
            host.order(
                host.deltaAt(base, ALICE, new Op.Edit(2 + random.nextInt(4), List.of(step))));
      }
      var _ = save.encode();
      save.finish();
      assertThat(host.conversation.content()).isEqualTo(host.follower.content());
    }
  }

  @Test
  void aMessageGainsNoMoreStylesThanCouldBeUnpacked() throws Exception {
    host.conversation.limitBulk(1 << 20);
    var _ = host.submit(ALICE, Host.edit(Host.insert(0, "x".repeat(30_000))));
    var _ = host.submit(ALICE, styleEach(0, 9000));

    assertThatThrownBy(() -> host.submit(ALICE, styleEach(9000, 10_000)))
        .isInstanceOf(NoRoomException.class);
    var _ = host.submit(ALICE, Host.edit(Host.insert(0, "plain text still fits")));
  }

  @Test
  void charactersThatShareAStyleCountAsOne() throws Exception {
    host.conversation.limitBulk(1 << 20);
    Attributes bold = Attributes.of("bold", "1");

    var _ = host.submit(ALICE, Host.edit(new Step.Insert(0, "x".repeat(30_000), bold)));
    Op typing = new Op.Edit(1, Collections.nCopies(1000, new Step.Insert(7, "y", bold)));
    for (int i = 0; i < 20; i++) {
      var _ = host.submit(ALICE, typing);
    }

    assertThat(host.conversation.text(1)).hasSize(50_000);
  }

  @Test
  void aLongLinkFitsUntilDeletionsSplitItsRun() throws Exception {
    Attributes link = Attributes.of("link", "q".repeat(2000));
    var _ = host.submit(ALICE, Host.edit(new Step.Insert(0, "x".repeat(2000), link)));
    assertThat(host.conversation.bulk()).isGreaterThan(1 << 20);
    assertThat(host.conversation.fitsIn(1 << 20)).isTrue();
    assertThat(Conversation.load(host.conversation.save()).fitsIn(1 << 20)).isTrue();

    var _ = host.submit(ALICE, new Op.Edit(1, Collections.nCopies(999, new Step.Delete(1, 1))));

    assertThat(host.conversation.content().size()).isGreaterThan(1 << 20);
    assertThat(host.conversation.fitsIn(1 << 20)).isFalse();
    assertThat(Conversation.load(host.conversation.save()).fitsIn(1 << 20)).isFalse();
  }

  @Test
  void typingInManyRunsAddsNoStyles() throws Exception {
    Host other = Host.withText("");
    int runs = 8;
    for (int length = 0; length < 16; length++) {
      for (int run = 0; run < runs; run++) {
        int at = run * (length + 1);
        var _ = host.submit(ALICE, Host.edit(new Step.Insert(at, "x", style(run))));
        var _ = other.submit(ALICE, Host.edit(new Step.Insert(at, "x", style(0))));
      }
    }

    assertThat(host.conversation.weight() - other.conversation.weight()).isLessThan(runs * 56L);
  }

  private static Op styleEach(int from, int count) {
    return new Op.Edit(
        1,
        IntStream.range(0, count)
            .<Step>mapToObj(i -> new Step.Format(i == 0 ? from : 0, 1, style(i)))
            .toList());
  }

  private static Attributes style(int number) {
    return Attributes.of("c", Integer.toHexString(number % 16));
  }

  private void post(int characters, IntFunction<String> value) throws Exception {
    List<Step> steps =
        IntStream.range(0, characters)
            .<Step>mapToObj(i -> new Step.Insert(0, "x", Attributes.of("c", value.apply(i))))
            .toList();
    for (int id = 2; id < 2 + MESSAGES; id++) {
      var _ = host.submit(ALICE, new Op.AddMessage(id, 0), new Op.Edit(id, steps));
    }
  }

  private static long heapOf(Conversation document) {
    return GraphStats.parseInstance(document).totalSize();
  }
}
