package org.lattice.node.api;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.lattice.domain.program.DeniedException.KEY_REUSED;
import static org.lattice.domain.program.DeniedException.NOT_FOUND;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Span;
import org.lattice.domain.program.DeniedException;
import org.lattice.node.http.HttpException;

/**
 * What markup reads as. A repeat is known by its delta, and release 0.4.0 read some markup
 * otherwise. So a repeat is recognised in either reading for ever. Any later change of a reading
 * needs the same.
 */
record Readings(Supplier<List<Span>> present, Supplier<List<Span>> earlier) {

  static Readings ofMarkdown(String markdown) {
    return new Readings(
        () -> MarkdownText.parse(markdown), () -> EarlierMarkdownText.parse(markdown));
  }

  static Readings ofHook(Supplier<String> body) {
    return new Readings(
        () -> SlackPayload.parse(body.get()), () -> EarlierSlackPayload.parse(body.get()));
  }

  /**
   * @param forms the first is that of a new write. A repeat may be of either.
   * @param refusal why it can only be a repeat
   */
  record Read(List<List<Span>> forms, @Nullable RuntimeException refusal) {
    static Read of(List<Span> only) {
      return new Read(List.of(only), null);
    }

    <T> CompletableFuture<T> write(
        Supplier<CompletableFuture<Boolean>> isKeyTaken,
        Function<List<Span>, CompletableFuture<T>> write) {
      RuntimeException refused = refusal;
      if (refused != null) {
        return isKeyTaken
            .get()
            .thenCompose(taken -> taken ? write.apply(forms.getFirst()) : failedFuture(refused));
      }
      // After either of these denials the key is taken, so the second form is never applied.
      return write
          .apply(forms.getFirst())
          .exceptionallyCompose(
              first ->
                  forms.size() > 1 && (is(first, KEY_REUSED) || is(first, NOT_FOUND))
                      ? write
                          .apply(forms.getLast())
                          .exceptionallyCompose(
                              second -> failedFuture(is(second, KEY_REUSED) ? first : second))
                      : failedFuture(first));
    }

    private static boolean is(Throwable failure, String code) {
      return DeniedException.hasCode(Throwables.getRootCause(failure), code);
    }
  }

  Read read(boolean hasKey) {
    Optional<List<Span>> old = hasKey ? attempt(earlier) : Optional.empty();
    if (old.isEmpty()) {
      return Read.of(present.get());
    }
    try {
      List<List<Span>> forms = Stream.of(present.get(), old.get()).distinct().toList();
      return new Read(forms, null);
    } catch (HttpException | IllegalArgumentException refusal) {
      return new Read(List.of(old.get()), refusal);
    }
  }

  private static Optional<List<Span>> attempt(Supplier<List<Span>> reading) {
    try {
      return Optional.of(reading.get());
    } catch (HttpException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
