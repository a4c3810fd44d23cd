package org.lattice.domain.ledger;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.platform.Store;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.SignedHead;
import org.lattice.trust.MerkleTree;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Each conversation's entries: blocks in the store, then a tail in memory. A block is a signed
 * segment, which is sent as it was stored, unless the key that signed its head has been replaced.
 */
public final class Histories {
  private static final int MOST_KEPT_APART = 16;

  private static final int RECENT_BLOCKS = 16;
  private static final int RECENT_BYTES = 4 << 20;

  /** More shards than this divide what so many would keep of blocks and hashes. */
  private static final int SHARDS_WITH_ALL = 2;

  final StoredBlocks blocks;
  final JoinChecks joins;
  private final Store store;
  private final Signers signers;
  private final Hallmarks hallmarks;

  /** Decoded, newest first. Base hashes and resuming clients come back to the same few. */
  private final ArrayDeque<Segment> recent = new ArrayDeque<>();

  private final RecentHashes hashes = new RecentHashes();
  private final ServedBlocks served;

  /** A signed segment, ready to send. */
  public record Block(long end, ByteString bytes) {}

  Histories(
      Store store, StoredBlocks blocks, Signers signers, Hallmarks hallmarks, ServedBlocks served) {
    this.blocks = blocks;
    this.joins = new JoinChecks(signers);
    this.served = served;
    this.store = store;
    this.signers = signers;
    this.hallmarks = hallmarks;
  }

  /** The segment that holds the entry after a version. */
  public Segment after(ConversationCopy copy, long version) {
    checkArgument(version >= 0 && version < copy.version, "no entry after %s", version);
    if (version >= copy.storedVersion()) {
      return copy.tail.holding(version);
    }
    for (Segment block : recent) {
      if (block.after() <= version
          && version < block.end()
          && block.conversation().equals(copy.id())) {
        return block;
      }
    }
    Segment block = blocks.after(copy.id(), version).decode();
    remember(block);
    return block;
  }

  public ByteString hashAt(ConversationCopy copy, long version) {
    if (version == copy.version) {
      return copy.hash();
    }
    if (version == 0) {
      return Conversation.firstHash(copy.id());
    }
    ByteString known = copy.lastHashes.find(version);
    if (known == null && version < copy.storedVersion()) {
      known = hashes.find(copy.id(), version);
    }
    return known != null ? known : after(copy, version).hashAt(version);
  }

  /** The block that holds the entry after a version. It may start earlier. */
  public Block blockAfter(ConversationCopy copy, long version) {
    Block block = heldBlock(copy, version);
    return copy.hosted() ? block : renewed(copy, block);
  }

  /** Whether the block after a version costs less to read now than it will later. */
  public boolean isUnpacked(String conversation, long version) {
    return blocks.unpackedAfter(conversation, version) != null;
  }

  /** One signature for the leaves of committed, hosted heads. */
  public List<Proof> signHeads(List<ByteString> heads) {
    MerkleTree tree = hallmarks.tree(heads);
    return Hallmarks.ofHeads(tree.proofs(signers.signAlone(tree)), heads.size());
  }

  private Block heldBlock(ConversationCopy copy, long version) {
    Segment patch = Patches.after(store, this, copy, version);
    if (patch != null) {
      return resealed(copy, new Block(patch.end(), patch.bytes()));
    }
    if (version < copy.storedVersion()) {
      served.signedBy(signers.own());
      return served.after(copy, version, () -> resealed(copy, storedBlock(copy, version)));
    }
    Segment block = sealed(copy, Segment.join(Segment.firstBlock(copy.tail.after(version))));
    return new Block(block.end(), block.bytes());
  }

  void append(ConversationCopy copy, Segment segment) {
    copy.tail.add(segment);
    copy.tailEntries += segment.size();
    copy.tailBytes += segment.entryBytes();
    copy.endsAtCut = false;
    copy.version = segment.end();
    copy.hash = segment.endHash();
    copy.timeMillis = segment.outline().timeMillis();
  }

  /** Moves the tail into blocks. */
  void flush(ConversationCopy copy, Store.Batch batch) {
    for (Segment joined : copy.tail.blocks(block -> mayJoin(copy, block))) {
      // Recovered history keeps the head that it came with: a thief's must not gain a hallmark.
      Segment block = joined.head() == null ? sealed(copy, joined) : joined;
      blocks.put(block, batch);
      if (block.isDecoded()
          && copy.document != null
          && Segment.isFull(copy.tailEntries, copy.tailBytes)) {
        remember(block);
      }
    }
    clearTail(copy);
  }

