package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.function.Consumer;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.Loop;
import org.lattice.platform.Store;
import org.lattice.trust.Signer;
import org.lattice.trust.Trust;
import org.lattice.trust.UntrustedException;

/**
 * Has the stored signers' certificates checked in the background, on every node. Only a leader
 * needs the verdicts, but a new one needs all its peers' at once, at several milliseconds each.
 */
public final class SignerPrechecks implements Ledger.Listener {
  private static final ByteString PREFIX = ByteString.copyFrom(Keys.SIGNER.of());

  private final Consumer<Signer> trusted;
  private final Trust trust;
  private final BackgroundWork background;
  private final LinkedHashSet<ByteString> unchecked = new LinkedHashSet<>();

  public SignerPrechecks(Loop loop, Store store, Trust trust, Consumer<Signer> trusted) {
    this.trusted = trusted;
    this.trust = trust;
    this.background = new BackgroundWork(loop);
    byte[] table = Keys.SIGNER.of();
    loop.execute(() -> store.scan(table, Keys.end(table), (_, info) -> add(Stored.wrap(info))));
  }

  @Override
  public void applied(Command command) {
    for (Row row : command.getRows().getRowsList()) {
      if (row.getKey().startsWith(PREFIX)) {
        add(row.getValue());
      }
    }
  }

  /** Returns false if too many are waiting. */
  private boolean add(ByteString info) {
    if (unchecked.size() >= Signers.MOST_IN_MEMORY) {
      return false;
    }
    if (unchecked.add(info) && unchecked.size() == 1) {
      background.add(this::checkNext);
    }
    return true;
  }

  private boolean checkNext() {
    try {
      trusted.accept(trust.admit(unchecked.removeFirst()));
    } catch (UntrustedException _) {
      // That matters only once the signer is used, and is reported then.
    }
    return !unchecked.isEmpty();
  }
}
