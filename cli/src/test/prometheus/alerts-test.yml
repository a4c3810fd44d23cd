# promtool test rules cli/src/test/prometheus/alerts-test.yml
rule_files: [../../../../packaging/prometheus/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy domain, whose leader moves, raises nothing
    interval: 1m
    input_series:
      - { series: 'up{job="lattice-node", instance="a"}', values: 1x20 }
      - { series: 'lattice_serving{instance="a"}', values: 1 1 0 1x17 }
      - { series: 'lattice_save_wait_seconds{instance="a", host="h"}', values: 0.1 9 0.1x18 }
      - { series: 'lattice_peer_reachable{instance="a", peer="p"}', values: 1 1 0 stale }
      - { series: 'lattice_peer_reachable{instance="b", peer="p"}', values: _ _ _ 1x17 }
      - { series: 'lattice_connected_to_relay{instance="a", relay="r"}', values: 1 0 1x18 }
      - { series: 'lattice_problems{instance="a"}', values: 0 1 1 0x17 }
      - { series: 'lattice_nodes{instance="a"}', values: 4x20 }
      - { series: 'lattice_shard_leader{instance="a", shard="1"}', values: 0 -1 2x18 }
      - { series: 'lattice_shard_leader{instance="b", shard="1"}', values: -1x20 }
      - { series: 'lattice_shard_serving_copies{instance="a", shard="1"}', values: 2x12 3x7 }
      - { series: 'lattice_shard_splitting{instance="a", shard="1"}', values: 0 1 0x18 }
      - { series: 'lattice_shard_moved_ratio{instance="a", shard="1"}', values: 0+0.04x20 }
      - { series: 'lattice_draining_nodes{instance="a"}', values: 1x20 }
      - { series: 'lattice_moves{instance="a"}', values: 1x20 }
      - { series: 'lattice_certificate_expiry_timestamp_seconds{instance="a"}', values: 2e6x20 }
      - { series: 'lattice_disk_free_bytes{instance="a"}', values: 5e9x20 }
      - { series: 'lattice_data_bytes{instance="a"}', values: 3e9x20 }
      - { series: 'lattice_relay_accepted_frames_total{instance="r"}', values: 0+1000x20 }
      - { series: 'lattice_relay_dropped_frames_total{instance="r", reason="unclaimed"}', values: 0+500x20 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: [] }
  - name: each trouble raises its alert
    interval: 1m
    input_series:
      - { series: 'up{job="lattice-relay", instance="r"}', values: 0x20 }
      - { series: 'lattice_serving{instance="a"}', values: 0x20 }
      - { series: 'lattice_connected_to_relay{instance="a", relay="r"}', values: 0x20 }
      - { series: 'lattice_connected_to_relay{instance="a", relay="s"}', values: 1x20 }
      - { series: 'lattice_relay_working{instance="r"}', values: 0x20 }
      - { series: 'lattice_save_wait_seconds{instance="a", host="h"}', values: 14x20 }
      - { series: 'lattice_peer_reachable{instance="a", peer="p"}', values: 0x18 stale }
      - { series: 'lattice_peer_reachable{instance="b", peer="p"}', values: _x19 0 0 }
      - { series: 'lattice_recovery_peers{instance="a"}', values: 1x20 }
      - { series: 'lattice_peer_stopped_copies{instance="a", peer="p"}', values: 1x20 }
      - { series: 'lattice_stopped_conversations{instance="a"}', values: 1x20 }
      - { series: 'lattice_problems{instance="a"}', values: 1x20 }
      - { series: 'lattice_nodes{instance="a"}', values: 4x20 }
      - { series: 'lattice_shard_leader{instance="a", shard="1"}', values: -1x20 }
      - { series: 'lattice_shard_serving_copies{instance="a", shard="1"}', values: 2x20 }
      - { series: 'lattice_shard_splitting{instance="a", shard="1"}', values: 1x20 }
      - { series: 'lattice_shard_moved_ratio{instance="a", shard="1"}', values: 0.1 0.4x19 }
      - { series: 'lattice_draining_nodes{instance="a"}', values: 1x20 }
      - { series: 'lattice_moves{instance="a"}', values: 0x20 }
      - { series: 'lattice_certificate_expiry_timestamp_seconds{instance="r"}', values: 1e6x20 }
      - { series: 'lattice_disk_free_bytes{instance="a"}', values: 3e9x20 }
      - { series: 'lattice_data_bytes{instance="a"}', values: 3e9x20 }
      - { series: 'lattice_relay_accepted_frames_total{instance="r"}', values: 0+1000x20 }
      - { series: 'lattice_relay_dropped_frames_total{instance="r", reason="slow_receiver"}', values: 0+100x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="LatticeDown"}', value: 1 }
          - { labels: '{alertname="LatticeNotServing"}', value: 2 }
          - { labels: '{alertname="LatticeRelayUnreachable"}', value: 1 }
          - { labels: '{alertname="LatticeSlowSaves"}', value: 1 }
          - { labels: '{alertname="LatticePeerDown"}', value: 1 }
          - { labels: '{alertname="LatticeRestoreWaiting"}', value: 1 }
          - { labels: '{alertname="LatticeConversationStopped"}', value: 2 }
          - { labels: '{alertname="LatticeCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="LatticeDiskFilling"}', value: 1 }
          - { labels: '{alertname="LatticeRelayDropping"}', value: 1 }
          - { labels: '{alertname="LatticeProblem"}', value: 1 }
          - { labels: '{alertname="LatticeShardWithoutLeader"}', value: 1 }
          - { labels: '{alertname="LatticeShardLacksCopy"}', value: 1 }
          - { labels: '{alertname="LatticeSplitStalled"}', value: 1 }
          - { labels: '{alertname="LatticeMoveStalled"}', value: 1 }
          - { labels: '{alertname="LatticeDrainStalled"}', value: 1 }
  - name: a backup is missed after 26 hours, whichever node knows of the last
    interval: 1m
    input_series:
      - { series: 'lattice_backup_timestamp_seconds{job="daily", instance="a"}', values: 0x1440 86400x400 }
      - { series: 'lattice_backup_timestamp_seconds{job="daily", instance="b"}', values: 0x1840 }
      - { series: 'lattice_backup_timestamp_seconds{job="late", instance="c"}', values: 600x1840 }
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="LatticeBackupOld", alertstate="firing"})
        eval_time: 30h
        exp_samples:
          - { labels: '{job="late"}', value: 1 }
