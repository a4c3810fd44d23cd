package org.lattice.document;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EffortTest {
  private static final int LENGTH = 100_000;
  private static final Attributes BOLD = Attributes.ofSorted(List.of("bold", "1"));
  private static final Attributes LONG_LINK =
      Attributes.ofSorted(List.of("link", "x".repeat(8000)));
  private static final List<Op> ONE_WORD = List.of(Host.edit(new Step.Format(10, 5, BOLD)));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWordIsLittleWorkHoweverMuchElseIsFormatted(boolean reloaded) throws Exception {
    Host host = allBold(reloaded);

    assertThat(host.conversation.effort(ONE_WORD)).isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"format", "insert", "reload"})
  void aWordCountsAsTheHeaviestItemsThatItMayMeet(String how) throws Exception {
    Host host = allBold(false);
    var _ = host.conversation.effort(ONE_WORD);
    Step heavy =
        how.equals("insert")
            ? new Step.Insert(LENGTH / 2, "heavy", LONG_LINK)
            : new Step.Format(LENGTH / 2, 5, LONG_LINK);
    host.submit(Host.ALICE, Host.edit(heavy));
    if (how.equals("reload")) {
      reload(host);
    }

    assertThat(host.conversation.effort(ONE_WORD)).isGreaterThan(5 * 8000 / 16);
  }

  @Test
  void noDeltaClaimsMoreThanOneMayDo() throws Exception {
    Op.Edit claim = new Op.Edit(Host.ROOT, nCopies(9000, new Step.Delete(0, 4_000_000)));

    assertThat(Host.withText("x").conversation.effort(List.of(claim))).isLessThan(25_000_000);
  }

  @Test
  void aFormatCountsWhatEarlierOperationsHeapedOnItsItems() throws Exception {
    List<Op> heaping =
        IntStream.range(0, 4000)
            .<Op>mapToObj(n -> Host.edit(new Step.Format(0, 1, Attributes.of("k" + n, "1"))))
            .toList();

    assertThat(Host.withText("x").conversation.effort(heaping)).isGreaterThan(4000 * 2000 / 2);
  }

  @Test
  void settingAnAttributeCountsTheOthers() throws Exception {
    Host host = Host.withText("x");
    host.submit(Host.ALICE, new Op.SetAttribute("long", "x".repeat(8000)));

    assertThat(host.conversation.effort(List.of(new Op.SetAttribute("title", "T"))))
        .isGreaterThanOrEqualTo(8000 / 16);
  }

  private static Host allBold(boolean reloaded) throws Exception {
    Host host = Host.withText("x".repeat(LENGTH));
    host.submit(Host.ALICE, Host.edit(new Step.Format(0, LENGTH, BOLD)));
    if (reloaded) {
      reload(host);
    }
    return host;
  }

  /** The key unpacks the message. */
  private static void reload(Host host) throws Exception {
    host.restart();
    host.submit(Host.ALICE, Host.edit(Host.insert(0, "y")));
  }
}
