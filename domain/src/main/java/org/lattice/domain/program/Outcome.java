package org.lattice.domain.program;

import com.google.protobuf.ByteString;

/** What became of a write. Repeating the write asks again. */
public sealed interface Outcome {
  /** Final: it is in the history. */
  record Saved(long version, ByteString hash) implements Outcome {}

  /** It is in this domain's outbox, and goes to the host with no more help from its writer. */
  record Held() implements Outcome {}

  /** Final: the host will never apply it. */
  record Refused(String code, String reason) implements Outcome {}
}
