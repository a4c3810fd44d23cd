package org.lattice.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class CompilersTest {
  @Test
  void lowersOnlyTheThreadsThatItNames() throws Exception {
    int before = ownNiceness();
    var lowered =
        new FutureTask<>(
            () -> {
              Compilers.lower("made-up");
              return ownNiceness();
            });
    Thread.ofPlatform().name("made-up-compiler").start(lowered);

    assertThat(lowered.get()).isGreaterThanOrEqualTo(Compilers.NICE);
    assertThat(ownNiceness()).isEqualTo(before);
  }

  @Test
  void thisJvmNamesItsCompilerAsExpected() throws IOException {
    assertThat(Compilers.threads(Compilers.OPTIMISING)).isNotEmpty();
  }

  private static int ownNiceness() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    String afterName = stat.substring(stat.lastIndexOf(')') + 2);
    return Integer.parseInt(Splitter.on(' ').splitToList(afterName).get(16));
  }
}
