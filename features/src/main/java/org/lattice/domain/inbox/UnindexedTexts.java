package org.lattice.domain.inbox;

import com.google.common.base.Joiner;
import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterators;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.lattice.document.Conversation;
import org.lattice.document.Document;
import org.lattice.document.FrozenConversation;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.index.Grams;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;

/**
 * Lets a search rule out, off the loop, conversations whose present text the index lacks. Each
 * version is read and folded once for all who search it.
 */
final class UnindexedTexts {
  /** Of messages and participants, for one search: about 2 ms. The loop reads the rest in steps. */
  private static final int MOST_FROZEN = 20_000;

  /** For one search, so that it does not keep its thread from others for long. */
  private static final long MOST_READ_BYTES = 32 << 20;

  /** What failing to read one counts as. */
  private static final int UNKNOWN_BYTES = 32 << 10;

  private static final int ENTRY_BYTES = 256;

  private final Ledger ledger;
  private final Cache<Place, Text> texts;

  /** {@code folded} is empty for one that is too large, or cannot be read. */
  private record Text(Supplier<Optional<String>> folded, int bytes) {
    static final Text UNKNOWN = new Text(Optional::empty, 0);
  }

  /** The bytes are for all of the node's {@code shards} together. */
  UnindexedTexts(Ledger ledger, long mostBytes, IntSupplier shards) {
    this.ledger = ledger;
    this.texts =
        CacheBuilder.newBuilder()
            .maximumWeight(mostBytes)
            .weigher((Place _, Text text) -> shards.getAsInt() * (ENTRY_BYTES + text.bytes()))
            .build();
  }

  /** Whether a conversation may have the words. Call this on the loop, and the result anywhere. */
  Predicate<Place> sieve(List<String> words, List<Place> recent) {
    if (words.isEmpty()) {
      return _ -> true;
    }
    freeze(recent);
    long[] read = {0};
    return place -> {
      if (read[0] > MOST_READ_BYTES) {
        return true;
      }
      Text known = texts.getIfPresent(place);
      Optional<String> text = (known != null ? known : stored(place)).folded().get();
      read[0] += text.map(String::length).orElse(UNKNOWN_BYTES);
      return text.isEmpty() || words.stream().allMatch(text.get()::contains);
    };
  }

  private void freeze(List<Place> recent) {
    int frozen = 0;
    for (Place place : recent) {
      ConversationCopy copy =
          texts.asMap().containsKey(place) ? null : ledger.cache().cached(place.conversation());
      if (frozen < MOST_FROZEN && copy != null && isSmallAndLoaded(copy)) {
        Conversation document = ledger.documents().of(copy);
        frozen += document.messageCount() + document.participants().size();
        FrozenConversation version = document.freeze();
        texts.put(
            place,
            new Text(Suppliers.memoize(() -> fold(version.document())), (int) document.weight()));
      }
    }
  }

  private static boolean isSmallAndLoaded(ConversationCopy copy) {
    long weight = copy.documentWeight() - copy.unloadedWeight();
    return weight > 0 && weight < Loads.LARGE_BYTES && copy.unchecked() == 0;
  }

  private Text stored(Place place) {
    StoredConversation stored = StoredConversation.read(ledger.store(), place.conversation());
    if (stored.locals().isEmpty() || !stored.place().equals(place)) {
      return Text.UNKNOWN;
    }
    Conversation document = stored.uncheckedDocument(ledger.store(), Loads.LARGE_BYTES);
    Text text =
        document == null
            ? Text.UNKNOWN
            : new Text(Suppliers.ofInstance(fold(document)), (int) document.weight());
    texts.put(place, text);
    return text;
  }

  private static Optional<String> fold(Document document) {
    return Optional.of(
        Joiner.on('\n').join(Iterators.transform(Search.texts(document), Grams::withSingleSpaces)));
  }
}
