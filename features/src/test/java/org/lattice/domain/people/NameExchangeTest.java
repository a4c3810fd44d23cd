package org.lattice.domain.people;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.lattice.domain.link.PacedSender;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.PeopleProto.KnownNames;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.proto.FederationProto.DisplayNames;
import org.lattice.protocol.proto.FederationProto.Packet;

/** This is a.test. It hosts a conversation with b.test and c.test, and follows one of b.test's. */
class NameExchangeTest {
  private static final String HOSTED = "a.test/pad";
  private static final String FOLLOWED = "b.test/pad";
  private static final Map<String, String> OURS = Map.of("ann@a.test", "Ann");

  private final Scheduler scheduler = new Scheduler(1);
  private final Map<String, Packet.Builder> sent = new HashMap<>();
  private final NameExchange exchange =
      new NameExchange(
          scheduler.newProcess("leader"),
          "a.test",
          this::channel,
          question ->
              completedFuture(
                  KnownNames.newBuilder()
                      .putAllNames(OURS)
                      .addAllDomains(
                          question.getConversation().equals(HOSTED)
                              ? List.of("b.test", "c.test")
                              : List.of("b.test"))
                      .build()),
          () -> 1);

  @Test
  void onlyAMemberOrTheHostIsToldAnyName() {
    assertThat(ask("stranger.test", HOSTED)).isEmpty();
    assertThat(ask("c.test", FOLLOWED)).isEmpty();
    assertThat(ask("b.test", FOLLOWED)).isEqualTo(OURS);
    assertThat(ask("c.test", HOSTED)).isEqualTo(OURS);
  }

  @Test
  void aMemberNamesOnlyItsOwnPeopleAndAStrangerNobody() {
    var names = names(HOSTED);

    tell("stranger.test", HOSTED, Map.of("eve@stranger.test", "Eve"));
    tell("c.test", HOSTED, Map.of("cat@c.test", "Cat", "cy@c.test", "x".repeat(1000)));
    tell("b.test", HOSTED, Map.of("bob@b.test", "Bob\n\0", "cat@c.test", "False", "", "None"));

    assertThat(names).isCompletedWithValue(Map.of("bob@b.test", "Bob", "cat@c.test", "Cat"));
  }

  @Test
  void aHostNamesAllButOursAndItsLateAnswerServesTheNextAsker() {
    var names = names(FOLLOWED);
    scheduler.runFor(Duration.ofSeconds(3));
    assertThat(names).isCompletedWithValue(Map.of());

    tell("b.test", FOLLOWED, Map.of("cat@c.test", "Cat", "ann@a.test", "False"));

    assertThat(names(FOLLOWED)).isCompletedWithValue(Map.of("cat@c.test", "Cat"));
    assertThat(out("b.test").getNameRequestsList()).containsExactly(FOLLOWED);
  }

  @Test
  void aPeerThatNeverAnswersStaysUntoldWhileItIsAskedAgain() {
    var _ = names(FOLLOWED);
    scheduler.runFor(Duration.ofSeconds(15));

    var again = exchange.foreign(FOLLOWED, false);
    scheduler.runFor(Duration.ofSeconds(3));

    assertThat(again.resultNow().getUntoldList()).containsExactly("b.test");
  }

  @Test
  void anAnswerThatLacksADomainIsSoonAskedForAgain() {
    var _ = names(HOSTED);
    tell("b.test", HOSTED, Map.of("bob@b.test", "Bob"));
    scheduler.runFor(Duration.ofSeconds(15));

    var again = exchange.foreign(HOSTED, true);
    tell("b.test", HOSTED, Map.of("bob@b.test", "Bob"));
    tell("c.test", HOSTED, Map.of("cat@c.test", "Cat"));

    assertThat(again.resultNow().getNamesMap()).containsEntry("cat@c.test", "Cat");
  }

  private CompletableFuture<Map<String, String>> names(String conversation) {
    return exchange.foreign(conversation, false).thenApply(KnownNames::getNamesMap);
  }

  private Map<String, String> ask(String peer, String conversation) {
    out(peer).clear();
    exchange.receive(channel(peer), Packet.newBuilder().addNameRequests(conversation).build());
    scheduler.runFor(Duration.ofSeconds(2));
    return out(peer).getDisplayNames(0).getNamesMap();
  }

  private void tell(String peer, String conversation, Map<String, String> names) {
    var told = DisplayNames.newBuilder().setConversation(conversation).putAllNames(names);
    exchange.receive(channel(peer), Packet.newBuilder().addDisplayNames(told).build());
  }

  private Packet.Builder out(String peer) {
    return sent.computeIfAbsent(peer, _ -> Packet.newBuilder());
  }

  private PeerChannel channel(String peer) {
    return Reflection.newProxy(
        PeerChannel.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "peer" -> peer;
              case "isConnected", "hasLiveRoom" -> true;
              case "out" -> out(peer);
              case "addSource" -> ((PacedSender.Source) arguments[0]).sendNext(1000);
              case "sendPaced" -> out(peer).mergeFrom(((Packet.Builder) arguments[0]).build());
              default -> throw new AssertionError(method);
            });
  }
}
