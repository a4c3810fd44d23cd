package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeafTest {
  private static final Stamp STAMP = new Stamp(0, 0, new View(0, View.NO_WRITER));
  private static final Attributes BOLD = Attributes.of("bold", "true");
  private static final String LAST = Character.toString(Character.MAX_CODE_POINT);

  @Test
  void everyItemKeepsItsOwnAttributesThroughEditsSplitsAndSaving() throws IOException {
    Random random = new Random(1);
    ItemTree tree = new ItemTree();
    List<Attributes> expected = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      Attributes attributes = Attributes.of("k", "v" + random.nextInt(i < 1000 ? 1000 : 7));
      int at = random.nextInt(expected.size() + 1);
      if (at < expected.size() && i % 5 == 0) {
        apply(tree, new Step.Format(at, 1, attributes));
        expected.set(at, attributes);
      } else {
        apply(tree, new Step.Insert(at, LAST, attributes));
        expected.add(at, attributes);
      }
    }
    ItemTree saved = new ItemTree(PackedItems.of(tree, ByteString.EMPTY), 0);
    for (ItemTree items : List.of(tree, saved)) {
      assertThat(IntStream.range(0, items.size()).mapToObj(items::attributes)).isEqualTo(expected);
      assertThat(runs(items)).allMatch(run -> run.text().replace(LAST, "").isEmpty());
    }
  }

  @Test
  void forgetsAttributesThatNoItemHas() {
    for (Step undo :
        List.of(new Step.Delete(0, 1), new Step.Format(0, 1, Attributes.of("bold", "")))) {
      ItemTree tree = new ItemTree();
      apply(tree, new Step.Insert(0, "b", Attributes.NONE));
      apply(tree, new Step.Insert(0, "a", BOLD));
      apply(tree, undo);
      assertThat(tree.leaves().getFirst().hasAttributes()).isFalse();
    }
    ItemTree tree = new ItemTree();
    apply(tree, new Step.Insert(0, "b".repeat(Leaf.MAX_ITEMS - 1), Attributes.NONE));
    apply(tree, new Step.Insert(0, "a", BOLD));
    apply(tree, new Step.Insert(0, "c", Attributes.NONE));
    assertThat(tree.leaves()).extracting(Leaf::hasAttributes).containsExactly(true, false);
  }

  /** As 0.1.0 saved it. */
  @Test
  void readsLatinTextWithAttributes() throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    out.writeRawBytes(new byte[] {2, 1, 'a', (byte) 'é', 1, 5, 3, 1});
    AttributeTable table = new AttributeTable();
    table.write(out, Attributes.NONE);
    table.write(out, BOLD);
    out.flush();
    Leaf leaf = LeafForm.read(bytes.toByteString().newCodedInput(), new AttributeTable());
    assertThat(runs(new ItemTree(leaf, 0)))
        .containsExactly(new Run(0, "a", Attributes.NONE), new Run(0, "é", BOLD));
    assertThat(leaf.version(1)).isEqualTo(5);
  }

  private static void apply(ItemTree tree, Step step) {
    tree.apply(new Op.Edit(1, List.of(step)), STAMP);
  }

  private static List<Run> runs(ItemTree items) {
    List<Run> runs = new ArrayList<>();
    Run.forEach(items, runs::add);
    return runs;
  }
}
