package org.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator's slip in a command that erases is named, and erases nothing. */
class EraseCommandsTest extends OperationsFixture {
  private static final String ALICE = "alice" + SECRET;

  @Test
  void aListIsCheckedBeforeAnyOfItIsErased() throws Exception {
    for (String name : List.of("x1", "x3")) {
      String body = "{\"name\":\"%s\",\"text\":\"words\"}".formatted(name);
      assertThat(http("POST", "/v1/conversations", ALICE, body).statusCode()).isEqualTo(201);
    }

    assertThat(on(0, "erase", "alpha.test/x1", "alpha.test/X2", "alpha.test/x3", "--yes").output())
        .contains("nothing is erased", "alpha.test/X2");
    assertThat(on(0, "erase", "alpha.test/x1", "alpha.test/x3\r", "--yes").output())
        .contains("nothing is erased", "Number 2", "x3<U+000D>");
    assertThat(on(0, "erasures").output()).doesNotContain("x1");

    assertThat(on(0, "erase", "alpha.test/x1", "--yes").status()).isZero();
    assertThat(on(0, "erase", "alpha.test/x1", "alpha.test/x3", "--yes").status()).isZero();
    assertThat(on(0, "erasures").output()).contains("x1", "x3");
  }

  @Test
  void aMisspeltPersonIsNotTakenForOneWithoutMessages() {
    for (String person : List.of("alcie", "bbo@beta.test")) {
      Run run = on(0, "erase-messages", "--person", person, "--yes");

      assertThat(run.status()).isEqualTo(1);
      assertThat(run.output()).contains(person);
    }
  }
}
