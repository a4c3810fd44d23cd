package org.lattice.domain.inbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.document.Attachment;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.VisibleEdit;
import org.lattice.document.WriterId;

class SearchTest {
  private static final String ANN = "ann@a.test";
  private static final long LOG = 1;

  private final Conversation document = Conversation.empty("a.test/log");

  @ParameterizedTest
  @ValueSource(ints = {1, 10_000, 44_000})
  void aWordIsFoundThoughTheTextBeforeItIsDeletedBetweenTwoSteps(int deleted) throws Refusal {
    save(new Op.SetParticipant(ANN, Role.OWNER), new Op.AddMessage(LOG, 0));
    edit(VisibleEdit.insert(0, "x".repeat(45_000) + " needle "));
    Search search = new Search(List.of("needle"), document);
    assertThat(search.step(document)).isTrue();

    edit(VisibleEdit.insert(document.length(LOG), "y".repeat(50_000)));
    edit(VisibleEdit.delete(0, deleted));
    while (search.step(document)) {
      assertThat(search.matches()).isFalse();
    }

    assertThat(search.matches()).isTrue();
  }

  @Test
  void theIndexIsGivenEachWordWhereverALongMessageIsCut() throws Refusal {
    String filler = ".".repeat(39_995);
    save(new Op.SetParticipant(ANN, Role.OWNER), new Op.AddMessage(LOG, 0));
    edit(VisibleEdit.insert(0, filler + "Straddling" + filler + filler + "last"));

    assertThat(Joiner.on('|').join(Search.texts(document))).contains(ANN, "straddling", "last");
  }

  @Test
  void filesThatAlternateAreEachNamedOnce() throws Refusal {
    save(new Op.SetParticipant(ANN, Role.OWNER), new Op.AddMessage(LOG, 0));
    for (int i = 0; i < 100; i++) {
      var file = new Attachment("a".repeat(64), "plan" + i % 2, i, "text/plain");
      edit(new VisibleEdit.Splice(i, 0, Attachment.ITEM, Attributes.of(file.attributes())));
    }

    assertThat(Joiner.on('|').join(Search.texts(document)))
        .containsOnlyOnce("plan0")
        .containsOnlyOnce("plan1");
  }

  private void edit(VisibleEdit edit) throws Refusal {
    save(document.editAt(document.version(), LOG, List.of(edit)));
  }

  private void save(Op... ops) throws Refusal {
    long base = document.version();
    WriterId writer = new WriterId(ANN, base + 1);
    var _ =
        document.order(
            Delta.of(writer, 1, base, document.hash(), ByteString.EMPTY, List.of(ops)), 1);
  }
}
