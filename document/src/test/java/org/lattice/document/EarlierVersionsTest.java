package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What a long message can still tell of its past, after random edits. */
final class EarlierVersionsTest {
  private record Moment(FrozenConversation frozen, ByteString content) {}

  private static final List<Moment> moments = new ArrayList<>();
  private static Host host;

  private final Random random = new Random(2);

  @BeforeAll
  static void edit() throws Exception {
    host = Host.withText("0123456789".repeat(1500));
    Editor editor = host.open(Host.BOB);
    RandomEdits edits = new RandomEdits(new Random(1), 100);
    for (int i = 0; i < 400; i++) {
      editor.send(edits.act(editor.local));
      editor.sync();
      if (i % 3 == 0) {
        moments.add(new Moment(host.conversation.freeze(), host.conversation.content()));
      }
    }
  }

  @Test
  void aFrozenConversationKeepsItsContent() {
    for (Moment moment : moments) {
      assertThat(moment.frozen().document().content()).isEqualTo(moment.content());
    }
    assertThat(host.conversation.content()).isEqualTo(host.follower.content());
  }

  @Test
  void visiblePositionsMeanWhatTheyDidThen() throws Exception {
    for (Moment moment : moments) {
      LocalConversation then = LocalConversation.load(Host.BOB, moment.content());
      long version = moment.frozen().version();
      int length = then.length(Host.ROOT);
      assertThat(host.conversation.lengthAt(version, Host.ROOT)).isEqualTo(length);
      if (length > 0) {
        int from = random.nextInt(length);
        var cut = List.<VisibleEdit>of(VisibleEdit.delete(from, 1 + random.nextInt(length - from)));
        assertThat(host.conversation.editAt(version, Host.ROOT, cut))
            .isEqualTo(then.edit(Host.ROOT, cut));
      }
    }
  }

  @Test
  void textCanBeReadInPieces() {
    for (Moment moment : moments) {
      Document then = moment.frozen().document();
      int piece = 100 + random.nextInt(1000);
      StringBuilder text = new StringBuilder();
      for (int from = 0; from < then.length(Host.ROOT); from += piece) {
        text.append(then.text(Host.ROOT, from, piece));
      }
      assertThat(text.toString()).isEqualTo(then.text(Host.ROOT));
    }
  }
}
