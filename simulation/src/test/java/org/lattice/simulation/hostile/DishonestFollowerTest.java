package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.testing.ScriptedHistory.insert;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Delta;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Stored;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Answer;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Submission;
import org.lattice.protocol.proto.FederationProto.Want;
import org.lattice.protocol.testing.Forgery;
import org.lattice.simulation.SimulatedDomain;

/** A domain writes only as its own users, and reads only what it was given. */
class DishonestFollowerTest extends HostileStory {
  private static final String CALM = A + "/calm";

  private final OpenConversation pad = user(ALICE, 0).create("pad", ">", List.of(BOB, EVE));

  private long wants;

  @BeforeEach
  void forgetTheInvitation() {
    evil.heard().clear();
  }

  @Test
  void itCannotWriteAsAnotherDomainsUser() {
    for (String author : List.of(ALICE, BOB)) {
      evil.submit(pad.id(), List.of(delta(EVE, Forgery.TEXT), delta(author, Forgery.TEXT)));
      awaitBlame(A, EVIL, "submitted a delta as " + author);
    }
    assertUnchanged();
  }

  @Test
  void itCannotUseAnotherDomainsKey() {
    List<Delta> deltas = List.of(delta(EVE, Forgery.TEXT));

    submit(ScriptedDomain.submission(pad.id(), deltas, trust.keyring(B)));

    awaitBlame(A, EVIL, "had not signed");
    assertUnchanged();
  }

  @Test
  void aSignatureDoesNotMoveToOtherTextOrAnotherConversation() {
    Submission.Builder moved = submission(A + "/elsewhere", delta(EVE, Forgery.TEXT));
    moved.getDeltasBuilder(0).setConversation(pad.id());
    Submission.Builder altered = submission(pad.id(), delta(EVE, "real"));
    altered.getDeltasBuilder(0).setDelta(delta(EVE, Forgery.TEXT).bytes());

    submit(moved);
    submit(altered);

    awaitBlame(A, EVIL, "had not signed");
    assertUnchanged();
  }

  /** Only node 1 has spare cores, on which a home checks for the hosted shards. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSplitHostChecksEachSignatureOnce(int homesLeader) {
    SimulatedDomain host = federation.domain(A);
    boolean begun = host.call(root -> root.operator().halve(0));
    assertThat(begun).isTrue();
    federation.await("it is split", () -> host.leader().shards().map().pending() == null);
    while (host.leader().number() != homesLeader) {
      host.leader().replica().stepDown();
      pause(3);
    }
    evil.meet(A);
    pause(1);

    Submission.Builder altered = submission(pad.id(), delta(EVE, "real"));
    altered.getDeltasBuilder(0).setDelta(delta(EVE, Forgery.TEXT).bytes());
    submit(altered);
    awaitBlame(A, EVIL, "had not signed");

    long before = hostsChecks();
    submit(submission(pad.id(), delta(EVE, "real")));
    awaitText(pad, "real>");
    assertThat(hostsChecks() - before).isEqualTo(1);
  }

  /** Each shard counts its checks when it applies its next log entry. */
  private long hostsChecks() {
    federation.enrol("user" + federation.scheduler().nanos() + "@" + A);
    pause(1);
    return federation.domain(A).nodes().stream()
        .mapToLong(node -> node.process().meters().counter("signature_checks", "").value())
        .sum();
  }

  @Test
  void aReplayedOrRewrittenDeltaChangesNothing() {
    Delta once = delta(EVE, "once");
    evil.submit(pad.id(), List.of(once));
    awaitText(pad, "once>");
    federation.domain(A).leader().restart();
    pause(5);

    evil.submit(pad.id(), List.of(once, once));
    evil.submit(pad.id(), List.of(delta(EVE, Forgery.TEXT)));
    pause(2);

    assertThat(text(pad)).isEqualTo("once>");
  }

  @Test
  void aFollowerTakesNoSubmissions() {
    evil.send(B, Packet.newBuilder().setSubmission(submission(pad.id(), delta(EVE, Forgery.TEXT))));

    awaitBlame(B, EVIL, "we do not host");
    assertUnchanged();
  }

  @Test
  void aNonMemberIsRefusedAndCannotTellWhatExists() {
    evil.submit(CALM, List.of(delta(EVE, Forgery.TEXT)));
    evil.submit(A + "/absent", List.of(delta(EVE, Forgery.TEXT)));
    pause(1);

    assertThat(evil.heard().stream().flatMap(packet -> packet.getRefusalsList().stream()))
        .extracting(refusal -> refusal.getCode() + ": " + refusal.getReason())
        .hasSize(2)
        .containsOnly("not_participant: You are not a participant of this conversation.");
  }

  @Test
  void aNonMemberReadsNothingFromTheHostOrAFollower() {
    for (String asked : List.of(A, B)) {
      askForEverything(asked, CALM);
      awaitBlame(asked, EVIL, "may not read");
    }

    assertThat(segmentsHeard()).allMatch(segment -> segment.conversation().equals(pad.id()));
    assertThat(headsHeard().filter(head -> head.getConversation().equals(CALM)))
        .isNotEmpty()
        .allMatch(head -> head.getVersion() == 0);
  }

  @Test
  void aRemovedMemberReadsUpToItsRemovalOnly() {
    type(pad, "before");
    pad.edit(edit -> edit.removeParticipant(EVE));
    pad.endDelta();
    type(pad, "secret");
    federation.await("all is saved", () -> pad.version() == 4);

    askForEverything(A, pad.id());
    pause(10); // By now the history has been written in blocks.
    askForEverything(A, pad.id());
    askForEverything(B, pad.id());

    assertThat(segmentsHeard().mapToLong(Segment::end).max()).hasValue(3);
    assertThat(headsHeard().mapToLong(Head::getVersion).max()).hasValue(3);
  }

  private void askForEverything(String asked, String conversation) {
    for (long after = 0; after < 5; after++) {
      Want.Builder want = Want.newBuilder().setId(++wants).setConversation(conversation);
      evil.send(asked, Packet.newBuilder().addWants(want.setAfter(after).setWantsHash(true)));
      pause(1);
    }
    // A new connection has everything listed again.
    evil.meetAgain(asked);
    evil.send(asked, Packet.newBuilder().setReportAfter("a").addWatched(conversation.hashCode()));
    pause(3);
  }

  private Stream<Segment> segmentsHeard() {
    return evil.heard().stream()
        .flatMap(packet -> packet.getSegmentsList().stream())
        .map(Stored::segment);
  }

  private Stream<Head> headsHeard() {
    return evil.heard().stream()
        .flatMap(
            packet ->
                Stream.of(
                    packet.getHeadsList(),
                    packet.getListing().getHeadsList(),
                    packet.getReport().getHeadsList(),
                    packet.getAnswersList().stream().map(Answer::getHead).toList()))
        .flatMap(List::stream);
  }

  private Delta delta(String author, String text) {
    return Delta.of(
        new WriterId(author, 1),
        1,
        pad.version(),
        pad.hash(),
        ByteString.EMPTY,
        List.of(insert(0, text)));
  }

  private Submission.Builder submission(String conversation, Delta delta) {
    return ScriptedDomain.submission(conversation, List.of(delta), trust.keyring(EVIL));
  }

  private void submit(Submission.Builder submission) {
    evil.send(A, Packet.newBuilder().setSubmission(submission));
  }

  private void assertUnchanged() {
    pause(1);
    assertThat(head(A, pad.id()).version()).isEqualTo(1);
  }
}
