package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.Domain;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.admin.Records;
import org.lattice.domain.lead.PeerStatus;
import org.lattice.domain.program.OwnersErasure;
import org.lattice.domain.program.Reads;
import org.lattice.protocol.proto.ErasureProto.ErasureState;

/** Someone has pasted a secret into {@link #PAD}, in which three domains take part. */
abstract class ErasureStory extends CallStory {
  static final String C = "c.test";
  static final String CAROL = "carol@c.test";
  static final String SECRET = "hunter2-Zq9!xW";

  ErasureStory() {
    super(C);
    federation.enrol(CAROL);
    save(new Op.SetParticipant(CAROL, Role.OWNER));
    assertThat(answer(post(BOB, "the secret", SECRET))).isEqualTo("ok");
    federation.runFor(ofSeconds(3));
  }

  final OwnersErasure erasure(String address) {
    return new OwnersErasure(nodeOf(address).domainOf(PAD), address, PAD);
  }

  final <T> T operate(String domain, Function<Records, CompletableFuture<T>> call) {
    return federation.domain(domain).call(root -> call.apply(new Records(root)));
  }

  final void hold(String domain, String subject) {
    var _ = operate(domain, records -> records.hold(subject, "", 0));
  }

  final Map<String, ErasureState> states() {
    return await(erasure(ALICE).report()).getDomainsMap();
  }

  final void awaitStates(ErasureState a, ErasureState b, ErasureState c) {
    Map<String, ErasureState> expected = Map.of(A, a, B, b, C, c);
    for (int i = 0; i < 100 && !listed().equals(expected); i++) {
      federation.runFor(ofSeconds(2));
    }
    assertThat(listed()).isEqualTo(expected);
    expected.forEach(
        (domain, state) -> {
          if (state == ErasureState.ERASED) {
            assertThat(traces(domain)).isEmpty();
          }
        });
  }

  final void awaitErased() {
    awaitStates(ErasureState.ERASED, ErasureState.ERASED, ErasureState.ERASED);
  }

  /** As the host's operator sees them. */
  final Map<String, ErasureState> listed() {
    return operate(A, records -> records.erasures("", 10)).stream()
        .filter(item -> item.getConversation().equals(PAD))
        .findFirst()
        .map(item -> item.getReport().getDomainsMap())
        .orElse(Map.of());
  }

  final List<String> traces(String domain) {
    return Traces.of(federation.domain(domain), PAD, SECRET);
  }

  /** Whether the domain's operator can still read the secret. */
  final boolean keeps(String domain) {
    Domain holder = federation.domain(domain).leader().domainOf(PAD);
    return await(holder.inspector().read(PAD, Conversation::content))
        .toStringUtf8()
        .contains(SECRET);
  }

  final String read(String address) {
    return answer(
        new Reads(nodeOf(address).domainOf(PAD), address).document(PAD, Conversation::version));
  }

  final void assertSettled() {
    federation.runFor(ofMinutes(1));
    for (SimulatedDomain domain : federation.domains()) {
      Inspector.Status status = domain.leader().domain().inspector().status();
      assertThat(status.stopped()).isEmpty();
      assertThat(status.counters().outboxBytes()).isZero();
      assertThat(status.peers()).allMatch(PeerStatus::settled);
    }
  }
}
