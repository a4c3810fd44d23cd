package org.lattice.load.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.load.scenario.ActionKind.BACKSPACE;
import static org.lattice.load.scenario.ActionKind.CUT;
import static org.lattice.load.scenario.ActionKind.FORMAT;
import static org.lattice.load.scenario.ActionKind.JUMP;
import static org.lattice.load.scenario.ActionKind.PARTICIPANT;
import static org.lattice.load.scenario.ActionKind.PASTE;
import static org.lattice.load.scenario.ActionKind.REPLY;
import static org.lattice.load.scenario.ActionKind.TYPE;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.Client;
import org.lattice.client.ClientListener;
import org.lattice.client.ConversationListener;
import org.lattice.client.Credentials;
import org.lattice.client.OpenConversation;
import org.lattice.client.net.WebSocketTransport;
import org.lattice.document.LocalConversation;
import org.lattice.document.MessageInfo;
import org.lattice.document.Span;
import org.lattice.load.plan.Action;
import org.lattice.load.plan.Actions;
import org.lattice.load.plan.Characters;
import org.lattice.load.scenario.ActionKind;
import org.lattice.network.NettyLoop;

/** A client that never connects edits "abcdefghi", and inserts only faces. */
final class TypingCursorTest {
  private static final long FIRST = 1;

  private final NettyLoop loop = new NettyLoop("test", _ -> {});
  private final Client client =
      new Client(
          loop,
          new WebSocketTransport(loop),
          new Client.Settings(
              new Credentials("u@d.test", ""), List.of(URI.create("http://localhost"))),
          ClientListener.NONE);
  private final OpenConversation open =
      client.create(
          "d.test/c",
          ConversationListener.NONE,
          editor -> editor.addMessage(FIRST, 0).insert(FIRST, 0, "abcdefghi"));
  private final LocalConversation document = open.document();

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void aSharedTypistStartsAtItsFirstActionsPosition() {
    TypingCursor typingCursor = typingCursor(true);

    assertThat(act(typingCursor, TYPE, 0.5, 1)).isEqualTo("abcde😀fghi");
    assertThat(act(typingCursor, PASTE, 0, 2)).isEqualTo("abcde😀😀😀fghi");
    assertThat(act(typingCursor, BACKSPACE, 0, 9)).isEqualTo("abcde😀😀fghi");
    assertThat(act(typingCursor, CUT, 0, 3)).isEqualTo("abcdfghi");
    assertThat(act(typingCursor, JUMP, 0.999, 9)).isEqualTo("abcdfghi😀");
    assertThat(act(typingCursor, REPLY, 0, 9)).isEqualTo("abcdfghi😀");
    assertThat(act(typingCursor, CUT, 0, 60)).isEmpty();
    assertThat(act(typingCursor, BACKSPACE, 0, 9)).as("nothing to act on").isEqualTo("😀");
  }

  @Test
  void anotherTypistRepliesFirstAndMovesIntoEachReply() {
    TypingCursor typingCursor = typingCursor(false);
    act(typingCursor, CUT, 0, 5);
    act(typingCursor, TYPE, 0, 5);
    act(typingCursor, REPLY, 0.9, 5);
    act(typingCursor, PASTE, 0, 2);

    assertThat(document.messages())
        .map(message -> document.text(message.id()))
        .containsExactly("abcdefghi", "😀😀", "😀😀😀");
    assertThat(document.messages())
        .map(MessageInfo::parent)
        .containsExactly(0L, FIRST, document.messageId(1));
  }

  @Test
  void formatAndParticipantToggle() {
    TypingCursor typingCursor = typingCursor(true);
    act(typingCursor, FORMAT, 0.5, 2);
    act(typingCursor, PARTICIPANT, 0.5, 1);

    assertThat(document.spans(FIRST)).map(Span::text).containsExactly("abc", "de", "fghi");
    assertThat(document.participants()).containsKey("guest@d1.test");

    act(typingCursor, FORMAT, 0, 2);
    act(typingCursor, PARTICIPANT, 0.5, 1);

    assertThat(document.spans(FIRST)).hasSize(1);
    assertThat(document.participants()).containsOnlyKeys("u@d.test");
  }

  @Test
  void theActionsInAMergedDeltaCanBeCountedFromItsOperations() {
    open.endDelta();
    TypingCursor typingCursor = typingCursor(true);
    for (ActionKind kind : ActionKind.values()) {
      act(typingCursor, kind, 0.5, 3);
    }

    assertThat(Actions.countIn(client.unsaved().getFirst().deltas().getLast()))
        .isEqualTo(ActionKind.values().length);
  }

  private TypingCursor typingCursor(boolean shared) {
    var characters = new Characters(1, "test", "😀");
    return new TypingCursor(
        new TypingCursor.Author(shared, characters, client::newId, 3, d -> "guest@d" + d + ".test"),
        document);
  }

  private String act(TypingCursor typingCursor, ActionKind kind, double where, int span) {
    open.edit(editor -> typingCursor.perform(new Action(0, 0, kind, where, span), editor));
    return document.text(FIRST);
  }
}
