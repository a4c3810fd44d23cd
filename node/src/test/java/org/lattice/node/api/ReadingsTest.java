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

/** Writes under one key, which release 0.4.0 may have saved. */
class ReadingsTest {
  private static final Readings BADGE = Readings.ofMarkdown("[![up](https:badge)](https:run)");

  private @Nullable List<Span> saved;

  @Test
  void theRepeatOfAWriteThatWasReadOtherwiseIsKnownForEver() {
    List<Span> old = List.of(new Span("up", Attributes.of("link", "https:badge")));

    saved = old;
    assertThat(write(BADGE)).isCompletedWithValue(old);
    assertThat(write(Readings.ofMarkdown("[![down](https:badge)](https:run)")).exceptionNow())
        .hasMessage("reused");
  }

  @Test
  void aNewWriteIsReadWholeWithAKeyOrWithout() {
    List<Span> whole = BADGE.present().get();

    assertThat(BADGE.read(false).forms()).containsExactly(whole);
    assertThat(write(BADGE)).isCompletedWithValue(whole);
    assertThat(write(BADGE)).isCompletedWithValue(whole);
  }

  @Test
  void whatIsRefusedNowPassesOnlyAsARepeat() {
    Readings doubled = Readings.ofHook(() -> "{\"text\":\"a\",\"text\":\"b\"}");
    assertThat(write(doubled).exceptionNow()).hasMessageContaining("Duplicate");

    saved = List.of(new Span("b", Attributes.NONE));
    assertThat(write(doubled)).isCompletedWithValue(saved);
  }

  private CompletableFuture<List<Span>> write(Readings readings) {
    return readings
        .read(true)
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
