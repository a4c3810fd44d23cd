package org.lattice.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class PasswordsTest {
  @Test
  void matchesOnlyItsOwnPassword() {
    String hash = Passwords.hash("correct horse");
    assertThat(hash).startsWith("$argon2id$v=19$m=19456,t=2,p=1$");
    assertThat(Passwords.matches("correct horse", hash)).isTrue();
    assertThat(Passwords.matches("correct horsf", hash)).isFalse();
    assertThat(Passwords.hash("correct horse")).isNotEqualTo(hash);
  }

  @Test
  void readsAHashOfTheReferenceImplementationAtAnotherCost() {
    assertThat(
            Passwords.matches(
                "password",
                "$argon2id$v=19$m=4096,t=3,p=2$kr0XKTQXqKkXMZwZsFiGAA$7XORRhMi8J1uNHk66TZ91gz1HncwcKyy/W59MJDYdAQ"))
        .isTrue();
  }

  @Test
  void composedAndDecomposedAccentsAreTheSamePassword() {
    assertThat(Passwords.matches("cafe\u0301", Passwords.hash("caf\u00e9"))).isTrue();
  }

  @Test
  void aMissingMalformedOrRuinousHashMatchesNothing() {
    assertThat(Passwords.matches("", null)).isFalse();
    assertThat(Passwords.matches("x", "x")).isFalse();
    assertThat(Passwords.matches("x", Passwords.hash("x").replace("19456", "999999"))).isFalse();
  }

  @Test
  void anEnormousRunOfMarksIsNoPasswordAndAnyRealOneIs() {
    String marks = "a" + "\u0301".repeat(2000) + "\u0316".repeat(2000);
    assertThatIllegalArgumentException().isThrownBy(() -> Passwords.hash(marks));
    assertThat(Passwords.matches(marks, Passwords.hash("a"))).isFalse();
    String real = ("a" + "\u0301\u0316".repeat(15)).repeat(100);
    assertThat(Passwords.matches(real, Passwords.hash(real))).isTrue();
  }
}
