package org.lattice.trust;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.Peer.Session;
import org.lattice.trust.pki.Certificates;

/**
 * Seals frames to other domains and opens theirs, so that the relay can neither read nor forge.
 * There is no handshake: knowing the peer's signer info is enough. One instance for each
 * leadership. Thread-safe.
 *
 * <p>Replay windows live only as long as the instance, so an old authentic frame can be opened
 * again later. Payloads must be safe to repeat.
 */
public final class Seals {
  /** How much larger a frame is than its payload. */
  public static final int OVERHEAD_BYTES = Frames.OVERHEAD_BYTES;

  /** What a frame turned out to be. */
  public sealed interface Opened {
    /** An authentic frame, seen for the first time. A sender numbers a session's frames from 1. */
    record Payload(Signer sender, long session, long sequence, ByteString bytes)
        implements Opened {}

    /** Its header is that of a frame already opened. It was not decrypted, so it proves nothing. */
    record Repeat(long session, long sequence) implements Opened {}

    /** An acceptable hello, which anyone could have replayed. The signer is the newest we know. */
    record Met(Signer signer, boolean wantsReply) implements Opened {}

    /** We lack the sender's key, or it used one that we lack: send {@code hello(true)}. */
    record Stranger() implements Opened {}

    /** The reason is for the operator. */
    record Rejected(String reason) implements Opened {}
  }

  private final Keyring keyring;
  private final LongSupplier wallMillis;
  private final long session;

  /** Joins the salt, so that even a generator that repeats itself is unlikely to repeat a key. */
  private final int startSecond;

  /** Only domains with an admitted signer, so the operator's trust bounds it. */
  private final Map<String, Peer> peers = new HashMap<>();

  /** The generator must not give two instances of one domain the same first number. */
  public Seals(Keyring keyring, RandomGenerator random, LongSupplier wallMillis) {
    this.keyring = keyring;
    this.wallMillis = wallMillis;
    session = random.nextLong();
    startSecond = (int) (wallMillis.getAsLong() / 1000);
  }

  /** Our signer info, unsealed. */
  public byte[] hello(boolean wantsReply) {
    return Frames.hello(keyring.own(), wantsReply);
  }

  /** Adds a peer's signer that was admitted earlier. Their order does not matter. */
  public synchronized void learn(Signer signer) {
    long now = wallMillis.getAsLong();
    peers
        .computeIfAbsent(signer.domain(), _ -> new Peer())
        .add(signer, keyring.oldestFirst(), known -> isLive(known, now));
  }

  /**
   * Null if the peer is blocked, or until we have met or learned a key of its that is valid now.
   */
  public synchronized byte @Nullable [] seal(String domain, ByteString payload) {
    Peer peer = peers.get(domain);
    Signer theirs = peer == null || keyring.blocked(domain) ? null : newestValid(peer);
    if (peer == null || theirs == null) {
      return null;
    }
    Session outbound;
    try {
      outbound = peer.outbound(keyring.currentKey(), theirs, session, startSecond);
    } catch (GeneralSecurityException e) {
      return null; // Its sealing key is unusable; open() reports that.
    }
    long sequence = peer.nextSequence();
    byte[] frame = Frames.start(outbound.prefix, sequence, payload.size());
    outbound.cipher.encrypt(sequence, payload.toByteArray(), frame, Frames.HEADER_BYTES);
    return frame;
  }

  /** The peer's key that frames are sealed to, if it has a valid one. */
  public synchronized @Nullable Signer keyOf(String domain) {
    Peer peer = peers.get(domain);
    return peer == null ? null : newestValid(peer);
  }

  /** Whether opening the frame may take a check of certificates. */
  public static boolean isHello(byte[] frame) {
    return frame.length > 0 && (frame[0] == Frames.HELLO || frame[0] == Frames.HELLO_WANTING_REPLY);
  }

