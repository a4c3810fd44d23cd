package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FormattedItemsTest {
  private static final Attributes BOLD = Attributes.of("bold", "true");

  private enum Item {
    PLAIN,
    FORMATTED,
    INSERTED
  }

  @Test
  void itAgreesWithAListOfItems() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      List<Item> items = new ArrayList<>(Collections.nCopies(60, Item.PLAIN));
      List<Op.Edit> edits = new ArrayList<>();
      for (int count = random.nextInt(12); count > 0; count--) {
        edits.add(edit(items, random));
      }

      FormattedItems found = FormattedItems.by(edits, step -> step instanceof Step.Format);

      for (int i = 0; i < items.size(); i++) {
        if (items.get(i) == Item.INSERTED) {
          assertThat(found.inserted().contains(i)).isTrue();
        } else {
          assertThat(found.formatted().contains(i)).isEqualTo(items.get(i) == Item.FORMATTED);
        }
      }
    }
  }

  private static Op.Edit edit(List<Item> items, Random random) {
    List<Step> steps = new ArrayList<>();
    for (int at = 0; steps.isEmpty() || (at + 20 < items.size() && random.nextInt(4) > 0); ) {
      int keep = random.nextInt(15);
      int count = 1 + random.nextInt(4);
      at += keep;
      if (random.nextBoolean()) {
        steps.add(new Step.Insert(keep, "x".repeat(count), Attributes.NONE));
        items.addAll(at, Collections.nCopies(count, Item.INSERTED));
      } else {
        steps.add(new Step.Format(keep, count, BOLD));
        Collections.fill(items.subList(at, at + count), Item.FORMATTED);
      }
      at += count;
    }
    return new Op.Edit(1, steps);
  }
}
