# Prometheus alert rules. They expect one job per cluster, with "proofgate" in its name. See docs/monitoring.md.
groups:
  - name: proofgate
    rules:
      - alert: ProofgateNodeUnreachable
        expr: up{job=~".*proofgate.*"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: ProofgateNodeNotReady
        expr: proofgate_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches no leader, or does not vote."
      # Unlike the two above, this covers the nodes of other sites.
      - alert: ProofgateNodeDown
        expr: max by (job, node) (proofgate_node_up) == 0 unless max by (job, node) (proofgate_node_drained) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The leader does not hear {{ $labels.node }}."
      - alert: ProofgateNodeRestarting
        expr: changes(proofgate_start_timestamp_seconds[15m]) >= 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has restarted {{ $value }} times in 15 minutes."
      - alert: ProofgateRoundOverdue
        expr: |
          time() - max by (job, task) (proofgate_round_opened_timestamp_seconds)
            > 2 * max by (job, task) (proofgate_round_duration_seconds) + 60
          and max by (job, task) (proofgate_paused) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No round has opened for twice the duration of a round. See `proofgate status`."
      - alert: ProofgateRoundAborted
        expr: max by (job, task) (proofgate_aborted_round) > max by (job, task) (proofgate_published_round)
        labels: { severity: warning }
        annotations:
          summary: "Round {{ $value }} was aborted, and none has been published since."
      - alert: ProofgateIntegrityAlarm
        expr: |
          max by (job, node, kind) (proofgate_alarm{kind=~"audit_failed|claim_disagreement|duplicate_identity|false_mask_match|fast_clock|fast_rounds|invalid_.*|log_conflict|result_mismatch|signer_refused|sum_disagreement|verdict_disagreement"})
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} reports {{ $labels.kind }}: a node may be lying."
      - alert: ProofgateAlarm
        expr: |
          max by (job, node, kind) (proofgate_alarm{kind!~"audit_failed|claim_disagreement|duplicate_identity|false_mask_match|fast_clock|fast_rounds|invalid_.*|log_conflict|result_mismatch|signer_refused|sum_disagreement|verdict_disagreement"})
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} reports {{ $labels.kind }}."
      # These outcomes also hit honest banks. The others name a cheater, or a bank that is set up wrongly.
      - alert: ProofgateBanksLeftOut
        expr: |
          sum by (job, task) (increase(proofgate_outcomes_total{outcome=~"late|body_missing|unverifiable"}[30m]))
            > 0.02 * sum by (job, task) (increase(proofgate_outcomes_total[30m]))
        labels: { severity: warning }
        annotations:
          summary: "Over 2% of the answers to banks were late, body_missing or unverifiable."
      - alert: ProofgateInvalidSubmissions
        expr: |
          sum by (job, task, outcome) (increase(proofgate_outcomes_total{outcome=~"invalid_proof|mask_mismatch|replayed|update_mismatch"}[30m])) > 0
        labels: { severity: info }
        annotations:
          summary: "A bank was refused with {{ $labels.outcome }}. `proofgate status --round N` names it."
      - alert: ProofgateDiskAlmostFull
        expr: proofgate_disk_free_bytes - proofgate_disk_reserved_bytes < 0.1 * proofgate_disk_size_bytes
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has under a tenth of its disk left for bodies."
      - alert: ProofgateMixedVersions
        expr: count by (job) (count by (job, version) (proofgate_build_info)) > 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The nodes run {{ $value }} different releases."
      - alert: ProofgateArchiveBehind
        # The series ends with its process. The alert outlasts it for a day, or for 30 while its target is still scraped.
        expr: >-
          time() - max_over_time(proofgate_archive_current_timestamp_seconds[1d]) > 900
          or (time() - max_over_time(proofgate_archive_current_timestamp_seconds[30d]) > 900 and on (job, instance) up == 0)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The archive of {{ $labels.instance }} has not been current for 15 minutes. Rounds expire once the coordinators have no room for them."
      - alert: ProofgateArchiveGap
        expr: proofgate_archive_gap == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The archive of {{ $labels.instance }} lacks data. Its log says which."
