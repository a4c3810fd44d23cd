package org.lattice.domain.inbox;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.domain.index.Grams;
import org.lattice.domain.proto.LedgerProto.ConversationRow;

class PlaceIndexTest {
  private static final List<String> PEOPLE = List.of("ann@a.test", "bo@a.test");
  private static final Filter ALL = new Filter(false, false, true, true);

  private final Random random = new Random(1);
  private final Map<String, Entry> entries = new HashMap<>();
  private final PlaceIndex index = new PlaceIndex(new ByteBuffersDirectory());

  private record Entry(StoredConversation stored, String text) {}

  PlaceIndexTest() throws IOException {}

  /** With few ranks, most places are told apart by their ids alone. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12, 100_000})
  void itFindsWhatAPlainScanDoesAcrossSegmentsThatOverlap(int ranks) throws IOException {
    for (int i = 0; i < 600; i++) {
      put(ranks);
      if (i % 75 == 74) {
        index.lucene().publish();
      }
    }
    List<Entry> all = List.copyOf(entries.values());

    for (int i = 0; i < 500; i++) {
      Point after = i % 3 == 0 ? Point.TOP : all.get(i % all.size()).stored.place().point();
      List<String> words = Stream.generate(() -> text(8)).limit(random.nextInt(3)).toList();
      Sought sought = new Sought(PEOPLE.get(i % 2), null, words, ALL, after, 0, 1 + i % 40);
      Set<String> skipped = Stream.generate(this::id).limit(20).collect(toSet());

      assertThat(index.find(sought, Reach.only(sought.address()), skipped).sure())
          .as("%s", sought)
          .isEqualTo(
              all.stream()
                  .filter(entry -> entry.stored.locals().contains(sought.address()))
                  .filter(entry -> words.stream().allMatch(entry.text::contains))
                  .map(entry -> entry.stored.place())
                  .filter(place -> sought.liesAhead(place))
                  .filter(place -> !skipped.contains(place.conversation()))
                  .sorted()
                  .limit(sought.least())
                  .toList());
    }
  }

  private void put(int ranks) throws IOException {
    ConversationRow row =
        ConversationRow.newBuilder()
            .setRecency(1 + random.nextInt(ranks))
            .setHash(ByteString.copyFrom(new byte[32]))
            .addAllLocals(PEOPLE.stream().filter(_ -> random.nextInt(3) > 0).toList())
            .build();
    Entry entry = new Entry(new StoredConversation(id(), row), text(80));
    entries.put(entry.stored.id(), entry);
    index.put(entry.stored, Grams.of(List.of(entry.text).iterator()));
  }

  private String id() {
    return "a.test/n" + random.nextInt(400);
  }

  private String text(int most) {
    return random
        .ints(1 + random.nextInt(most), 'a', 'd')
        .mapToObj(Character::toString)
        .collect(joining());
  }
}
