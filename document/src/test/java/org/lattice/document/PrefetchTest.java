package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.document.Host.BOB;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrefetchTest {
  @Test
  void changesNothingEvenForChangesThatDoNotFit() throws Exception {
    LocalConversation local = LocalConversation.empty(BOB);
    List<Change> changes = new ArrayList<>(List.of(change(), change(new Op.DeleteMessage(1))));
    for (int id = 1; id <= 5; id++) {
      if (id < 5) {
        local.addMessage(id, 0);
      }
      for (int keep : new int[] {0, 129, 20_000, Integer.MAX_VALUE}) {
        changes.add(change(new Op.Edit(id, List.of(new Step.Delete(keep, 1)))));
      }
    }
    local.insert(1, 0, "a".repeat(20_000));
    local.insert(2, 0, "😀".repeat(200));
    local.insert(3, 0, "c");
    ByteString content = local.content();
    for (LocalConversation document : List.of(local, LocalConversation.load(BOB, content))) {
      document.prefetch(changes);
      assertThat(document.content()).isEqualTo(content);
    }
  }

  private static Change change(Op... ops) {
    return new Change(BOB, 1, 1, 0, List.of(ops));
  }
}
