package org.lattice.domain.ledger;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.lattice.document.Conversation;
import org.lattice.platform.Store;
import org.lattice.protocol.Segment;

/**
 * Each conversation's entries: blocks in the store, then a tail in memory. A block is a signed
 * segment, stored as it is sent.
 */
public final class Histories {
  private static final int RECENT_BLOCKS = 16;
  private static final int RECENT_BYTES = 4 << 20;

  private final Store store;
  private final Signers signers;

  /** Decoded, newest first. Base hashes and resuming clients come back to the same few. */
  private final ArrayDeque<Segment> recent = new ArrayDeque<>();

  private final RecentHashes hashes = new RecentHashes();
  private final ServedBlocks served = new ServedBlocks();

  /** A signed segment, ready to send. */
  public record Block(long end, ByteString bytes) {}

  Histories(Store store, Signers signers) {
    this.store = store;
    this.signers = signers;
  }

  /** The segment that holds the entry after a version. */
  public Segment after(Book book, long version) {
    checkArgument(version >= 0 && version < book.version, "no entry after %s", version);
    if (version >= book.storedVersion()) {
      return book.tail.holding(version);
    }
    for (Segment block : recent) {
      if (block.after() <= version
          && version < block.end()
          && block.conversation().equals(book.id())) {
        return block;
      }
    }
    Segment block = Stored.segment(storedBlock(book, version).bytes());
    remember(block);
    return block;
  }

  public ByteString hashAt(Book book, long version) {
    if (version == book.version) {
      return book.hash();
    }
    if (version == 0) {
      return Conversation.firstHash(book.id());
    }
    ByteString known = book.lastHashes.find(version);
    if (known == null && version < book.storedVersion()) {
      known = hashes.find(book.id(), version);
    }
    return known != null ? known : after(book, version).hashAt(version);
  }

  /** The block that holds the entry after a version. It may start earlier. */
  public Block blockAfter(Book book, long version) {
    if (version < book.storedVersion()) {
      return served.after(book, version, () -> storedBlock(book, version));
    }
    Segment block = sealed(book, Segment.join(Segment.firstBlock(book.tail.after(version))));
    return new Block(block.end(), block.bytes());
  }

  void append(Book book, Segment segment) {
    book.tail.add(segment);
    book.tailEntries += segment.size();
    book.tailBytes += segment.entryBytes();
    book.version = segment.end();
    book.hash = segment.endHash();
    book.timeMillis = segment.outline().timeMillis();
  }

  /** Moves the tail into blocks. */
  void flush(Book book, Store.Batch batch) {
    for (Segment joined : book.tail.blocks()) {
      Segment block = sealed(book, joined);
      put(block, batch);
      if (block.isDecoded()
          && book.document != null
          && Segment.isFull(book.tailEntries, book.tailBytes)) {
        remember(block);
      }
    }
    clearTail(book);
  }

  /** Drops the entries after a version. What is left of its segment keeps no signed head. */
  void cut(Book book, long version, Store.Batch batch) {
    Segment straddling = after(book, version);
    List<Segment> kept = new ArrayList<>(book.tail.after(0));
    kept.removeIf(segment -> segment.end() > version);
    if (straddling.after() < version) {
      kept.add(straddling.prefix(version));
    }
    store.scan(
        Keys.BLOCK.of(book.id(), version + 1),
        Keys.end(Keys.BLOCK.of(book.id())),
        (key, _) -> {
          batch.delete(key);
          return true;
        });
    clearTail(book);
    // Each keeps its own block, so that only the last one lacks signatures.
    kept.forEach(segment -> put(segment, batch));
    book.version = version;
    book.hash = straddling.hashAt(version);
    book.lastHashes.clear();
    book.lastOwnDeltas.startAfter(version);
    recent.clear();
    hashes.clear();
    served.clear();
  }

  private static void put(Segment block, Store.Batch batch) {
    batch.put(Keys.BLOCK.of(block.conversation(), block.end()), block.bytes().toByteArray());
  }

  private static void clearTail(Book book) {
    book.tail.clear();
    book.tailEntries = 0;
    book.tailBytes = 0;
  }

  private Segment sealed(Book book, Segment block) {
    return book.hosted() && block.head() == null ? signers.signHead(block) : block;
  }

  private Block storedBlock(Book book, long version) {
    List<Block> found = new ArrayList<>(1);
    store.scan(
        Keys.BLOCK.of(book.id(), version + 1),
        Keys.end(Keys.BLOCK.of(book.id())),
        (key, value) -> {
          found.add(new Block(Keys.number(key, key.length - Long.BYTES), Stored.wrap(value)));
          return false;
        });
    checkState(!found.isEmpty(), "%s lacks the block after version %s", book.id(), version);
    return found.getFirst();
  }

  private void remember(Segment block) {
    hashes.add(block);
    recent.addFirst(block);
    long bytes = recent.stream().mapToLong(Segment::entryBytes).sum();
    while (recent.size() > RECENT_BLOCKS || bytes > RECENT_BYTES) {
      bytes -= recent.removeLast().entryBytes();
    }
  }
}
