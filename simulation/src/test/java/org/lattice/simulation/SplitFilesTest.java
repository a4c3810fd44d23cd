package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.simulation.Sharing.noise;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.domain.backup.BackupLoader;

class SplitFilesTest extends ShardStory {
  @Test
  void filesCrossBothWaysAndStayWithTheirConversationsThroughASplit() {
    Map<Sharing, String> shared = new LinkedHashMap<>();
    for (int i = 0; i < 6; i++) {
      awaitSaved(start(idIn(RIGHT, i), BOB, CAROL));
      converge();
      Sharing pad = new Sharing(federation, idIn(RIGHT, i));
      String digest = pad.share(BOB, noise(300_000 + i));
      assertThat(pad.download(CAROL, digest)).isEqualTo(digest);
      shared.put(pad, digest);
    }

    halve(RIGHT);

    federation.linkDown(A);
    shared.forEach((pad, digest) -> assertThat(pad.download(ALICE, digest)).isEqualTo(digest));
    federation.heal(A);
  }

  @Test
  void anAccountsUploadsCountOverAllOfANodesShards() {
    awaitSaved(start(idIn(LEFT, 0)));
    awaitSaved(start(idIn(RIGHT, 0)));
    Sharing left = new Sharing(federation, idIn(LEFT, 0));
    Sharing right = new Sharing(federation, idIn(RIGHT, 0));
    CompletableFuture<ByteString> end = new CompletableFuture<>();
    for (int i = 0; i < 8; i++) {
      var _ = left.access(ALICE).add("a", 0, () -> end);
    }
    federation.runFor(Duration.ofSeconds(1));

    assertThatThrownBy(() -> right.upload(ALICE, noise(1))).hasMessageContaining("8 uploads");

    end.complete(ByteString.EMPTY);
    federation.runFor(Duration.ofSeconds(1));
    assertThat(right.upload(ALICE, noise(1))).isEqualTo(Sharing.digestOf(noise(1)));
  }

  @Test
  void aMemberWithSeveralHomesGivesAndGetsFiles() {
    halve(0);
    for (String host : List.of(BOB, CAROL)) {
      OpenConversation open = federation.user(host).create("pad", ">", List.of(ALICE));
      awaitSaved(open);
      converge();
      Sharing pad = new Sharing(federation, open.id());
      String given = pad.share(ALICE, noise(200_000));
      String got = pad.share(host, noise(300_000));

      assertThat(pad.download(host, given)).isEqualTo(given);
      assertThat(pad.download(ALICE, got)).isEqualTo(got);
    }
  }

  @Test
  void aBackupOfChangesLeavesOutEarlierFilesAndARestoreHasThemAll() throws IOException {
    awaitSaved(start(idIn(LEFT, 0)));
    Sharing pad = new Sharing(federation, idIn(LEFT, 0));
    String earlier = pad.share(ALICE, noise(1_000_000));
    ByteString whole = sharded.call(_ -> sharded.backUp(sharded.leader()));
    String later = pad.share(ALICE, noise(200_000));
    var since = BackupLoader.momentOf(whole.newInput());
    ByteString changes = sharded.call(_ -> sharded.backUp(sharded.leader(), since));

    sharded.restore(List.of(whole, changes), SimulatedDomain.NODES);
    converge();

    assertThat(changes.size()).isBetween(200_000, 300_000);
    assertThat(pad.download(ALICE, earlier)).isEqualTo(earlier);
    assertThat(pad.download(ALICE, later)).isEqualTo(later);
  }
}
