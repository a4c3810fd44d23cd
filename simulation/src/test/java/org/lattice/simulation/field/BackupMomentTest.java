package org.lattice.simulation.field;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;

class BackupMomentTest {
  private static final String ALICE = "alice@a.test";

  private final Federation federation = Federation.of(1, "a.test");
  private final SimulatedDomain host = federation.domain("a.test");

  @ParameterizedTest
  @ValueSource(ints = {150, 200, 250})
  void aBackupUnderLoadHoldsAnUnbrokenStartOfTheEdits(int editsBefore) {
    var alice = federation.user(ALICE);
    List<OpenConversation> pads =
        new ArrayList<>(
            IntStream.range(0, 400).mapToObj(i -> alice.create("n" + i, ">", List.of())).toList());
    federation.await(
        "they are saved", () -> pads.stream().allMatch(pad -> pad.saveState() == SaveState.SAVED));
    Collections.shuffle(pads, new Random(1));

    List<CompletableFuture<ByteString>> backup = new ArrayList<>();
    for (int i = 0; i < pads.size(); i++) {
      if (i == editsBefore) {
        host.leader().process().execute(() -> backup.add(host.backUp(host.leader())));
      }
      type(pads.get(i), "x");
      federation.runFor(Duration.ofNanos(50_000));
    }
    federation.await("the backup", () -> backup.getFirst().isDone());
    alice.client().disconnect();
    host.restore(backup.getFirst().join(), 3);

    var reader = federation.user(ALICE);
    List<Long> versions = pads.stream().map(pad -> reader.open(pad.id()).version()).toList();
    assertThat(versions).contains(1L, 2L).isSortedAccordingTo(Collections.reverseOrder());
  }
}
