package org.lattice.domain.restore;

import com.google.protobuf.ByteString;
import java.util.OptionalInt;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.proto.WithdrawalsProto.Reach;
import org.lattice.platform.Store;
import org.lattice.replication.Leftovers;
import org.lattice.trust.Keyring;

/**
 * One shard's old store, with its log replayed.
 *
 * @param whole all of it could be read
 * @param node whose copy it was, or empty in a domain of one node
 */
record OldShard(int shard, Store store, long epoch, Reach end, boolean whole, OptionalInt node) {
  /** The leftovers are open. */
  static OldShard read(
      String domain, int shard, OptionalInt node, Leftovers leftovers, Keyring keyring) {
    Replayed old = new Replayed(leftovers.store());
    boolean whole =
        old.replay(
                domain,
                keyring,
                visitor ->
                    leftovers.forEachEntry(
                        (entry, index) -> visitor.accept(withoutFiles(entry), index)))
            && leftovers.isWhole();
    Reach end =
        Reach.newBuilder().setIndex(leftovers.lastIndex()).setTerm(leftovers.lastTerm()).build();
    return new OldShard(shard, old, Epochs.setup(old), end, whole, node);
  }

  /** What is replayed stays in memory, and a log may hold gigabytes of files' chunks. */
  private static ByteString withoutFiles(ByteString entry) {
    byte chunks = Keys.FILE_CHUNK.of()[0];
    Round.Builder round = Stored.parse(Round.parser(), entry.toByteArray()).toBuilder();
    for (Command.Builder command : round.getCommandsBuilderList()) {
      if (command.hasRows()) {
        var others =
            command.getRows().getRowsList().stream()
                .filter(row -> row.getKey().byteAt(0) != chunks)
                .toList();
        command.getRowsBuilder().clearRows().addAllRows(others);
      }
    }
    return round.build().toByteString();
  }
}
