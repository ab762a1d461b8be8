# Example Prometheus rules for a scrape job named `kiln`. Each `description` says what to do.
groups:
  - name: kiln
    rules:
      - alert: KilnNodeDown
        expr: up{job="kiln"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: >-
            Check the host and the node's output. Calls have moved. With a log replica down, one more failure in
            its group stalls calls.
      - alert: KilnNodeNotReady
        expr: kiln_ready == 0 and kiln_draining == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.role }} {{ $labels.instance }} is not ready"
          description: >-
            A log replica needs both peers and the archive to recover. A controller needs a log quorum and a
            worker of every stage.
      - alert: KilnReplyLatencyHigh
        # A reply that never starts has no latency, but it has several fillers.
        expr: >-
          histogram_quantile(0.9, sum by (le) (rate(kiln_reply_latency_seconds_bucket[2m]))) > 0.7
          or sum(rate(kiln_fillers_total[2m])) > sum(rate(kiln_turns_total[2m]))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "p90 reply latency is over 700 ms, or replies do not start"
          description: >-
            Find the saturated pool or the slow stage in the console, and check the log's sync times.
      - alert: KilnCapacityLow
        expr: sum(kiln_calls_active) / max(kiln_cluster_call_limit) > 0.9
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the call capacity is in use"
          description: >-
            Add hosts, or for declared ones add nodes and raise `calls`. Refusals below the rated capacity mean
            a saturated pool, a lost zone or a full log disk.
      - alert: KilnCallsRefused
        expr: sum(rate(kiln_carrier_calls_refused_total[1m])) > 0 or sum(rate(kiln_calls_refused_total[1m])) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Kiln refuses {{ $value | humanize }} calls a second"
          description: >-
            Add hosts, or for declared ones add nodes and raise `calls`. Refusals below the rated capacity mean
            a saturated pool, a lost zone or a full log disk.
      - alert: KilnWorkerPoolSaturated
        expr: avg by (stage) (kiln_utilization) > 0.9
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The {{ $labels.stage }} pool is {{ $value | humanizePercentage }} busy"
          description: >-
            Add workers of that stage.
      - alert: KilnCallsFailing
        expr: sum(increase(kiln_platform_failures_total[5m])) > 0 or sum(increase(kiln_carrier_calls_failed_total[5m])) > 0
        labels: { severity: page }
        annotations:
          summary: "Kiln ended or transferred calls because it could not continue"
          description: >-
            Callers are being transferred or dropped. Restore the log quorum or the missing stage.
      - alert: KilnActionsParked
        expr: sum(increase(kiln_actions_parked_total[15m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Actions were parked for an operator"
          description: >-
            Review them with `kiln actions list`, and `kiln actions resolve` each.
      - alert: KilnArchiveFailing
        expr: rate(kiln_log_archive_errors_total[1m]) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive"
          description: >-
            Restore access to the archive. Nothing is lost meanwhile, but admission stops as the disks fill.
      - alert: KilnLogDiskFilling
        expr: kiln_log_disk_used_bytes / kiln_log_disk_quota_bytes > 0.5 or kiln_log_disk_full == 1
        labels: { severity: page }
        annotations:
          summary: "The journal of {{ $labels.instance }} is running out of space"
          description: >-
            Restore access to the archive. Nothing is lost meanwhile, but admission stops as the disks fill.
      - alert: KilnNodeAvoided
        expr: max by (subject, reason) (kiln_problem{kind="node_avoided"})
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Calls avoid {{ $labels.subject }}, because {{ $labels.reason }}"
          description: >-
            A node is down, slow, losing packets or failing work that its peers complete. The `reason` label
            says which.
      - alert: KilnProblemReported
        expr: max by (kind, subject) (kiln_problem{kind!="node_avoided"})
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.kind }}: {{ $labels.subject }}"
          description: >-
            A failing claims system or token, a stalled disk, damaged data, a missing log group or an expiring
            certificate. `kiln cluster status` has the details.
      - alert: KilnClusterFilesDiffer
        expr: max(kiln_cluster_file_digest) != min(kiln_cluster_file_digest)
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Hosts have different cluster files"
          description: >-
            Copy one file to every host and reload.
