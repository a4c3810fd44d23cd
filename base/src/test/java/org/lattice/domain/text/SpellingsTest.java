package org.lattice.domain.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SpellingsTest {
  @Test
  void whatIsFarTooLongForANameStaysAsItIs() {
    for (String label :
        List.of("é".repeat(1001), "㌖".repeat(300), "xn--" + "a".repeat(2001), "A".repeat(2000))) {
      assertThat(Spellings.domain(label + ".test")).isEqualTo(label + ".test");
      assertThat(Spellings.address("a@" + label)).isEqualTo("a@" + label);
      assertThat(Spellings.conversation(label + "/pad")).isEqualTo(label + "/pad");
    }
  }
}
