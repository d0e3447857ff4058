# Prometheus rules for validators scraped under the job `switchyard`. docs/monitoring.md explains the metrics.
groups:
  - name: switchyard
    rules:
      - alert: SwitchyardDown
        expr: up{job="switchyard"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer. If it stopped, the last line of its log says why."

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

      - alert: SwitchyardNotReady
        expr: switchyard_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz lists the reasons."

      - alert: SwitchyardNoSpareVoter
        expr: switchyard_voters == switchyard_quorum
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The network stalls if one more validator fails."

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
