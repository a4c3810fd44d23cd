package org.lattice.document.benchmark;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.Step;
import org.lattice.document.WriterId;

/** Builds a history in which writers insert single characters into one message. */
final class Typing {
  static final String ID = "d0.example/benchmark";
  static final String AUTHOR = "user12345@d0.example";
  static final long MESSAGE = 0x1234_5678_9abcL;
  static final int START_LENGTH = 1_000;
  private static final long START_MILLIS = 1_800_000_000_000L;

  final Conversation conversation = Conversation.empty(ID);
  final List<Entry> history = new ArrayList<>();
  final Random random = new Random(1);

  Typing() throws Refusal {
    order(
        new Writer()
            .delta(
                0,
                new Op.SetParticipant(AUTHOR, Role.OWNER),
                new Op.AddMessage(MESSAGE, 0),
                new Op.Edit(MESSAGE, List.of(insert(0, "x".repeat(START_LENGTH))))));
  }

  /** One writer at the head types at random places. */
  Typing typeAtRandom(int versions) throws Refusal {
    Writer writer = new Writer();
    for (int i = 0; i < versions; i++) {
      order(writer.keystroke(version(), random.nextInt(lengthAt(version()))));
    }
    return this;
  }

  int version() {
    return history.size();
  }

  static int lengthAt(int version) {
    return START_LENGTH + version - 1;
  }

  Entry order(Delta delta) throws Refusal {
    history.add(conversation.order(delta, START_MILLIS + version()));
    return history.getLast();
  }

  static Step insert(int keep, String text) {
    return new Step.Insert(keep, text, Attributes.NONE);
  }

  final class Writer {
    private final WriterId id = new WriterId(AUTHOR, random.nextLong(1, 1L << 53));
    private ByteString link = ByteString.EMPTY;
    private long number;

    Delta keystroke(int base, int position) {
      return delta(base, new Op.Edit(MESSAGE, List.of(insert(position, "k"))));
    }

    Delta delta(int base, Op... ops) {
      Delta delta = Delta.of(id, ++number, base, conversation.hash(), link, List.of(ops));
      link = delta.link();
      return delta;
    }
  }
}
