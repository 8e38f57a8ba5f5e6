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
        expr: increase(meshrow_rows_mended_total[1h]) > 0 or meshrow_diverged == 1
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has had other rows than its peers. See its status, and check its disk and memory."
      - alert: MeshrowWarning
        expr: count(meshrow_warnings > 0) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} nodes have a warning. Their status says what to do."
