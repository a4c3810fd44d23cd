package org.lattice.domain.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.Op;
import org.lattice.document.Ops;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Update;

final class MessagesTest {
  private static final String ID = "a.example/plan";
  private static final ByteString HASH = Conversation.firstHash(ID);
  private static final WriterId WRITER = new WriterId("ann@a.example", 1L << 50);

  private static List<Op> insert(int position, int length) {
    Step step = new Step.Insert(position, "é".repeat(length), Attributes.NONE);
    return List.of(new Op.AddMessage(7, 0), new Op.Edit(7, List.of(step)));
  }

  @Test
  void anUpdateHasTheBytesThatTheGeneratedClassesWouldWrite() throws Exception {
    List<Version> versions = new ArrayList<>();
    Update.Builder expected = Update.newBuilder().setConversation(ID).setHash(HASH);
    for (int length : new int[] {1, 60, 10_000}) {
      for (int movedTo : new int[] {0, 300}) {
        for (long millis : new long[] {0, 1_800_000_000_000L}) {
          Delta delta = Delta.of(WRITER, 1, 5, HASH, ByteString.EMPTY, insert(0, length));
          Entry entry = Entry.of(delta, insert(movedTo, length), millis);
          versions.add(new Version(versions.size() + 1L, entry, HASH, null));
          expected
              .setVersion(versions.size())
              .addChangesBuilder()
              .setAuthor(WRITER.author())
              .setWriter(WRITER.id())
              .setNumber(1)
              .setTimeMs(millis)
              .addAllOps(entry.ops().stream().map(Ops::encode).toList());
          assertThat(Messages.encodeUpdate(ID, versions))
              .isEqualTo(
                  ServerFrame.newBuilder()
                      .addMessages(ServerMessage.newBuilder().setUpdate(expected))
                      .build()
                      .toByteString());
        }
      }
    }
  }
}
