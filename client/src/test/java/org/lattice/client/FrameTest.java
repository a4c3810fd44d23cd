package org.lattice.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.client.FakeServer.message;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.lattice.document.Attributes;
import org.lattice.document.Change;
import org.lattice.document.MalformedException;
import org.lattice.document.Op;
import org.lattice.document.Ops;
import org.lattice.document.Step;
import org.lattice.document.proto.DocumentProto;
import org.lattice.protocol.proto.ClientProto;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

class FrameTest {
  private static final List<Op> OPS =
      List.of(
          new Op.AddMessage(7, 0),
          new Op.Edit(
              7,
              List.of(new Step.Insert(0, "é😀", Attributes.of("b", "1")), new Step.Delete(1, 2))));
  private static final Change CHANGE = new Change("ann@a.test", 5, 6, 1_800_000_000_000L, OPS);
  private static final UnknownFieldSet NEWER =
      UnknownFieldSet.newBuilder()
          .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
          .build();

  @Test
  void readsUpdatesAndOtherMessagesInOrder() throws Exception {
    ServerFrame sent = frame(change()).build();
    Frame frame = Frame.parse(sent.toByteString());
    assertThat(updateOf(frame).changes()).containsExactly(CHANGE, CHANGE);
    assertThat(updateOf(frame).version()).isEqualTo(300);
    assertThat(written(frame)).isEqualTo(sent);
  }

  @Test
  void passesOverWhatANewerServerAdded() throws Exception {
    ServerFrame.Builder sent = frame(change().setUnknownFields(NEWER)).setUnknownFields(NEWER);
    sent.getMessagesBuilder(0).setUnknownFields(NEWER).getUpdateBuilder().setUnknownFields(NEWER);
    Frame frame = Frame.parse(sent.build().toByteString());
    assertThat(updateOf(frame).changes()).containsExactly(CHANGE, CHANGE);
  }

  @Test
  void saysWhatIsWrongWithAnOperation() {
    ByteString sent =
        frame(change().addOps(DocumentProto.Op.getDefaultInstance())).build().toByteString();
    assertThatThrownBy(() -> Frame.parse(sent))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("must have a kind");
  }

  @Test
  void acceptsADamagedFrameOnlyAsTheGeneratedClassesReadIt() throws Exception {
    Random random = new Random(1);
    int accepted = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = frame(change()).build().toByteArray();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      Frame frame;
      try {
        frame = Frame.parse(ByteString.copyFrom(bytes));
      } catch (IOException | MalformedException e) {
        continue;
      }
      accepted++;
      ServerFrame expected = ServerFrame.parseFrom(bytes);
      assertThat(written(frame).getMessagesCount()).isEqualTo(expected.getMessagesCount());
      if (expected.getMessages(0).hasUpdate()) {
        List<ClientProto.Change> changes = expected.getMessages(0).getUpdate().getChangesList();
        assertThat(updateOf(frame).changes()).hasSameSizeAs(changes);
        for (int c = 0; c < changes.size(); c++) {
          assertThat(updateOf(frame).changes().get(c).ops())
              .isEqualTo(Ops.decodeAll(changes.get(c).getOpsList()));
        }
      }
    }
    assertThat(accepted).isBetween(1000, 19_000);
  }

  private static ClientProto.Change.Builder change() {
    return ClientProto.Change.newBuilder()
        .setAuthor(CHANGE.author())
        .setWriter(CHANGE.writer())
        .setNumber(CHANGE.number())
        .setTimeMs(CHANGE.timeMillis())
        .addAllOps(OPS.stream().map(Ops::encode).toList());
  }

  private static ServerFrame.Builder frame(ClientProto.Change.Builder change) {
    var update = ClientProto.Update.newBuilder().setConversation(FakeServer.ID).setVersion(300);
    update.setHash(ByteString.copyFromUtf8("hash")).addChanges(change).addChanges(change);
    return ServerFrame.newBuilder()
        .addMessages(message().setUpdate(update))
        .addMessages(message().setInboxChanged(FakeServer.ID))
        .setNextMs(250)
        .setMoveTo("http://n1");
  }

  private static Update updateOf(Frame frame) {
    return ((Frame.Versions) frame.parts().getFirst()).update();
  }

  private static ServerFrame written(Frame frame) {
    var out = ServerFrame.newBuilder().setNextMs(frame.nextMillis()).setMoveTo(frame.moveTo());
    for (Frame.Part part : frame.parts()) {
      ServerMessage message =
          switch (part) {
            case Frame.Versions versions -> versions.update().toMessage();
            case Frame.Other other -> other.message();
          };
      out.addMessages(message);
    }
    return out.build();
  }
}
