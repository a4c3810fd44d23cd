package org.lattice.domain.ledger;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.platform.Loop;
import org.lattice.platform.LruMap;
import org.lattice.protocol.HostClock;
import org.lattice.protocol.VouchedKey;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Submission;
import org.lattice.protocol.proto.FederationProto.SubmittedDelta;
import org.lattice.trust.Keyring;
import org.lattice.trust.Signer;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.proto.TrustProto.Vouching;

/**
 * The leader's gate for signer info. It lets through what the operator trusts, and what a host
 * vouches for where the operator has no root. It logs each ahead of the first command that needs
 * it, so that every node can check that command later.
 */
public final class SignerGate {
  /** No more of a packet's signer requests, infos or vouchings are looked at. */
  public static final int MOST_PER_PACKET = 64;

  private static final int MOST_RELIANCES = 16_384;
  private static final long DISTRUST_NANOS = 10 * SECOND;

  private final Loop loop;
  private final Ledger ledger;
  private final Signers signers;
  private final Keyring keyring;
  private final Rounds rounds;
  private final SignersById logged = new SignersById();
  private final Map<Offer, VouchedKey> vouched = new LruMap<>(Signers.MOST_IN_MEMORY);
  private final Map<Offer, Distrust> distrusted = new LruMap<>(Signers.MOST_IN_MEMORY);
  private final Map<Vouchings.Reliance, Boolean> relied = new LruMap<>(MOST_RELIANCES);

  /** By host. Only trusted ones are heard. */
  private final Map<String, HostClock> clocks = new HashMap<>();

  /** A key, as one peer presents it. */
  private record Offer(String peer, ByteString signer) {}

  private record Distrust(String reason, long nanos) {}

  public SignerGate(Loop loop, Ledger ledger, Keyring keyring, Rounds rounds) {
    this.loop = loop;
    this.ledger = ledger;
    this.signers = ledger.signers();
    this.keyring = keyring;
    this.rounds = rounds;
  }

  /** Answers a peer's requests, and vouches for the roots of third domains. */
  public void answer(List<ByteString> ids, Packet.Builder out) {
    for (ByteString id : Iterables.limit(ids, MOST_PER_PACKET)) {
      Signer signer = signers.find(id);
      if (signer != null) {
        out.addSignerInfos(signer.info());
        try {
          if (!signer.domain().equals(ledger.domain())) {
            out.addVouchings(VouchedKey.vouch(keyring, signers.key(), signer));
          }
        } catch (UntrustedException _) {
          // Nobody passes on another host's word, or a root that their operator removed.
        }
      }
    }
  }

  /** Takes the signer info and the vouchings that a peer sent. */
  public void receive(String peer, Packet packet) {
    for (ByteString info : Iterables.limit(packet.getSignerInfosList(), MOST_PER_PACKET)) {
      try {
        log(keyring.admit(info));
      } catch (UntrustedException e) {
        turnDown(peer, info, e);
      }
    }
    for (Vouching vouching : Iterables.limit(packet.getVouchingsList(), MOST_PER_PACKET)) {
      try {
        VouchedKey key = parse(peer, vouching);
        if (vouching.getCorrectionsCount() > 0) {
          takeCorrections(peer, key, loop.wallMillis());
        } else {
          take(peer, key, loop.wallMillis());
        }
      } catch (UntrustedException e) {
        turnDown(peer, vouching.getSignerInfo(), e);
      }
    }
  }

  /** Takes signer info from another follower. */
  public void receiveLentInfos(List<ByteString> infos) {
    for (ByteString info : Iterables.limit(infos, MOST_PER_PACKET)) {
      try {
        log(keyring.admit(info));
      } catch (UntrustedException _) {
        // The host has not offered it, and may yet vouch for it.
      }
    }
  }

  /**
   * Takes a host's vouchings from another follower. The host's key may have ended since, so each
   * must hold only at the time that is given for its signer.
   */
  public void receiveLent(String host, List<Vouching> vouchings, Map<ByteString, Long> atMillis) {
    for (Vouching vouching : Iterables.limit(vouchings, MOST_PER_PACKET)) {
      try {
        VouchedKey key = parse(host, vouching);
        Long at = atMillis.get(key.signer().id());
        if (at != null && vouching.getCorrectionsCount() == 0) {
          take(host, key, at);
        }
      } catch (UntrustedException _) {
        // The lender's fault says nothing of the host.
      }
    }
  }

  /**
   * Takes a host's corrections from another follower. The host's key may have ended since: {@link
   * HostClock} follows each only to a time at which that key counted.
   */
  public void receiveLentCorrections(String host, Vouching lent) {
    try {
      Vouching known = ledger.hostClocks().statement(host);
      VouchedKey statement = parse(host, lent);
      if (lent.getCorrectionsCount() > 0
          && (known == null || improves(statement, parse(host, known)))) {
        takeCorrections(host, statement, lent.getCorrections(0).getFromKeyMs());
      }
    } catch (UntrustedException _) {
      // The lender's fault says nothing of the host.
    }
  }

  /** Lent ones could be old, or made with a stolen key. They must take nothing away. */
  private boolean improves(VouchedKey lent, VouchedKey known) {
    var before = known.vouching().getCorrectionsList();
    var now = lent.vouching().getCorrectionsList();
    boolean adds = now.size() > before.size() && now.subList(0, before.size()).equals(before);
    return lent.holdsAt(keyring, loop.wallMillis())
        ? adds || keyring.isRevoked(known.hostKey())
        : adds && !keyring.replaces(known.hostKey(), lent.hostKey());
  }

