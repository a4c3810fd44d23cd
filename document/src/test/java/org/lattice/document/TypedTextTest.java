package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TypedTextTest {
  private final Host host = new Host();
  private final TypedText typed = new TypedText();

  @Test
  void correctionsApplyAndPlacesStayApart() {
    add(5, insert(1, 10, "wrods"), insert(1, 0, "😀 "));
    add(5, new Op.Edit(1, List.of(new Step.Delete(13, 2))), insert(1, 13, "or"));
    add(5, new Op.SetAttribute("title", "Pla"), new Op.SetAttribute("title", "Plan"));
    add(5, insert(2, 0, "\nSecond\uFFFC"));

    assertThat(typed.text()).isEqualTo("Plan\n\n😀  … words\n\nSecond");
  }

  @Test
  void aDeleteOnALaterBaseDropsNothing() {
    add(5, insert(1, 0, "keep"));
    add(6, new Op.Edit(1, List.of(new Step.Delete(0, 4))), insert(1, 8, " this"));

    assertThat(typed.text()).isEqualTo("keep this");
  }

  @Test
  void anyEditsReadAsTheyWouldInTheMessage() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      TypedText text = new TypedText();
      StringBuilder items = new StringBuilder("_".repeat(30)); // Others' items; # is deleted.
      for (int i = 0; i < seed; i++) {
        int at = random.nextInt(items.length());
        int count = 1 + random.nextInt(Math.min(12, items.length() - at));
        Step step = new Step.Delete(at, count);
        if (random.nextInt(3) == 0) {
          items.replace(at, at + count, items.substring(at, at + count).replaceAll("[a-z]", "#"));
        } else {
          String letters = new String(random.ints(count, 'a', 'z').toArray(), 0, count);
          items.insert(at, letters);
          step = new Step.Insert(at, letters, Attributes.NONE);
        }
        text.add(host.deltaAt(5, Host.BOB, new Op.Edit(1, List.of(step))), 5);
      }

      String places = items.toString().replace("#", "").replaceAll("^_+|_+$", "");
      assertThat(text.text()).as("seed %s", seed).isEqualTo(places.replaceAll("_+", " … "));
    }
  }

  /** Walking the items that each step covers or moves would take an hour. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStepCostsLittleHoweverMuchItCoversOrMoves() {
    for (int i = 0; i < 16; i++) {
      add(5, insert(1, 0, "x".repeat(250_000)));
    }
    List<Op> ops = new ArrayList<>(Collections.nCopies(5_000, insert(1, 0, "y")));
    ops.addAll(Collections.nCopies(5_000, new Op.Edit(1, List.of(new Step.Delete(1, 1 << 30)))));
    for (int i = 0; i < 20; i++) {
      add(5, ops.toArray(Op[]::new));
    }

    assertThat(typed.text()).isEqualTo("y");
  }

  @Test
  void addressesStrikesAndListMarksAreKept() {
    add(5, insert(1, 3, "100 80, see this\none\ntwo\ndone"));
    add(5, format(3, 3, "strike", "1"), format(15, 4, "link", "https://a.test/wrong"));
    add(5, format(15, 4, "link", "https://a.test/7"), format(0, 2, "link", "https://a.test/old"));
    add(5, format(19, 9, "line", "number"), format(19, 1, "start", "4"));
    add(5, format(27, 1, "line", "check"), format(27, 1, "checked", "1"));

    assertThat(typed.text())
        .isEqualTo(
            "~~100~~ 80, see this (https://a.test/7)\n4. one\n5. two\n[x] done"
                + "\n\nhttps://a.test/wrong\n\nhttps://a.test/old");
    assertThat(TypedText.isMarkedBy(host.deltaAt(5, Host.BOB, format(0, 1, "strike", ""))))
        .isTrue();
    assertThat(TypedText.isMarkedBy(host.deltaAt(5, Host.BOB, format(0, 1, "bold", "1"))))
        .isFalse();
  }

  @Test
  void marksNeverMakeATextLargerThanItsWeightSays() {
    add(5, insert(1, 0, "a\n".repeat(10_000)), format(0, 20_000, "link", "h".repeat(8000)));
    add(5, format(0, 20_000, "line", "number"), format(0, 20_000, "indent", "99"));
    add(5, format(0, 20_000, "start", "999999999"), format(0, 20_000, "strike", "1"));
    long weight = typed.weight();

    assertThat(4L * typed.text().length()).isBetween(weight / 2, weight);
  }

  private static Op format(int keep, int count, String key, String value) {
    return new Op.Edit(1, List.of(new Step.Format(keep, count, Attributes.of(key, value))));
  }

  private void add(long base, Op... ops) {
    typed.add(host.deltaAt(base, Host.BOB, ops), base);
  }

  private static Op insert(long message, int keep, String text) {
    return new Op.Edit(message, List.of(new Step.Insert(keep, text, Attributes.NONE)));
  }
}
