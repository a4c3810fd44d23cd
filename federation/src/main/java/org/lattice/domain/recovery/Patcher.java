package org.lattice.domain.recovery;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Patches;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.link.PeerChannels;
import org.lattice.domain.schedule.Nanos;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.HostClock;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.trust.Signer;

/**
 * The leader asks a conversation's members in turn for the versions of each {@link Hole}, as a
 * recovery does, and logs what they give as {@link Patches}. Nothing waits for it.
 */
final class Patcher {
  private static final long LOOK_NANOS = 10 * SECOND;
  private static final long LONGEST_REST_NANOS = 3600 * SECOND;
  private static final int MOST_WANTS_A_LOOK = 16;

  private final LeaderTerm term;
  private final Ledger ledger;
  private final SignerGate signerGate;
  private final PeerChannels links;
  private final Set<String> asked = new HashSet<>();
  private Map<Hole, Tries> holes = Map.of();

  private record Tries(int count, long nextNanos) {}

  Patcher(LeaderTerm term, SignerGate signerGate, PeerChannels links) {
    this.term = term;
    this.ledger = term.ledger();
    this.signerGate = signerGate;
    this.links = links;
  }

  void start() {
    if (ledger.store().get(Keys.RESTORED.of()) != null) {
      term.loop().schedule(LOOK_NANOS, this::look);
    }
  }

  /** Returns false if none is expected. A member sends all that follows the hole too. */
  boolean segment(PeerChannel link, Segment segment) {
    if (!asked.contains(link.peer())) {
      return false;
    }
    if (holes.keySet().stream().anyMatch(hole -> fits(segment, hole))) {
      try {
        check(segment);
        byte[] key = Keys.PATCH.of(segment.conversation(), segment.end(), segment.after());
        term.rounds().add(Stored.write(Stored.put(key, segment.bytes())));
      } catch (BadHistoryException e) {
        link.blame(segment.conversation() + ": " + e.getMessage());
      }
    }
    return true;
  }

  private boolean fits(Segment segment, Hole hole) {
    if (!hole.conversation().equals(segment.conversation())
        || segment.after() >= hole.end()
        || segment.end() <= patchedUntil(hole)) {
      return false;
    }
    ConversationCopy copy = ledger.conversation(hole.conversation());
    return segment.end() <= copy.version()
        && segment.endHash().equals(ledger.histories().hashAt(copy, segment.end()));
  }

  private void check(Segment segment) throws BadHistoryException {
    ledger.signers().signatures().verify(segment);
    for (Signatures.Claim claim : Signatures.claims(segment)) {
      Signer signer = signerGate.find(claim.proof().getSigner());
      if (!claim.head() && signer != null) {
        var made = HostClock.Times.at(claim.version().entry().keyTimeMillis());
        claim.checkKey(signer, signerGate.trust(), made);
      }
    }
  }

  private void look() {
    Map<Hole, Tries> stored = new LinkedHashMap<>();
    var none = new Tries(0, term.loop().nanos());
    ledger
        .store()
        .scan(
            Keys.HOLE.of(),
            Keys.end(Keys.HOLE.of()),
            (key, _) -> {
              Hole hole = Hole.of(key);
              stored.put(hole, holes.getOrDefault(hole, none));
              return true;
            });
    holes = stored;
    stored.entrySet().stream()
        .filter(
            hole -> !ledger.isRecovering() && none.nextNanos() - hole.getValue().nextNanos() >= 0)
        .limit(MOST_WANTS_A_LOOK)
        .forEach(hole -> hole.setValue(seeTo(hole.getKey(), hole.getValue())));
    start();
  }

  private Tries seeTo(Hole hole, Tries tries) {
    long patched = patchedUntil(hole);
    List<String> members = new ArrayList<>();
    ledger
        .conversation(hole.conversation())
        .members()
        .forEach(
            (domain, readable) -> {
              if (readable > patched
                  && !domain.equals(ledger.domain())
                  && ledger.federatesWith(domain)) {
                members.add(domain);
              }
            });
    if (patched >= hole.end()) {
      term.rounds().add(Stored.write(Stored.delete(hole.key())));
    } else if (!members.isEmpty()) {
      ask(links.to(members.get(tries.count() % members.size())), hole.conversation(), patched);
    }
    int rounds = tries.count() / Math.max(1, members.size());
    long rest = Nanos.backoff(LOOK_NANOS, rounds, LONGEST_REST_NANOS);
    return new Tries(tries.count() + 1, term.loop().nanos() + rest);
  }

  private void ask(PeerChannel link, String conversation, long after) {
    if (link.isConnected()) {
      asked.add(link.peer());
      link.out()
          .addWantsBuilder()
          .setId(term.loop().wallMillis())
          .setConversation(conversation)
          .setAfter(after)
          .setContinues(true);
    } else {
      link.wantConnection();
    }
  }

  private long patchedUntil(Hole hole) {
    ConversationCopy copy = ledger.conversation(hole.conversation());
    long version = hole.after();
    while (version < Math.min(hole.end(), copy.version())) {
      Segment patch = Patches.after(ledger.store(), ledger.histories(), copy, version);
      if (patch == null) {
        return version;
      }
      version = patch.end();
    }
    return hole.end();
  }
}
