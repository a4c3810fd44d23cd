package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class NamesTest {
  @Test
  void domainsAreLowerCaseDnsNames() {
    assertThat(List.of("a", "d7", "mail.a-b.example")).allMatch(Names::isDomain);
    assertThat(List.of("", ".", "a.", ".a", "a..b", "-a", "a-", "A.b", "a_b", "é", "a:80", "a/b"))
        .noneMatch(Names::isDomain);
    assertThat(List.of("a".repeat(64), "a.".repeat(127) + "a")).noneMatch(Names::isDomain);
  }

  @Test
  void addressesAreLowerCase() {
    assertThat(List.of("a@b", "ann.lee+x_1-2@a.example")).allMatch(Names::isAddress);
    assertThat(List.of("", "a", "@b", "a@", "Ann@b", "a@B", ".a@b", "a b@c", "a@b@c", "a\0@b"))
        .noneMatch(Names::isAddress);
    assertThat(Names.isAddress("a".repeat(65) + "@b")).isFalse();
    assertThat(Names.domainOf("ann@a.example")).isEqualTo("a.example");
  }

  @Test
  void conversationIdsAreSafeInPaths() {
    assertThat(List.of("a/b", "a.example/-Xy_9.z")).allMatch(Names::isConversation);
    assertThat(
            List.of("", "a", "a/", "/b", "a/..", "a/b/c", "A/b", "a/b c", "a/" + "b".repeat(129)))
        .noneMatch(Names::isConversation);
    assertThat(Names.hostOf("a.example/talk")).isEqualTo("a.example");
  }
}