  /** Takes any bytes, and leaves them unchanged. */
  public Opened open(String from, byte[] frame) {
    if (keyring.blocked(from)) {
      return new Opened.Rejected(
          from
              + (keyring.blockedByOperator(from) ? " is blocked" : " is retired in the directory"));
    }
    if (frame.length == 0) {
      return new Opened.Rejected("a frame is empty");
    }
    return switch (frame[0]) {
      case Frames.HELLO, Frames.HELLO_WANTING_REPLY -> meet(from, frame);
      case Frames.SEALED -> unseal(from, frame);
      default -> new Opened.Rejected("a frame has an unknown type or version");
    };
  }

  private Opened meet(String from, byte[] frame) {
    Signer signer;
    try {
      signer = keyring.admit(Frames.signerInfo(frame));
    } catch (UntrustedException e) {
      return new Opened.Rejected(String.valueOf(e.getMessage()));
    }
    if (!signer.domain().equals(from)) {
      return new Opened.Rejected(from + " presented " + signer);
    }
    long now = wallMillis.getAsLong();
    if (!isLive(signer, now)) {
      return lapsed(signer, now);
    }
    return new Opened.Met(learnNewest(signer), frame[0] == Frames.HELLO_WANTING_REPLY);
  }

  private synchronized Signer learnNewest(Signer signer) {
    learn(signer);
    Signer newest = keyOf(signer.domain());
    return newest == null ? signer : newest;
  }

  private synchronized Opened unseal(String from, byte[] frame) {
    if (frame.length < OVERHEAD_BYTES) {
      return new Opened.Rejected("a frame is cut short");
    }
    Peer peer = peers.get(from);
    if (peer == null) {
      return new Opened.Stranger();
    }
    Session inbound = peer.inbound(frame);
    if (inbound == null) {
      return unsealFirst(peer, frame);
    }
    long sequence = Frames.sequence(frame);
    return inbound.window.seen(sequence)
        ? new Opened.Repeat(Frames.session(frame), sequence)
        : decrypt(peer, inbound, frame);
  }

  private Opened unsealFirst(Peer peer, byte[] frame) {
    Signer theirs = peer.newest(signer -> Frames.isFrom(frame, signer));
    if (theirs == null) {
      return new Opened.Stranger();
    }
    for (OwnKey own : keyring.keys()) {
      if (Frames.isFor(frame, own.signer())) {
        try {
          return decrypt(peer, peer.candidate(own, theirs, frame), frame);
        } catch (GeneralSecurityException e) {
          return new Opened.Rejected(theirs + " has an unusable sealing key");
        }
      }
    }
    return new Opened.Stranger();
  }

  private Opened decrypt(Peer peer, Session inbound, byte[] frame) {
    long now = wallMillis.getAsLong();
    if (!isLive(inbound.theirs, now)) {
      return lapsed(inbound.theirs, now);
    }
    // Whoever stole a key of ours could forge any peer's frames to it.
    if (!keyring.vouches(inbound.own, now) || keyring.isRevoked(inbound.own)) {
      return inbound.own.equals(keyring.own()) ? lapsed(inbound.own, now) : new Opened.Stranger();
    }
    long sequence = Frames.sequence(frame);
    byte[] payload = inbound.cipher.decrypt(sequence, frame, Frames.HEADER_BYTES);
    if (payload == null) {
      return new Opened.Rejected("a frame was altered or forged");
    }
    peer.accepted(inbound, sequence);
    return new Opened.Payload(
        inbound.theirs, Frames.session(frame), sequence, UnsafeByteOperations.unsafeWrap(payload));
  }

  private @Nullable Signer newestValid(Peer peer) {
    long now = wallMillis.getAsLong();
    return peer.newest(signer -> isLive(signer, now));
  }

  private boolean isLive(Signer theirs, long now) {
    return keyring.vouches(theirs, now) && !keyring.isRetired(theirs);
  }

  private Opened lapsed(Signer signer, long now) {
    try {
      keyring.admit(signer.info());
    } catch (UntrustedException e) {
      return new Opened.Rejected(String.valueOf(e.getMessage()));
    }
    if (keyring.isRetired(signer)) {
      return new Opened.Rejected(signer + " is under a root that the directory has retired");
    }
    return new Opened.Rejected(signer + " " + Certificates.lapse(signer.certificate(), now));
  }
}
