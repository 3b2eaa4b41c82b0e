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
      - {series: 'quorumglass_operator_missing_pieces{instance="a"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 5m, alertname: LedgerHasNoQuorum, exp_alerts: []}
