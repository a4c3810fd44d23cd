package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.program.Change;

/** An editor's account is disabled after the invitation, which the history does not show. */
class DisabledEditorTest extends CallStory {
  private static final String ZOE = "zoe@a.test";

  @Test
  void aDismissalPassesOverThem() {
    federation.account(ZOE);
    federation.account("guest@a.test");
    save(new Op.SetParticipant(ZOE, Role.EDITOR));
    save(new Op.RemoveParticipant(BOB));
    save(new Op.SetParticipant("guest@a.test", Role.OWNER));
    save(new Op.RemoveParticipant(ALICE));
    disable(ANN);

    assertThat(apply("guest@a.test", new Op.RemoveParticipant("guest@a.test"))).isEqualTo("ok");

    assertThat(await(reads(ZOE).document(PAD, it -> it.role(ZOE) == Role.OWNER)).booleanValue())
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({ANN + "," + BOB + "," + ALICE, ALICE + "," + ANN + "," + BOB})
  void aReaderTakesOverOnceEveryoneElseIsDisabled(String first, String second, String third) {
    federation.account(ZOE);
    save(new Op.SetParticipant(ZOE, Role.READER));

    List.of(first, second, third).forEach(this::disable);

    assertThat(apply(ZOE, new Op.SetParticipant(ZOE, Role.OWNER))).isEqualTo("ok");
  }

  private String apply(String address, Op op) {
    return answer(write(address, "key").apply(PAD, new Change.Plain(List.of(op))));
  }

  private void disable(String address) {
    String name = address.substring(0, address.indexOf('@'));
    var _ = federation.domain(Names.domainOf(address)).call(root -> root.accounts().disable(name));
    federation.runFor(ofSeconds(10));
  }
}
