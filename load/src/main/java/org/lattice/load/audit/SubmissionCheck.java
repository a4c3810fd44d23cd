package org.lattice.load.audit;

import static org.lattice.load.measure.Promise.AT_MOST_ONCE;
import static org.lattice.load.measure.Promise.NO_FALSE_ACK;
import static org.lattice.load.measure.Promise.SAVED_STAYS;

import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds the deltas that clients sent to one conversation, and their answers, against its history.
 */
final class SubmissionCheck {
  private static final long NEVER = Long.MAX_VALUE;

  private final History history;
  private final Findings findings;
  private final Outages outages;

  /** By version. */
  private final long[] firstSentMicros;

  SubmissionCheck(History history, Findings findings, Outages outages) {
    this.history = history;
    this.findings = findings;
    this.outages = outages;
    firstSentMicros = new long[history.version() + 1];
    Arrays.fill(firstSentMicros, NEVER);
  }

  void sent(Observation sent) {
    int version = history.versionOf(sent.detail(), sent.number());
    if (version > 0 && history.digestAt(version) == sent.hash()) {
      firstSentMicros[version] = Math.min(firstSentMicros[version], sent.micros());
    }
  }

  void saved(Observation ack, int authorDomain) {
    String id = history.conversation();
    int version = history.versionOf(ack.detail(), ack.number());
    if (findings.fails(
        SAVED_STAYS, version == ack.version() && history.hasHash(version, ack.hash()))) {
      findings.broken(
          SAVED_STAYS,
          id,
          "%s was saved at version %d, where the history now has another delta or hash",
          delta(ack),
          ack.version());
    }
    String doubt = doubt(ack, version, authorDomain);
    if (findings.fails(NO_FALSE_ACK, doubt == null)) {
      findings.broken(NO_FALSE_ACK, id, "%s was acknowledged, but %s", delta(ack), doubt);
    }
  }

  private @Nullable String doubt(Observation ack, int version, int authorDomain) {
    if (version == 0) {
      return "the host never applied it";
    }
    long sentMicros = firstSentMicros[version];
    if (sentMicros == NEVER) {
      return "it had not been sent";
    }
    return outages.separated(authorDomain, history.plan().host(), sentMicros, ack.micros())
        ? "the host was unreachable"
        : null;
  }

  /** A host that applied a delta again under a new name would be caught here. */
  void end(Predicate<String> authorIsOurs) {
    for (int version = 1; version <= history.version(); version++) {
      String author = history.authorAt(version);
      if (authorIsOurs.test(author)
          && findings.fails(AT_MOST_ONCE, firstSentMicros[version] != NEVER)) {
        findings.broken(
            AT_MOST_ONCE,
            history.conversation(),
            "version %d holds a delta that %s did not send, or not for that place",
            version,
            author);
      }
    }
  }

  private static String delta(Observation ack) {
    return "delta " + ack.number() + " of writer " + ack.detail();
  }
}
