# Prometheus alert rules. Scrape each node's --admin address, under a job whose
# name begins with "quorumglass". docs/runbook.md says what to do about each.
groups:
  - name: quorumglass
    rules:
      - alert: NodeDown
        expr: up{job=~"quorumglass.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: NodeKeepsRestarting
        # A replica whose disk fails, or is full at its start, exits and is started again. It may be up too often for NodeDown.
        expr: changes(process_start_time_seconds{job=~"quorumglass.*"}[10m]) > 2
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps stopping; see its log. Is its disk full?"}
      - alert: LedgerHasNoQuorum
        # A replica that is down has no series, so this counts those that were seen this week. Once raised, it lasts until one is ready.
        expr: count(last_over_time(quorumglass_ledger_ready[7d]) or ALERTS{alertname="LedgerHasNoQuorum"}) unless count(quorumglass_ledger_ready == 1)
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "No replica can serve. Open polls are losing their windows."}
      - alert: ReplicaNotReady
        expr: quorumglass_ledger_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is recovering or cut off, or its disk hangs. Restart no other replica."}
      - alert: LeaderKeepsChanging
        expr: increase(quorumglass_ledger_elections_total[10m]) > 3
        labels: {severity: warning}
        annotations: {summary: "Look at the replicas' network, disks and processors."}
      - alert: ReplicaClockWrong
        expr: abs(quorumglass_ledger_clock_error_seconds) > 2
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has a wrong clock. A majority of wrong ones would move ledger time."}
      - alert: ReplicaLying
        expr: increase(quorumglass_ledger_refused_commands_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refused a forged command. Its log names the sender."}
      - alert: ReplicaFaulty
        expr: increase(quorumglass_ledger_replica_faults_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has refused the {{ $labels.kind }} of replica {{ $labels.replica }}."}
      - alert: ReplicaDamaged
        expr: quorumglass_ledger_damaged == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has a damaged database, and cannot be spared to rebuild it."}
      - alert: ReplicasDisagree
        expr: increase(quorumglass_ledger_state_disputes_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} and another replica hold different states."}
      - alert: ConfirmedWritesMissing
        expr: quorumglass_ledger_conflicting_checkpoint > 0
        labels: {severity: critical}
        annotations: {summary: "A gateway has shown {{ $labels.instance }} a checkpoint that its log does not extend."}
      - alert: GatewayCannotSave
        expr: rate(quorumglass_gateway_checkpoint_save_failures_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write to its keys folder, so a restart would leave it no witness."}
      - alert: ReplicaLacksBlobs
        expr: quorumglass_ledger_missing_blobs > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot fetch some dealings or proofs from its peers."}
      - alert: LedgerOverloaded
        expr: rate(quorumglass_ledger_overloaded_total[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps turning requests away."}
      - alert: BoxNotReady
        expr: quorumglass_box_unready == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The ballot box at {{ $labels.instance }} is catching up, or its disk is full or hangs. Wipe no other box."}
      - alert: BoxDiskFailing
        expr: increase(quorumglass_box_failures_total[1h]) + increase(quorumglass_box_ballots_damaged_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "The ballot box at {{ $labels.instance }} has failed to write, or has found damaged ballots."}
      - alert: BoxBehind
        expr: rate(quorumglass_box_work_words_behind_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The ballot box at {{ $labels.instance }} is behind with dealings or shares, so keys and results come late."}
      - alert: DiskFilling
        expr: predict_linear(quorumglass_ledger_disk_free_bytes[1d], 7 * 86400) < 0 or predict_linear(quorumglass_box_disk_free_bytes[1d], 7 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "At the last day's rate, the disk of {{ $labels.instance }} is full within a week."}
      - alert: PollsFailing
        expr: max(increase(quorumglass_ledger_failed_jobs_total[1h])) > 0
        labels: {severity: warning}
        annotations: {summary: "A poll has failed through no fault of its organiser or voters."}
      - alert: CertificateEnding
        expr: quorumglass_gateway_certificate_expiry_seconds - time() < 10 * 86400
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has no certificate that lasts ten more days."}
      - alert: ManyOperatorsAway
        expr: quorumglass_ledger_operators_away > 0.2 * quorumglass_ledger_operators
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over a fifth of the operators are away."}
      - alert: OperatorFailing
        expr: increase(quorumglass_operator_failures_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} failed at {{ $labels.part }}; see its log."}
      - alert: OperatorDiskFailing
        expr: quorumglass_operator_disk_failing == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has a disk that is full or hangs."}
      - alert: OldBallotsNotHandedIn
        expr: quorumglass_box_old_batches_missing > 0
        for: 1d
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} lacks ballots from before edition 3; their members must upgrade, and hand their pieces in."}
      - alert: ReceiptsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(quorumglass_gateway_receipt_seconds_bucket[5m]))) > 2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Voters are waiting over two seconds for their receipts."}
      - alert: BallotsTurnedAway
        expr: sum(rate(quorumglass_gateway_casts_total{answer=~"Unavailable|Overloaded"}[5m])) > 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Voters are being told to try again."}
