package org.lattice.trust.folder;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FederationFoldersTest {
  @Test
  void aSecondCallAddsNewDomainsAndLeavesARemovedRootRemoved(@TempDir Path dir) throws Exception {
    FederationFolders.generate(dir, List.of("a.test", "b.test"), List.of());
    KeysFolder a = new KeysFolder(FederationFolders.domain(dir, "a.test"));
    new TrustEditor(a)
        .distrust(a.trusted().stream().filter(root -> root.name().equals("b.test")).toList());

    FederationFolders.generate(dir, List.of("a.test", "b.test", "c.test"), List.of());

    assertThat(a.trusted())
        .extracting(TrustedRoot::name)
        .contains("c.test")
        .doesNotContain("b.test");
  }

  @Test
  void aRemovedRelayRootStaysRemovedUntilItIsAddedAgain(@TempDir Path dir) throws Exception {
    FederationFolders.generate(dir, List.of("a.test"), List.of());
    KeysFolder a = new KeysFolder(FederationFolders.domain(dir, "a.test"));
    List<TrustedRoot> relay = a.trusted();
    assertThat(relay).extracting(TrustedRoot::kind).containsExactly(TrustedRoot.Kind.RELAY);
    new TrustEditor(a).distrust(relay);

    FederationFolders.generate(dir, List.of("a.test"), List.of());

    assertThat(a.trusted()).isEmpty();
    new TrustEditor(a).trust(relay);
    assertThat(a.listed()).isEqualTo(relay);
  }
}
