package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.document.Host.BOB;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.document.proto.DocumentProto;

/** A client's messages stay encoded until they are used, and are checked before that. */
class SnapshotTest {
  private static final Attributes BOLD = Attributes.of("bold", "true");

  @Test
  void buildsOnlyTheMessagesThatAreReadOrEdited() throws Exception {
    LocalConversation local =
        LocalConversation.load(
            BOB,
            content(run(2, "a😀").addAllAttributes(Ops.encode(BOLD)), run(0, "b"), run(1, "c")));
    assertThat(local.length(1)).isEqualTo(2);
    assertThat(unpacked(local)).isEmpty();

    assertThat(local.spans(1)).containsExactly(new Span("a😀", BOLD));
    Op edit = new Op.Edit(3, List.of(new Step.Insert(2, "d", Attributes.NONE)));
    local.applyRemote(BOB, 0, List.of(edit));
    assertThat(unpacked(local)).containsExactly(1L, 3L);
    assertThat(local.text(3)).isEqualTo("cd");
  }

  @Test
  void aBadRunFailsTheLoadAndNotALaterRead() {
    assertMalformed(content(run(Limits.MESSAGE_ITEMS, "a")), "too many items");
    assertMalformed(content(run(-1, "a")), "too many items");
    var badKey = DocumentProto.Attribute.newBuilder().setKey("?").setValue("1");
    assertMalformed(content(run(0, "a").addAttributes(badKey)), "attribute key");

    byte[] bytes = content(run(0, "a"), run(0, "b")).toByteArray();
    assertMalformed(ByteString.copyFrom(bytes, 0, bytes.length - 1), "cut short");
    bytes[bytes.length - 1] = (byte) 0xff;
    assertMalformed(ByteString.copyFrom(bytes), "UTF-8");
  }

  @Test
  void rejectsARepeatedMessageAndWhatIsLeftOver() {
    ByteString content = content(run(0, "a"));
    assertMalformed(content.concat(content), "appears twice");
    assertMalformed(content.concat(ByteString.copyFromUtf8("x")), "not canonical");
  }

  private static void assertMalformed(ByteString content, String reason) {
    assertThatThrownBy(() -> LocalConversation.load(BOB, content))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(reason);
  }

  private static List<Long> unpacked(LocalConversation local) {
    return local.inOrder().stream()
        .filter(message -> message.items.top() instanceof Node)
        .map(message -> message.id)
        .toList();
  }

  private static DocumentProto.Run.Builder run(int deleted, String text) {
    return DocumentProto.Run.newBuilder().setDeleted(deleted).setText(text);
  }

  /** A message for each run. */
  private static ByteString content(DocumentProto.Run.Builder... runs) {
    DocumentProto.Content.Builder content = DocumentProto.Content.newBuilder();
    for (int i = 0; i < runs.length; i++) {
      content.addMessagesBuilder().setId(i + 1).setAuthor(BOB).addRuns(runs[i]);
    }
    return content.build().toByteString();
  }
}
