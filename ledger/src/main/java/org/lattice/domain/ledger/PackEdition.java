package org.lattice.domain.ledger;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.Weigher;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.ledger.ServedPacks.Member;
import org.lattice.domain.ledger.ServedPacks.Piece;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.proto.RecordsProto.ErasureStage;
import org.lattice.platform.Store;
import org.lattice.protocol.Pack;
import org.lattice.protocol.PlainSegment;
import org.lattice.protocol.WirePack;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Packed;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * The {@link ServedPacks} that were made under one key, and while no history was cut. For any
 * thread: it reads only the store, where a conversation's members are as old as its blocks.
 *
 * <p>It leaves out whatever needs the loop, or gains nothing: history that is not stored yet, needs
 * a new signature or a {@link Patches patch}, or is in a large block. The member then wants that.
 * So it does what is erased, if only the answer to a want would tell it so.
 */
final class PackEdition {
  private static final int PACK_WEIGHT = 300;
  private static final int MEMBERS_SHARE = 8;

  /** A thin link sends no more at once than it would of loose blocks. */
  private static final int MOST_JOINED_BYTES = 8 << 10;

  private static final int MOST_BUNDLE_BYTES = 192 << 10;

  final long rewrites;
  final long erasures;
  final ByteString signer;

  private final Ledger ledger;
  private final Store store;
  private final Cache<Place, Made> made;
  private final Cache<ByteString, Members> memberLists;

  private record Place(String conversation, long after) {}

  /**
   * @param mark the last that had erased messages, or 0
   * @param last the store had no later version
   * @param weight includes that of its members, if no earlier pack had the same
   */
  private record Made(
      Piece piece, Members members, long end, long mark, boolean last, int weight) {}

  /** On the loop. */
  PackEdition(Ledger ledger, long mostBytes) {
    this.ledger = ledger;
    this.store = ledger.store();
    this.rewrites = ledger.histories().blocks.rewrites();
    this.erasures = ledger.erasures().begun();
    this.signer = ledger.signers().own().id();
    this.made = cache(mostBytes - mostBytes / MEMBERS_SHARE, (_, pack) -> pack.weight());
    this.memberLists = cache(mostBytes / MEMBERS_SHARE, (_, members) -> (int) members.weight());
  }

  private static <K, V> Cache<K, V> cache(long mostBytes, Weigher<K, V> weigher) {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(mostBytes)
        .weigher(weigher)
        .build();
  }

  /**
   * Adds what follows each of the versions, until the bundle is full. Returns how many packs it had
   * to make.
   */
  int read(Member member, List<Head> held, List<Piece> bundle) {
    long bytes = 0;
    int fresh = 0;
    for (Head head : held) {
      long after = head.getVersion();
      while (bytes < MOST_BUNDLE_BYTES) {
        Place place = new Place(head.getConversation(), after);
        Made next = made.getIfPresent(place);
        if (next == null && (next = make(member, place)) != null) {
          made.put(place, next);
          fresh++;
        }
        if (next == null
            || member.readable(next.members(), Long.MAX_VALUE)
                < Math.max(next.end(), next.mark())) {
          break;
        }
        bundle.add(next.piece());
        bytes += next.piece().plainBytes();
        after = next.end();
        if (next.last()) {
          break;
        }
      }
    }
    return fresh;
  }

  private @Nullable Made make(Member member, Place place) {
    String id = place.conversation();
    boolean own = Names.isConversation(id) && Names.isHostedBy(id, ledger.domain());
    byte[] stored = own && ledger.holds(id) ? store.get(Keys.CONVERSATION.of(id)) : null;
    if (stored == null) {
      return null;
    }
    ConversationRow row = Stored.parse(ConversationRow.parser(), stored);
    Members members = memberLists.getIfPresent(row.getMembers());
    int weight = PACK_WEIGHT;
    if (members == null) {
      members = Members.parse(row.getMembers());
      memberLists.put(members.bytes(), members);
      weight += (int) members.weight();
    }
    if (row.getRetreatIndex() != 0
        || row.getErasure() != ErasureStage.UNERASED
        || place.after() < 0) {
      return null;
    }
    List<PlainSegment> blocks = blocks(place, member.readable(members, row.getVersion()));
    for (int count = blocks.size(); count > 0; count /= 2) {
      Packed packed = WirePack.of(blocks.subList(0, count));
      if (packed != null && (count == 1 || packed.getSerializedSize() <= MOST_JOINED_BYTES)) {
        Pack.Extent extent = Pack.extent(packed.getPack());
        return new Made(
            new Piece(packed, (int) extent.entries(), (int) extent.bytes()),
            members,
            extent.end(),
            row.getErasureMark(),
            extent.end() == row.getVersion(),
            weight + packed.getSerializedSize());
      }
    }
    return null;
  }

  /** As many as fit in one pack, and none that ends after {@code through}. */
  private List<PlainSegment> blocks(Place place, long through) {
    List<PlainSegment> blocks = new ArrayList<>(1);
    Pack.Extent all = null;
    for (long after = place.after(); after < through; ) {
      List<StoredBlocks.Block> row = StoredBlocks.read(store, place.conversation(), after);
      for (StoredBlocks.Block block : row) {
        PlainSegment plain = block.end() <= through ? block.plain() : null;
        Proof head = plain == null ? null : plain.head();
        if (plain == null
            || head == null
            || !head.getSigner().equals(signer)
            || !(all == null ? plain.extent().isSmall() : all.hasRoomFor(plain.extent()))) {
          return blocks;
        }
        blocks.add(plain);
        all = all == null ? plain.extent() : all.then(plain.extent());
      }
      after = row.isEmpty() ? through : row.getLast().end();
    }
    return blocks;
  }
}