  /** Drops the entries after a version. What is left of its block needs a {@link Seam}. */
  void cut(ConversationCopy copy, long version, Store.Batch batch) {
    Segment straddling = after(copy, version);
    List<Segment> kept = new ArrayList<>(copy.tail.after(0));
    kept.removeIf(segment -> segment.end() > version);
    if (straddling.after() < version) {
      kept.add(straddling.prefix(version));
    }
    blocks.dropAfter(copy, version, batch);
    clearTail(copy);
    // Each keeps its own block, so that only the last one lacks signatures.
    kept.forEach(segment -> blocks.put(segment, batch));
    copy.version = version;
    copy.hash = straddling.hashAt(version);
    copy.lastHashes.clear();
    copy.lastOwnDeltas.startAfter(version);
    forgetBlocks();
  }

  /** Lets go of all that memory has of a history. */
  void forget(ConversationCopy copy) {
    blocks.forget(copy.id());
    clearTail(copy);
    copy.version = 0;
    copy.hash = ByteString.EMPTY;
    copy.packedVersion = 0;
    copy.proposed.clear();
    copy.lastHashes.clear();
    copy.lastOwnDeltas.startAfter(0);
    forgetBlocks();
  }

  /** Replaces the stored block that ends at a cut, and as much of the tail as the blocks hold. */
  void replace(ConversationCopy copy, long cut, List<Segment> whole, Store.Batch batch) {
    blocks.dropAfter(copy, cut - 1, batch);
    whole.forEach(block -> blocks.put(block, batch));
    copy.tail.after(whole.getLast().end()).forEach(segment -> blocks.put(segment, batch));
    clearTail(copy);
    forgetBlocks();
  }

  /** Replaces whole rows of stored history with blocks of the same versions. */
  void rewrite(ConversationCopy copy, List<Segment> rewritten, Store.Batch batch) {
    blocks.rewrite(copy, rewritten, batch);
    copy.lastHashes.clear();
    forgetBlocks();
  }

  /** Rises whenever stored history is dropped or replaced. */
  public long rewrites() {
    return blocks.rewrites();
  }

  private void forgetBlocks() {
    recent.clear();
    hashes.clear();
    served.clear();
  }

  private boolean mayJoin(ConversationCopy copy, Segment block) {
    long ownEnd = copy.beforeLoan == null ? 0 : copy.beforeLoan.getVersion();
    if (block.after() < ownEnd && ownEnd < block.end()) {
      return false; // What was borrowed may yet be cut, and the rest must then end in a head.
    }
    if (copy.hurried && !copy.hosted() && block.size() <= MOST_KEPT_APART) {
      return false; // Other members are about to compare these heads, and joining drops them.
    }
    return copy.hosted() || joins.isSigned(copy, block);
  }

  private static void clearTail(ConversationCopy copy) {
    copy.tail.clear();
    copy.goodJoin = null;
    copy.tailEntries = 0;
    copy.tailBytes = 0;
  }

  private Segment sealed(ConversationCopy copy, Segment block) {
    return copy.hosted() && needsHead(block.head()) ? signed(block) : block;
  }

  /** A node stores blocks under whatever key it has, and that may have expired or been revoked. */
  private Block resealed(ConversationCopy copy, Block stored) {
    return copy.hosted() && needsHead(Segment.headOf(stored.bytes()))
        ? new Block(stored.end(), signed(Stored.segment(stored.bytes())).bytes())
        : stored;
  }

  private Segment signed(Segment segment) {
    return segment.signed(signHeads(List.of(Leaves.head(segment))).getFirst());
  }

  /** A followed history's last head may have been signed again since it came. */
  private Block renewed(ConversationCopy copy, Block block) {
    byte[] row = block.end() == copy.version ? store.get(Keys.RENEWED_HEAD.of(copy.id())) : null;
    SignedHead head = row == null ? null : Stored.parse(SignedHead.parser(), row);
    return head != null && head.getHash().equals(copy.hash())
        ? new Block(block.end(), Stored.segment(block.bytes()).signed(head.getProof()).bytes())
        : block;
  }

  private boolean needsHead(@Nullable Proof head) {
    return head == null || signers.isOutdated(head);
  }

  private Block storedBlock(ConversationCopy copy, long version) {
    StoredBlocks.Block stored = blocks.after(copy.id(), version);
    return new Block(stored.end(), stored.bytes());
  }

  private void remember(Segment block) {
    hashes.add(block, ownPart(RecentHashes.MOST_BYTES));
    recent.addFirst(block);
    long bytes = recent.stream().mapToLong(Segment::entryBytes).sum();
    long most = Math.clamp(block.entryBytes(), ownPart(RECENT_BYTES), RECENT_BYTES);
    while (recent.size() > RECENT_BLOCKS || bytes > most) {
      bytes -= recent.removeLast().entryBytes();
    }
  }

  private long ownPart(long bytes) {
    return Math.min(bytes, bytes * SHARDS_WITH_ALL / blocks.shardsOnNode());
  }
}
