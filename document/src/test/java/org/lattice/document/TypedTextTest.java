package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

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

  private void add(long base, Op... ops) {
    typed.add(host.deltaAt(base, Host.BOB, ops));
  }

  private static Op insert(long message, int keep, String text) {
    return new Op.Edit(message, List.of(new Step.Insert(keep, text, Attributes.NONE)));
  }
}
