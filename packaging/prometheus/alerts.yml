# Alerts for Lattice's nodes and relays. docs/operations.md has the jobs that they expect.
# In a checkout, `promtool test rules cli/src/test/prometheus/alerts-test.yml` tests them.
groups:
  - name: lattice
    rules:
      - alert: LatticeDown
        expr: up{job=~"lattice-.*"} == 0
        for: 1m
      - alert: LatticeNotServing
        expr: lattice_serving == 0 or lattice_relay_working == 0
        for: 1m
      # Another relay may hide the loss of this one, until it is lost too.
      - alert: LatticeRelayUnreachable
        expr: min by (job, relay) (lattice_connected_to_relay) == 0
        for: 1m
      - alert: LatticeSlowNode
        expr: lattice_slow == 1 or lattice_stalled_ratio >= 0.3
        for: 1m
      - alert: LatticeSlowSaves
        expr: max by (job, host) (lattice_save_wait_seconds) >= 5
        for: 1m
      # Whichever node leads reports the peers, so these leave the instance out.
      - alert: LatticePeerDown
        expr: max by (job, peer) (lattice_peer_reachable) == 0
        for: 2m
      - alert: LatticeRestoreWaiting
        expr: max by (job) (lattice_recovery_peers) > 0
        for: 1m
      - alert: LatticeConversationStopped
        expr: max by (job) (lattice_stopped_conversations) > 0 or max by (job, peer) (lattice_peer_stopped_copies) > 0
        for: 1m
      # Every node reports every shard, and one that is cut off hears of none.
      - alert: LatticeShardWithoutLeader
        expr: max by (job, shard) (lattice_shard_leader) < 0
        for: 1m
      # A spare node begins to take a dead one's copies after ten minutes.
      - alert: LatticeShardLacksCopy
        expr: max by (job, shard) (lattice_shard_serving_copies) < 3 and on (job) max by (job) (lattice_nodes) > 1
        for: 20m
      - alert: LatticeSplitStalled
        expr: min by (job, shard) (lattice_shard_splitting) == 1
        for: 5m
      - alert: LatticeMoveStalled
        expr: max by (job, shard) (changes(lattice_shard_moved_ratio[5m]) and lattice_shard_moved_ratio) == 0
        for: 10m
      - alert: LatticeDrainStalled
        expr: max by (job) (lattice_draining_nodes > 0 and lattice_moves == 0)
        for: 10m
      # Time enough to try a release, and go back.
      - alert: LatticeUpgradeUnfinished
        expr: max by (job) (lattice_upgrading) > 0
        for: 7d
      # For a backup each day. It also fires for a domain that has never had one.
      - alert: LatticeBackupOld
        expr: >
          time() - max by (job) (lattice_backup_timestamp_seconds) > 26 * 3600
          unless max by (job) (lattice_upgrading) > 0
        for: 1h
      - alert: LatticeScrubUnfinished
        expr: max by (job) (lattice_unfinished_scrubs - lattice_resting_scrubs) > 0
        for: 26h
      - alert: LatticeCertificateExpiring
        expr: lattice_certificate_expiry_timestamp_seconds - time() < 14 * 86400
      # Compaction may need the size of the store again.
      - alert: LatticeDiskFilling
        expr: lattice_disk_free_bytes < lattice_data_bytes + 1e9
        for: 5m
      # Frames for a domain that is down count as unclaimed, which is no fault of the relay's.
      - alert: LatticeRelayDropping
        expr: >
          sum by (job, instance) (rate(lattice_relay_dropped_frames_total{reason=~"memory_limit|slow_receiver|shard_unreachable"}[5m]))
          > 0.05 * sum by (job, instance) (rate(lattice_relay_accepted_frames_total[5m]))
        for: 5m
      - alert: LatticeProblem
        expr: max by (job) (lattice_problems) > 0
        for: 5m
