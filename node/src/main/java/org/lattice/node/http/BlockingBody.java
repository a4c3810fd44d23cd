package org.lattice.node.http;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import org.lattice.platform.Loop;

/** Lets another thread write a {@link ResponseStream}, waiting whenever the reader is behind. */
public final class BlockingBody extends OutputStream {
  private final Loop loop;
  private final ResponseStream stream;
  private final Semaphore turn = new Semaphore(1);
  private volatile boolean readerGone;

  /** Called on the loop. */
  public BlockingBody(Loop loop, ResponseStream stream) {
    this.loop = loop;
    this.stream = stream;
    stream.whenClosed(
        () -> {
          readerGone = true;
          turn.release();
        });
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (!readerGone) {
      turn.acquireUninterruptibly();
    }
    if (readerGone) {
      throw new IOException("the reader has gone");
    }
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    loop.execute(
        () -> {
          stream.write(copy);
          stream.whenWritable(turn::release);
        });
  }
}
