package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.security.PublicKey;
import java.util.stream.Stream;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.Link;
import org.lattice.domain.link.Links;
import org.lattice.protocol.proto.FederationProto.Shunned;
import org.lattice.trust.Keyring;
import org.lattice.trust.Signer;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.pki.Roots;

/**
 * Tells peers which roots this domain has blocked or removed, and keeps what they tell us. A domain
 * that a host has cut off could otherwise borrow that host's history from a {@link Lender}.
 */
public final class Shunning {
  private static final int MOST_BYTES = 1 << 20;

  private final LeaderTerm term;
  private final Keyring keyring;
  private final Links links;
  private Shunned own = Shunned.getDefaultInstance();

  public Shunning(LeaderTerm term, Keyring keyring, Links links) {
    this.term = term;
    this.keyring = keyring;
    this.links = links;
  }

  public void start() {
    Shunned now = read();
    if (!now.equals(own)) {
      own = now;
      links.all().stream().filter(Link::isConnected).forEach(this::connected);
    }
    term.loop().schedule(SECOND, this::start);
  }

  public void connected(Link link) {
    link.out().setShunned(own);
  }

  public void receive(Link link, Shunned shunned) {
    if (shunned.getSerializedSize() <= MOST_BYTES && !shunned.equals(stored(link.peer()))) {
      byte[] key = Keys.SHUNNED.of(link.peer());
      term.rounds().add(Stored.write(Stored.put(key, shunned.toByteString())));
    }
  }

  /** Whether the host, when it was last heard, gave nothing to the link's peer. */
  boolean isShunned(Link link, String host) {
    Signer key = link.peerKey();
    try {
      return key == null
          || stored(host).getRootsList().contains(digest(keyring.rootOf(key).getPublicKey()));
    } catch (UntrustedException _) {
      return true;
    }
  }

  private Shunned stored(String host) {
    byte[] row = term.ledger().store().get(Keys.SHUNNED.of(host));
    return row == null ? Shunned.getDefaultInstance() : Stored.parse(Shunned.parser(), row);
  }

  private Shunned read() {
    Roots roots = keyring.roots();
    Stream<PublicKey> blocked =
        roots.byDomain().entries().stream()
            .filter(root -> keyring.blocked(root.getKey()))
            .map(root -> root.getValue().getPublicKey());
    Shunned.Builder shunned = Shunned.newBuilder();
    Stream.concat(blocked, roots.removed().stream())
        .map(Shunning::digest)
        .sorted(ByteString.unsignedLexicographicalComparator())
        .forEachOrdered(shunned::addRoots);
    return shunned.build();
  }

  private static ByteString digest(PublicKey root) {
    return Stored.wrap(Hashing.sha256().hashBytes(root.getEncoded()).asBytes());
  }
}
