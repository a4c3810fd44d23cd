package org.lattice.domain.inbox;

import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.FormattedMention;
import org.lattice.document.Mentions;
import org.lattice.document.Op;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.MentionRows;
import org.lattice.domain.proto.AttentionProto.MentionRow;
import org.lattice.protocol.Version;

/**
 * Which of one message's mentions of someone are still there. One outlives its own text if whatever
 * deleted that wrote it again, as a silent rewrite does, or pasted it later, or if the deletion was
 * undone. So it does in a silent copy from before the deletion.
 */
final class MentionsInText {
  /** Past so many reads of history, a mention is taken to live on in any later copy. */
  private static final int MOST_DELTAS = 16;

  /** A paste that has been moved on again is sought in so many versions after its cut. */
  private static final int MOST_TO_PASTE = 64;

  private final Ledger ledger;
  private final Conversation document;
  private final long message;
  private final String whom;

  /** Positions, by the version that inserted them. */
  private final NavigableMap<Long, Integer> present;

  private @Nullable SetMultimap<Long, Long> deletions;
  private int deltasRead;

  MentionsInText(Ledger ledger, Conversation document, long message, String whom) {
    this.ledger = ledger;
    this.document = document;
    this.message = message;
    this.whom = whom;
    this.present = Mentions.find(document, message, whom, 0);
  }

  /** -1 if it has been deleted. */
  int position(MentionRow row) {
    long made = row.getVersion();
    if (present.isEmpty() || present.containsKey(made)) {
      return present.getOrDefault(made, -1);
    }
    Set<Long> cuts = Set.of();
    if (!row.getInserted()) {
      List<Op> ops = versionsAfter(made - 1).getFirst().entry().ops();
      FormattedMention formatted = FormattedMention.of(document, message, whom, made, ops);
      if (formatted.position() >= 0) {
        return formatted.position();
      }
      cuts = formatted.deletions();
    }
    for (Map.Entry<Long, Integer> copy : present.tailMap(made, false).entrySet()) {
      if (deltasRead >= MOST_DELTAS || standsFor(made, cuts, versionAt(copy.getKey()))) {
        return copy.getValue();
      }
    }
    return -1;
  }

  /** {@code cuts} deleted text that the version {@code made} had formatted. */
  private boolean standsFor(long made, Set<Long> cuts, Version copy) {
    return isRewriteOf(made, cuts, copy.number(), copy.writer())
        || Mentions.restores(copy.entry().delta().ops(), message);
  }

  private boolean isRewriteOf(long made, Set<Long> cuts, long copy, WriterId paster) {
    if (deletions == null) {
      deletions = Mentions.deletions(document, message);
    }
    TreeSet<Long> rewrites = new TreeSet<>(deletions.get(made));
    rewrites.addAll(cuts);
    while (!rewrites.contains(copy) && deltasRead < MOST_DELTAS) {
      Long next = rewrites.pollFirst();
      if (next == null) {
        return false;
      }
      if (next > copy) {
        return MentionRows.at(ledger.store(), whom, document.id(), copy, message) == null;
      }
      WriterId cutter = versionAt(next).writer();
      if (cutter.equals(paster)) {
        return true;
      }
      long pasted = pasteBy(cutter, next, Math.min(copy, next + MOST_TO_PASTE));
      deletions.get(pasted).stream().filter(later -> later > pasted).forEach(rewrites::add);
    }
    return true;
  }

  /** The first of these versions in which the writer puts the mention back, or 0. */
  private long pasteBy(WriterId writer, long from, long before) {
    for (long after = from - 1; after + 1 < before; ) {
      for (Version version : versionsAfter(after)) {
        after = version.number();
        if (after < before
            && version.writer().equals(writer)
            && Mentions.inserts(version.entry().delta().ops(), message, whom)) {
          return after;
        }
      }
    }
    return 0;
  }

  private Version versionAt(long version) {
    deltasRead++;
    return versionsAfter(version - 1).getFirst();
  }

  private List<Version> versionsAfter(long version) {
    return ledger
        .histories()
        .after(ledger.conversation(document.id()), version)
        .versionsAfter(version);
  }
}
