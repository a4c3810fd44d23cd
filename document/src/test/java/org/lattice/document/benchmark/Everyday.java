package org.lattice.document.benchmark;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.LocalConversation;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.WriterId;

/**
 * Traffic like that of scenarios/everyday.json: many small conversations that take turns, each with
 * one typist who types, corrects, jumps, pastes, formats and replies.
 */
final class Everyday {
  static final int CONVERSATIONS = 500;
  private static final int PARTICIPANTS = 20;
  private static final int ACTIONS = 200;
  private static final long START_MILLIS = 1_800_000_000_000L;

  /** Each conversation before the typing, as a server saves it and as a client is sent it. */
  final List<ByteString> savedBefore = new ArrayList<>();

  final List<ByteString> contentBefore = new ArrayList<>();
  final List<Conversation> after = new ArrayList<>();

  /** Entry {@code i} belongs to conversation {@code i % CONVERSATIONS}. */
  final List<ByteString> entries = new ArrayList<>();

  private final Random random = new Random(1);

  Everyday() throws Refusal {
    List<Typist> typists = new ArrayList<>();
    while (typists.size() < CONVERSATIONS) {
      Typist typist = new Typist(typists.size());
      typists.add(typist);
      savedBefore.add(typist.conversation.save());
      contentBefore.add(typist.conversation.content());
      after.add(typist.conversation);
    }
    for (int i = 0; i < CONVERSATIONS * ACTIONS; i++) {
      Typist typist = typists.get(i % CONVERSATIONS);
      entries.add(typist.send(typist.act()).bytes());
    }
  }

  private final class Typist {
    final Conversation conversation;
    private final LocalConversation local;
    private final WriterId id;
    private ByteString link = ByteString.EMPTY;
    private long number;
    private long message = newId();
    private int cursor;

    Typist(int index) throws Refusal {
      id = new WriterId("u" + (10_000 + index) + "@d0.test", newId());
      conversation = Conversation.empty("d0.test/c" + index);
      local = LocalConversation.empty(id.author());
      List<Op> ops = new ArrayList<>(List.of(local.setParticipant(id.author(), Role.OWNER)));
      for (int i = 1; i < PARTICIPANTS; i++) {
        ops.add(local.setParticipant("u" + random.nextInt(9_999) + "@d1.test", Role.EDITOR));
      }
      ops.add(local.addMessage(message, 0));
      ops.add(local.insert(message, 0, "x".repeat(Typing.START_LENGTH)));
      send(ops);
    }

    List<Op> act() {
      int roll = random.nextInt(200);
      if (roll < 16 && cursor > 0) {
        return List.of(local.delete(message, --cursor, 1));
      } else if (roll < 18 && cursor >= 10) {
        return List.of(local.format(message, cursor - 10, 10, Attributes.of("bold", "1")));
      } else if (roll == 18 || roll == 19) {
        long parent = message;
        message = newId();
        cursor = 1;
        return List.of(local.addMessage(message, parent), local.insert(message, 0, "r"));
      } else if (roll >= 190) {
        cursor = random.nextInt(local.length(message) + 1);
      }
      String text = Character.toString('a' + random.nextInt(26)).repeat(roll == 20 ? 100 : 1);
      cursor += text.length();
      return List.of(local.insert(message, cursor - text.length(), text));
    }

    Entry send(List<Op> ops) throws Refusal {
      Delta delta = Delta.of(id, ++number, conversation.version(), conversation.hash(), link, ops);
      link = delta.link();
      Entry entry = conversation.order(delta, START_MILLIS + number);
      local.confirmOwn(entry.timeMillis(), ops.size());
      return entry;
    }

    private long newId() {
      return random.nextLong(1, 1L << 53);
    }
  }
}
