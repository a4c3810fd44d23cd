package org.lattice.domain.inbox;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Keys;
import org.lattice.platform.Store;

/**
 * A Bloom filter of the runs of three characters in a conversation, which lets a search skip it
 * unread. A search that reads all of one leaves its filter in this node's store, stamped with the
 * history hash. So typing pays nothing for search, and a filter that is out of date is ignored.
 */
final class Trigrams {
  private static final byte FORMAT = 3;
  private static final int HEADER_BYTES = 1 + Long.BYTES;
  private static final int MOST_BITS = 1 << 18;
  private static final int LEAST_BITS = 1 << 8;
  private static final int BITS_PER_TRIGRAM = 4;

  private final BitSet bits = new BitSet(MOST_BITS);

  /** Whether the conversation is known to lack one of the words. */
  static boolean exclude(Store store, Place place, List<String> words) {
    byte[] row = words.isEmpty() ? null : current(store, place);
    if (row == null) {
      return false;
    }
    int mask = Byte.SIZE * (row.length - HEADER_BYTES) - 1;
    for (String word : words) {
      for (int i = 0; i + 2 < word.length(); i++) {
        int bit = hash(word, i) & mask;
        boolean inOneWord = word.indexOf(' ', i, i + 3) < 0; // A phrase takes any blanks.
        if (inOneWord && (row[HEADER_BYTES + bit / Byte.SIZE] & (1 << (bit % Byte.SIZE))) == 0) {
          return true;
        }
      }
    }
    return false;
  }

  static boolean exist(Store store, Place place) {
    return current(store, place) != null;
  }

  private static byte @Nullable [] current(Store store, Place place) {
    byte[] row = store.get(Keys.TRIGRAMS.of(place.conversation()));
    return row != null && row[0] == FORMAT && ByteBuffer.wrap(row).getLong(1) == place.stamp()
        ? row
        : null;
  }

  void add(String text) {
    for (int i = 0; i + 2 < text.length(); i++) {
      bits.set(hash(text, i));
    }
  }

  void store(Store store, String conversation, long stamp) {
    int wanted = Math.clamp((long) BITS_PER_TRIGRAM * bits.cardinality(), LEAST_BITS, MOST_BITS);
    int size = Integer.highestOneBit(2 * wanted - 1);
    long[] folded = new long[size / Long.SIZE];
    long[] words = bits.toLongArray();
    for (int i = 0; i < words.length; i++) {
      folded[i & (folded.length - 1)] |= words[i];
    }
    ByteBuffer row = ByteBuffer.allocate(HEADER_BYTES + size / Byte.SIZE);
    row.put(FORMAT).putLong(stamp).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(folded);
    store.write(new Store.Batch().put(Keys.TRIGRAMS.of(conversation), row.array()));
  }

  private static int hash(String text, int at) {
    long trigram =
        (long) text.charAt(at) << 32 | (long) text.charAt(at + 1) << 16 | text.charAt(at + 2);
    return (int) ((trigram * 0x9E3779B97F4A7C15L) >>> 46);
  }
}
