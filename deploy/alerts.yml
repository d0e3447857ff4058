# Prometheus rules for validators scraped under the job `switchyard`. docs/operations/monitoring.md explains the metrics.
groups:
  - name: switchyard
    rules:
      - alert: SwitchyardDown
        expr: up{job="switchyard"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer. If it stopped, the last line of its log says why."

      - alert: SwitchyardHung
        expr: switchyard_alive == 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}'s consensus thread has stopped running. Restart it."

      - alert: SwitchyardStalled
        expr: switchyard_waiting_seconds > 10 or switchyard_voters < switchyard_quorum
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} certifies nothing. `switchyard status` shows who is missing."

      - alert: SwitchyardEquivocation
        expr: switchyard_equivocations > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} holds proof that a validator signed conflicting votes."

      - alert: SwitchyardClone
        expr: switchyard_cloned_peers > 0
        labels: { severity: page }
        annotations:
          summary: "Two processes hold one validator's key. `switchyard status` shows whose."

      - alert: SwitchyardProtocolMissing
        expr: switchyard_protocol_missing == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} halts at the pending switch unless it is upgraded."

      - alert: SwitchyardVersionMissing
        expr: switchyard_version_missing == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} halts when the next version is activated, unless it is upgraded."

      - alert: SwitchyardCertificateInvalid
        expr: switchyard_certificate_valid_seconds == 0
        labels: { severity: page }
        annotations:
          summary: "No client can use {{ $labels.instance }}: its certificate has expired, or is not valid yet."

      - alert: SwitchyardDiskFillsSoon
        # A snapshot makes the free space dip, so the trend counts only once the disk is half full.
        expr: >
          switchyard_disk_free_bytes / switchyard_disk_size_bytes < 0.03
          or (switchyard_disk_free_bytes / switchyard_disk_size_bytes < 0.5
            and predict_linear(switchyard_disk_free_bytes[1h], 6 * 3600) < 0)
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}'s {{ $labels.folder }} disk is full, or will be within 6 hours."

      - alert: SwitchyardReadPanicked
        expr: increase(switchyard_read_panics_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "A bug in {{ $labels.instance }} has ended a read. Report the line `a read has panicked` of its log."

      - alert: SwitchyardActivationDue
        expr: switchyard_version_active < switchyard_version_supported
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The network runs version {{ $value }}, whose bugs only a newer one fixes. Upgrade all validators, and run `switchyard upgrade propose`."

      - alert: SwitchyardDiskLow
        expr: switchyard_disk_free_bytes / switchyard_disk_size_bytes < 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }}'s {{ $labels.folder }} disk has less than 10% free."

      - alert: SwitchyardCertificateExpiresSoon
        expr: 0 < switchyard_certificate_valid_seconds < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }}'s certificate expires within 30 days."

      - alert: SwitchyardClientAuthorityExpires
        expr: switchyard_client_authority_valid_seconds < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A client or an authority that {{ $labels.instance }} lists or shows expires within 30 days, or has expired."

      - alert: SwitchyardFilesNotInForce
        expr: switchyard_files_not_in_force == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not taken a change to its files. `switchyard status` says why."

      - alert: SwitchyardNotReady
        expr: switchyard_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz lists the reasons."

      - alert: SwitchyardNoSpareVoter
        expr: switchyard_voters == switchyard_quorum or (switchyard_voters > switchyard_quorum) <= switchyard_switch_quorum
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The network stalls, now or at the pending switch, if one more validator fails."

      - alert: SwitchyardHistoryIncomplete
        expr: switchyard_blocks_owed > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is still fetching older blocks. Replace no other validator's disk."

      - alert: SwitchyardSlow
        expr: >
          histogram_quantile(0.99,
            sum by (instance, le) (rate(switchyard_stage_seconds_bucket{stage="ordering"}[5m]))) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "1% of {{ $labels.instance }}'s batches take over a second to commit."

      - alert: SwitchyardSlowDisk
        expr: >
          histogram_quantile(0.99,
            sum by (instance, le) (rate(switchyard_stage_seconds_bucket{stage="fsync"}[5m]))) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "1% of {{ $labels.instance }}'s syncs take over 50 ms."

      - alert: SwitchyardArchiveBehind
        expr: switchyard_archive_lag_seconds > 300 or switchyard_archive_failing == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The archive is down, damaged or behind, so {{ $labels.instance }} cannot prune. Its log, or the archiver's, says why."

      - alert: SwitchyardLeaderChurn
        # HotStuff changes its leader in every round.
        expr: >
          increase(switchyard_leader_changes_total[5m]) > 10
          unless on (instance) last_over_time(switchyard_validator_info{protocol="hotstuff"}[6m])
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} saw more than 10 changes of leader in 5 minutes."

      - alert: SwitchyardBuffersNearCap
        expr: switchyard_buffered_bytes / switchyard_buffer_cap_bytes > 0.6
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }}'s buffers are filling. switchyard_buffer_bytes shows which."

      - alert: SwitchyardClockSkew
        expr: abs(switchyard_peer_clock_skew_seconds) > 1 and switchyard_peer_live == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Validator {{ $labels.peer }}'s clock is more than a second from the network's."

      - alert: SwitchyardNamesRefused
        expr: increase(switchyard_names_refused_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "An account has used all its names for today, so its named payments are refused until midnight UTC."

      - alert: SwitchyardPaymentsRefused
        expr: >
          sum by (instance) (increase(switchyard_lines_refused_total[5m])) > 10
          > 0.1 * sum by (instance) (increase(switchyard_lines_succeeded_total[5m]))
        labels: { severity: warning }
        annotations:
          summary: "The ledger refuses more than one line for every ten that succeed. switchyard_lines_refused_total gives the causes."

      - alert: SwitchyardHoldsExpire
        expr: >
          increase(switchyard_holds_expired_total[5m]) > 10
          > 0.01 * increase(switchyard_lines_succeeded_total[5m])
        labels: { severity: warning }
        annotations:
          summary: "Holds expire unanswered, so some payee is probably down. The payers' adapters show which."
