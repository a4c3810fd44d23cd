package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.Link;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.schedule.Nanos;
import org.lattice.platform.Alarm;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.SignedHead;
import org.lattice.trust.Signer;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Has one host sign each conversation's last head again when it has a new key. The old one may have
 * been revoked from before that head, and a quiet conversation would then never pass an audit.
 */
public final class HeadRenewal {
  private static final int PAGE = 32;
  private static final long SECOND_PASS_NANOS = 30 * SECOND;

  /** A host of an earlier release never answers. */
  private static final long LONGEST_REST_NANOS = 3600 * SECOND;

  private final LeaderTerm term;
  private final Ledger ledger;
  private final SignerGate signerGate;
  private final BackgroundWork background;
  private final Link link;
  private final Alarm alarm;
  private @Nullable Signer hostKey;
  private boolean done;

  /** Whether one more pass is due, for heads that were on their way when the key changed. */
  private boolean again;

  /** Every conversation up to this one has been seen to. */
  private String after = "";

  /** What the host has been asked, and the last conversation of that page. */
  private List<Head> asked = List.of();

  private String pageEnd = "";
  private int tries;

  public HeadRenewal(LeaderTerm term, FetchParts fetching, Link link) {
    this.term = term;
    this.ledger = term.ledger();
    this.signerGate = fetching.signerGate();
    this.background = fetching.background();
    this.link = link;
    this.alarm = new Alarm(term.loop(), () -> background.add(this::step));
  }

  /** A connection has begun, or the host has shown a key. */
  public void check() {
    Signer key = link.peerKey();
    if (key != null && !key.equals(hostKey)) {
      byte[] last = ledger.store().get(Keys.RENEWED_FOR.of(link.peer()));
      done = Arrays.equals(key.id().toByteArray(), last);
      again = hostKey != null || last != null;
      hostKey = key;
      after = "";
      asked = List.of();
    }
    if (!done) {
      tries = 0;
      alarm.roughlyWithin(SECOND);
    }
  }

  /** Takes the host's answer. One that does not fit is as if lost. */
  public void receive(List<SignedHead> heads) {
    if (heads.size() != asked.size() || !link.grants(1)) {
      return;
    }
    for (int i = 0; i < heads.size(); i++) {
      if (heads.get(i).hasProof() && !renews(heads.get(i), asked.get(i))) {
        return;
      }
    }
    term.rounds()
        .add(
            Stored.write(
                heads.stream()
                    .filter(SignedHead::hasProof)
                    .map(
                        head ->
                            Stored.put(
                                Keys.RENEWED_HEAD.of(head.getConversation()), head.toByteString()))
                    .toList()));
    after = pageEnd;
    asked = List.of();
    tries = 0;
    alarm.after(SECOND);
  }

  private boolean renews(SignedHead head, Head wanted) {
    String id = wanted.getConversation();
    ByteString leaf = Leaves.head(id, wanted.getVersion(), wanted.getHash());
    return head.getConversation().equals(id)
        && head.getHash().equals(wanted.getHash())
        && hostKey != null
        && head.getProof().getSigner().equals(hostKey.id())
        && ledger.signers().signatures().signed(link.peer(), leaf, head.getProof());
  }

  private boolean step() {
    Signer key = hostKey;
    if (done || key == null || !link.isConnected()) {
      return false;
    }
    List<String> ids = ledger.cache().ids(link.peer() + "/", after, PAGE);
    if (ids.isEmpty() && again) {
      again = false;
      after = "";
      alarm.after(SECOND_PASS_NANOS);
      return false;
    }
    if (ids.isEmpty()) {
      done = true;
      term.rounds()
          .addUnhurried(Stored.write(Stored.put(Keys.RENEWED_FOR.of(link.peer()), key.id())), null);
      return false;
    }
    asked =
        ids.stream()
            .map(ledger.cache()::glance)
            .filter(copy -> copy.version() > 0 && isOutdated(copy, key))
            .map(HeadRenewal::head)
            .toList();
    if (asked.isEmpty()) {
      after = ids.getLast();
      return true;
    }
    pageEnd = ids.getLast();
    link.flush();
    link.out().addAllHeadRequests(asked);
    alarm.after(Nanos.backoff(SECOND + link.timeoutNanos(), tries++, LONGEST_REST_NANOS));
    return false;
  }

  private boolean isOutdated(ConversationCopy copy, Signer key) {
    Proof head = Segment.headOf(ledger.histories().blockAfter(copy, copy.version() - 1).bytes());
    Signer signer = head == null ? null : ledger.signers().find(head.getSigner());
    return signer == null || signerGate.trust().replaces(key, signer);
  }

  private static Head head(ConversationCopy copy) {
    return Head.newBuilder()
        .setConversation(copy.id())
        .setVersion(copy.version())
        .setHash(copy.hash())
        .build();
  }
}
