package org.lattice.domain.lead;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.ledger.Vouchings;
import org.lattice.domain.link.Link;
import org.lattice.domain.schedule.Nanos;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.trust.Signer;

/**
 * Has one host vouch again when it has a new key. The old one may have been revoked without this
 * domain knowing, and history that relies on its word would then fail an audit.
 */
final class VouchingRenewal {
  /** A host answers no request for a root that it has removed. */
  private static final long LONGEST_REST_NANOS = 3600 * SECOND;

  private final Vouchings vouchings;
  private final Link link;
  private final Alarm alarm;
  private @Nullable Signer hostKey;
  private ByteString lastAsked = ByteString.EMPTY;
  private int passes;

  VouchingRenewal(Loop loop, Vouchings vouchings, Link link) {
    this.vouchings = vouchings;
    this.link = link;
    this.alarm = new Alarm(loop, this::ask);
  }

  /** A connection has begun, or the host has shown a key. */
  void check() {
    Signer key = link.peerKey();
    if (key != null && !key.equals(hostKey)) {
      hostKey = key;
      lastAsked = ByteString.EMPTY;
      passes = 0;
    }
    if (passes == 0) {
      alarm.roughlyWithin(SECOND);
    }
  }

  private void ask() {
    if (hostKey == null || !link.isConnected()) {
      passes = 0;
      return;
    }
    List<ByteString> ids = vouchings.notBy(hostKey, lastAsked, SignerGate.MOST_PER_PACKET);
    if (!ids.isEmpty()) {
      link.out().addAllSignerRequests(ids);
      lastAsked = ids.getLast();
      alarm.after(SECOND);
    } else if (!lastAsked.isEmpty()) {
      lastAsked = ByteString.EMPTY;
      alarm.after(Nanos.backoff(SECOND + link.timeoutNanos(), passes++, LONGEST_REST_NANOS));
    } else {
      passes = 0;
    }
  }
}
