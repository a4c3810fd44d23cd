package org.lattice.load.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.databind.json.JsonMapper;

/** How a part's result is stored. It belongs to one run folder, whose format number covers it. */
public final class ResultFile {
  private ResultFile() {}

  public static String name(String part) {
    return part + ".result.json";
  }

  public static void write(Path folder, String part, Record result) throws IOException {
    Files.write(folder.resolve(name(part)), JsonMapper.shared().writeValueAsBytes(result));
  }

  public static <T extends Record> T read(Path file, Class<T> type) throws IOException {
    return JsonMapper.shared().readValue(Files.readAllBytes(file), type);
  }
}
