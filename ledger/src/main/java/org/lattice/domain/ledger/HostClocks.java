package org.lattice.domain.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Store;
import org.lattice.protocol.HostClock;
import org.lattice.protocol.VouchedKey;
import org.lattice.trust.Trust;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.proto.TrustProto.ClockCorrection;
import org.lattice.trust.proto.TrustProto.Vouching;

/** The stored corrections of hosts' clocks, this domain's among them. Most hosts have none. */
public final class HostClocks {
  private final String domain;
  private final Store store;
  private final Trust trust;
  private final Signers signers;
  private final KeyClock keyClock;

  HostClocks(String domain, Store store, Trust trust, Signers signers, KeyClock keyClock) {
    this.domain = domain;
    this.store = store;
    this.trust = trust;
    this.signers = signers;
    this.keyClock = keyClock;
  }

  /** The host's corrections, signed. Null if it has made none. */
  public @Nullable Vouching statement(String host) {
    if (!host.equals(domain)) {
      return stored(host);
    }
    List<ClockCorrection> corrections = new ArrayList<>(own());
    Lag lag = Lag.stored(store);
    // A clock that has gone back to the proven time needs no peer to agree, and there may be none.
    if (lag != null && Math.abs(keyClock.lagMillis()) <= KeyClock.SLACK_MILLIS) {
      Stream.ofNullable(lag.correction(keyClock)).forEach(corrections::add);
    }
    return corrections.isEmpty() ? null : sign(corrections);
  }

  HostClock of(String host) {
    Vouching statement = statement(host);
    try {
      return statement == null
          ? HostClock.UNCORRECTED
          : HostClock.of(VouchedKey.parse(statement, host, signers.verifier), signers.verifier);
    } catch (UntrustedException e) {
      throw new IllegalStateException(e);
    }
  }

  List<ClockCorrection> own() {
    Vouching stored = stored(domain);
    return stored == null ? List.of() : stored.getCorrectionsList();
  }

  Vouching sign(List<ClockCorrection> corrections) {
    try {
      return HostClock.sign(corrections, trust, signers.key());
    } catch (UntrustedException e) {
      throw new IllegalStateException("a domain trusts its own key", e);
    }
  }

  private @Nullable Vouching stored(String host) {
    byte[] row = store.get(Keys.CORRECTIONS.of(host));
    return row == null ? null : Stored.parse(Vouching.parser(), row);
  }
}
