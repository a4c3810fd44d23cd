package org.lattice.document;

import static org.lattice.document.Host.ALICE;
import static org.lattice.document.Host.BOB;
import static org.lattice.document.Host.ROOT;
import static org.lattice.document.VectorJson.hex;
import static org.lattice.document.VectorJson.object;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Records what one client, Bob's, does and sees while Alice edits too. */
final class SessionScript {
  private final Host host;
  private final Editor alice;
  private final Editor bob;
  private final List<Object> steps = new ArrayList<>();
  private final Map<String, Object> session;

  private SessionScript(String name, Host host) throws Exception {
    this.host = host;
    alice = host.open(ALICE);
    bob = host.open(BOB);
    session =
        object("name", name, "conversation", Host.ID, "author", BOB, "writer", bob.writer.id());
    session.putAll(object("version", bob.version, "hash", hex(host.conversation.hash())));
    session.putAll(object("content", hex(host.conversation.content()), "steps", steps));
  }

  static List<Object> all() throws Exception {
    List<Object> sessions = new ArrayList<>(List.of(oneGap(), cutAround(), masks(), emoji()));
    for (int seed = 0; seed < 8; seed++) {
      sessions.add(random(seed, false));
    }
    for (int seed = 8; seed < 14; seed++) {
      sessions.add(random(seed, true));
    }
    return sessions;
  }

  private static Object oneGap() throws Exception {
    SessionScript script =
        new SessionScript("incoming text goes after unsaved", Host.withText("[]"));
    for (int i = 0; i < 3; i++) {
      script.alice.type(1 + i, "cat".substring(i, i + 1));
      script.edit(ROOT, List.of(VisibleEdit.insert(1 + i, "dog".substring(i, i + 1))));
      script.alice.deliver();
      script.bob.deliver();
    }
    return script.finish();
  }

  private static Object cutAround() throws Exception {
    SessionScript script = new SessionScript("a delete spares unsaved text", Host.withText("abcd"));
    script.edit(ROOT, List.of(VisibleEdit.insert(2, "new")));
    script.alice.send(script.alice.local.deleteMessage(ROOT));
    return script.finish();
  }

  private static Object masks() throws Exception {
    SessionScript script = new SessionScript("unsaved formats mask incoming", Host.withText("abc"));
    script.edit(ROOT, List.of(new VisibleEdit.Format(1, 2, Attributes.of("link", "own"))));
    Attributes both = Attributes.of(Map.of("bold", "1", "link", "before"));
    script.alice.send(script.alice.local.format(ROOT, 0, 2, both));
    script.alice.deliver();
    script.bob.deliver();
    script.alice.format(2, 1, "link", "after");
    return script.finish();
  }

  private static Object emoji() throws Exception {
    SessionScript script =
        new SessionScript("emoji next to emoji", Host.withText("😀😁🇯🇵👨\u200D👩\u200D👧!"));
    script.edit(ROOT, List.of(VisibleEdit.insert(1, "😂")));
    script.alice.erase(0, 1);
    script.alice.format(0, 8, "bold", "1");
    return script.finish();
  }

  private static Object random(int seed, boolean leaps) throws Exception {
    Random random = new Random(seed);
    RandomEdits edits = new RandomEdits(random, 5);
    Host host = Host.withText("hello");
    Editor earlier = host.open(ALICE);
    for (int i = 0; i < 4; i++) {
      earlier.send(edits.act(earlier.local));
    }
    earlier.sync();
    SessionScript script = new SessionScript((leaps ? "leaps " : "random ") + seed, host);
    for (int i = 0; i < 50; i++) {
      script.act(random, edits, leaps);
    }
    return script.finish();
  }

  private void act(Random random, RandomEdits edits, boolean leaps) throws Exception {
    LocalConversation local = bob.local;
    long message = edits.message(local);
    int choice = random.nextInt(20);
    if (choice < 6) {
      edit(message, edits.edits(local.length(message)));
    } else if (choice == 6) {
      own(local.addMessage(random.nextLong(2, Limits.MAX_INTEGER), message));
    } else if (choice == 7) {
      own(
          random.nextBoolean()
              ? local.setAttribute("link", "own")
              : local.setParticipant("guest0@c.example", Role.READER));
    } else if (choice < 13) {
      alice.send(edits.act(alice.local));
      alice.deliver();
    } else if (choice == 13) {
      alice.receiveAll();
    } else if (choice < 16 && !bob.inFlight.isEmpty()) {
      bob.deliver();
    } else if (leaps) {
      if (choice < 18 && !bob.inFlight.isEmpty()) {
        bob.deliver();
      } else {
        leap();
      }
    } else if (bob.isBehind()) {
      receive();
    }
  }

  private void edit(long message, List<VisibleEdit> edits) {
    List<Object> described = edits.stream().map(VectorJson::of).toList();
    send(
        object("do", "edit", "message", message, "edits", described),
        bob.local.edit(message, edits));
  }

  private void own(Op op) {
    send(object("do", "op", "op", VectorJson.of(op)), op);
  }

  private void send(Map<String, Object> step, Op op) {
    step.putAll(object("ops", hex(List.of(op)), "delta", hex(bob.send(op).bytes())));
    addStep(step);
  }

  private void receive() {
    Entry entry = bob.receive();
    Delta delta = entry.delta();
    Map<String, Object> step =
        object("do", delta.writer().equals(bob.writer) ? "confirm" : "remote");
    step.putAll(object("author", delta.writer().author(), "writer", delta.writer().id()));
    step.putAll(object("number", delta.number(), "timeMs", entry.timeMillis()));
    step.putAll(object("ops", hex(entry.ops()), "hash", hex(bob.hash)));
    addStep(step);
  }

  private void leap() {
    Conversation head = host.conversation;
    List<String> unseen =
        Leap.unseen(head, bob.writer, bob.version).stream()
            .map(it -> hex(it.toByteString()))
            .toList();
    bob.leap();
    Map<String, Object> step = object("do", "leap", "version", bob.version, "hash", hex(bob.hash));
    step.putAll(object("number", head.lastNumber(bob.writer)));
    step.putAll(object("content", hex(head.content()), "unseen", unseen));
    addStep(step);
  }

  private void addStep(Map<String, Object> step) {
    List<String> texts = bob.local.messages().stream().map(m -> bob.local.text(m.id())).toList();
    step.putAll(object("texts", texts, "contentHash", hex(bob.local.contentHash())));
    steps.add(step);
  }

  private Object finish() throws Exception {
    alice.deliverAll();
    bob.deliverAll();
    while (bob.isBehind()) {
      receive();
    }
    session.put("endContent", hex(host.conversation.content()));
    return session;
  }
}
