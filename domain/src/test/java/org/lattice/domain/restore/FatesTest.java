package org.lattice.domain.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.RecordsProto.HoldRow;

class FatesTest {
  @ParameterizedTest
  @EnumSource
  void everyTableSaysWhatARestoreDoesWithIt(Keys table) {
    assertThat(Fates.of(table)).as("Add %s to Fates", table).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"30, 0, 0", "30, 90, 90", "0, 0, 0"})
  void theLongerHoldStaysWhicheverComesFirst(int days, int otherDays, int merged) {
    ByteString key = Stored.wrap(Keys.LEGAL_HOLD.of(""));

    assertThat(Fates.merge(key, hold(days), hold(otherDays))).isEqualTo(hold(merged));
    assertThat(Fates.merge(key, hold(otherDays), hold(days))).isEqualTo(hold(merged));
  }

  private static ByteString hold(int days) {
    return HoldRow.newBuilder().setDays(days).build().toByteString();
  }
}
