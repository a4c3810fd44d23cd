package org.lattice.domain.ledger;

import java.util.Collections;
import java.util.SortedSet;
import java.util.TreeSet;
import org.lattice.document.Blanks;
import org.lattice.domain.proto.LedgerProto.LeadersHead;
import org.lattice.platform.Store;

/**
 * The hosted conversations of which this node holds another history than a leader has logged, and
 * any that it has {@linkplain Parking parked} while a sibling went on. Only a bug can cause one.
 * The list outlasts a restart, and neither history is changed.
 */
public final class Divergences {
  private final Store store;
  private final Histories histories;
  private final SortedSet<String> conversations = new TreeSet<>();

  Divergences(Store store, Histories histories) {
    this.store = store;
    this.histories = histories;
  }

  public SortedSet<String> conversations() {
    return Collections.unmodifiableSortedSet(conversations);
  }

  /** No node has the other histories any longer, so this node's stand. */
  public void forget() {
    Store.Batch batch = new Store.Batch();
    conversations.forEach(id -> batch.delete(Keys.DIVERGED.of(id)));
    store.write(batch);
    conversations.clear();
  }

  void open() {
    conversations.addAll(Stored.names(store, Keys.DIVERGED.of()));
  }

  void compare(ConversationCopy copy, LeadersHead head) {
    if (copy.retreatIndex > head.getAppliedIndex()) {
      return; // The head is of the branch that every node has since given up.
    }
    boolean same =
        copy.version >= head.getVersion()
            && Blanks.agree(histories.hashAt(copy, head.getVersion()), head.getHash())
            && (copy.version == head.getVersion() || copy.changedIndex > head.getAppliedIndex());
    set(copy.id(), !same);
  }

  public void set(String conversation, boolean differs) {
    if (differs ? conversations.add(conversation) : conversations.remove(conversation)) {
      byte[] key = Keys.DIVERGED.of(conversation);
      store.write(
          differs ? new Store.Batch().put(key, Keys.NOTHING) : new Store.Batch().delete(key));
    }
  }
}
