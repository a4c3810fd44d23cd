package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.ERASED;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.UNSUPPORTED;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.client.OpenConversation;
import org.lattice.domain.admin.Records;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;

/** A member has not finished its upgrade, so it stands for one of the release before. */
final class OldMembersErasureTest {
  private static final String A = "a.test";
  private static final String B = "b.test";
  private static final String BOB = "bob@b.test";
  private static final String PAD = "a.test/pad";
  private static final String SECRET = "hunter2-Zq9!xW";

  private final Federation federation =
      Federation.of(
          1,
          new Federation.Options(
              settings -> settings.domain().equals(B) ? settings.withFirstFormat(5) : settings,
              Federation.Options.PRODUCTION.replica()),
          List.of(A, B));
  private final SimulatedDomain old = federation.domain(B);

  @ParameterizedTest
  @CsvSource({"messages, false", "messages, true", "all, false", "all, true"})
  void oneThatHasLeftErasesAfterEachUpgrade(String erased, boolean lags) {
    federation.enrol(BOB);
    OpenConversation alice = federation.user("alice@a.test").create("pad", ">", List.of(BOB));
    federation.runFor(ofSeconds(3));
    User.type(alice, SECRET);
    federation.runFor(ofSeconds(3));
    if (lags) {
      federation.linkDown(B);
    }
    User.type(alice, "more");
    alice.edit(edit -> edit.removeParticipant(BOB));
    federation.runFor(ofSeconds(3));
    boolean messages = erased.equals("messages");
    MessageChoice first = MessageChoice.newBuilder().addIds(User.FIRST_MESSAGE).build();
    var _ =
        atHost(records -> messages ? records.eraseMessages(PAD, first, true) : records.erase(PAD));
    federation.runFor(ofMinutes(1));
    federation.heal(B);
    ByteString backup = old.call(_ -> old.backUp(old.leader()));

    for (int upgrade = 0; upgrade < 2; upgrade++) {
      federation.runFor(ofMinutes(1));
      assertThat(states(messages)).isEqualTo(Map.of(A, ERASED, B, UNSUPPORTED));
      assertThat(Traces.ofMessages(old, PAD, SECRET)).isNotEmpty();

      assertThat(old.<List<Integer>>call(root -> root.operator().finishUpgrade())).isEmpty();
      federation.runFor(ofMinutes(3));
      assertThat(states(messages)).isEqualTo(Map.of(A, ERASED, B, ERASED));
      assertThat(Traces.ofMessages(old, PAD, SECRET)).isEmpty();
      assertThat(old.leader().domain().inspector().status().stopped()).isEmpty();
      old.restore(backup, SimulatedDomain.NODES);
    }
  }

  private Map<String, ErasureState> states(boolean ofMessages) {
    return atHost(records -> records.erasures("", 1, ofMessages))
        .getFirst()
        .getReport()
        .getDomainsMap();
  }

  private <T> T atHost(Function<Records, CompletableFuture<T>> call) {
    return federation.domain(A).call(root -> call.apply(new Records(root)));
  }
}
