# Prometheus alert rules. docs/operating.md says what to do about each.
groups:
  - name: meshrow
    rules:
      - alert: MeshrowNotReady
        expr: meshrow_ready == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not take writes. Its /v1/health gives the reason."
      - alert: MeshrowLagHigh
        expr: histogram_quantile(0.99, rate(meshrow_lag_seconds_bucket[5m])) > 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Writes take over a second to reach {{ $labels.instance }}."
      - alert: MeshrowCutOff
        expr: meshrow_peers_down > meshrow_peers_up
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} reaches less than half of its fleet."
      - alert: MeshrowPruningHeldBack
        expr: max(meshrow_pruning_holders) > 0
        for: 12h
        labels: { severity: ticket }
        annotations:
          summary: "An absent member keeps delete markers on every disk. Bring it back or retire it."
      - alert: MeshrowStrandedWrites
        expr: meshrow_stranded_transactions > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} holds writes that the fleet lacks. Replay or discard them."
      - alert: MeshrowContentsDiverged
        expr: increase(meshrow_rows_mended_total[1h]) > 0 or meshrow_warnings > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} mended rows or has a warning. See its status, and check its disk."
