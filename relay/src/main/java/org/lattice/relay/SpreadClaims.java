package org.lattice.relay;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lattice.relay.fault.Parcel;

/**
 * Where the frames of a spread domain go: to the shard whose node's {@linkplain Claims claim} wins.
 * Each shard tells all of them its own nodes' claims. See journal/a-domain-on-several-shards.md.
 */
final class SpreadClaims {
  private final Placement placement;
  private final Map<String, Claims<Teller>> domains = new HashMap<>();

  /** One shard's word, for as long as the connection that brought it lasts. */
  final class Teller {
    private final int shard;

    Teller(int shard) {
      this.shard = shard;
    }

    /** These replace what it told before. */
    void tell(String domain, List<? extends Claims.Claim<?>> told) {
      Claims<Teller> claims = domains.get(domain);
      if (claims != null) {
        claims.release(this::equals);
        told.forEach(claim -> claims.add(this, claim.senders(), claim.term()));
      }
    }

    void leave() {
      domains.values().forEach(claims -> claims.release(this::equals));
    }
  }

  SpreadClaims(Placement placement) {
    this.placement = placement;
    placement.spread().forEach(domain -> domains.put(domain, new Claims<>()));
  }

  /** What nobody claims waits at the domain's own shard. */
  int shardFor(Parcel parcel) {
    Claims<Teller> claims = domains.get(parcel.to());
    Teller winner = claims == null ? null : claims.winner(parcel.from());
    return winner == null ? placement.shardOf(parcel.to()) : winner.shard;
  }
}
