package org.lattice.load.audit;

import com.google.common.primitives.ImmutableLongArray;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * One thread's observations, spilled to a scratch file in chunks. A chunk holds one bucket of
 * conversations, so the audit can take a bucket at a time and memory does not grow with the run.
 */
public final class ObservationLog implements Closeable {
  static final int BUCKETS = 256;

  private static final int CHUNK_BYTES = 400 * Observation.BYTES;

  private static final class Bucket {
    final ByteBuffer tail = ByteBuffer.allocate(CHUNK_BYTES);
    final ImmutableLongArray.Builder chunkOffsets = ImmutableLongArray.builder();
    int chunks;
  }

  private final RandomAccessFile file;
  private final Bucket[] buckets = new Bucket[BUCKETS];
  private long fileBytes;
  private boolean sealed;

  public ObservationLog(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "rw");
    Arrays.setAll(buckets, _ -> new Bucket());
  }

  static int bucketOf(int conversation) {
    return conversation % BUCKETS;
  }

  void add(Observation observation) {
    if (sealed) {
      return;
    }
    Bucket bucket = buckets[bucketOf(observation.conversation())];
    observation.writeTo(bucket.tail);
    if (!bucket.tail.hasRemaining()) {
      try {
        file.write(bucket.tail.array());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      bucket.chunkOffsets.add(fileBytes);
      bucket.chunks++;
      fileBytes += CHUNK_BYTES;
      bucket.tail.clear();
    }
  }

  /** Takes no more. After this, any thread may read. */
  public void seal() {
    sealed = true;
  }

  /** About how many observations a bucket has, in chunks. */
  int chunksOf(int index) {
    return buckets[index].chunks;
  }

  /** Gives a bucket's observations in the order that they were made. */
  void read(int index, Consumer<Observation> reader) throws IOException {
    Bucket bucket = buckets[index];
    var chunk = ByteBuffer.allocate(CHUNK_BYTES);
    for (long offset : bucket.chunkOffsets.build().toArray()) {
      synchronized (file) {
        file.seek(offset);
        file.readFully(chunk.array());
      }
      read(chunk.clear(), reader);
    }
    read(bucket.tail.duplicate().flip(), reader);
  }

  private static void read(ByteBuffer chunk, Consumer<Observation> reader) {
    while (chunk.hasRemaining()) {
      reader.accept(Observation.readFrom(chunk));
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
