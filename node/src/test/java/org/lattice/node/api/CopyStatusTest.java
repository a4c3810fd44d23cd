package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lattice.protocol.proto.ClientProto.Status;

class CopyStatusTest {
  @Test
  void aTranscriptSaysWhatRestsOnTheHostsWord() {
    Status.Builder status = Status.newBuilder().setConversation("a.test/pad");
    assertThat(CopyStatus.of(status.build()).warning()).isNull();

    assertThat(CopyStatus.of(status.setHostsWordThrough(7).build()).warning())
        .startsWith("Only its host vouches")
        .contains("version 7");
    assertThat(CopyStatus.of(status.setTarget(9).build()).warning())
        .contains("This copy is behind", "Only its host vouches");
  }
}
