package org.lattice.domain.inbox;

import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Mentions;
import org.lattice.document.Op;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.AttentionProto.MentionRow;

/**
 * Which of one message's mentions of someone are still there. One outlives its own text if whatever
 * deleted that wrote it again, as a silent rewrite does, or if the deletion was undone.
 */
final class MentionsInText {
  /** Past so many reads of history, a mention is taken to live on in any later copy. */
  private static final int MOST_DELTAS = 16;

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
    Map.Entry<Long, Integer> own = present.floorEntry(made);
    if (own != null && (own.getKey() == made || !row.getInserted())) {
      return own.getValue();
    }
    for (Map.Entry<Long, Integer> copy : present.tailMap(made, false).entrySet()) {
      if (deltasRead >= MOST_DELTAS
          || isRewriteOf(row, copy.getKey())
          || Mentions.restores(opsAt(copy.getKey()), message)) {
        return copy.getValue();
      }
    }
    return -1;
  }

  private boolean isRewriteOf(MentionRow row, long copy) {
    if (deletions == null) {
      deletions = Mentions.deletions(document, message);
    }
    long made = row.getVersion();
    TreeSet<Long> rewrites = new TreeSet<>(deletions.get(made));
    if (!row.getInserted()) {
      deletions.entries().stream()
          .filter(one -> one.getKey() < made && one.getValue() > made)
          .forEach(one -> rewrites.add(one.getValue()));
    }
    while (!rewrites.contains(copy) && deltasRead < MOST_DELTAS) {
      Long next = rewrites.pollFirst();
      if (next == null || next > copy) {
        return false;
      }
      if (Mentions.inserts(opsAt(next), message, whom)) {
        deletions.get(next).stream().filter(later -> later > next).forEach(rewrites::add);
      }
    }
    return true;
  }

  private List<Op> opsAt(long version) {
    deltasRead++;
    var segment = ledger.histories().after(ledger.conversation(document.id()), version - 1);
    return segment.versionsAfter(version - 1).getFirst().entry().delta().ops();
  }
}
