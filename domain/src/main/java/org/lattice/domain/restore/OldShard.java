package org.lattice.domain.restore;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.WithdrawalsProto.Extent;
import org.lattice.domain.proto.WithdrawalsProto.Reach;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Store;
import org.lattice.replication.Leftovers;
import org.lattice.trust.Keyring;

/**
 * One shard's old store, with its log replayed.
 *
 * @param hasGap entries are missing between the store and the log
 * @param loggedChunks by key, the chunks of files that the log has, and the store may lack
 * @param node whose copy it was, or empty in a domain of one node
 */
record OldShard(
    int shard,
    Replayed replayed,
    long epoch,
    Reach end,
    boolean hasGap,
    Map<ByteString, Extent> loggedChunks,
    OptionalInt node) {
  /** The leftovers are open. */
  static OldShard read(
      String domain,
      int shard,
      OptionalInt node,
      Leftovers leftovers,
      Keyring keyring,
      Spool spool) {
    boolean hasGap = !leftovers.isWhole();
    long committed = node.isEmpty() ? leftovers.lastIndex() : leftovers.committedIndex();
    Map<ByteString, Extent> chunks = new HashMap<>();
    var log =
        new Replayed.Log(
            leftovers.settledIndex(),
            hasGap ? 0 : committed,
            visitor ->
                leftovers.forEachEntry(
                    (entry, index) -> visitor.accept(withoutChunks(entry, spool, chunks), index)));
    Settings settings = Settings.of(domain, 0, List.of()).withShard(shard);
    Replayed old = Replayed.of(settings, keyring, leftovers.store(), log);
    Reach end =
        Reach.newBuilder().setIndex(leftovers.lastIndex()).setTerm(leftovers.lastTerm()).build();
    return new OldShard(shard, old, Epochs.setup(old.store()), end, hasGap, chunks, node);
  }

  Store store() {
    return replayed.store();
  }

  /** Whether all of it could be read. */
  boolean whole() {
    return !hasGap && replayed.isWhole();
  }

  /** What is replayed stays in memory, and a log may hold gigabytes of files' chunks. */
  private static ByteString withoutChunks(
      ByteString entry, Spool spool, Map<ByteString, Extent> chunks) {
    Round.Builder round = Stored.parse(Round.parser(), entry.toByteArray()).toBuilder();
    for (Command.Builder command : round.getCommandsBuilderList()) {
      if (command.hasRows()) {
        List<Row> rows = command.getRows().getRowsList();
        command.getRowsBuilder().clearRows();
        for (Row row : rows) {
          if (row.hasValue() && Keys.FILE_CHUNK.has(row.getKey())) {
            chunks.put(row.getKey(), spool.append(row.getValue()));
          } else {
            command.getRowsBuilder().addRows(row);
          }
        }
      }
    }
    return round.build().toByteString();
  }
}
