package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.lattice.platform.DurableStore;
import org.lattice.platform.Store;
import org.lattice.replication.copy.Dump;
import org.lattice.replication.copy.DumpLoader;
import org.lattice.replication.proto.ReplicationProto.DumpBlock;

/** A document is one row, however large, and a row is never split between a dump's blocks. */
class LargeRowTest {
  private static final int PIECE_BYTES = 512 << 10;
  private static final int PREAMBLE_BYTES = 18;

  private final List<Integer> loaded = new ArrayList<>();
  private final DumpLoader loader = new DumpLoader(new Hashes());

  @Test
  void aRowOfOver256MiBIsCarried() {
    byte[] huge = new byte[257 << 20];
    huge[huge.length - 1] = 7;
    byte[][] rows = {{1}, huge, {2, 3}};

    pieces(rows, loader::load);

    assertThat(loader.isComplete()).isTrue();
    assertThat(loaded).isEqualTo(Arrays.stream(rows).map(Arrays::hashCode).toList());
  }

  @Test
  void blocksAreWrittenAsEarlierReleasesWroteThem() throws InvalidProtocolBufferException {
    ByteBuffer dump = ByteBuffer.wrap(whole(new byte[] {1}, new byte[300], new byte[0]));
    dump.position(PREAMBLE_BYTES);
    int blocks = 0;
    for (; dump.hasRemaining(); blocks++) {
      byte[] block = new byte[dump.getInt()];
      dump.position(dump.position() + Integer.BYTES).get(block);
      assertThat(DumpBlock.parseFrom(block).toByteArray()).isEqualTo(block);
    }
    assertThat(blocks).isEqualTo(3);
  }

  @Test
  void aDamagedLengthIsNoticedBeforeItsBytesAreGathered() {
    byte[] dump = whole(new byte[100]);
    dump[PREAMBLE_BYTES] = 0x7f;
    assertThatThrownBy(() -> loader.load(ByteString.copyFrom(dump)))
        .hasMessage("the copy has a damaged block at byte 18");
  }

  private static byte[] whole(byte[]... rows) {
    List<ByteString> pieces = new ArrayList<>();
    pieces(rows, pieces::add);
    return ByteString.copyFrom(pieces).toByteArray();
  }

  private static void pieces(byte[][] rows, Consumer<ByteString> taker) {
    try (Dump dump = new Dump(new Rows(List.of(rows)), DumpBlock.Head.getDefaultInstance())) {
      for (ByteString piece = dump.read(PIECE_BYTES);
          !piece.isEmpty();
          piece = dump.read(PIECE_BYTES)) {
        taker.accept(piece);
      }
    }
  }

  /** Their keys are 1, 2 and so on. */
  private record Rows(List<byte[]> values) implements DurableStore.View {
    @Override
    public void scan(byte[] from, Store.Visitor visitor) {
      int key = from[0] + from.length - 1;
      while (key <= values.size() && visitor.visit(new byte[] {(byte) key}, values.get(key - 1))) {
        key++;
      }
    }

    @Override
    public void close() {}
  }

  private final class Hashes implements Store {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return null;
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {}

    @Override
    public void write(Batch batch) {
      for (int i = 0; i < batch.size(); i++) {
        loaded.add(Arrays.hashCode(batch.value(i)));
      }
    }
  }
}
