package org.lattice.domain.program;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.domain.proto.GatherProto.Texts;
import org.lattice.domain.proto.GatherProto.UnsavedText;

class UnsavedTextsTest {
  private final UnsavedTexts page = new UnsavedTexts();

  @Test
  void wholePagesAreJoinedInOrder() {
    page.add(texts(false, IntStream.of(2, 4)));
    page.add(texts(false, IntStream.of(1, 3)));

    assertThat(page.joined()).isEqualTo(texts(false, IntStream.of(1, 2, 3, 4)));
  }

  @Test
  void nothingIsGivenPastAShardThatHasMore() {
    page.add(texts(false, IntStream.of(1, 5)));
    page.add(texts(true, IntStream.of(2, 4)));
    page.add(texts(false, IntStream.of(3, 6)));

    assertThat(page.joined()).isEqualTo(texts(true, IntStream.of(1, 2, 3, 4)));
  }

  @Test
  void thePageIsNoLargerThanOneShards() {
    page.add(texts(false, IntStream.range(0, 150).map(n -> 2 * n)));
    page.add(texts(false, IntStream.range(0, 150).map(n -> 2 * n + 1)));

    assertThat(page.joined()).isEqualTo(texts(true, IntStream.range(0, 200)));
  }

  private static Texts texts(boolean more, IntStream writers) {
    Texts.Builder texts = Texts.newBuilder().setMore(more);
    writers.forEach(n -> texts.addTexts(UnsavedText.newBuilder().setId("b.test:pad:" + n)));
    return texts.build();
  }
}
