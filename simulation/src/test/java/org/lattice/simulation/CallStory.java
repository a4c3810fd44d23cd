package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;
import static org.lattice.simulation.User.type;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.lattice.client.OpenConversation;
import org.lattice.document.Attributes;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Span;
import org.lattice.document.VisibleEdit;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.DeniedException;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Reads;
import org.lattice.domain.program.Write;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.relay.fault.Impairment;
import org.lattice.relay.fault.LinkDelays;

/** Alice hosts a conversation with Ann of her own domain and Bob of another, and programs call. */
abstract class CallStory {
  static final String A = "a.test";
  static final String B = "b.test";
  static final String ALICE = "alice@a.test";
  static final String ANN = "ann@a.test";
  static final String BOB = "bob@b.test";
  static final String PAD = "a.test/pad";

  final Federation federation;
  final OpenConversation alice;

  CallStory(String... otherDomains) {
    List<String> domains = Lists.asList(A, B, otherDomains);
    federation = Federation.of(1, Federation.Options.PRODUCTION, domains);
    alice = federation.user(ALICE).create("pad", ">", List.of(ANN, BOB));
    federation.runFor(ofSeconds(3));
  }

  /** A node of the account's domain that does not lead. */
  final SimulatedNode nodeOf(String address) {
    SimulatedDomain home = federation.domain(Names.domainOf(address));
    SimulatedNode node = home.nodes().get((home.leader().number() + 1) % SimulatedDomain.NODES);
    federation.await(node + " serves", node::isServing);
    return node;
  }

  final Write write(String address, String key) {
    String token = federation.account(address).token();
    SimulatedNode node = nodeOf(address);
    return new Write(node.domain(), node.process(), new Write.Caller(address, token, key, 60_000));
  }

  final CompletableFuture<Outcome> post(String address, String key, String text) {
    Write write = write(address, key);
    return write.apply(PAD, message(write, 0, text));
  }

  static Change message(Write write, long parent, String text) {
    return new Change.Plain(
        Change.post(write.messageId(), parent, List.of(new Span(text, Attributes.NONE))));
  }

  static List<Op> say(long message, String text) {
    return Change.post(message, 0, List.of(new Span(text, Attributes.NONE)));
  }

  static Change insertAt(long version, int position) {
    return new Change.Edit(
        version, FIRST_MESSAGE, List.of(new VisibleEdit.Splice(position, 0, "?", Attributes.NONE)));
  }

  /** Makes the change as Alice, and runs until the host has saved it. */
  final void save(Op... ops) {
    var change = new Change.Plain(List.of(ops));
    String key = "at " + federation.scheduler().nanos();
    assertThat(await(write(ALICE, key).apply(PAD, change))).isInstanceOf(Outcome.Saved.class);
  }

  final Reads reads(String address) {
    return new Reads(nodeOf(address).domain(), address);
  }

  final <T> T await(CompletableFuture<T> call) {
    federation.await("the call is answered", call::isDone);
    return call.join();
  }

  /** The code of the call's denial or refusal, "unavailable", "bad_request" or "ok". */
  final String answer(CompletableFuture<?> call) {
    federation.await("the call is answered", call::isDone);
    if (call.state() == Future.State.SUCCESS) {
      return call.join() instanceof Outcome.Refused refused ? refused.code() : "ok";
    }
    return switch (call.exceptionNow()) {
      case DeniedException denied -> denied.code();
      case UnavailableException _ -> "unavailable";
      case IllegalArgumentException _ -> "bad_request";
      case Throwable other -> throw new AssertionError(other);
    };
  }

  final RawClient open(String address, Open.Builder open) {
    federation.account(address);
    RawClient client = new RawClient(federation, address, nodeOf(address));
    client.request(ClientMessage.newBuilder().setOpen(open));
    return client;
  }

  static Open.Builder pad() {
    return Open.newBuilder().setConversation(PAD);
  }

  static List<Closed.Cause> closings(RawClient client) {
    return client.received(ServerMessage::hasClosed).stream()
        .map(message -> message.getClosed().getCause())
        .toList();
  }

  final void typeUpTo(long version) {
    for (long next = alice.version(); next < version; next++) {
      type(alice, "x");
      if (next % 1000 == 0) {
        federation.runFor(ofMillis(300));
      }
    }
    federation.await("it is saved", () -> alice.version() == version);
  }

  final void setRelay(int delayMillis, double mbitS) {
    var delays = LinkDelays.of(List.of(A, B), (_, _) -> delayMillis);
    var impairment =
        new Impairment(
            delays, 0, new Impairment.Loss(0, 0), 0, new Impairment.Reorder(0, 0), mbitS);
    federation.relay().change(faults -> faults.impair(impairment));
  }

  final ByteString backUp(String name) {
    SimulatedDomain domain = federation.domain(name);
    return domain.call(_ -> domain.backUp(domain.leader()));
  }
}