  /** Why the peer's signer was turned down just now, if it was. The operator may trust it later. */
  public @Nullable String turnedDown(String peer, ByteString id) {
    Distrust distrust = distrusted.get(new Offer(peer, id));
    return distrust != null && loop.nanos() - distrust.nanos() < DISTRUST_NANOS
        ? distrust.reason()
        : null;
  }

  /** Null if the signer info must be fetched first. */
  public @Nullable Signer find(ByteString id) {
    Signer signer = logged.get(id);
    if (signer == null) {
      signer = signers.find(id);
      if (signer != null) {
        log(signer);
      }
    }
    return signer;
  }

  /** For any thread. Null unless the log has been given the signer already. */
  public @Nullable Signer findLogged(ByteString id) {
    return logged.get(id);
  }

  /** Null if the host must be asked to vouch for the signer first. */
  public @Nullable VouchedKey findVouched(String host, ByteString id) {
    Offer offer = new Offer(host, id);
    VouchedKey key = vouched.get(offer);
    Vouching stored = key == null ? ledger.vouchings().find(host, id) : null;
    if (stored != null) {
      try {
        key = VouchedKey.parse(stored, host, signers.verifier);
      } catch (UntrustedException e) {
        throw new IllegalStateException(e);
      }
      vouched.put(offer, key);
    }
    return key;
  }

  /** Records that the conversation's next entries are taken on its host's word for this key. */
  public void rely(String conversation, Signer signer) {
    var reliance = new Vouchings.Reliance(conversation, signer.domain(), signer.id());
    if (relied.put(reliance, true) == null && ledger.store().get(reliance.key()) == null) {
      rounds.add(Stored.write(Stored.put(reliance.key(), ByteString.EMPTY)));
    }
  }

  /** When another host's entries were made. */
  public HostClock clockOf(String host) {
    return clocks.computeIfAbsent(host, ledger.hostClocks()::of);
  }

  /** Whom the operator trusts. */
  public Keyring trust() {
    return keyring;
  }

  /** Whether the key had neither expired nor been revoked at that time. */
  public boolean vouches(Signer signer, long atMillis) {
    return keyring.vouches(signer, atMillis);
  }

  /** As host: whether the key counts now, and at the key times that its deltas would get. */
  public boolean takesDeltas(Signer signer, Submission submission) {
    long wall = loop.wallMillis();
    long steady = ledger.keyClock().steadyMillis();
    if (keyring.vouches(signer, Math.max(wall, steady))) {
      return true;
    }
    // One of the two clocks is wrong. Each conversation knows how far its own key time has come.
    return keyring.vouches(signer, wall)
        && submission.getDeltasList().stream()
            .map(SubmittedDelta::getConversation)
            .filter(Names::isConversation)
            .filter(ledger::holds)
            .map(ledger.cache()::get)
            .filter(ConversationCopy::hosted)
            .allMatch(copy -> keyring.vouches(signer, keyTimeMillis(copy)));
  }

  /** From the history, since a document may have to wait for room. */
  private long keyTimeMillis(ConversationCopy copy) {
    return copy.version == 0
        ? 0
        : ledger.histories().after(copy, copy.version - 1).entries().getLast().keyTimeMillis();
  }

  /** Takes a signer that the keyring has admitted, or a host has vouched for. */
  public void log(Signer signer) {
    if (logged.add(signer)) {
      signers.keep(signer);
      rounds.add(Stored.write(Stored.put(Keys.SIGNER.of(signer.id()), signer.info())));
    }
  }

  private VouchedKey parse(String host, Vouching vouching) throws UntrustedException {
    if (vouching.getRoot().size() > Signer.MAX_INFO_BYTES) {
      throw new UntrustedException("the root that is vouched for is too large");
    }
    return VouchedKey.parse(vouching, host, signers.verifier);
  }

  private void take(String host, VouchedKey key, long atMillis) throws UntrustedException {
    Signer signer = key.signer();
    if (keyring.domains().contains(signer.domain())) {
      return;
    }
    if (!key.holdsAt(keyring, atMillis)) {
      throw new UntrustedException("no valid key of " + host + " vouches for it");
    }
    var _ = key.validity(keyring);
    Offer offer = new Offer(host, signer.id());
    distrusted.remove(offer);
    VouchedKey held = findVouched(host, signer.id());
    // A key that counts then also counts for every earlier time, so the new one loses nothing.
    if (held == null
        || !held.holdsAt(keyring, atMillis)
        || keyring.replaces(key.hostKey(), held.hostKey())) {
      log(signer);
      vouched.put(offer, key);
      rounds.add(
          Stored.write(
              Stored.put(Keys.VOUCHING.of(host, signer.id()), key.vouching().toByteString())));
    }
  }

  private void takeCorrections(String host, VouchedKey statement, long atMillis)
      throws UntrustedException {
    Vouching vouching = statement.vouching();
    if (statement.holdsAt(keyring, atMillis)) {
      clocks.put(host, HostClock.of(statement, signers.verifier));
      if (!vouching.equals(ledger.hostClocks().statement(host))) {
        rounds.add(Stored.write(Stored.put(Keys.CORRECTIONS.of(host), vouching.toByteString())));
      }
    }
  }

  private void turnDown(String peer, ByteString info, UntrustedException cause) {
    try {
      Signer signer = Signer.parse(info);
      String reason =
          "a key of " + signer.domain() + " that is not trusted here: " + cause.getMessage();
      distrusted.put(new Offer(peer, signer.id()), new Distrust(reason, loop.nanos()));
      if (ledger.isRecovering()) {
        log(signer); // Our own history may name it, from when its root was trusted.
      }
    } catch (UntrustedException unreadable) {
      // It has no id, so nothing is waiting for it.
    }
  }
}
