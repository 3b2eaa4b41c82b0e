# Apart from alerts_test.yml, since eight days would take long at its interval.
rule_files: [../alerts.yml]
evaluation_interval: 4m
tests:
  - name: all replicas are down for more than a week
    interval: 1m
    input_series:
      - {series: 'quorumglass_ledger_ready{instance="a"}', values: 1 stale}
    alert_rule_test:
      - eval_time: 8d
        alertname: LedgerHasNoQuorum
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No replica can serve. Open polls are losing their windows."}
