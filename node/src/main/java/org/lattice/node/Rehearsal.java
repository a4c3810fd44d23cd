package org.lattice.node;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.Leap;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.domain.text.Folding;
import org.lattice.domain.text.Spellings;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Replay;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/**
 * Writes, stores and opens a made-up conversation while a node starts. Otherwise the first user to
 * need that code waits for it to be loaded and compiled, and so does everyone else on the loop: the
 * compression cache alone takes about 300 ms to link. Nothing is kept.
 */
final class Rehearsal implements Runnable {
  private static final String ID = "rehearsal.invalid/c";
  private static final String AUTHOR = "nobody@rehearsal.invalid";
  private static final long MESSAGE = 1;
  private static final int ITEMS = 20_000;
  private static final int DELTAS = 400;
  private static final int EDITS_PER_DELTA = 8;
  private static final int OPENS = 8;

  private final Conversation host = Conversation.empty(ID);
  private final List<Version> history = new ArrayList<>();
  private final Random random = new Random(0);

  @Override
  public void run() {
    var _ = Folding.fold(Spellings.address(AUTHOR));
    try {
      write();
      Segment block = new Segment(ID, Conversation.firstHash(ID), history, null);
      Replay.onto(Conversation.empty(ID), Segment.parse(block.bytes()), block::hashAt, _ -> false);
    } catch (Refusal | BadHistoryException e) {
      throw new IllegalStateException("the rehearsal's own edits are wrong", e);
    }
    for (int i = 0; i < OPENS; i++) {
      Conversation opened = Conversation.load(host.save());
      var _ = opened.content();
      var _ = Leap.unseen(opened, new WriterId(AUTHOR, 1), 1);
    }
  }

  /** Each delta has a writer of its own, who has seen only the first. */
  private void write() throws Refusal {
    order(
        List.of(
            new Op.SetParticipant(AUTHOR, Role.OWNER),
            new Op.AddMessage(MESSAGE, 0),
            edit(new Step.Insert(0, "x".repeat(ITEMS), Attributes.NONE))));
    while (history.size() < DELTAS) {
      List<Op> ops = new ArrayList<>();
      for (int left = 1 + random.nextInt(EDITS_PER_DELTA); left > 0; left--) {
        int at = random.nextInt(ITEMS - 1);
        ops.add(
            edit(
                switch (random.nextInt(10)) {
                  case 0 -> new Step.Delete(at, 2);
                  case 1 -> new Step.Format(at, 2, Attributes.of("bold", "1"));
                  default -> new Step.Insert(at, "y", Attributes.NONE);
                }));
      }
      order(ops);
    }
  }

  private static Op edit(Step step) {
    return new Op.Edit(MESSAGE, List.of(step));
  }

  private void order(List<Op> ops) throws Refusal {
    WriterId writer = new WriterId(AUTHOR, history.size() + 1L);
    ByteString baseHash = history.isEmpty() ? host.hash() : history.getFirst().hash();
    Delta delta = Delta.of(writer, 1, Math.min(1, history.size()), baseHash, ByteString.EMPTY, ops);
    Entry entry = host.order(delta, 1);
    history.add(new Version(host.version(), entry, host.hash(), null));
  }
}
