package org.lattice.load.audit;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;

/** What the audit asks of each domain. Answers are in the order asked. Thread safe. */
public interface Servers {
  /** A domain's latest version of a conversation; 0 if it has none. */
  record Copy(long version, ByteString hash, ByteString contentHash) {}

  record Page(String conversation, long afterVersion, int limit) {}

  /** Cheap, and without content hashes. */
  List<Copy> heads(int domain, List<String> conversations) throws IOException;

  List<Copy> inspect(int domain, List<String> conversations) throws IOException;

  /** Raw entries. An answer may be cut short, but not to nothing if there is more. */
  List<List<ByteString>> history(int domain, List<Page> pages) throws IOException;
}
