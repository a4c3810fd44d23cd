package org.lattice.domain.ledger;

import com.google.common.primitives.Longs;
import org.lattice.document.Names;
import org.lattice.domain.proto.RecordsProto.ErasureStep;
import org.lattice.platform.Store;

/**
 * A <i>veil</i> keeps users from a followed copy whose host has told of an erasure that the copy
 * cannot take yet. It is stopped, or must first catch up for a hold. Its operator still reads it.
 */
public final class Veils {
  private static final int FIRST_FORMAT = 7;

  /** In place of a mark, for the erasure of the whole conversation. */
  public static final long WHOLE = Long.MAX_VALUE;

  private Veils() {}

  /** The mark that the copy has yet to get, or 0. */
  public static long of(Ledger ledger, String conversation) {
    boolean hosted = Names.isHostedBy(conversation, ledger.domain());
    byte[] row = hosted ? null : ledger.store().get(Keys.VEIL.of(conversation));
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  /** A copy that runs again gets its mark as any other does. */
  public static boolean hides(Ledger ledger, String conversation) {
    long mark = of(ledger, conversation);
    return mark == WHOLE || (mark != 0 && ledger.conversation(conversation).stop() != null);
  }

  /** At the leader. Returns whether the copy has it already, or needs or can have none. */
  public static boolean ensure(Ledger ledger, Rounds rounds, ConversationCopy copy, long mark) {
    if (ledger.format() < FIRST_FORMAT || !isNeeded(ledger, copy, mark)) {
      return true;
    }
    rounds.add(Erasures.command(copy.id(), ErasureStep.newBuilder().setVeil(mark)));
    return false;
  }

  private static boolean isNeeded(Ledger ledger, ConversationCopy copy, long mark) {
    return !copy.hosted()
        && copy.version > 0
        && copy.erasureMark < mark
        && of(ledger, copy.id()) < mark;
  }

  static void draw(Effects effects, long mark) {
    ConversationCopy copy = effects.copy;
    Store store = effects.ledger.store();
    if (isNeeded(effects.ledger, copy, mark)) {
      effects.touch();
      store.write(new Store.Batch().put(Keys.VEIL.of(copy.id()), Longs.toByteArray(mark)));
      effects.announce(listener -> listener.erased(copy));
    }
  }

  /** The copy has got a mark. A restored host may have given that erasure a lower one. */
  static void lift(Ledger ledger, ConversationCopy copy, Store.Batch rows) {
    long mark = of(ledger, copy.id());
    if (mark != 0 && mark != WHOLE) {
      rows.delete(Keys.VEIL.of(copy.id()));
    }
  }
}
