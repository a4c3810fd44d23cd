package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.document.Host.ALICE;
import static org.lattice.document.Host.ROOT;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openjdk.jol.info.GraphStats;

/** Holds a document's weight against the heap that it really takes, in each of its states. */
final class WeightTest {
  private static final int ITEMS = 40_000;

  private final Random random = new Random(1);
  private final Conversation document = Host.withText("").conversation;
  private final WriterId writer = new WriterId(ALICE, 99);
  private ByteString link = ByteString.EMPTY;

  WeightTest() throws Exception {}

  @ParameterizedTest
  @ValueSource(ints = {'a', 0x4e00, 0x1f600})
  void pastedText(int firstCodePoint) throws Exception {
    for (int i = 0; i < 4; i++) {
      int[] text = random.ints(ITEMS, firstCodePoint, firstCodePoint + 26).toArray();
      order(Host.edit(Host.insert(0, new String(text, 0, text.length))));
    }
    assertWeighedTruly();
  }

  @Test
  void typedText() throws Exception {
    for (int i = 0; i < ITEMS; i++) {
      order(Host.edit(Host.insert(random.nextInt(i + 1), "x")));
    }
    assertWeighedTruly();
  }

  @Test
  void anAttributeOfItsOwnOnEachItem() throws Exception {
    insertEach(i -> Attributes.of("id", Integer.toHexString(i)));
    assertWeighedTruly();
  }

  @Test
  void manyShortAttributesOnEachItem() throws Exception {
    insertEach(i -> Attributes.of("id", Integer.toHexString(i)));
    Map<String, String> format = new HashMap<>();
    IntStream.range(0, Limits.ATTRIBUTES).forEach(i -> format.put(Integer.toString(i), "1"));
    order(Host.edit(new Step.Format(0, ITEMS, Attributes.of(format))));
    assertWeighedTruly();
  }

  @Test
  void longAddresses() throws Exception {
    String tail = ".%s.%<s.%<s.test".formatted("d".repeat(60));
    for (int i = 0; i < 5000; i++) {
      order(new Op.SetParticipant("u@d" + i + tail, Role.READER));
    }
    assertWeighedTruly();
  }

  @Test
  void shortMessages() throws Exception {
    for (int id = 2; id < 5000; id++) {
      order(new Op.AddMessage(id, 0), new Op.Edit(id, List.of(Host.insert(0, "Good morning"))));
    }
    assertWeighedTruly();
  }

  @Test
  void manyEditorsOfManyMessages() throws Exception {
    List<Op> edits = new ArrayList<>();
    for (int id = 2; id < 100; id++) {
      order(new Op.AddMessage(id, 0));
      edits.add(new Op.Edit(id, List.of(Host.insert(0, "x"))));
    }
    for (int i = 0; i < 100; i++) {
      WriterId editor = new WriterId("editor" + i + "@b.example", 1);
      order(new Op.SetParticipant(editor.author(), Role.EDITOR));
      var _ =
          document.order(
              Delta.of(editor, 1, document.version(), document.hash(), ByteString.EMPTY, edits), 0);
    }
    assertWeighedTruly();
  }

  /** A map that searched them one by one would take many minutes. */
  @Test
  @Timeout(value = 100, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void linksWithOneHashCodeAreSavedAndSent() throws Exception {
    for (int part = 0; part < 6; part++) {
      int first = part * ITEMS;
      insertEach(i -> Attributes.of("link", collidingText(first + i)));
    }

    assertThat(Conversation.load(document.save()).content()).isEqualTo(document.content());
  }

  @Test
  void aReadThatUnpacksTellsTheWatcher() throws Exception {
    order(Host.edit(Host.insert(0, "\u4e00".repeat(ITEMS))));
    Conversation loaded = Conversation.load(document.save());
    List<Long> told = new ArrayList<>();
    loaded.watchWeight(() -> told.add(loaded.weight()));
    long packed = loaded.weight();

    var _ = loaded.text(ROOT);

    assertThat(told).containsExactly(loaded.weight());
    assertThat(loaded.weight()).isGreaterThan(2 * packed);
  }

  private static String collidingText(int number) {
    StringBuilder text = new StringBuilder();
    for (int bit = 0; bit < 18; bit++) {
      text.append((number >> bit & 1) == 0 ? "Aa" : "BB");
    }
    return text.toString();
  }

  private void insertEach(IntFunction<Attributes> attributes) throws Exception {
    for (int first = 0; first < ITEMS; first += 2000) {
      List<Step> steps =
          IntStream.range(first, first + 2000)
              .<Step>mapToObj(i -> new Step.Insert(0, "x", attributes.apply(i)))
              .toList();
      order(new Op.Edit(ROOT, steps));
    }
  }

  private void order(Op... ops) throws Exception {
    long number = document.lastNumber(writer) + 1;
    Delta delta = Delta.of(writer, number, document.version(), document.hash(), link, List.of(ops));
    link = delta.link();
    var _ = document.order(Delta.parse(delta.bytes()), 0);
  }

  private void assertWeighedTruly() {
    assertWeight("as written", document);
    Save save = document.startSave(true);
    Conversation loaded = Conversation.load(ByteString.copyFrom(save.encode().toByteArray()));
    save.finish();
    assertWeight("as saved", document);
    assertWeight("as loaded", loaded);
    loaded.messages().forEach(message -> loaded.text(message.id()));
    assertWeight("as read", loaded);
    var _ = loaded.content();
    assertWeight("as sent", loaded);
  }

  private static void assertWeight(String state, Conversation conversation) {
    long real = GraphStats.parseInstance(conversation).totalSize();
    assertThat(conversation.weight()).as(state).isBetween(real * 9 / 10, real * 3);
  }
}
