package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Attachment;
import org.lattice.document.Attributes;
import org.lattice.domain.admin.Records;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;

/** A drop of format 6 has left a file's erased name, and the upgrade takes it away. */
final class OldErasuresTest {
  private static final String A = "a.test";
  private static final String ALICE = "alice@a.test";
  private static final String PAD = "a.test/pad";
  private static final String SECRET = "hunter2-Zq9!xW";

  private final Federation federation =
      Federation.of(
          1,
          new Federation.Options(
              settings -> settings.withFirstFormat(6), Federation.Options.PRODUCTION.replica()),
          List.of(A));
  private final SimulatedDomain domain = federation.domain(A);
  private final OpenConversation alice = federation.user(ALICE).create("pad", ">", List.of());
  private final Sharing pad = new Sharing(federation, PAD);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theUpgradeSweepsWhatNoHoldCovers(boolean held) {
    federation.runFor(ofSeconds(3));
    var _ = attach(8, SECRET);
    String digest = attach(9, "archive");
    MessageChoice first = MessageChoice.newBuilder().addIds(8).build();
    var _ = operate(records -> records.eraseMessages(PAD, first, true));
    federation.runFor(ofMinutes(1));
    assertThat(Traces.ofMessages(domain, PAD, SECRET)).anyMatch(place -> place.endsWith("FILE"));
    if (held) {
      var _ = operate(records -> records.hold(PAD, "", 0));
    }

    assertThat(domain.<List<Integer>>call(root -> root.operator().finishUpgrade())).isEmpty();
    if (held) {
      federation.runFor(ofMinutes(5));
      assertThat(Traces.ofMessages(domain, PAD, SECRET)).isNotEmpty();
      var _ = operate(records -> records.release(PAD));
    }
    for (int i = 0; i < 300 && !operate(Records::scrubs).obstacles().isEmpty(); i++) {
      federation.runFor(ofSeconds(1));
    }

    assertThat(Traces.ofMessages(domain, PAD, SECRET)).isEmpty();
    assertThat(pad.download(ALICE, digest)).isEqualTo(digest);
  }

  @Test
  void anUploadOfTheFormatBeforeStillWaitsForItsMessage() {
    federation.runFor(ofSeconds(3));
    var _ = attach(8, SECRET);
    MessageChoice first = MessageChoice.newBuilder().addIds(8).build();
    var _ = operate(records -> records.eraseMessages(PAD, first, true));
    federation.runFor(ofMinutes(10));
    String digest = pad.upload(ALICE, Sharing.noise(20));

    assertThat(domain.<List<Integer>>call(root -> root.operator().finishUpgrade())).isEmpty();
    federation.runFor(ofMinutes(1));

    assertThat(pad.download(ALICE, digest)).isEqualTo(digest);
  }

  private String attach(long message, String name) {
    Iterator<ByteString> pieces = List.of(Sharing.noise(10), ByteString.EMPTY).iterator();
    String digest =
        pad.await(pad.access(ALICE).add(name, 0, () -> completedFuture(pieces.next()))).digest();
    Attributes file = Attributes.of(new Attachment(digest, name, 10, "text/plain").attributes());
    alice.edit(edit -> edit.addMessage(message, 0).insert(message, 0, Attachment.ITEM, file));
    federation.runFor(ofSeconds(1));
    return digest;
  }

  private <T> T operate(Function<Records, CompletableFuture<T>> call) {
    return domain.call(root -> call.apply(new Records(root)));
  }
}
