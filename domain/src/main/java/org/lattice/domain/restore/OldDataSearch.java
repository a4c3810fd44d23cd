package org.lattice.domain.restore;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Table;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import org.lattice.domain.backup.BackupLoader;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.WithdrawalsProto.Extent;
import org.lattice.domain.proto.WithdrawalsProto.Findings;
import org.lattice.domain.proto.WithdrawalsProto.Withdrawal;
import org.lattice.domain.proto.WithdrawalsProto.Witness;
import org.lattice.domain.shard.KeyRange;
import org.lattice.platform.Storage;
import org.lattice.platform.Store;
import org.lattice.replication.Leftovers;
import org.lattice.trust.Keyring;

/** Holds the old data on one node against every shard of a restored backup. Its calls block. */
public final class OldDataSearch {
  /** Of a log that nobody has, so no other copy seconds it. */
  private static final Witness OUTLIVED = Witness.newBuilder().setLog(-1).build();

  private final String domain;
  private final Spool spool;
  private final Set<String> leftOut;
  private final List<WithdrawalSearch> searches = new ArrayList<>();
  private final List<Findings> findings = new ArrayList<>();

  /** {@code leftOut} has the conversations whose later versions are not to be taken. */
  public OldDataSearch(String domain, Spool spool, Set<String> leftOut) {
    this.domain = domain;
    this.spool = spool;
    this.leftOut = leftOut;
  }

  /**
   * For each shard, before any old data is read. The store stays open meanwhile, and is written to.
   */
  public void add(BackupLoader.Loaded shard, Store restored) {
    var search = new WithdrawalSearch(domain, restored, shard);
    searches.add(search);
    findings.add(search.ofBackup());
    Withdrawals.noteBackup(restored, search.ofBackup().getCoverage());
  }

  public List<Findings> findings() {
    return findings;
  }

  /** {@code node} is the one whose data it was, or empty in a domain of one node. */
  public Folder nextFolder(OptionalInt node) {
    return new Folder(node);
  }

  /** The shards that a node had at one time, or all that it has left behind. */
  public final class Folder {
    /**
     * By epoch and shard. A parent's store may still claim keys of which its child has the later
     * history.
     */
    private final Table<Long, Integer, RangeSet<Long>> read = HashBasedTable.create();

    private final OptionalInt node;

    /** Of its findings, among all. */
    private final List<Integer> places = new ArrayList<>();

    private Folder(OptionalInt node) {
      this.node = node;
    }

    /** For each shard, the highest number first. Returns whether all of it could be read. */
    public boolean read(int shard, Storage storage, Keyring keyring) {
      try (Leftovers leftovers = new Leftovers(storage)) {
        leftovers.open();
        OldShard old = OldShard.read(domain, shard, node, leftovers, keyring, spool);
        KeyRange claimed = Ledger.keysOf(old.store(), shard);
        RangeSet<Long> keys =
            TreeRangeSet.create(List.of(Range.closedOpen(claimed.from(), claimed.to())));
        Maps.filterKeys(read.row(old.epoch()), other -> other > shard)
            .values()
            .forEach(keys::removeAll);
        for (WithdrawalSearch search : searches) {
          Findings kept = search.kept(old, keys);
          if (kept.getWithdrawalsCount() > 0) {
            findings.add(kept);
          }
          for (Findings found : search.in(old, keys)) {
            places.add(findings.size());
            findings.add(found);
          }
        }
        if (old.whole()) {
          read.put(old.epoch(), shard, keys);
        }
        return salvage(old, keys) && old.whole();
      }
    }

    private boolean salvage(OldShard old, RangeSet<Long> keys) {
      boolean whole = true;
      for (WithdrawalSearch search : searches) {
        SalvageSearch salvage = search.salvage(old, keys, spool);
        List<Extent> parts = salvage == null ? List.of() : salvage.run(leftOut);
        if (!parts.isEmpty()) {
          findings.add(search.describe(old).addAllSalvage(parts).build());
        }
        whole &= salvage == null || salvage.isWhole();
      }
      return whole;
    }

    /** Its node went on with data that is lost, in which any block may have been lifted. */
    public void doubtBlocks() {
      for (int place : places) {
        Findings.Builder found = findings.get(place).toBuilder();
        found.getWithdrawalsBuilderList().stream()
            .filter(Withdrawal.Builder::hasBlock)
            .forEach(one -> one.getBlockBuilder().setWitness(OUTLIVED));
        findings.set(place, found.build());
      }
    }
  }
}
