package org.lattice.load.replay;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads a file of JSON objects, each a vector or a trace. A name ending in .gz means gzip. */
final class ScriptFile {
  private static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();

  private ScriptFile() {}

  static List<Script> read(Path file) throws IOException {
    List<Script> scripts = new ArrayList<>();
    try (JsonParser parser = JSON.createParser(bytes(file))) {
      while (parser.nextToken() != null) {
        String name = file + " line " + parser.currentTokenLocation().getLineNr();
        scripts.add(script(new Field(JSON.readTree(parser), name)));
      }
    } catch (JacksonException e) {
      TokenStreamLocation at = e.getLocation();
      String line = at == null || at.getLineNr() < 1 ? "" : " line " + at.getLineNr();
      throw new IOException(file + line + ": cannot be read as JSON: " + e.getOriginalMessage(), e);
    }
    if (scripts.isEmpty()) {
      throw new IOException(file + " is empty");
    }
    return scripts;
  }

  private static byte[] bytes(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder, not a file of vectors or a trace");
    }
    try (InputStream raw = Files.newInputStream(file);
        InputStream in = file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw) {
      return in.readAllBytes();
    } catch (ZipException | EOFException e) {
      throw new IOException(file + " is not a whole gzip file", e);
    }
  }

  private static Script script(Field object) throws IOException {
    if (object.has("txns") || object.has("endContent")) {
      return Traces.read(object);
    }
    if (object.has("host") || object.has("client")) {
      return Vectors.read(object);
    }
    throw object.error(
        "expected a vector {start, host, client, end} or a trace {txns, endContent}");
  }
}
