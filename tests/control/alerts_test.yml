# Input for `promtool test rules`.
rule_files: [../../docs/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: overlay_host_drops_total{instance="a",host="h1",reason="format_mismatch"}
        values: 0 0 0 1 1
      - series: overlay_host_connected{instance="a",host="h1"}
        values: 0 0 0 0 0
      - series: overlay_host_connected{instance="b",host="h1"}
        values: 1 1 1 1 1
      - series: overlay_host_connected{instance="b",host="h2"}
        values: 1 0 0 0 0
    alert_rule_test:
      - {eval_time: 2m, alertname: OverlayFormatMismatch, exp_alerts: []}
      - eval_time: 4m
        alertname: OverlayFormatMismatch
        exp_alerts:
          - exp_labels: {host: h1, severity: critical}
            exp_annotations: {summary: h1 dropped frames that arrived in a closed format}
      - eval_time: 4m
        alertname: OverlayHostAbsent
        exp_alerts:
          - exp_labels: {host: h2, severity: warning}
            exp_annotations: {summary: h2 is connected to no controller}
