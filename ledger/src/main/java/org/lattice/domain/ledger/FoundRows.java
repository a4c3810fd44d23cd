package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNullElse;

import java.util.stream.Stream;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;
import org.lattice.protocol.proto.ErasureProto.BlankingNotice;

/** The rows of {@link Keys#BLANKING_FOUND}: messages that a restore may have brought back. */
public final class FoundRows {
  private FoundRows() {}

  public static BlankingNotice of(Store store, String conversation) {
    byte[] row = store.get(Keys.BLANKING_FOUND.of(conversation));
    return Stored.parse(BlankingNotice.parser(), requireNonNullElse(row, Keys.NOTHING));
  }

  public static Row row(String conversation, BlankingNotice found) {
    return Stored.put(Keys.BLANKING_FOUND.of(conversation), found.toByteString());
  }

  /**
   * The later mark, whether that was dropped, and each message with the last version in which
   * either erases it.
   */
  public static BlankingNotice union(BlankingNotice one, BlankingNotice other) {
    long mark = Math.max(one.getMark(), other.getMark());
    boolean dropped = Stream.of(one, other).anyMatch(it -> it.getMark() == mark && it.getDropped());
    BlankingNotice.Builder both = one.toBuilder().setMark(mark).setDropped(dropped);
    other
        .getBlanking()
        .getMessagesMap()
        .forEach(
            (message, through) ->
                both.getBlankingBuilder()
                    .putMessages(
                        message,
                        Math.max(through, one.getBlanking().getMessagesOrDefault(message, 0))));
    return both.build();
  }
}
