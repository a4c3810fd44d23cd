package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.document.Attributes;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.domain.program.RefusedTexts;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Known issues of whole domains. */
class OpenBugsTest extends CallStory {
  @Test
  @ExpectedToFail(
      value = "a delete does not reach refused text that was typed on an earlier version",
      withExceptions = AssertionError.class)
  void refusedTextLacksALetterThatWasDeletedAfterAnothersChange() {
    WriterId writer = new WriterId(BOB, 7);
    Op word = edit(new Step.Insert(1, "wordz", Attributes.NONE));
    Delta first = Delta.of(writer, 1, 1, alice.hash(), ByteString.EMPTY, List.of(word));
    save(new Op.SetAttribute("title", "Plans"));
    federation.runFor(ofSeconds(3));
    Op erase = edit(new Step.Delete(5, 1));
    Delta second = Delta.of(writer, 2, 2, alice.hash(), first.link(), List.of(erase));
    RawClient bob = new RawClient(federation, BOB);
    federation.linkDown(B);
    List.of(first, second).forEach(delta -> bob.submit(PAD, delta));
    save(new Op.SetParticipant(BOB, Role.READER));
    federation.heal(B);
    federation.await("it is refused", () -> !bob.received(ServerMessage::hasRefused).isEmpty());

    assertThat(federation.domain(B).call(domain -> new RefusedTexts(domain, BOB).list()).texts())
        .extracting(RefusedTexts.Text::text)
        .containsExactly("word");
  }

  private static Op edit(Step step) {
    return new Op.Edit(User.FIRST_MESSAGE, List.of(step));
  }
}
