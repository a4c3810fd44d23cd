package org.lattice.replication.copy;

import org.jspecify.annotations.Nullable;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;
import org.lattice.replication.log.CommitMark;
import org.lattice.replication.log.LogFiles;
import org.lattice.replication.log.NodeState;
import org.lattice.replication.log.Position;
import org.lattice.replication.log.Remains;
import org.lattice.replication.proto.ReplicationProto.Report;
import org.lattice.replication.proto.ReplicationProto.Slice;
import org.lattice.replication.proto.ReplicationProto.SliceRequest;

/**
 * Why a store is needed, and which will do.
 *
 * @param firstDonor the sibling to ask first
 * @param terms what a store must be, if taking it is to lose nothing that still counts
 * @param holding what the node tells its siblings that it holds meanwhile
 * @param committed unless a sibling's log reaches this, two disks may have lost entries
 * @param writtenEra the log's entries of later eras only open terms
 */
public record Need(
    String reason,
    int firstDonor,
    SliceRequest terms,
    Report holding,
    Position committed,
    int writtenEra) {
  private static final Position UNKNOWN = new Position(Long.MAX_VALUE, Integer.MAX_VALUE);

  /** A leader has shown that this node's log is of no more use. */
  public static Need obsolete(String reason, int firstDonor, long minIndex, int minEra) {
    SliceRequest terms = SliceRequest.newBuilder().setMinIndex(minIndex).setMinEra(minEra).build();
    return new Need(reason, firstDonor, terms, Report.getDefaultInstance(), Position.START, minEra);
  }

  /**
   * The node's files failed, so it needs a store that its own log continues. Blocks, to read that
   * log. If it cannot, no store is known to be enough.
   */
  public static Need faulty(String reason, int firstDonor, NodeState state, Storage storage) {
    SliceRequest.Builder terms = SliceRequest.newBuilder().setOrigin(state.origin());
    Report.Builder holding = Report.newBuilder().setEra(state.era()).setOrigin(state.origin());
    Position committed;
    int writtenEra = Integer.MAX_VALUE;
    try (LogFiles files = new LogFiles(storage.disk())) {
      files.scan();
      LogFiles.Extent log = files.newest();
      // The first entry only opens a term.
      if (log.last() <= 1) {
        return obsolete(reason, firstDonor, 0, state.era());
      }
      state.checkReadable();
      terms.setMinIndex(log.first()).setMinEra(state.era());
      holding.setLastIndex(log.last());
      committed = log.committed();
      writtenEra = NodeState.eraOf(log.writtenTerm());
    } catch (StorageException e) {
      if (e.kind() != StorageException.Kind.UNREADABLE) {
        throw e;
      }
      if (state.isKnown() && state.term() == 0) {
        return obsolete(reason, firstDonor, 0, 0);
      }
      terms.setMinEra(Integer.MAX_VALUE);
      committed =
          Remains.committed(storage.disk())
              .or(() -> CommitMark.read(storage.beside()))
              .orElse(UNKNOWN);
      // Not empty, but of unknown length.
      holding.setLastIndex(2);
    }
    return new Need(reason, firstDonor, terms.build(), holding.build(), committed, writtenEra);
  }

  /**
   * What to ask of a sibling that has declined. Until something is written after an override, the
   * store of the node that it left out will still do, and may be the only one.
   */
  SliceRequest termsFor(Slice.@Nullable Intact sibling) {
    return sibling != null && sibling.getEra() == writtenEra && writtenEra < terms.getMinEra()
        ? terms.toBuilder().setMinEra(writtenEra).build()
        : terms;
  }

  /**
   * Length alone would not do: a deposed leader's log may be long with what was never committed.
   */
  boolean isReachedBy(Slice.Intact log) {
    return log.getLastIndex() >= committed.index() && log.getLastTerm() >= committed.term();
  }

  /** Whether the node's log may hold entries that it must answer for. */
  boolean hasLog() {
    return terms.hasOrigin();
  }
}
