package org.lattice.domain.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckedDirectoryTest {
  private final Random random = new Random(1);
  private final Directory plain = new ByteBuffersDirectory();
  private final Directory checked = new CheckedDirectory(plain);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4091, 4092, 4093, 8184, 30_000})
  void anyPartReadsAsItWasWritten(int length) throws IOException {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    write(checked, bytes);

    assertThat(read(checked)).isEqualTo(bytes);
    try (IndexInput file = checked.openInput("file", IOContext.DEFAULT)) {
      for (int i = 0; i < 100; i++) {
        int from = random.nextInt(length + 1);
        byte[] part = new byte[random.nextInt(length - from + 1)];
        file.slice("part", from, part.length).clone().readBytes(part, 0, part.length);
        assertThat(part).isEqualTo(Arrays.copyOfRange(bytes, from, from + part.length));
      }
    }
  }

  @Test
  void everyChangedByteIsNoticed() throws IOException {
    write(checked, new byte[4200]);
    byte[] stored = read(plain);
    for (int i = 0; i < stored.length; i++) {
      byte[] damaged = stored.clone();
      damaged[i]++;
      plain.deleteFile("file");
      write(plain, damaged);

      assertThatThrownBy(() -> read(checked)).isInstanceOf(CorruptIndexException.class);
    }
  }

  private static void write(Directory files, byte[] bytes) throws IOException {
    try (IndexOutput file = files.createOutput("file", IOContext.DEFAULT)) {
      file.writeBytes(bytes, bytes.length);
    }
  }

  private static byte[] read(Directory files) throws IOException {
    byte[] bytes = new byte[(int) files.fileLength("file")];
    try (IndexInput file = files.openInput("file", IOContext.DEFAULT)) {
      file.readBytes(bytes, 0, bytes.length);
    }
    return bytes;
  }
}
