package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Span;
import org.lattice.domain.Domain;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.admin.Records;
import org.lattice.domain.lead.PeerStatus;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.FileAccess;
import org.lattice.domain.program.OwnersErasure;
import org.lattice.domain.program.Reads;
import org.lattice.protocol.proto.ErasureProto.ErasureState;

/** Someone has pasted a secret into {@link #PAD}, in which three domains take part. */
abstract class ErasureStory extends CallStory {
  static final String C = "c.test";
  static final String CAROL = "carol@c.test";
  static final String SECRET = "hunter2-Zq9!xW";

  ErasureStory(String... otherDomains) {
    super(ObjectArrays.concat(C, otherDomains));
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
    return operate(A, records -> records.erasures("", 10, erasesMessages())).stream()
        .filter(item -> item.getConversation().equals(PAD))
        .findFirst()
        .map(item -> item.getReport().getDomainsMap())
        .orElse(Map.of());
  }

  final List<String> traces(String domain) {
    return erasesMessages()
        ? Traces.ofMessages(federation.domain(domain), PAD, SECRET)
        : Traces.of(federation.domain(domain), PAD, SECRET);
  }

  /** Or else the whole conversation. */
  boolean erasesMessages() {
    return false;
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

  /** Every server is off meanwhile, and is then given proof of the time, as by a new key. */
  final void pass(Duration time) {
    federation.runFor(ofSeconds(3));
    federation.domains().forEach(domain -> domain.nodes().forEach(SimulatedNode::kill));
    federation.runFor(time.plusHours(2));

    federation.domains().forEach(domain -> domain.nodes().forEach(SimulatedNode::restart));
    federation.runFor(ofSeconds(10));
    for (SimulatedDomain domain : federation.domains()) {
      for (SimulatedNode node : domain.nodes()) {
        requireNonNull(node.domain().services())
            .ledger()
            .keyClock()
            .prove(node.process().wallMillis());
      }
    }
    federation.runFor(ofMinutes(3));
  }

  final String upload(String address) {
    Iterator<ByteString> pieces =
        List.of(ByteString.copyFromUtf8(SECRET), ByteString.EMPTY).iterator();
    String digest =
        await(
                new FileAccess(nodeOf(address).domain(), address, PAD)
                    .add("keys.txt", 0, () -> completedFuture(pieces.next())))
            .digest();
    Span file = new Span("\uFFFC", Attributes.of("file", digest));
    assertThat(
            answer(
                write(address, "file")
                    .apply(PAD, new Change.Plain(Change.post(9, 0, List.of(file))))))
        .isEqualTo("ok");
    return digest;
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
