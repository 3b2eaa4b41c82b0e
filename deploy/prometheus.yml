# Scrapes one machine's nodes at their admin addresses. Add an Alertmanager under "alerting" to be told of alerts.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: quorumglass-ledger
    static_configs: [{targets: ["127.0.0.1:9400"]}]
  - job_name: quorumglass-operator
    static_configs: [{targets: ["127.0.0.1:9401"]}]
  - job_name: quorumglass-gateway
    static_configs: [{targets: ["127.0.0.1:9402"]}]
