package org.lattice.load.audit;

import static org.lattice.load.audit.Observation.shorten;
import static org.lattice.load.measure.Promise.NO_FALSE_ACK;
import static org.lattice.load.measure.Promise.ONE_ORDER;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.load.audit.Servers.Copy;
import org.lattice.load.plan.Naming;
import org.lattice.load.recording.HistoryRecorder;

/** Holds one domain's final history and document against the host's history, byte for byte. */
final class CopyCheck implements Download.Reader {
  private final History history;
  private final String domain;
  private final boolean settled;
  private final Findings findings;
  private final @Nullable HistoryRecorder recorder;
  private byte[] hash;
  private long version;

  /** The last that both this copy and the history hold. */
  private long lastVersion;

  /** Unless {@code settled}, the host may have ordered more since its history was read. */
  CopyCheck(
      History history,
      int domain,
      boolean settled,
      Findings findings,
      @Nullable HistoryRecorder recorder) {
    this.history = history;
    this.domain = Naming.domain(domain);
    this.settled = settled;
    this.findings = findings;
    this.recorder = recorder;
    hash = Conversation.firstHash(history.conversation()).toByteArray();
  }

  @Override
  public String conversation() {
    return history.conversation();
  }

  /** All that is checked of a copy that is not read. Returns whether it is at the history's end. */
  boolean head(Copy copy) {
    if (findings.fails(NO_FALSE_ACK, copy.version() >= history.version())) {
      findings.broken(
          NO_FALSE_ACK,
          conversation(),
          "%s never caught up: it holds %d of %d versions",
          domain,
          copy.version(),
          history.version());
      return false;
    }
    if (!settled && copy.version() > history.version()) {
      return false;
    }
    return agrees("history hash", history.hasHash(copy.version(), shorten(copy.hash())));
  }

  @Override
  public void begin(Copy copy) {
    lastVersion = Math.min(copy.version(), history.version());
    if (recorder != null) {
      recorder.head(domain, conversation(), copy.version(), copy.hash(), copy.contentHash());
    }
    if (head(copy)) {
      agrees("document", history.hasContent(history.version(), shorten(copy.contentHash())));
    }
  }

  @Override
  public void entries(long afterVersion, List<ByteString> entries) {
    if (recorder != null && !entries.isEmpty()) {
      recorder.entries(domain, conversation(), afterVersion, entries);
    }
    for (int i = 0; i < entries.size() && version < lastVersion; i++, version++) {
      hash =
          Hashing.sha256()
              .newHasher()
              .putBytes(hash)
              .putBytes(entries.get(i).asReadOnlyByteBuffer())
              .hash()
              .asBytes();
    }
  }

  @Override
  public void end() {
    boolean same = history.hasHash(version, shorten(ByteString.copyFrom(hash)));
    agrees("stored history", same && version == lastVersion);
  }

  private boolean agrees(String what, boolean same) {
    if (findings.fails(ONE_ORDER, same)) {
      findings.broken(
          ONE_ORDER,
          conversation(),
          "the %s of %s is not what the host's history gives",
          what,
          domain);
    }
    return same;
  }
}
