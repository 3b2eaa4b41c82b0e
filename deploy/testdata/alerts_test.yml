# For "promtool test rules". TestAlertsFire runs it.
rule_files: [../alerts.yml]
evaluation_interval: 15s
tests:
  - name: one replica serves, then none does, and then all are down
    interval: 1m
    input_series:
      - {series: 'quorumglass_ledger_ready{instance="a"}', values: 1 1 1 0 0 0 stale}
      - {series: 'quorumglass_ledger_ready{instance="b"}', values: 1 0 0 0 0 0 stale}
    alert_rule_test:
      - {eval_time: 2m, alertname: LedgerHasNoQuorum, exp_alerts: []}
      - eval_time: 4m
        alertname: LedgerHasNoQuorum
        exp_alerts: &firing
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No replica can serve. Open polls are losing their windows."}
      - {eval_time: 1h, alertname: LedgerHasNoQuorum, exp_alerts: *firing}
  - name: all are down, and then one serves again
    interval: 1m
    input_series:
      - {series: 'quorumglass_ledger_ready{instance="a"}', values: 1 stale _x8 1 1}
    alert_rule_test:
      - {eval_time: 9m, alertname: LedgerHasNoQuorum, exp_alerts: *firing}
      - {eval_time: 11m, alertname: LedgerHasNoQuorum, exp_alerts: []}
  - name: an operator's own Prometheus, which sees no replica
    interval: 1m
    input_series:
      - {series: 'quorumglass_box_old_batches_missing{instance="a"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 5m, alertname: LedgerHasNoQuorum, exp_alerts: []}
  - name: a gateway shows an open replica a checkpoint that its log lacks
    interval: 1m
    input_series:
      - {series: 'quorumglass_ledger_conflicting_checkpoint{instance="a"}', values: 0 1 1}
    alert_rule_test:
      - {eval_time: 0m, alertname: ConfirmedWritesMissing, exp_alerts: []}
      - eval_time: 1m
        alertname: ConfirmedWritesMissing
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "A gateway has shown a a checkpoint that its log does not extend."}
  - name: an operator's disk fails, and is mended
    interval: 1m
    input_series:
      - {series: 'quorumglass_operator_disk_failing{instance="a"}', values: 0 1 1 1 0}
    alert_rule_test:
      - eval_time: 3m
        alertname: OperatorDiskFailing
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has a disk that is full or hangs."}
      - {eval_time: 4m, alertname: OperatorDiskFailing, exp_alerts: []}
  - name: a box restarts, and later finds a damaged ballot that no other box gives it
    interval: 1m
    input_series:
      - {series: 'quorumglass_box_unready{instance="a"}', values: 1 0 0 1 1 1 1}
      - {series: 'quorumglass_box_failures_total{instance="a"}', values: 0x6}
      - {series: 'quorumglass_box_ballots_damaged_total{instance="a"}', values: 0 0 0 1 1 1 1}
    alert_rule_test:
      - {eval_time: 2m, alertname: BoxNotReady, exp_alerts: []}
      - {eval_time: 2m, alertname: BoxDiskFailing, exp_alerts: []}
      - eval_time: 6m
        alertname: BoxNotReady
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The ballot box at a is catching up, or its disk is full or hangs. Wipe no other box."}
      - eval_time: 6m
        alertname: BoxDiskFailing
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The ballot box at a has failed to write, or has found damaged ballots."}
  - name: one box is behind for a rush, and another stays so
    interval: 1m
    input_series:
      - {series: 'quorumglass_box_work_words_behind_total{instance="a"}', values: 0 50 50x8}
      - {series: 'quorumglass_box_work_words_behind_total{instance="b"}', values: 0+50x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: BoxBehind
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "The ballot box at b is behind with dealings or shares, so keys and results come late."}
  - name: one replica's disk hangs
    interval: 1m
    input_series:
      - {series: 'quorumglass_ledger_ready{instance="a"}', values: 1 0 0 0 0}
    alert_rule_test:
      - eval_time: 4m
        alertname: ReplicaNotReady
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a is recovering or cut off, or its disk hangs. Restart no other replica."}
  - name: a replica with a full disk is up at every other look, and another is upgraded
    interval: 30s
    input_series:
      - {series: 'up{job="quorumglass", instance="a"}', values: 1 0 1 0 1 0 1}
      - {series: 'process_start_time_seconds{job="quorumglass", instance="a"}', values: 0 stale 58 stale 118 stale 178}
      - {series: 'process_start_time_seconds{job="quorumglass", instance="b"}', values: 0 0 0 80 80 80 80}
    alert_rule_test:
      - {eval_time: 3m, alertname: NodeDown, exp_alerts: []}
      - eval_time: 3m
        alertname: NodeKeepsRestarting
        exp_alerts:
          - exp_labels: {severity: warning, job: quorumglass, instance: a}
            exp_annotations: {summary: "a keeps stopping; see its log. Is its disk full?"}
  - name: the first year's chores are left undone at a, and done at b
    interval: 5m
    input_series:
      - {series: 'quorumglass_box_disk_free_bytes{instance="a"}', values: 1000-1x30}
      - {series: 'quorumglass_box_disk_free_bytes{instance="b"}', values: 100000-1x30}
      - {series: 'quorumglass_gateway_certificate_expiry_seconds{instance="a"}', values: 800000x30}
      - {series: 'quorumglass_gateway_certificate_expiry_seconds{instance="b"}', values: 2000000x30}
      - {series: 'quorumglass_ledger_failed_jobs_total{instance="a"}', values: 0x20 1x10}
    alert_rule_test:
      - {eval_time: 1h, alertname: PollsFailing, exp_alerts: []}
      - eval_time: 2h
        alertname: PollsFailing
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A poll has failed through no fault of its organiser or voters."}
      - eval_time: 2h
        alertname: DiskFilling
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "At the last day's rate, the disk of a is full within a week."}
      - eval_time: 2h
        alertname: CertificateEnding
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has no certificate that lasts ten more days."}
