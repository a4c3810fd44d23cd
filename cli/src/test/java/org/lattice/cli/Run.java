package org.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;

/** One run of the command line, in this process. */
record Run(int status, String output) {
  static Run lattice(Object... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int status =
        Lattice.commandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    return new Run(status, output.toString());
  }

  /** On the domain that a node's configuration file describes. */
  static Run on(Path config, Object... arguments) {
    return lattice(Stream.concat(Stream.of(arguments), Stream.of("--config", config)).toArray());
  }

  String succeeds() {
    assertThat(status).as(output).isZero();
    return output;
  }

  /** With an explanation, and no stack trace. */
  String fails() {
    assertThat(status).as(output).isNotZero();
    assertThat(output).doesNotContain("\tat ");
    return output;
  }
}
