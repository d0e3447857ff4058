# Cases for `promtool test rules`: which of an adapter's alerts fire, and whom they wake.
rule_files: [../../../../deploy/adapter-alerts.yml]
tests:
  - name: a sound adapter with failures long past, and its warm standby
    interval: 1m
    input_series:
      - { series: 'switchyard_adapter_ready{instance="a", member="0"}', values: 1+0x60 }
      - { series: 'switchyard_adapter_ready{instance="b", member="0"}', values: 0+0x60 }
      - { series: 'switchyard_adapter_standby{instance="b", member="0"}', values: 1+0x60 }
      - { series: 'switchyard_adapter_warm{instance="b", member="0"}', values: 1+0x60 }
      - { series: 'switchyard_adapter_floor{instance="a", account="0"}', values: 100+0x60 }
      - { series: 'switchyard_adapter_balance{instance="a", account="0"}', values: 100+0x60 }
      - { series: 'switchyard_adapter_payments_total{instance="a", direction="sent", outcome="settled"}', values: 0+900x60 }
      - { series: 'switchyard_adapter_payments_total{instance="a", direction="sent", outcome="expired"}', values: 0+1x60 }
      - { series: 'switchyard_adapter_payments_total{instance="a", direction="sent", outcome="insufficient_funds"}', values: 21+0x60 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS)
        eval_time: 20m
        exp_samples: []

  - name: one burst of failures, whose series are new, and which a standby sees too
    interval: 1m
    input_series:
      - { series: 'switchyard_adapter_payments_total{instance="a", direction="sent", outcome="insufficient_funds"}', values: _x19 21+0x9 }
      - { series: 'switchyard_adapter_payments_total{instance="b", direction="sent", outcome="insufficient_funds"}', values: _x19 21+0x9 }
      - { series: 'switchyard_adapter_standby{instance="b"}', values: 1+0x60 }
      - { series: 'switchyard_adapter_payments_total{instance="a", direction="sent", outcome="expired"}', values: _x19 5+0x9 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="AccountRanDry", severity="page"}', value: 1 }
          - { labels: '{alertname="PaymentsExpire", severity="page"}', value: 1 }

  - name: a standby that does not copy, one without banks, and a recall that is not taken
    interval: 1m
    input_series:
      - { series: 'switchyard_adapter_ready{instance="a", member="0"}', values: 1+0x60 }
      - { series: 'switchyard_adapter_undelivered_notices{instance="a", counterparty="B"}', values: 1+0x60 }
      - { series: 'switchyard_adapter_undelivered_notices{instance="a", counterparty="C"}', values: 0+0x60 }
      - { series: 'switchyard_adapter_standby{instance="b", member="0"}', values: 1+0x60 }
      - { series: 'switchyard_adapter_mirrored{instance="b", member="0"}', values: 0+0x60 }
      - { series: 'switchyard_adapter_delivery_failures_total{instance="b"}', values: 0+0x60 }
      - { series: 'switchyard_adapter_standby{instance="c", member="0"}', values: 1+0x60 }
      - { series: 'switchyard_adapter_mirrored{instance="c", member="0"}', values: 0+0x60 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="StandbyDoesNotCopy", severity="warning"}', value: 1 }
          - { labels: '{alertname="NoticesUndelivered", severity="warning"}', value: 1 }

  - name: troubles that last
    interval: 30s
    input_series:
      - { series: 'up{job="switchyard-adapter", instance="a"}', values: 0+0x60 }
      - { series: 'switchyard_adapter_ready{instance="b", member="0"}', values: 0+0x60 }
      - { series: 'switchyard_adapter_standby{instance="b", member="0"}', values: 1+0x60 }
      - { series: 'switchyard_adapter_warm{instance="b", member="0"}', values: 0+0x60 }
      - { series: 'switchyard_adapter_floor{instance="b", account="0"}', values: 100+0x60 }
      - { series: 'switchyard_adapter_floor{instance="c", account="1"}', values: 100+0x60 }
      - { series: 'switchyard_adapter_balance{instance="c", account="1"}', values: 99+0x60 }
      - { series: 'switchyard_adapter_certificate_valid_seconds{instance="c"}', values: 3600+0x60 }
      - { series: 'switchyard_adapter_delivery_failures_total{instance="c"}', values: 0+4x60 }
      - { series: 'switchyard_adapter_payments_total{instance="c", direction="sent", outcome="frozen"}', values: 0+4x60 }
      - { series: 'switchyard_adapter_requests_total{instance="c", caller="shop", call="transaction", outcome="unknown_bank"}', values: 0+4x60 }
      - { series: 'switchyard_adapter_stage_seconds_bucket{instance="c", stage="sign", le="2"}', values: 0+0x60 }
      - { series: 'switchyard_adapter_stage_seconds_bucket{instance="c", stage="sign", le="+Inf"}', values: 0+4x60 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="AdapterDown", severity="page"}', value: 1 }
          - { labels: '{alertname="NoAdapterPays", severity="page"}', value: 1 }
          - { labels: '{alertname="AccountBelowFloor", severity="page"}', value: 1 }
          - { labels: '{alertname="StandbyNotWarm", severity="warning"}', value: 1 }
          - { labels: '{alertname="BalanceUnknown", severity="warning"}', value: 1 }
          - { labels: '{alertname="AdapterCertificateExpiresSoon", severity="warning"}', value: 1 }
          - { labels: '{alertname="BankUnreachable", severity="warning"}', value: 1 }
          - { labels: '{alertname="PaymentsRejected", severity="warning"}', value: 1 }
          - { labels: '{alertname="RequestsFail", severity="warning"}', value: 1 }
          - { labels: '{alertname="AdapterSlow", severity="warning"}', value: 1 }
