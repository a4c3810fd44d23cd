package org.lattice.domain.lead;

import static org.lattice.domain.schedule.Nanos.SECOND;

import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Fitness;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.setup.Environment;
import org.lattice.trust.Keyring;
import org.lattice.trust.Signer;
import org.lattice.trust.UntrustedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a leader that cannot deal with other domains, because it lacks a relay or a good key. It
 * steps down only for a sibling that has had both for a while, so three nodes that are alike hold
 * no election. If the other sibling wins and is no fitter, it steps down in its turn.
 */
final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

  /** Longer than the nodes differ in noticing that the relay has gone or come back. */
  private static final long FITTER_FOR_NANOS = 2 * SECOND;

  /** A leader that still has a relay may reach every peer, and reports less often. */
  private static final long MORE_RELAYS_FOR_NANOS = 5 * SECOND;

  /** Longer than the nodes differ in reading a changed file. */
  private static final long UNLIKE_FOR_NANOS = 10 * SECOND;

  private final Environment environment;
  private final Ledger ledger;

  /** The digest of its keys, when it last made way for newer ones. */
  private @Nullable String endedKeys;

  private boolean serving;

  private boolean fitter;
  private long fitterSinceNanos;
  private boolean unlike;
  private long unlikeSinceNanos;

  Succession(Environment environment, Ledger ledger) {
    this.environment = environment;
    this.ledger = ledger;
  }

  /** What this node tells its siblings while it leads. */
  Fitness fitness() {

    return Fitness.newBuilder()
        .setHasRelay(relays() > 0)
        .setRelays(relays())
        .setSignerInfo(ledger.signers().own().info())
        .setProvenTimeMs(ledger.keyClock().provenMillis())
        .setKeysDigest(environment.keyring().digest())
        .build();
  }

  CopyReport.Builder describe(CopyReport.Builder report) {
    return report
        .setRelays(relays())
        .setKeyEnded(endedKeys != null && endedKeys.equals(environment.keyring().digest()));
  }

  void setServing(boolean serving) {
    this.serving = serving;
  }

  void newLeader() {
    fitter = false;
    unlike = false;
  }

  boolean hasOtherKeysThanLeader() {
    return unlike && environment.loop().nanos() - unlikeSinceNanos >= UNLIKE_FOR_NANOS;
  }

  /** At a sibling. Returns whether the leader should be told to make way. */
  boolean heard(Fitness leaders) {
    long now = environment.loop().nanos();
    if (!unlike) {
      unlikeSinceNanos = now;
    }
    unlike = !leaders.getKeysDigest().equals(environment.keyring().digest());
    endedKeys = unlike ? endedKeys : null;
    if (!fitter) {
      fitterSinceNanos = now;
    }
    boolean unfit = !leaders.getHasRelay() || hasBetterKey(leaders);
    fitter = serving && relays() > 0 && (unfit || hasMoreRelays(leaders));
    return fitter && now - fitterSinceNanos >= (unfit ? FITTER_FOR_NANOS : MORE_RELAYS_FOR_NANOS);
  }

  /** At the leader. */
  void makeWay(int sibling) {
    boolean forKey = relays() == environment.relays().size();
    endedKeys = forKey ? environment.keyring().digest() : endedKeys;
    LOG.warn(
        "Stepping down: node {} has {}, and this node does not",
        sibling,
        forKey ? "a newer signing key" : "a relay");
    environment.log().stepDown();
  }

  /** A shard that only hosts needs none, and so lacks none. */
  private int relays() {
    return (int)
        environment.relays().stream()
            .filter(relay -> relay.isConnected() || !ledger.keys().hasFollowed())
            .count();
  }

  /** Only beside the same key, so that the two reasons cannot go in a circle. */
  private boolean hasMoreRelays(Fitness leaders) {
    return leaders.getRelays() > 0
        && leaders.getRelays() < relays()
        && leaders.getSignerInfo().equals(ledger.signers().own().info());
  }

  /** Whether the leader's key has ended, and it lacks the files that replace it. */
  private boolean hasBetterKey(Fitness leaders) {
    Keyring keyring = environment.keyring();
    try {
      Signer theirs = keyring.admit(leaders.getSignerInfo());
      Signer own = ledger.signers().own();
      // Only ever towards a newer key, so that no difference of files or clocks goes in a circle.
      return (keyring.isRevoked(theirs)
              || environment.loop().wallMillis() > theirs.notAfterMillis())
          && !keyring.isRevoked(own)
          && keyring.oldestFirst().compare(theirs, own) < 0;
    } catch (UntrustedException _) {
      return false;
    }
  }
}
