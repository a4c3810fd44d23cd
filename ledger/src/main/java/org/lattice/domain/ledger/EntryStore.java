package org.lattice.domain.ledger;

import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Store;

/**
 * The store, which gets all that one log entry writes in one batch. It also counts the entry's uses
 * of <i>shared</i> rows: those that are not stored with a copy, and so do not lag as that does. A
 * command that has used one could not be applied again, since it would find later rows.
 */
final class EntryStore implements Store {
  /** A copy's own tables, and those that say nothing about what an entry does. */
  private static final BitSet UNSHARED =
      letters(
          Keys.CONVERSATION,
          Keys.BLOCK,
          Keys.DOCUMENT,
          Keys.CHECKPOINT,
          Keys.OUTBOX,
          Keys.HELD_AT,
          Keys.LINK,
          Keys.CHANGE,
          Keys.RENEWED_HEAD,
          Keys.SIGNER,
          Keys.HALLMARK,
          Keys.PEER);

  /** Keystrokes read it. Only their conversation's commands write it, so it is never ahead. */
  private static final byte REFUSALS = Keys.REFUSAL.of()[0];

  private final Store store;
  private final RecentAccounts recent;

  /** Other threads read meanwhile, and see none of the entry. */
  private @Nullable Thread applier;

  private Overlay entry;
  private long sharedUses;

  EntryStore(Store store) {
    this.store = store;
    this.recent = new RecentAccounts(store);
    this.entry = new Overlay(store);
  }

  /** Nothing is written if the work throws. */
  <T extends @Nullable Object> T atomically(Supplier<T> work) {
    applier = Thread.currentThread();
    recent.claim();
    try {
      T result = work.get();
      entry.commit();
      return result;
    } finally {
      applier = null;
      entry = new Overlay(store);
    }
  }

  long sharedUses() {
    return sharedUses;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return isApplying() ? reading(key).get(key) : recent.get(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    reading(from).scan(from, to, visitor);
  }

  @Override
  public void scanSizes(byte[] from, byte[] to, SizeVisitor visitor) {
    reading(from).scanSizes(from, to, visitor);
  }

  @Override
  public void write(Batch batch) {
    recent.forget(batch);
    if (!isApplying()) {
      store.write(batch);
      return;
    }
    for (int i = 0; i < batch.size(); i++) {
      count(batch.key(i));
    }
    entry.write(batch);
  }

  @Override
  public void compact(Batch afterwards) {
    store.compact(afterwards);
  }

  private Store reading(byte[] key) {
    if (!isApplying()) {
      return store;
    }
    if (key[0] != REFUSALS) {
      count(key);
    }
    return entry;
  }

  private boolean isApplying() {
    return Thread.currentThread().equals(applier);
  }

  private void count(byte[] key) {
    if (!UNSHARED.get(Byte.toUnsignedInt(key[0]))) {
      sharedUses++;
    }
  }

  private static BitSet letters(Keys... tables) {
    BitSet letters = new BitSet();
    for (Keys table : tables) {
      letters.set(table.of()[0]);
    }
    return letters;
  }
}
