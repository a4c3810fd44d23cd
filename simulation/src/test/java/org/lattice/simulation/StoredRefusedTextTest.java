package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.RefusedTexts;
import org.lattice.domain.proto.LedgerProto.KeptRow;

class StoredRefusedTextTest extends Story {
  @Test
  void rowsThatHoldTextAndNoDeltaAreListedWhole() {
    store(1, "kept ");
    store(2, "text");

    assertThat(federation.domain(B).call(domain -> new RefusedTexts(domain, BOB).list()).texts())
        .extracting(RefusedTexts.Text::text)
        .containsExactly("kept text");
  }

  private void store(long number, String text) {
    KeptRow row = KeptRow.newBuilder().setConversation(PAD).setWriter(7).setText(text).build();
    var write = Stored.write(Stored.put(Keys.KEPT.of(BOB, PAD, 7L, number), row.toByteString()));
    federation.domain(B).call(domain -> domain.call(live -> live.leadership().request(write)));
  }
}
