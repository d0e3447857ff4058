# Cases for `promtool test rules`: which alerts fire, and whom they wake.
rule_files: [../../../../deploy/alerts.yml]
tests:
  - name: a sound validator
    interval: 1m
    input_series:
      - { series: 'switchyard_alive', values: 1+0x60 }
      - { series: 'switchyard_voters', values: 4+0x60 }
      - { series: 'switchyard_quorum', values: 3+0x60 }
      - { series: 'switchyard_certificate_valid_seconds', values: 90000000+0x60 }
      - { series: 'switchyard_client_authority_valid_seconds', values: 90000000+0x60 }
      - { series: 'switchyard_disk_free_bytes', values: 400+0x60 }
      - { series: 'switchyard_disk_size_bytes', values: 1000+0x60 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []

  - name: hung, cloned, expired and about to halt
    interval: 1m
    input_series:
      - { series: 'switchyard_alive', values: 0+0x60 }
      - { series: 'switchyard_cloned_peers', values: 1+0x60 }
      - { series: 'switchyard_certificate_valid_seconds', values: 0+0x60 }
      - { series: 'switchyard_protocol_missing', values: 1+0x60 }
      - { series: 'switchyard_version_missing', values: 1+0x60 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="SwitchyardHung", severity="page"}', value: 1 }
          - { labels: '{alertname="SwitchyardClone", severity="page"}', value: 1 }
          - { labels: '{alertname="SwitchyardCertificateInvalid", severity="page"}', value: 1 }
          - { labels: '{alertname="SwitchyardProtocolMissing", severity="page"}', value: 1 }
          - { labels: '{alertname="SwitchyardVersionMissing", severity="page"}', value: 1 }

  - name: no quorum
    interval: 1m
    input_series:
      - { series: 'switchyard_voters', values: 2+0x60 }
      - { series: 'switchyard_quorum', values: 3+0x60 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="SwitchyardStalled", severity="page"}', value: 1 }

  - name: a voter to spare under raft, but none for the switch out of it
    interval: 1m
    input_series:
      - { series: 'switchyard_voters', values: 7+0x19 6+0x40 }
      - { series: 'switchyard_quorum', values: 4+0x60 }
      - { series: 'switchyard_switch_quorum', values: 6+0x60 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="SwitchyardNoSpareVoter", severity="warning"}', value: 1 }

  - name: an archive that falls behind, and one that fails
    interval: 1m
    input_series:
      - { series: 'switchyard_archive_lag_seconds{instance="a"}', values: 10+60x30 }
      - { series: 'switchyard_archive_lag_seconds{instance="b"}', values: 20+0x30 }
      - { series: 'switchyard_archive_failing{instance="b"}', values: 0 1 1 0+0x30 }
      - { series: 'switchyard_archive_failing{instance="c"}', values: 1+0x30 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="SwitchyardArchiveBehind", instance="a"}', value: 1 }
          - { labels: '{alertname="SwitchyardArchiveBehind", instance="c"}', value: 1 }

  - name: a disk that fills in three hours
    interval: 1m
    input_series:
      - { series: 'switchyard_disk_free_bytes', values: 400-2x60 }
      - { series: 'switchyard_disk_size_bytes', values: 1000+0x60 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="SwitchyardDiskFillsSoon", severity="page"}', value: 1 }

  - name: a low disk that stays level, and a week of certificate
    interval: 1m
    input_series:
      - { series: 'switchyard_disk_free_bytes', values: 80+0x60 }
      - { series: 'switchyard_disk_size_bytes', values: 1000+0x60 }
      - { series: 'switchyard_certificate_valid_seconds', values: 604800+0x60 }
      - { series: 'switchyard_client_authority_valid_seconds', values: 604800+0x60 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="SwitchyardDiskLow", severity="warning"}', value: 1 }
          - { labels: '{alertname="SwitchyardCertificateExpiresSoon", severity="warning"}', value: 1 }
          - { labels: '{alertname="SwitchyardClientAuthorityExpires", severity="warning"}', value: 1 }

  - name: payments fail at one network, and only a few at a busier one
    interval: 1m
    input_series:
      - { series: 'switchyard_lines_succeeded_total{instance="a"}', values: 0+100x60 }
      - { series: 'switchyard_lines_succeeded_total{instance="b"}', values: 0+100000x60 }
      - { series: 'switchyard_lines_refused_total{instance="a", cause="insufficient_funds"}', values: 0+21x60 }
      - { series: 'switchyard_lines_refused_total{instance="b", cause="insufficient_funds"}', values: 0+21x60 }
      - { series: 'switchyard_holds_expired_total{instance="a"}', values: 0+21x60 }
      - { series: 'switchyard_holds_expired_total{instance="b"}', values: 0+21x60 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="SwitchyardPaymentsRefused", instance="a"}', value: 1 }
          - { labels: '{alertname="SwitchyardHoldsExpire", instance="a"}', value: 1 }

  - name: one read that has panicked
    interval: 1m
    input_series:
      - { series: 'switchyard_read_panics_total', values: 0+0x9 1+0x90 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="SwitchyardReadPanicked", severity="warning"}', value: 1 }
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: []

  - name: an upgraded validator, until the network activates its version
    interval: 1m
    input_series:
      - { series: 'switchyard_version_active', values: 4+0x99 5+0x20 }
      - { series: 'switchyard_version_supported', values: 5+0x120 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - { labels: '{alertname="SwitchyardActivationDue", severity="warning"}', value: 1 }
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples: []
