# Prometheus alert rules. docs/operating/monitor.md says what each means.
groups:
  - name: meshrow
    rules:
      - alert: MeshrowDown
        expr: up == 0 and on (job, instance) present_over_time(meshrow_ready[1d])
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is dead or frozen, or Prometheus cannot reach it."
      - alert: MeshrowMembersDown
        expr: floor(quantile by (job) (0.5, meshrow_peers_down)) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Most nodes cannot reach {{ $value }} of their peers. Any status page names those."
      - alert: MeshrowStalled
        expr: meshrow_stalled == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has stopped making progress. Its /v1/health gives the reason."
      - alert: MeshrowNotReady
        expr: meshrow_ready == 0 unless changes(meshrow_catch_up_done_bytes[2m]) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not take writes. Its /v1/health gives the reason."
      - alert: MeshrowStale
        expr: >-
          meshrow_stale_seconds > 10 and meshrow_ready == 1
          unless meshrow_stale_seconds <= meshrow_follower_delay_seconds + 10
          unless meshrow_follower_paused == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} answers clients, but may lack other nodes' recent writes."
      - alert: MeshrowLagHigh
        expr: histogram_quantile(0.99, rate(meshrow_lag_seconds_bucket[2m])) > 1 and meshrow_ready == 1
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "Writes take over a second to reach {{ $labels.instance }}."
      - alert: MeshrowBehind
        expr: meshrow_behind_seconds > 10 and on (job, instance) meshrow_ready == 1
        for: 30s
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} s behind. The cause is: {{ $labels.cause }}."
      - alert: MeshrowCutOff
        expr: meshrow_peers_down > meshrow_peers_up
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} reaches less than half of its fleet."
      - alert: MeshrowRequestsFail
        # HTTP's 429 and 5xx, and SQLSTATE classes that blame the server. Clients' mistakes do not count.
        expr: >-
          sum by (job, instance) (rate(meshrow_request_errors_total{code=~"429|5..|53...|58...|57000|57P03|40003|XX..."}[2m]))
          > 0.05 * sum by (job, instance) (rate(meshrow_request_seconds_count[2m]))
          and on (job, instance) meshrow_ready == 1
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses or fails over 5% of its requests."
      - alert: MeshrowPruningHeldBack
        expr: max by (job) (meshrow_pruning_holders) > 0
        for: 2h
        labels: { severity: ticket }
        annotations:
          summary: "An absent member or a replaced disk keeps delete markers on every node. Bring it back or retire it."
      - alert: MeshrowStrandedWrites
        expr: meshrow_stranded_transactions > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} holds writes that the fleet lacks. Replay or discard them."
      - alert: MeshrowContentsDiverged
        expr: meshrow_diverged == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses a table whose rows differ from its peers'. See its status, and choose a side."
      - alert: MeshrowFollowerPaused
        expr: meshrow_follower_paused == 1
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is paused, and answers with old rows. `meshrow follow resume` ends that."
      - alert: MeshrowWarning
        expr: count by (job) (meshrow_warnings > meshrow_old_disk_warnings) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} nodes have a warning. Their status says what to do."
