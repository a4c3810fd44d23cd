package org.lattice.node.api;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lattice.document.Attachment;
import org.lattice.domain.call.UnavailableException;

class ArchiveTest {
  static Stream<RuntimeException> failures() {
    return Stream.of(
        new UnavailableException("this node is not serving: splitting"),
        new IllegalStateException("the store cannot be read"));
  }

  @ParameterizedTest
  @MethodSource("failures")
  void itBreaksOffAtAFileThatTheServerMayHave(RuntimeException failure) {
    var files = List.of(new Attachment("0".repeat(64), "a", 1, ""));
    var zip = new Archive(Runnable::run, new byte[10], files, _ -> failedFuture(failure));

    assertThatThrownBy(
            () ->
                Stream.generate(() -> zip.next().join())
                    .takeWhile(piece -> !piece.isEmpty())
                    .toList())
        .hasRootCause(failure);
  }
}
