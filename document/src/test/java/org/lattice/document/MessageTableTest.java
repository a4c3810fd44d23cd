package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MessageTableTest {
  @Test
  void findsExactlyWhatWasPutAsItGrows() {
    MessageTable table = new MessageTable();
    List<Message> messages =
        LongStream.range(0, 5000)
            .mapToObj(i -> new Message(new MessageInfo(i << 32, 0, Host.BOB, 0, false)))
            .toList();
    for (Message message : messages) {
      assertThat(table.get(message.id)).isNull();
      assertThat(table.put(message)).isTrue();
      assertThat(table.put(message)).isFalse();
    }
    assertThat(messages).allMatch(message -> message.equals(table.get(message.id)));
  }
}
