package org.lattice.domain.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.platform.DurableStore;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.MemoryStore;

class ChangesTest {
  private static final long EARLIER = 7;

  private final Random random = new Random(1);
  private final MemoryStore store = MemoryStore.opened();
  private final Set<String> expected = new TreeSet<>();
  private int seeks;

  @ParameterizedTest
  @CsvSource({"0,1", "5,1", "5,1000", "50,1", "50,3", "100,2"})
  void itHoldsEveryRowButTheBulkOfWhatIsUnchanged(int percentChanged, int rowsAtOnce) {
    for (int n = 0; n < 300; n++) {
      add(n, random.nextInt(100) < percentChanged);
    }

    assertThat(keys(rowsAtOnce)).containsExactlyElementsOf(expected);
  }

  @Test
  void unchangedConversationsCostNoSeek() {
    for (int n = 0; n < 1000; n++) {
      add(n, n == 500);
    }

    assertThat(keys(Integer.MAX_VALUE)).isEqualTo(List.copyOf(expected));
    assertThat(seeks).isLessThan(30);
  }

  private void add(int number, boolean changed) {
    String id = "a.test/n" + number;
    var row =
        ConversationRow.newBuilder().setFormat(4).setAppliedIndex(EARLIER + (changed ? 1 : 0));
    put(Keys.CONVERSATION.of(id), row.build().toByteArray(), true);
    for (Keys table : List.of(Keys.CHANGE, Keys.CURSOR, Keys.INBOX, Keys.KEPT)) {
      put(table.of(id), Keys.NOTHING, true);
    }
    for (Keys table : List.of(Keys.BLOCK, Keys.DOCUMENT, Keys.CHECKPOINT)) {
      for (long left = random.nextInt(3); left > 0; left--) {
        put(table == Keys.DOCUMENT ? table.of(id) : table.of(id, left), Keys.NOTHING, changed);
      }
    }
  }

  private void put(byte[] key, byte[] value, boolean kept) {
    store.write(new Store.Batch().put(key, value));
    if (kept) {
      expected.add(new String(key, ISO_8859_1));
    }
  }

  /** Reads as a dump does. */
  private List<String> keys(int rowsAtOnce) {
    Changes changes = new Changes(new Counted(store.view()), EARLIER);
    List<byte[]> keys = new ArrayList<>();
    for (int before = -1; before < keys.size(); ) {
      before = keys.size();
      changes.scan(
          keys.isEmpty() ? Keys.NOTHING : Keys.next(keys.getLast()),
          (key, _) -> keys.add(key) && keys.size() % rowsAtOnce != 0);
    }
    return keys.stream().map(key -> new String(key, ISO_8859_1)).toList();
  }

  private final class Counted implements DurableStore.View {
    private final DurableStore.View all;

    Counted(DurableStore.View all) {
      this.all = all;
    }

    @Override
    public void scan(byte[] from, Store.Visitor visitor) {
      seeks++;
      all.scan(from, visitor);
    }

    @Override
    public void close() {
      all.close();
    }
  }
}
