package org.lattice.trust;

import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.crypto.FrameCipher;
import org.lattice.trust.crypto.Hashes;

/**
 * What {@link Seals} keeps about one other domain: its keys, and the sessions in each direction.
 */
final class Peer {
  static final int MAX_SIGNERS = 4;
  static final int MAX_SESSIONS = 8;

  /** Frames in one direction, under one pair of keys and one salt. */
  static final class Session {
    final Signer own;
    final Signer theirs;
    final byte[] prefix;
    final FrameCipher cipher;
    final ReplayWindow window = new ReplayWindow();

    private Session(Signer own, Signer theirs, byte[] prefix, byte[] key) {
      this.own = own;
      this.theirs = theirs;
      this.prefix = prefix;
      this.cipher = new FrameCipher(key);
    }
  }

  /** Newest first. */
  private final List<Signer> signers = new ArrayList<>();

  /** The one that last brought a new frame comes first. */
  private final List<Session> inbound = new ArrayList<>();

  private @Nullable Session outbound;

  /** Never starts again, so no return to an earlier pair of keys can repeat a nonce. */
  private long lastSequence;

  /** Past the limit, drops a key that no longer counts, or else the oldest. */
  void add(Signer signer, Comparator<Signer> oldestFirst, Predicate<Signer> counts) {
    if (!signers.contains(signer)) {
      signers.add(signer);
    }
    signers.sort(oldestFirst.reversed());
    if (signers.size() > MAX_SIGNERS) {
      signers.remove(
          signers.reversed().stream()
              .filter(counts.negate())
              .findFirst()
              .orElse(signers.getLast()));
    }
  }

  /** The newest key that passes the test. */
  @Nullable Signer newest(Predicate<Signer> test) {
    for (Signer signer : signers) {
      if (test.test(signer)) {
        return signer;
      }
    }
    return null;
  }

  long nextSequence() {
    return ++lastSequence;
  }

  Session outbound(OwnKey own, Signer theirs, long session, int startSecond)
      throws GeneralSecurityException {
    if (outbound == null || !outbound.own.equals(own.signer()) || !outbound.theirs.equals(theirs)) {
      byte[] prefix = Frames.prefix(own.signer(), theirs, session, startSecond);
      byte[] key = Hashes.derive(own.sharedSecret(theirs), prefix, purpose(own.signer(), theirs));
      outbound = new Session(own.signer(), theirs, prefix, key);
    }
    return outbound;
  }

  @Nullable Session inbound(byte[] frame) {
    for (Session session : inbound) {
      if (Frames.hasPrefix(frame, session.prefix)) {
        return session;
      }
    }
    return null;
  }

  /** The session that the frame claims to belong to. It is not kept until {@link #accepted}. */
  Session candidate(OwnKey own, Signer theirs, byte[] frame) throws GeneralSecurityException {
    byte[] prefix = Frames.prefixOf(frame);
    byte[] key = Hashes.derive(own.sharedSecret(theirs), prefix, purpose(theirs, own.signer()));
    return new Session(own.signer(), theirs, prefix, key);
  }

  /** Records an authentic frame. Nothing else changes a window or evicts a session. */
  void accepted(Session session, long sequence) {
    session.window.add(sequence);
    if (inbound.indexOf(session) != 0) {
      inbound.remove(session);
      inbound.addFirst(session);
      if (inbound.size() > MAX_SESSIONS) {
        inbound.removeLast();
      }
    }
  }

  private static String purpose(Signer sender, Signer receiver) {
    HexFormat hex = HexFormat.of();
    return String.join(
        " ",
        "lattice seal 1",
        sender.domain(),
        hex.formatHex(sender.id().toByteArray()),
        receiver.domain(),
        hex.formatHex(receiver.id().toByteArray()));
  }
}
