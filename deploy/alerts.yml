# Example Prometheus alerts for one cluster, scraped as the job "snapknn". See docs/manual/monitoring.md.
# Every node reports the cluster's metrics, hence max by (job).
groups:
  - name: snapknn
    rules:
      - alert: SnapknnSnapshotLate
        expr: >-
          max by (job) (snapknn_snapshot_age_seconds)
          > on (job) 30 + max by (job) (snapknn_snapshot_interval_seconds > 0)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The newest snapshot is {{ $value | humanizeDuration }} old. `snapknn status` names the cause.
      - alert: SnapknnClusterUnavailable
        expr: >-
          count by (job) (up{job="snapknn"}) unless count by (job) (snapknn_default_lookups_ready == 1)
          or absent(up{job="snapknn"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No node answers default lookups. Check for a majority of the nodes and of the metadata members.
      - alert: SnapknnNoCoordinator
        expr: count by (job) (snapknn_ready) unless count by (job) (snapknn_snapshot)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No node reaches a coordinator. Check the metadata members and the network.
      - alert: SnapknnSwitchBlocked
        expr: max by (job) (snapknn_switch_blocked) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: An unfinished switch keeps the reads fenced. Run `snapknn switch` again.
      - alert: SnapknnReadersFenced
        expr: >-
          sum by (job) (rate(snapknn_errors_total{code="TRYAGAIN"}[1m])) > 1
          and on (job) max by (job) (snapknn_reads_on) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Readers are refused, because the cluster's reads are off. See `snapknn status`.
      - alert: SnapknnDataUnavailable
        expr: max by (job) (snapknn_unavailable_segments) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No live node holds {{ $value }} segments, so writes are refused. Restart the nodes that are down.
      - alert: SnapknnUnderReplicated
        expr: max by (job) (snapknn_under_replicated_segments) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} segments have too few copies. Restart or add nodes."
      - alert: SnapknnNodeDown
        expr: up{job="snapknn"} == 0 or snapknn_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz names the cause."
      - alert: SnapknnDefaultLookupsFail
        expr: snapknn_default_lookups_ready == 0 and snapknn_ready == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} answers only MINSNAPSHOT lookups. It reaches no coordinator."
      - alert: SnapknnMetadataMemberDown
        expr: max by (job, member) (snapknn_metadata_member_live) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The metadata member {{ $labels.member }} is in no quorum. Start it before you stop another one.
      - alert: SnapknnProblemPersists
        expr: max by (job) (snapknn_problems) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "`snapknn status` lists {{ $value }} problems, such as a full cluster or a blocked reclamation."
      - alert: SnapknnVersionsDiffer
        expr: count by (job) (count by (job, version) (snapknn_version_info)) > 1
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: The nodes run {{ $value }} releases. Finish the rolling restart.
      - alert: SnapknnErrorsHigh
        expr: sum by (job, code) (rate(snapknn_errors_total{code=~"TRYAGAIN|UNKNOWN"}[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Clients get {{ $value | humanize }} {{ $labels.code }} errors per second.
      - alert: SnapknnCapacityLow
        expr: max by (job, resource) (snapknn_capacity_used_ratio) > 0.85
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The cluster uses {{ $value | humanizePercentage }} of its {{ $labels.resource }} capacity. Add nodes.
      - alert: SnapknnClockSkewed
        expr: abs(snapknn_clock_offset_seconds) > 5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}.
      - alert: SnapknnCertificateExpires
        expr: snapknn_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: On {{ $labels.instance }}, {{ $labels.file }} expires in {{ $value | humanizeDuration }}.
      - alert: SnapknnLagHigh
        expr: max by (job) (snapknn_snapshot_lag_seconds) > 5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Snapshots are published {{ $value | humanizeDuration }} after they are due. Add nodes.
      - alert: SnapknnBacklogPersists
        expr: max by (job) (min_over_time(snapknn_backlog_bytes[10m])) > 100e6
        labels: {severity: ticket}
        annotations:
          summary: Writes arrive faster than rounds process them, so clients will get BUSY.
      - alert: SnapknnLookupsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(snapknn_lookup_seconds_bucket[5m]))) > 0.005
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The 99th percentile of lookup latency is {{ $value | humanizeDuration }}.
      - alert: SnapknnCpuSkew
        expr: >-
          max by (job) (rate(snapknn_cpu_seconds_total[10m]))
          > 1 + 2 * avg by (job) (rate(snapknn_cpu_seconds_total[10m]))
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: One node uses over twice the mean CPU time. See /dashboard, and consider KNN.ADMIN REPLAN.
