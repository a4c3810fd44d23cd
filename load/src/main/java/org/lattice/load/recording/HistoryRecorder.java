package org.lattice.load.recording;

import com.google.protobuf.ByteString;
import java.util.List;

/** Records each domain's final copy of each conversation. Thread safe. */
public record HistoryRecorder(JsonLines file) {
  public void head(
      String domain, String conversation, long version, ByteString hash, ByteString contentHash) {
    file.write(
        "head",
        out ->
            out.writeStringProperty("domain", domain)
                .writeStringProperty("conversation", conversation)
                .writeNumberProperty("version", version)
                .writeBinaryProperty("hash", hash.toByteArray())
                .writeBinaryProperty("content_hash", contentHash.toByteArray()));
  }

  public void entries(
      String domain, String conversation, long afterVersion, List<ByteString> entries) {
    file.write(
        "entries",
        out -> {
          out.writeStringProperty("domain", domain)
              .writeStringProperty("conversation", conversation)
              .writeNumberProperty("after_version", afterVersion)
              .writeArrayPropertyStart("entries");
          entries.forEach(entry -> out.writeBinary(entry.toByteArray()));
          out.writeEndArray();
        });
  }
}
