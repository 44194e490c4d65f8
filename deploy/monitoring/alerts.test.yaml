# `promtool test rules alerts.test.yaml`. Each alert has a series that fires it, and one that must not.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="proofgate", instance="down"}', values: 0x30 }
      - { series: 'up{job="other", instance="down"}', values: 0x30 }
      - { series: 'proofgate_ready{job="proofgate", instance="cut-off"}', values: 0x30 }
      - { series: 'proofgate_ready{job="proofgate", instance="election"}', values: 1x28 0x1 }
      - { series: 'proofgate_node_up{job="proofgate", instance="a", node="ingest-1"}', values: 0x30 }
      - { series: 'proofgate_node_up{job="proofgate", instance="a", node="ingest-2"}', values: 0x30 }
      - { series: 'proofgate_node_drained{job="proofgate", instance="a", node="ingest-2"}', values: 1x30 }
      - { series: 'proofgate_node_up{job="proofgate", instance="a", node="ingest-3"}', values: 0x30 }
      - { series: 'proofgate_node_up{job="proofgate", instance="b", node="ingest-3"}', values: 1x30 }
      - { series: 'proofgate_start_timestamp_seconds{job="proofgate", instance="crashing"}', values: 0+60x30 }
      - { series: 'proofgate_start_timestamp_seconds{job="proofgate", instance="upgraded"}', values: 0x24 1500x5 }
      - { series: 'proofgate_round_opened_timestamp_seconds{job="proofgate", task="stalled"}', values: 0x30 }
      - { series: 'proofgate_round_duration_seconds{job="proofgate", task="stalled"}', values: 600x30 }
      - { series: 'proofgate_paused{job="proofgate", task="stalled"}', values: 0x30 }
      - { series: 'proofgate_round_opened_timestamp_seconds{job="proofgate", task="paused"}', values: 0x30 }
      - { series: 'proofgate_round_duration_seconds{job="proofgate", task="paused"}', values: 600x30 }
      - { series: 'proofgate_paused{job="proofgate", task="paused"}', values: 1x30 }
      - { series: 'proofgate_round_opened_timestamp_seconds{job="proofgate", task="daily"}', values: 0x30 }
      - { series: 'proofgate_round_duration_seconds{job="proofgate", task="daily"}', values: 86400x30 }
      - { series: 'proofgate_paused{job="proofgate", task="daily"}', values: 0x30 }
      - { series: 'proofgate_aborted_round{job="proofgate", task="stalled"}', values: 8x30 }
      - { series: 'proofgate_published_round{job="proofgate", task="stalled"}', values: 7x30 }
      - { series: 'proofgate_aborted_round{job="proofgate", task="daily"}', values: 8x30 }
      - { series: 'proofgate_published_round{job="proofgate", task="daily"}', values: 9x30 }
      - { series: 'proofgate_alarm{job="proofgate", node="coordinator-1", kind="invalid_command"}', values: 1x30 }
      - { series: 'proofgate_alarm{job="proofgate", node="ingest-1", kind="disk_error"}', values: 1x30 }
      - { series: 'proofgate_outcomes_total{job="proofgate", task="stalled", outcome="accepted"}', values: 0+100x30 }
      - { series: 'proofgate_outcomes_total{job="proofgate", task="stalled", outcome="late"}', values: 0+3x30 }
      - { series: 'proofgate_outcomes_total{job="proofgate", task="stalled", outcome="replayed"}', values: 0x30 }
      - { series: 'proofgate_outcomes_total{job="proofgate", task="daily", outcome="accepted"}', values: 0+100x30 }
      - { series: 'proofgate_outcomes_total{job="proofgate", task="daily", outcome="late"}', values: 0+1x30 }
      - { series: 'proofgate_outcomes_total{job="proofgate", task="daily", outcome="invalid_proof"}', values: 0x20 1x9 }
      - { series: 'proofgate_disk_size_bytes{job="proofgate", instance="full"}', values: 100x30 }
      - { series: 'proofgate_disk_free_bytes{job="proofgate", instance="full"}', values: 15x30 }
      - { series: 'proofgate_disk_reserved_bytes{job="proofgate", instance="full"}', values: 6x30 }
      - { series: 'proofgate_disk_size_bytes{job="proofgate", instance="burst"}', values: 100x30 }
      - { series: 'proofgate_disk_free_bytes{job="proofgate", instance="burst"}', values: 50x27 1x2 }
      - { series: 'proofgate_disk_reserved_bytes{job="proofgate", instance="burst"}', values: 0x30 }
      - { series: 'proofgate_build_info{job="proofgate", instance="a", version="1"}', values: 1x30 }
      - { series: 'proofgate_build_info{job="proofgate", instance="b", version="2"}', values: 1x30 }
      - { series: 'proofgate_build_info{job="proofgate-test", instance="c", version="3"}', values: 1x30 }
      - { series: 'proofgate_archive_current_timestamp_seconds{job="proofgate", instance="stopped"}', values: 0x30 }
      - { series: 'proofgate_archive_current_timestamp_seconds{job="proofgate", instance="current"}', values: 0+60x30 }
      - { series: 'proofgate_archive_current_timestamp_seconds{job="proofgate", instance="dead"}', values: 0+60x5 stale }
      - { series: 'proofgate_archive_gap{job="proofgate", instance="lacking"}', values: 1x30 }
      - { series: 'proofgate_archive_gap{job="proofgate", instance="retrying"}', values: 0x28 1x1 }
    promql_expr_test:
      - expr: sum without (job, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { value: 1, labels: '{alertname="ProofgateNodeUnreachable", instance="down"}' }
          - { value: 1, labels: '{alertname="ProofgateNodeNotReady", instance="cut-off"}' }
          - { value: 1, labels: '{alertname="ProofgateNodeDown", node="ingest-1"}' }
          - { value: 1, labels: '{alertname="ProofgateNodeRestarting", instance="crashing"}' }
          - { value: 1, labels: '{alertname="ProofgateRoundOverdue", task="stalled"}' }
          - { value: 1, labels: '{alertname="ProofgateRoundAborted", task="stalled"}' }
          - { value: 1, labels: '{alertname="ProofgateIntegrityAlarm", node="coordinator-1", kind="invalid_command"}' }
          - { value: 1, labels: '{alertname="ProofgateAlarm", node="ingest-1", kind="disk_error"}' }
          - { value: 1, labels: '{alertname="ProofgateBanksLeftOut", task="stalled"}' }
          - { value: 1, labels: '{alertname="ProofgateInvalidSubmissions", task="daily", outcome="invalid_proof"}' }
          - { value: 1, labels: '{alertname="ProofgateDiskAlmostFull", instance="full"}' }
          - { value: 1, labels: '{alertname="ProofgateMixedVersions"}' }
          - { value: 1, labels: '{alertname="ProofgateArchiveBehind", instance="stopped"}' }
          - { value: 1, labels: '{alertname="ProofgateArchiveBehind", instance="dead"}' }
          - { value: 1, labels: '{alertname="ProofgateArchiveGap", instance="lacking"}' }
