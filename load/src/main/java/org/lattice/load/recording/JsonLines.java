package org.lattice.load.recording;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** A file of one JSON object a line, each with an {@code event}. Thread safe. */
public final class JsonLines implements Closeable {
  private final JsonGenerator out;

  public JsonLines(Path file) throws IOException {
    out =
        JsonMapper.shared()
            .writer()
            .withRootValueSeparator("")
            .createGenerator(Files.newOutputStream(file));
  }

  public synchronized void write(String event, Consumer<JsonGenerator> fields) {
    if (!out.isClosed()) {
      out.writeStartObject().writeStringProperty("event", event);
      fields.accept(out);
      out.writeEndObject().writeRaw('\n');
    }
  }

  @Override
  public synchronized void close() {
    out.close();
  }
}
