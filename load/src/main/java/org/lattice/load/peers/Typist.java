package org.lattice.load.peers;

import static org.lattice.load.peers.Server.MESSAGE;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.lattice.client.Client;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.client.Unsaved;
import org.lattice.document.Anchor;
import org.lattice.document.Change;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Step;
import org.lattice.protocol.proto.ClientProto.Closed;

/** One client in one document. Each author types a character of their own, as in common.mjs. */
final class Typist {
  private static final int LETTERS = 26;
  private static final int BEYOND_LETTERS = 256;

  /**
   * Its place in the plan.
   *
   * @param timed whether what it receives counts towards latency
   * @param seen how many of each author's keys its document holds
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Member(int doc, int author, int caret, boolean timed, int[] seen) {}

  /** Hears of an author's key, counted from 0, once it is in the document. */
  interface Arrivals {
    void arrived(int doc, int author, int key);
  }

  private final Member member;
  private final Client client;
  private final OpenConversation conversation;
  private @Nullable Anchor caret;
  private long savedDeltas;

  Typist(Member member, Client client, Arrivals arrivals) {
    this.member = member;
    this.client = client;
    this.conversation = client.open(Server.conversation(member.doc), new Listener(arrivals));
    client.connect();
  }

  Member member() {
    return member;
  }

  Client client() {
    return client;
  }

  boolean isLoaded() {
    return conversation.isEditable();
  }

  boolean isSaved() {
    return conversation.saveState() == SaveState.SAVED;
  }

  long savedDeltas() {
    return savedDeltas;
  }

  boolean has(int[] keys) {
    for (int author = 0; author < keys.length; author++) {
      if (member.seen[author] < keys[author]) {
        return false;
      }
    }
    return true;
  }

  String text() {
    return conversation.document().text(MESSAGE);
  }

  /** The position at a share of the text's length. */
  int positionAt(double place) {
    return (int) (place * conversation.document().length(MESSAGE));
  }

  void type() {
    if (caret == null) {
      throw new IllegalStateException("the document has not loaded");
    }
    int position = caret.position();
    insert(position);
    caret.moveTo(position + 1);
  }

  void insert(int position) {
    int author = member.author;
    String key = Character.toString(author < LETTERS ? 'A' + author : BEYOND_LETTERS + author);
    conversation.edit(editor -> editor.insert(MESSAGE, position, key));
    member.seen[author]++;
  }

  void endDelta() {
    conversation.endDelta();
  }

  /** -1 for the text that the document starts with. */
  private static int authorOf(char key) {
    if (key >= BEYOND_LETTERS) {
      return key - BEYOND_LETTERS;
    }
    return key >= 'A' && key <= 'Z' ? key - 'A' : -1;
  }

  private final class Listener implements ConversationListener {
    private final Arrivals arrivals;

    Listener(Arrivals arrivals) {
      this.arrivals = arrivals;
    }

    @Override
    public void loaded(OpenConversation loaded) {
      caret = loaded.document().anchor(MESSAGE, member.caret);
    }

    @Override
    public void changed(long version, Change change) {
      for (Op op : change.ops()) {
        Step.Insert key = (Step.Insert) ((Op.Edit) op).steps().getFirst();
        int author = authorOf(key.text().charAt(0));
        if (member.timed) {
          arrivals.arrived(member.doc, author, member.seen[author]);
        }
        member.seen[author]++;
      }
    }

    /** A timed client must hear of each key. */
    @Override
    public boolean takesLeaps() {
      return !member.timed;
    }

    @Override
    public void leapt(OpenConversation leapt) {
      Arrays.fill(member.seen, 0);
      for (char key : text().toCharArray()) {
        int author = authorOf(key);
        if (author >= 0) {
          member.seen[author]++;
        }
      }
    }

    @Override
    public void saved(Delta delta, long version, ByteString hash) {
      savedDeltas++;
    }

    @Override
    public void refused(Unsaved edits, String code, String reason) {
      throw new IllegalStateException("the server refused an edit: " + reason);
    }

    @Override
    public void closed(Closed.Cause cause) {
      throw new IllegalStateException("the server closed a document: " + cause);
    }
  }
}
