package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.List;
import org.lattice.document.Document;
import org.lattice.document.MessageInfo;
import org.lattice.document.Refusal;
import org.lattice.domain.program.DeniedException;
import org.lattice.node.http.Response;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;

/**
 * A document as JSON or text, made in memory and refused as soon as it is too large. The content's
 * size alone does not tell: escapes, prefixes and a link on every line can multiply it.
 */
final class Rendering extends ByteArrayOutputStream {
  private static final int MOST_CONTENT_BYTES = 16 << 20;
  private static final int MOST_BYTES = 64 << 20;

  /** So that a refusal passes through it. */
  private static final ObjectWriter JSON =
      Bodies.JSON.writer().without(SerializationFeature.WRAP_EXCEPTIONS);

  interface Text {
    void writeTo(Appendable out) throws IOException;
  }

  private Rendering() {}

  static void checkContent(Document document, List<MessageInfo> messages) {
    long bytes = 0;
    for (MessageInfo message : messages) {
      bytes += document.contentBytes(message.id());
      if (bytes > MOST_CONTENT_BYTES) {
        throw tooLarge("its content is over " + (MOST_CONTENT_BYTES >> 20) + " MiB");
      }
    }
  }

  static Response json(Object body) {
    Rendering out = new Rendering();
    JSON.writeValue(out, body);
    return Response.bytes("application/json", out.toByteArray());
  }

  static byte[] utf8(Text text) {
    Rendering out = new Rendering();
    try (Writer writer = new BufferedWriter(new OutputStreamWriter(out, UTF_8))) {
      text.writeTo(writer);
    } catch (IOException e) {
      throw new UncheckedIOException("writing to memory failed", e);
    }
    return out.toByteArray();
  }

  static DeniedException tooLarge(String cause) {
    return new DeniedException(
        Refusal.TOO_LARGE,
        "This is too large to render: "
            + cause
            + ". Read the conversation with Accept: "
            + ReadCalls.PROTOBUF
            + ", or export its history.");
  }

  @Override
  public synchronized void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int from, int length) {
    if (length > MOST_BYTES - count) {
      throw tooLarge("the answer would be over " + (MOST_BYTES >> 20) + " MiB");
    }
    super.write(bytes, from, length);
  }
}
