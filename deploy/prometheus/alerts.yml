# The rules expect the storage nodes to be scraped by a job named "lineal".
groups:
  - name: lineal
    rules:
      - alert: LinealNodeDown
        expr: up{job="lineal"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Storage node {{ $labels.instance }} does not answer."

      - alert: LinealNodeNotReady
        expr: lineal_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Storage node {{ $labels.node }} has not caught up, or is impaired."

      - alert: LinealReplicaImpaired
        expr: count by (site, node) (lineal_healthy == 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.node }} make no progress; its /v1/status names the cause."

      - alert: LinealPartitionWithoutLeader
        # Counting partitions also detects those whose replicas are all down and report nothing.
        expr: max by (site) (lineal_partitions) - sum by (site) (max by (site, partition) (lineal_leader)) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} has {{ $value }} partitions without a leader, which refuse writes."

      - alert: LinealStandbyMissing
        expr: count by (site) (lineal_standbys < on (site, node) group_left lineal_configured_standbys)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} has {{ $value }} partitions with fewer current standbys than configured."

      - alert: LinealQueueNodeNotReady
        # Every storage node reports the queue nodes of its site.
        expr: max by (site, queue_node) (lineal_queue_ready) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Queue node {{ $labels.queue_node }} is down or catching up, so {{ $labels.site }} tolerates one loss fewer."

      - alert: LinealQueueDiskLow
        expr: min by (site, queue_node) (lineal_queue_disk_free_bytes) < 2 * 2^30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Queue node {{ $labels.queue_node }} has less than 2 GiB of free disk space."

      - alert: LinealSiteUnreachable
        expr: min by (site, origin) (lineal_origin_reachable) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} cannot reach {{ $labels.origin }}, and refuses writes to the records mastered there."

      - alert: LinealReplicationLagHigh
        expr: max by (site, origin) (lineal_lag_seconds) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} is {{ $value }} s behind {{ $labels.origin }}."

      - alert: LinealCacheTooSmall
        expr: sum by (site, node) (lineal_store_index_bytes) > 0.75 * max by (site, node) (lineal_configured_cache_bytes)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The key indexes of {{ $labels.node }} take over three quarters of storage.cache_size."

      - alert: LinealAuditLogFailing
        expr: max by (site, node) (lineal_audit_log_failing) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot write its audit log."

      - alert: LinealCertificateExpiring
        expr: min by (site, node) (lineal_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires within 30 days."

      # These two need `lineal verify --interval --metrics-file` and the node exporter.
      - alert: LinealReplicasDiffer
        expr: sum(lineal_verify_differing_keys) > 0
        labels: {severity: critical}
        annotations:
          summary: "The replicas of {{ $value }} keys differ."

      - alert: LinealVerificationIncomplete
        expr: count(lineal_verify_complete == 0 or time() - lineal_verify_timestamp_seconds > 86400)
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} partitions have not been compared at all their replicas for over a day."

      - alert: LinealFrequentFailovers
        expr: max by (site) (sum by (site, partition) (increase(lineal_failovers_total[10m]))) > 3
        labels: {severity: warning}
        annotations:
          summary: "A partition of site {{ $labels.site }} failed over more than three times in ten minutes."
