package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Attributes;
import org.lattice.document.Delta;
import org.lattice.document.Levels;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.domain.admin.Records;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Write;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;

/** A restore loses versions for good, and their numbers then fall into an erased message's span. */
final class LostBranchErasureTest {
  private static final String ALICE = "alice@a.test";
  private static final String PAD = "a.test/pad";
  private static final long SECRET = 7;

  private final Federation federation = Federation.of(1, "a.test");
  private final SimulatedDomain domain = federation.domain("a.test");
  private final OpenConversation pad;
  private final long lostVersion;
  private final ByteString lostHash;

  LostBranchErasureTest() {
    OpenConversation lost = federation.user(ALICE).create("pad", ">", List.of());
    ByteString backup = domain.call(_ -> domain.backUp(domain.leader()));
    write(lost, "lost", 3);
    lostVersion = lost.version();
    lostHash = lost.hash();
    lost.close();

    domain.restore(backup, SimulatedDomain.NODES);
    pad = federation.user(ALICE).open(PAD);
    pad.edit(edit -> edit.addMessage(SECRET, 0).insert(SECRET, 0, "secret"));
    federation.runFor(ofSeconds(1));
    write(pad, "newer", 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeviceOnTheLostBranchNeitherResumesNorWrites(boolean scrubbed) {
    if (!scrubbed) {
      var _ = domain.call(root -> new Records(root).hold(PAD, "", 0));
    }
    erase();
    federation.runFor(ofMinutes(3));
    String before = text(pad);

    String token = federation.account(ALICE).token();
    RawClient device = new RawClient(federation, ALICE, domain.leader(), token, Levels.SECOND);
    Op typed = new Op.Edit(FIRST_MESSAGE, List.of(new Step.Insert(5, "!", Attributes.NONE)));
    var writer = new WriterId(ALICE, 1);
    device.submit(
        PAD, Delta.of(writer, 1, lostVersion, lostHash, ByteString.EMPTY, List.of(typed)));
    var resume = Open.newBuilder().setConversation(PAD).setVersion(lostVersion).setHash(lostHash);
    device.request(ClientMessage.newBuilder().setOpen(resume));
    federation.runFor(ofSeconds(5));

    assertThat(device.received(ServerMessage::hasRefused))
        .extracting(message -> message.getRefused().getCode())
        .containsExactly(Refusal.BAD_BASE);
    assertThat(CallStory.closings(device)).containsExactly(Closed.Cause.DIVERGED);
    assertThat(text(pad)).isEqualTo(before);
  }

  @Test
  void aWriterOfTheNewBranchAndAProgramGoOn() {
    var _ = domain.call(root -> new Records(root).hold(PAD, "", 0));
    long base = pad.version();
    federation.user(ALICE).client().disconnect();
    type(pad, "[offline]");
    erase();

    federation.user(ALICE).client().connect();
    SimulatedNode node = domain.leader();
    var caller = new Write.Caller(ALICE, federation.account(ALICE).token(), "key", 60_000);
    Write write = new Write(node.domain(), node.process(), caller);
    Outcome outcome = domain.call(_ -> write.apply(PAD, CallStory.insertAt(base, 0)));
    federation.runFor(ofSeconds(10));

    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
    assertThat(text(pad)).startsWith("?>").endsWith("[offline]");
  }

  @Test
  void aGatewayCarriesALiveClientOnAcrossAnErasure() {
    var shown =
        Open.newBuilder().setConversation(PAD).setVersion(pad.version()).setHash(pad.hash());
    erase();

    String token = federation.account(ALICE).token();
    RawClient gateway = new RawClient(federation, ALICE, domain.leader(), token, Levels.SECOND);
    gateway.request(ClientMessage.newBuilder().setOpen(shown.setContinues(true)));
    federation.runFor(ofSeconds(5));

    assertThat(CallStory.closings(gateway)).isEmpty();
    assertThat(gateway.received(ServerMessage::hasUpdate)).isNotEmpty();
  }

  private void erase() {
    MessageChoice choice = MessageChoice.newBuilder().addIds(SECRET).build();
    var _ = domain.call(root -> new Records(root).eraseMessages(PAD, choice, true));
  }

  private void write(OpenConversation open, String word, int times) {
    for (int i = 0; i < times; i++) {
      type(open, word);
      federation.runFor(ofSeconds(1));
    }
  }
}
