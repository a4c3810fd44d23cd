package org.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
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
