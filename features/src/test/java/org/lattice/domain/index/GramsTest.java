package org.lattice.domain.index;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class GramsTest {
  private static final List<String> LETTERS = List.of("a", "b", "a", "b", " ", "\n", "数", "😀");

  private final Random random = new Random(1);
  private final OpenIndex index =
      new OpenIndex(new ByteBuffersDirectory(), new Sort(new SortField("n", SortField.Type.LONG)));

  GramsTest() throws IOException {}

  @Test
  void aQueryFindsExactlyWhatAPlainScanDoes() throws IOException {
    List<List<String>> texts =
        Stream.generate(() -> List.of(text(30), text(3), text(30))).limit(300).toList();
    for (List<String> pieces : texts) {
      add(pieces.iterator());
    }

    for (int i = 0; i < 3000; i++) {
      List<String> words =
          Stream.generate(() -> blanks(text(9)).strip())
              .filter(word -> !word.isEmpty())
              .limit(1 + i % 2)
              .toList();
      long expected =
          texts.stream()
              .map(pieces -> blanks(String.join("|", pieces)))
              .filter(text -> words.stream().allMatch(text::contains))
              .count();
      assertThat(count(Grams.query(words))).as("%s", words).isEqualTo(expected);
    }
    assertThat(count(Grams.unknown())).isZero();
  }

  @Test
  void aTextOfTooManyDifferentRunsCountsAsUnknown() throws IOException {
    add(
        Stream.generate(() -> new String(random.ints(1000, '一', '龥').toArray(), 0, 1000))
            .iterator());

    assertThat(count(Grams.unknown())).isOne();
  }

  private void add(Iterator<String> pieces) throws IOException {
    index.writer().addDocument(Grams.of(pieces));
  }

  private long count(Query query) throws IOException {
    index.publish();
    return index.read(searcher -> searcher.count(query));
  }

  private String text(int most) {
    return random
        .ints(random.nextInt(most + 1), 0, LETTERS.size())
        .mapToObj(LETTERS::get)
        .collect(joining());
  }

  private static String blanks(String text) {
    return CharMatcher.anyOf(" \n").collapseFrom(text, ' ');
  }
}
