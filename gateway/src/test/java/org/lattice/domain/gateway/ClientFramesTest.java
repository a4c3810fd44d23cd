package org.lattice.domain.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import org.junit.jupiter.api.Test;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Open;

class ClientFramesTest {
  @Test
  void anOpenThatIsKeptIsSmallWhateverItCarried() throws Exception {
    ByteString large = ByteString.copyFrom(new byte[1 << 20]);
    UnknownFieldSet unknown =
        UnknownFieldSet.newBuilder()
            .addField(15, UnknownFieldSet.Field.newBuilder().addLengthDelimited(large).build())
            .build();
    Open.Builder open =
        Open.newBuilder().setConversation("a.test/pad").setHash(large).setUnknownFields(unknown);
    ByteString frame =
        ClientFrame.newBuilder()
            .addMessages(ClientMessage.newBuilder().setOpen(open))
            .build()
            .toByteString();

    Open kept = ClientFrames.toKeep(ClientFrames.parse(frame).getFirst().getOpen());

    assertThat(kept.getConversation()).isEqualTo("a.test/pad");
    assertThat(kept.getSerializedSize()).isLessThan(100);
  }
}
