package org.lattice.domain.index;

import com.google.common.primitives.Ints;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.zip.CRC32C;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.BufferedIndexInput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamIndexOutput;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Follows each block of a file with its checksum, and checks that at every read. Lucene checks only
 * whole files, when it merges them, so until then a flipped bit could hide a conversation.
 */
public final class CheckedDirectory extends FilterDirectory {
  private static final int DATA_BYTES = 4096 - Integer.BYTES;
  private static final int BLOCK_BYTES = DATA_BYTES + Integer.BYTES;
  private static final int BUFFER_BYTES = 256;
  private static final int HEAP_BYTES_PER_CACHED_BYTE = 32;

  /**
   * Checked blocks of all the process's indexes. A search would otherwise mostly call the kernel.
   * Each block has one slot, since keeping an order of use cost more than the reads that it saved.
   */
  private static final AtomicReferenceArray<@Nullable Block> BLOCKS =
      new AtomicReferenceArray<>(
          Ints.saturatedCast(
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CACHED_BYTE / BLOCK_BYTES));

  /** Lucene would advise an incubating module of the JDK, at every start. */
  private static final Logger ADVICE = Logger.getLogger("org.apache.lucene.internal.vectorization");

  static {
    ADVICE.setLevel(Level.OFF);
  }

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Block(Object opening, long number, byte[] bytes) {}

  public CheckedDirectory(Directory files) {
    super(files);
  }

  @Override
  public long fileLength(String name) throws IOException {
    return dataBytes(in.fileLength(name));
  }

  @Override
  public IndexOutput createOutput(String name, IOContext context) throws IOException {
    return checked(in.createOutput(name, context));
  }

  @Override
  public IndexOutput createTempOutput(String prefix, String suffix, IOContext context)
      throws IOException {
    return checked(in.createTempOutput(prefix, suffix, context));
  }

  @Override
  public IndexInput openInput(String name, IOContext context) throws IOException {
    IndexInput file = in.openInput(name, IOContext.DEFAULT);
    return new Input(name, file, new Object(), 0, dataBytes(file.length()), true);
  }

  private static IndexOutput checked(IndexOutput file) {
    return new OutputStreamIndexOutput(
        file.toString(), file.getName(), new Output(file), DATA_BYTES);
  }

  private static long dataBytes(long fileBytes) {
    return Math.max(0, fileBytes - Integer.BYTES * Math.ceilDiv(fileBytes, BLOCK_BYTES));
  }

  /** With the block's number, so that a whole one in the wrong place fails too. */
  private static int checksum(long block, byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) (crc.getValue() + block);
  }

  private static final class Output extends OutputStream {
    private final IndexOutput file;
    private final ByteBuffer data = ByteBuffer.allocate(DATA_BYTES);
    private long blocks;

    Output(IndexOutput file) {
      this.file = file;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int done = 0; done < length; ) {
        int part = Math.min(length - done, data.remaining());
        data.put(bytes, offset + done, part);
        done += part;
        if (!data.hasRemaining()) {
          endBlock();
        }
      }
    }

    @Override
    public void close() throws IOException {
      try (file) {
        if (data.position() > 0) {
          endBlock();
        }
      }
    }

    private void endBlock() throws IOException {
      file.writeBytes(data.array(), data.position());
      file.writeInt(checksum(blocks++, data.array(), data.position()));
      data.clear();
    }
  }

  private static final class Input extends BufferedIndexInput {
    private final Object opening;
    private final long start;
    private final long length;
    private IndexInput file;
    private boolean ownsFile;
    private long blockNumber = -1;
    private byte[] block = {};

    Input(String name, IndexInput file, Object opening, long start, long length, boolean ownsFile) {
      super(name, BUFFER_BYTES);
      this.opening = opening;
      this.file = file;
      this.start = start;
      this.length = length;
      this.ownsFile = ownsFile;
    }

    @Override
    protected void readInternal(ByteBuffer target) throws IOException {
      for (long at = start + getFilePointer(); target.hasRemaining(); ) {
        if (blockNumber != at / DATA_BYTES) {
          block = block(at / DATA_BYTES);
          blockNumber = at / DATA_BYTES;
        }
        int skipped = (int) (at % DATA_BYTES);
        int taken = Math.min(DATA_BYTES - skipped, target.remaining());
        target.put(block, skipped, taken);
        at += taken;
      }
    }

    private byte[] block(long number) throws IOException {
      int slot = Math.floorMod(opening.hashCode() + number, BLOCKS.length());
      Block known = BLOCKS.get(slot);
      if (known != null && known.number() == number && known.opening().equals(opening)) {
        return known.bytes();
      }
      file.seek(number * BLOCK_BYTES);
      byte[] bytes = new byte[(int) Math.min(BLOCK_BYTES, file.length() - file.getFilePointer())];
      file.readBytes(bytes, 0, bytes.length, false);
      int size = bytes.length - Integer.BYTES;
      if ((int) BitUtil.VH_LE_INT.get(bytes, size) != checksum(number, bytes, size)) {
        throw new CorruptIndexException("a block fails its checksum", this);
      }
      BLOCKS.set(slot, new Block(opening, number, bytes));
      return bytes;
    }

    @Override
    protected void seekInternal(long position) throws IOException {
      if (position > length) {
        throw new EOFException("past the end of " + this);
      }
    }

    @Override
    public long length() {
      return length;
    }

    @Override
    public IndexInput slice(String name, long offset, long bytes) {
      Objects.checkFromIndexSize(offset, bytes, length);
      return new Input(
          getFullSliceDescription(name), file.clone(), opening, start + offset, bytes, false);
    }

    @Override
    public Input clone() {
      Input clone = (Input) super.clone();
      clone.file = file.clone();
      clone.ownsFile = false;
      return clone;
    }

    @Override
    public void close() throws IOException {
      if (ownsFile) {
        file.close();
      }
    }
  }
}
