package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.MusterProto.Mustered;
import org.lattice.platform.Loop;
import org.lattice.platform.Store;
import org.lattice.protocol.proto.FederationProto.Position;

/** The rows that say which history of the domain a store belongs to. */
public final class Epochs {
  private Epochs() {}

  /** The epoch without a log's era. All the shards have the same, or 0 until it is named. */
  public static long setup(Store store) {
    byte[] row = store.get(Keys.EPOCH.of());
    return row == null ? 0 : Stored.parse(Position.parser(), row).getEpoch();
  }

  /** Those of the backups that a store descends from, oldest first. */
  public static List<Long> lineage(Store store) {
    ByteBuffer row =
        ByteBuffer.wrap(requireNonNullElse(store.get(Keys.LINEAGE.of()), Keys.NOTHING));
    List<Long> lineage = new ArrayList<>();
    while (row.hasRemaining()) {
      lineage.add(row.getLong());
    }
    return lineage;
  }

  /** The same, and then its own. */
  public static List<Long> withOwn(Store store) {
    List<Long> all = lineage(store);
    all.add(setup(store));
    return all;
  }

  public static long draw(Loop loop) {
    return 1 + (loop.random().nextLong() >>> 12);
  }

  /** What a new or restored store logs first. */
  public static List<Row> naming(long setup, Loop loop, Ledger ledger) {
    Position start = Position.newBuilder().setEpoch(setup).setIndex(ledger.appliedIndex()).build();
    return List.of(
        Invitations.began(loop.wallMillis()), Stored.put(Keys.EPOCH.of(), start.toByteString()));
  }

  /**
   * How the names of new conversations should end. Nobody knew it before the latest restore, so
   * they have no history to wait for. Empty if there has been none.
   */
  public static String nameSuffix(Ledger ledger) {
    long setup = Restores.lieBetween(0, ledger.appliedIndex()) ? setup(ledger.store()) : 0;
    return setup == 0 ? "" : "-" + Long.toString(setup, Character.MAX_RADIX);
  }

  public static boolean isNewSinceRestore(Ledger ledger, String conversation) {
    String suffix = nameSuffix(ledger);
    return !suffix.isEmpty() && conversation.endsWith(suffix);
  }

  public static Mustered mustered(Store store) {
    return Stored.parse(
        Mustered.parser(), requireNonNullElse(store.get(Keys.MUSTERED.of()), Keys.NOTHING));
  }

  public static boolean isMustered(Store store, int era) {
    long setup = setup(store);
    return setup != 0 && mustered(store).getEpoch() == setup + era;
  }

  public static Row row(Mustered.Builder mustered) {
    return Stored.put(Keys.MUSTERED.of(), mustered.build().toByteString());
  }
}
