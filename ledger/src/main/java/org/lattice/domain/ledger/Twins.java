package org.lattice.domain.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.Signatures;
import org.lattice.trust.Keyring;

/**
 * Lets another thread read and check stored conversations with the code that the loop uses. A
 * <i>twin</i> is a ledger on the same store that applies nothing, writes nothing, and has no time.
 */
public final class Twins {
  private final String domain;
  private final Store store;
  private final Keyring keyring;
  private final Signatures signatures;

  Twins(String domain, Store store, Keyring keyring, Signatures signatures) {
    this.domain = domain;
    this.store = new ReadOnly(store);
    this.keyring = keyring;
    this.signatures = signatures;
  }

  /**
   * For one job, on any thread. The store lags the log and changes meanwhile, so a twin may throw,
   * and what it finds counts only for a copy that still has the same hash.
   */
  public Ledger open() {
    Ledger twin =
        new Ledger(
            Settings.of(domain, 0, List.of()),
            new ScopedLoop(new Scheduler(0).newProcess("twin")),
            (_, _, _) -> {},
            store,
            keyring,
            _ -> {},
            signatures);
    twin.cache().restores().open();
    return twin;
  }

  private record ReadOnly(Store store) implements Store {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return store.get(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {
      store.scan(from, to, visitor);
    }

    @Override
    public void write(Batch batch) {
      throw new UnsupportedOperationException("a twin only reads");
    }
  }
}
