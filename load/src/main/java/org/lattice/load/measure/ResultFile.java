package org.lattice.load.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.json.JsonMapper;

/** How a part's result is stored. It belongs to one run folder, whose format number covers it. */
public final class ResultFile {
  private ResultFile() {}

  public static String name(String part) {
    return part + ".result.json.gz";
  }

  public static void write(Path folder, String part, Record result) throws IOException {
    try (var out = new GZIPOutputStream(Files.newOutputStream(folder.resolve(name(part))))) {
      out.write(JsonMapper.shared().writeValueAsBytes(result));
    }
  }

  public static <T extends Record> T read(Path file, Class<T> type) throws IOException {
    try (var in = new GZIPInputStream(Files.newInputStream(file))) {
      return JsonMapper.shared().readValue(in.readAllBytes(), type);
    }
  }
}
