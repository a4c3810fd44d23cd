package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.document.Host.ALICE;
import static org.lattice.document.Host.BOB;
import static org.lattice.document.Host.ROOT;
import static org.lattice.document.VectorJson.hex;
import static org.lattice.document.VectorJson.object;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files in vectors/ must be what this implementation produces, since other implementations are
 * held to them. {@code -Dlattice.writeVectors=true} rewrites them.
 */
final class VectorsTest {
  private static final Path FOLDER = Path.of("..", "vectors");

  @Test
  void history() throws Exception {
    Host host = Host.withText("\nHello, 世界 😀");
    Editor alice = host.open(ALICE);
    Editor bob = new Editor(host, new WriterId(BOB, Limits.MAX_INTEGER));
    alice.send(
        alice.local.setAttribute("title", "Plans ✈"),
        alice.local.setParticipant("carol@c.example", Role.READER),
        alice.local.format(ROOT, 0, 1, Attributes.of("line", "h1")),
        alice.local.insert(ROOT, 3, "\uFEFF" + "y".repeat(130)));
    alice.deliver();
    bob.send(
        bob.local.format(
            ROOT, 1, 5, Attributes.of(Map.of("bold", "1", "Z-9", "", "10", "a", "9", "b"))));
    long reply = Limits.MAX_INTEGER - 1;
    bob.send(
        bob.local.addMessage(reply, ROOT),
        bob.local.insert(ROOT, 6, "\uFFFC", Attributes.of("reply", Long.toString(reply))),
        bob.local.insert(reply, 0, "Hi"));
    bob.send(bob.local.deleteMessage(reply));
    bob.send(bob.local.removeParticipant(BOB));
    bob.deliverAll();

    Conversation replica = Conversation.empty(Host.ID);
    List<Object> versions = new ArrayList<>();
    for (Entry entry : host.history) {
      replica.replay(entry);
      Map<String, Object> version = object("delta", describe(entry.delta()));
      version.putAll(object("timeMs", entry.timeMillis(), "rebased", describe(entry.ops())));
      version.putAll(object("entry", hex(entry.bytes()), "hash", hex(replica.hash())));
      version.put("content", hex(replica.content()));
      version.put("contentHash", hex(replica.contentHash()));
      versions.add(version);
    }
    ByteString firstHash = Conversation.firstHash(Host.ID);
    check(
        "history",
        object("conversation", Host.ID, "firstHash", hex(firstHash), "versions", versions));
  }

  @Test
  void malformed() throws IOException {
    Map<String, Object> deltas = object();
    MalformedDeltas.all().forEach((why, bytes) -> deltas.put(why, hex(bytes)));
    check("malformed", deltas);
  }

  @Test
  void sessions() throws Exception {
    check("sessions", SessionScript.all());
  }

  private static Object describe(Delta delta) {
    Map<String, Object> out =
        object("author", delta.writer().author(), "writer", delta.writer().id());
    out.putAll(object("number", delta.number(), "baseVersion", delta.baseVersion()));
    out.putAll(object("baseHash", hex(delta.baseHash()), "previous", hex(delta.previous())));
    out.putAll(object("ops", describe(delta.ops()), "bytes", hex(delta.bytes())));
    out.put("digest", hex(delta.digest()));
    return out;
  }

  private static Object describe(List<Op> ops) {
    return ops.stream().map(VectorJson::of).toList();
  }

  private static void check(String name, Object vectors) throws IOException {
    Path file = FOLDER.resolve(name + ".json");
    JsonMapper json = JsonMapper.shared();
    String produced = json.writerWithDefaultPrettyPrinter().writeValueAsString(vectors) + "\n";
    if (Boolean.getBoolean("lattice.writeVectors")) {
      Files.writeString(file, produced);
    }
    assertThat(json.readTree(file)).isEqualTo(json.readTree(produced));
  }
}
