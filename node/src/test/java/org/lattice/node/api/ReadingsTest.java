package org.lattice.node.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.lattice.document.Attributes;
import org.lattice.document.Span;
import org.lattice.domain.program.DeniedException;

/** Writes under one key, before and after an upgrade from 0.4.0 is finished. */
class ReadingsTest {
  private static final Readings BADGE = Readings.ofMarkdown("[![up](https:badge)](https:run)");

  private @Nullable List<Span> saved;

  @Test
  void aWriteIsReadAsTheLastReleaseReadsItAndItsRepeatIsKnownForEver() {
    List<Span> old = List.of(new Span("up", Attributes.of("link", "https:badge")));

    assertThat(write(BADGE, 4)).isCompletedWithValue(old);
    assertThat(write(BADGE, 5)).isCompletedWithValue(old);
    assertThat(write(Readings.ofMarkdown("[![down](https:badge)](https:run)"), 5).exceptionNow())
        .hasMessage("reused");
  }

  @Test
  void afterwardsOrWithoutAKeyItIsReadWhole() {
    List<Span> whole = BADGE.present().get();

    assertThat(BADGE.read(false, 4).forms()).containsExactly(whole);
    assertThat(write(BADGE, 5)).isCompletedWithValue(whole);
    assertThat(write(BADGE, 4)).isCompletedWithValue(whole);
  }

  @Test
  void whatIsRefusedNowPassesOnlyAsARepeat() {
    Readings doubled = Readings.ofHook(() -> "{\"text\":\"a\",\"text\":\"b\"}");
    assertThat(write(doubled, 5).exceptionNow()).hasMessageContaining("Duplicate");

    saved = List.of(new Span("b", Attributes.NONE));
    assertThat(write(doubled, 5)).isCompletedWithValue(saved);
  }

  private CompletableFuture<List<Span>> write(Readings readings, int format) {
    return readings
        .read(true, format)
        .write(
            () -> completedFuture(saved != null),
            spans -> {
              saved = saved == null ? spans : saved;
              return saved.equals(spans)
                  ? completedFuture(spans)
                  : failedFuture(new DeniedException(DeniedException.KEY_REUSED, "reused"));
            });
  }
}
