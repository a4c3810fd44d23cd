package org.lattice.domain.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.Link;
import org.lattice.domain.link.Links;
import org.lattice.domain.link.PeerChannel;
import org.lattice.protocol.proto.FederationProto.Audience;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.PacketOrBuilder;
import org.lattice.trust.Keyring;
import org.lattice.trust.Signer;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.pki.Roots;

/**
 * Tells peers whom this domain would give its history, and keeps what they tell us. A {@link
 * Lender} lends to nobody else.
 *
 * <p>A stored audience is never older than a version that its host has sent or confirmed. Packets
 * overtake each other, so those carry the number of their audience, and one that comes early has
 * the stored one emptied first.
 */
public final class Audiences {
  private static final int MOST_BYTES = 1 << 20;

  /**
   * A longer one is sent only to those who lack it, since a new leader meets every peer at once.
   */
  private static final int SHORT_BYTES = 1000;

  private static final int DIGEST_BYTES = 16;

  private final LeaderTerm term;
  private final Keyring keyring;
  private final Links links;

  /** By host, the highest number on the present connection. */
  private final Map<String, Long> numbers = new HashMap<>();

  /** By host, the digest of what is stored once the log has been applied. */
  private final Map<String, ByteString> logged = new HashMap<>();

  /** Those that were told only the digest on the present connection. */
  private final Set<String> toldDigest = new HashSet<>();

  private ByteString ownDigest = digest(ByteString.EMPTY);
  private @Nullable Roots readFrom;
  private Audience own = Audience.getDefaultInstance();
  private long ownNumber = 1;

  public Audiences(LeaderTerm term, Keyring keyring, Links links) {
    this.term = term;
    this.keyring = keyring;
    this.links = links;
  }

  public void start() {
    refresh();
    term.loop().schedule(SECOND, this::start);
  }

  public void connected(Link link) {
    numbers.remove(link.peer());
    if (own.getSerializedSize() < SHORT_BYTES) {
      tell(link);
    } else {
      toldDigest.add(link.peer());
      link.out().setAudienceDigest(ownDigest).setAudienceNumber(ownNumber);
    }
  }

  public void sending(Link link, Packet.Builder packet) {
    if (speaksOfHistory(packet)) {
      refresh();
      if (!packet.getAudienceDigest().isEmpty() && packet.getAudienceNumber() != ownNumber) {
        packet.setAudience(own).setAudienceDigest(ownDigest);
      }
      packet.setAudienceNumber(ownNumber);
      if (link.connectedNanos() < SECOND) {
        packet.setAudienceDigest(ownDigest); // It may overtake the first.
      }
    }
  }

  /** Comes before anything else in the packet is logged. */
  public void receive(Link link, Packet packet) {
    ByteString digest = packet.getAudienceDigest();
    boolean names = packet.hasAudience() || !digest.isEmpty();
    if ((packet.getWantsAudience() || (names && digest.isEmpty()))
        && toldDigest.contains(link.peer())) {
      tell(link);
    }
    if (!names && !speaksOfHistory(packet)) {
      return;
    }
    long number = packet.getAudienceNumber();
    long highest = numbers.getOrDefault(link.peer(), -1L);
    if (number > highest || (number == highest && names)) {
      numbers.put(link.peer(), number);
      take(link, packet);
    }
  }

  private void take(Link link, Packet packet) {
    ByteString digest = packet.getAudienceDigest();
    if (!packet.hasAudience() && !digest.isEmpty()) {
      if (digest.equals(logged(link.peer()))) {
        return;
      }
      link.out().setWantsAudience(true);
    }
    Audience audience = packet.getAudience();
    boolean fits = audience.getSerializedSize() <= MOST_BYTES;
    log(link.peer(), fits ? audience.toByteString() : ByteString.EMPTY);
  }

  /** Whether the host would have given the link's peer all that we have from it. */
  boolean includes(String host, PeerChannel link) {
    try {
      Signer key = keyring.admit(link.peerKeyInfo());
      return Stored.parse(Audience.parser(), stored(host))
          .getReadersList()
          .contains(digest(link.peer(), keyring.rootOf(key)));
    } catch (UntrustedException _) {
      return false;
    }
  }

  private static boolean speaksOfHistory(PacketOrBuilder packet) {
    return packet.getSegmentsCount() > 0
        || packet.getPacksCount() > 0
        || packet.getAnswersCount() > 0;
  }

  private void tell(Link link) {
    toldDigest.remove(link.peer());
    link.out().setAudience(own).setAudienceDigest(ownDigest).setAudienceNumber(ownNumber);
  }

  private void refresh() {
    Roots roots = keyring.roots();
    if (roots.isSame(readFrom)) {
      return;
    }
    readFrom = roots;
    Audience.Builder builder = Audience.newBuilder();
    roots.byDomain().entries().stream()
        .filter(root -> !keyring.blocked(root.getKey()))
        .map(root -> digest(root.getKey(), root.getValue()))
        .sorted(ByteString.unsignedLexicographicalComparator())
        .forEachOrdered(builder::addReaders);
    Audience now = builder.build();
    if (!now.equals(own)) {
      own = now;
      ownDigest = digest(now.toByteString());
      ownNumber++;
      links.all().stream().filter(Link::isConnected).forEach(this::tell);
    }
  }

  private void log(String host, ByteString audience) {
    ByteString digest = digest(audience);
    if (!digest.equals(logged(host))) {
      logged.put(host, digest);
      term.rounds().add(Stored.write(Stored.put(Keys.AUDIENCE.of(host), audience)));
    }
  }

  private ByteString logged(String host) {
    return logged.computeIfAbsent(host, _ -> digest(Stored.wrap(stored(host))));
  }

  private byte[] stored(String host) {
    return requireNonNullElse(term.ledger().store().get(Keys.AUDIENCE.of(host)), Keys.NOTHING);
  }

  private static ByteString digest(ByteString audience) {
    byte[] hash = Hashing.sha256().hashBytes(audience.asReadOnlyByteBuffer()).asBytes();
    return ByteString.copyFrom(hash, 0, DIGEST_BYTES);
  }

  private static ByteString digest(String domain, X509Certificate root) {
    byte[] hash =
        Hashing.sha256()
            .newHasher()
            .putString(domain + '\0', UTF_8)
            .putBytes(root.getPublicKey().getEncoded())
            .hash()
            .asBytes();
    return ByteString.copyFrom(hash, 0, DIGEST_BYTES);
  }
}
