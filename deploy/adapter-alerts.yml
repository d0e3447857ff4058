# Prometheus rules for adapters scraped under the job `switchyard-adapter`. docs/operations/adapters.md explains the metrics.
groups:
  - name: switchyard-adapter
    rules:
      # A series begins with its first failure, which `increase` would miss. So a new one counts whole.
      # A standby sees the same payments as the adapter that pays, and is left out.
      - record: switchyard_adapter:payments:increase5m
        expr: >
          ((switchyard_adapter_payments_total unless switchyard_adapter_payments_total offset 5m)
            or increase(switchyard_adapter_payments_total[5m]))
          unless on (instance) switchyard_adapter_standby == 1

      - record: switchyard_adapter:requests:increase5m
        expr: >
          (switchyard_adapter_requests_total unless switchyard_adapter_requests_total offset 5m)
          or increase(switchyard_adapter_requests_total[5m])

      - alert: AdapterDown
        expr: up{job="switchyard-adapter"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer. If it stopped, the last line of its log says why."

      - alert: NoAdapterPays
        expr: max by (member) (switchyard_adapter_ready) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No adapter of member {{ $labels.member }} pays. /readyz says why, and a warm standby can be promoted."

      - alert: AccountRanDry
        expr: sum by (instance) (switchyard_adapter:payments:increase5m{direction="sent", outcome="insufficient_funds"}) > 0
        labels: { severity: page }
        annotations:
          summary: "Payments of {{ $labels.instance }} are refused for lack of funds."

      - alert: AccountBelowFloor
        expr: switchyard_adapter_balance < switchyard_adapter_floor unless on (instance) switchyard_adapter_standby == 1
        labels: { severity: page }
        annotations:
          summary: "Account {{ $labels.account }} is below its floor. Fund it."

      - alert: PaymentsExpire
        expr: >
          sum by (instance, direction, counterparty) (switchyard_adapter:payments:increase5m{outcome="expired"})
          > 0.01 * sum by (instance, direction, counterparty) (switchyard_adapter:payments:increase5m{outcome!="held"})
        labels: { severity: page }
        annotations:
          summary: "Over 1% of the payments {{ $labels.direction }} with {{ $labels.counterparty }} expire, since their payee does not answer."

      - alert: PaymentsRejected
        expr: >
          sum by (instance, counterparty)
            (switchyard_adapter:payments:increase5m{direction="sent", outcome!~"settled|held|expired|insufficient_funds"})
          > 0.1 * sum by (instance, counterparty) (switchyard_adapter:payments:increase5m{direction="sent", outcome!="held"})
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The ledger or the payee rejects over 10% of the payments to {{ $labels.counterparty }}."

      - alert: RequestsFail
        expr: >
          sum by (instance, caller) (switchyard_adapter:requests:increase5m{caller!="none",
            call=~"PUT .*|transaction", outcome!~"ok|rejected|standby|superseded"})
          > 0.05 * sum by (instance, caller) (switchyard_adapter:requests:increase5m{call=~"PUT .*|transaction"})
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Over 5% of the payments of {{ $labels.caller }} are refused by the adapter, or get no result. The access log says why."

      - alert: BankUnreachable
        expr: rate(switchyard_adapter_delivery_failures_total[1m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot deliver to {{ $labels.counterparty }}. Its log says why."

      - alert: StandbyNotWarm
        expr: switchyard_adapter_standby == 1 and switchyard_adapter_warm == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} could not take over. Its log says why."

      - alert: StandbyDoesNotCopy
        expr: >
          switchyard_adapter_standby == 1 and switchyard_adapter_mirrored == 0
          and on (instance) switchyard_adapter_delivery_failures_total and on (member) switchyard_adapter_ready == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not copy the ISO 20022 messages of the adapter that pays. Its log says why."

      - alert: NoticesUndelivered
        expr: switchyard_adapter_undelivered_notices > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.counterparty }} has not taken a recall or an answer of {{ $labels.instance }}, whose log says why."

      - alert: BalanceUnknown
        expr: switchyard_adapter_floor unless switchyard_adapter_balance
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot read account {{ $labels.account }}, so its floor raises no alert."

      - alert: AdapterSlow
        expr: >
          histogram_quantile(0.99, sum by (instance, stage, le)
            (rate(switchyard_adapter_stage_seconds_bucket{stage=~"sign|receipt|index"}[5m]))) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "1% of {{ $labels.instance }}'s payments spend over a second in the stage {{ $labels.stage }}."

      - alert: AdapterCertificateExpiresSoon
        expr: switchyard_adapter_certificate_valid_seconds < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }}'s certificate expires within 14 days. Renewed files are in force within a second."
