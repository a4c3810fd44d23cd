package org.lattice.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.domain.backup.BackupLoader;
import org.lattice.domain.ledger.Keys;
import org.lattice.platform.Store;

/** What passes for a backup of changes can be restored. */
class BackupChainTest {
  private static final String NAME = "a.test";

  @Test
  void nothingIsLeftOutOnTheWordOfABackupThatWasNotOneMoment() throws IOException {
    SimulatedDomain domain = domainWithAConversation(2);
    ByteString whole = domain.call(_ -> domain.backUp(domain.leader()));

    ByteString later = changesSince(domain, whole);

    BackupLoader.verify(List.of(whole.newInput(), later.newInput()), NAME);
    assertThat(later.size()).isGreaterThanOrEqualTo(whole.size());
  }

  @Test
  void aChainThatLacksAConversationFailsItsCheckAsItsRestoreDoes() throws IOException {
    SimulatedDomain domain = domainWithAConversation(4);
    domain.call(node -> node.operator().flush());
    Store store = requireNonNull(domain.leader().domain().services()).ledger().store();
    byte[] key = Keys.CONVERSATION.of("a.test/pad");
    byte[] row = requireNonNull(store.get(key));
    store.write(new Store.Batch().delete(key));
    ByteString whole = domain.call(_ -> domain.backUp(domain.leader()));
    store.write(new Store.Batch().put(key, row));

    ByteString later = changesSince(domain, whole);

    assertThatThrownBy(() -> BackupLoader.verify(List.of(whole.newInput(), later.newInput()), NAME))
        .hasMessageContaining("lack conversations");
    assertThatThrownBy(() -> domain.restore(List.of(whole, later), 1))
        .hasMessageContaining("lack conversations");
  }

  private static ByteString changesSince(SimulatedDomain domain, ByteString whole)
      throws IOException {
    var since = BackupLoader.momentOf(whole.newInput());
    return domain.call(_ -> domain.backUp(domain.leader(), since));
  }

  private static SimulatedDomain domainWithAConversation(int format) {
    var options =
        new Federation.Options(
            settings -> settings.withFirstFormat(format), Federation.Options.PRODUCTION.replica());
    Federation federation = Federation.of(1, options, List.of(NAME));
    String text = HexFormat.of().formatHex(Sharing.noise(20_000).toByteArray());
    var _ = federation.user("alice@a.test").create("pad", text, List.of());
    return federation.domain(NAME);
  }
}
