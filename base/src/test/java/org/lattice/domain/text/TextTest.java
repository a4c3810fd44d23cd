package org.lattice.domain.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.text.Folding.fold;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.document.Names;

final class TextTest {
  @Test
  void equivalentTextFoldsAlike() {
    List<List<String>> groups =
        List.of(
            List.of("cafe", "caf\u00e9", "cafe\u0301", "CAFÉ", "ｃａｆｅ", "ca\uFFFCfe", "ca\u00adfe"),
            List.of("strasse", "Straße", "STRAẞE"),
            List.of("istanbul", "İstanbul", "ıstanbul"),
            List.of("lodz", "Łódź"),
            List.of("office", "oﬃce"),
            List.of("οδος", "ΟΔΌΣ", "οδόσ"),
            List.of("елка", "Ёлка"),
            List.of("كتب", "كَتَبَ"),
            List.of("שלום", "שָׁלוֹם"),
            List.of("한", "\u1112\u1161\u11ab"),
            List.of("ガス", "ｶﾞｽ", "カ\u3099ス"),
            List.of("𐐨", "𐐀"));
    for (List<String> group : groups) {
      assertThat(group.stream().map(Folding::fold)).containsOnly(fold(group.getFirst()));
    }
    assertThat(fold("C++ 10.0.0.7 `a^b`")).isEqualTo("c++ 10.0.0.7 `a^b`");
  }

  @Test
  void marksAreReorderedOnlyWithinAShortRunSoThatFoldingIsLinear() {
    // The sign decomposes into two marks. Ordering a whole run would put all of one kind first.
    String folded = fold("a" + "\u0f73".repeat(4000) + " Report");
    assertThat(folded)
        .endsWith(" report")
        .hasSize(1 + 8000 + 7)
        .doesNotContain("\u0f71".repeat(100));
  }

  @Test
  void aMatchIsFoundAgainInTheOriginal() {
    for (String unit : List.of("ß ", "e\u0301", "😀", "\u1112\u1161\u11ab", "\uFFFCx")) {
      String text = unit.repeat(333) + "Needle" + unit.repeat(50);
      assertThat(Folding.originalIndex(text, fold(text).indexOf("needle")))
          .isEqualTo(text.indexOf("Needle"));
    }
  }

  @Test
  void everySpellingOfADomainIsTaken() {
    assertThat(List.of("Bob@Bücher.TEST", "bob@bu\u0308cher。test.", "bob@XN--BCHER-KVA.test"))
        .map(Spellings::address)
        .containsOnly("bob@xn--bcher-kva.test");
    assertThat(Spellings.domain("AB--C.test.")).isEqualTo("ab--c.test");
    assertThat(Spellings.domain("faß.test")).isEqualTo("xn--fa-hia.test");
    assertThat(Spellings.conversation("Alpha.TEST/Pad")).isEqualTo("alpha.test/Pad");
    assertThat(List.of("Dan Smith", "bob@", "bob@a b.test", "bob@a..test", "bob@a.test.."))
        .map(Spellings::address)
        .noneMatch(Names::isAddress);
  }
}
