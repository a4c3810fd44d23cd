package org.lattice.trust.folder;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RemovedRelayRootTest {
  @Test
  @ExpectedToFail(
      value = "the removal of a relay's root leaves no record, so the demo trusts it again",
      withExceptions = AssertionError.class)
  void itStaysRemovedWhenTheDemoStartsAgain(@TempDir Path dir) throws Exception {
    FederationFolders.generate(dir, List.of("a.test"), List.of());
    KeysFolder a = new KeysFolder(FederationFolders.domain(dir, "a.test"));
    List<TrustedRoot> relays =
        a.trusted().stream().filter(root -> root.kind() == TrustedRoot.Kind.RELAY).toList();
    new TrustEditor(a).distrust(relays);

    FederationFolders.generate(dir, List.of("a.test"), List.of());

    assertThat(a.trusted()).extracting(TrustedRoot::kind).doesNotContain(relays.getFirst().kind());
  }
}
