# Run with: promtool test rules deploy/prometheus/alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a lost standby fires after one minute
    interval: 1m
    input_series:
      - {series: 'lineal_configured_standbys{site="eu", node="a"}', values: 1x4}
      - {series: 'lineal_standbys{site="eu", node="a", partition="0"}', values: 1 1 0 0 0}
      - {series: 'lineal_standbys{site="eu", node="a", partition="1"}', values: 1x4}
    alert_rule_test:
      - {eval_time: 2m30s, alertname: LinealStandbyMissing}
      - eval_time: 3m
        alertname: LinealStandbyMissing
        exp_alerts:
          - exp_labels: {severity: warning, site: eu}
            exp_annotations:
              summary: Site eu has 1 partitions with fewer current standbys than configured.

  - name: an impaired replica fires after one minute
    interval: 1m
    input_series:
      - {series: 'lineal_healthy{site="eu", node="a", partition="0"}', values: 1 0 0 0}
      - {series: 'lineal_healthy{site="eu", node="a", partition="1"}', values: 1x3}
    alert_rule_test:
      - {eval_time: 1m30s, alertname: LinealReplicaImpaired}
      - eval_time: 2m
        alertname: LinealReplicaImpaired
        exp_alerts:
          - exp_labels: {severity: warning, site: eu, node: a}
            exp_annotations:
              summary: 1 replicas on a make no progress; its /v1/status names the cause.

  - name: a partition that reports nothing has no leader
    interval: 1m
    input_series:
      - {series: 'lineal_partitions{site="eu", node="a"}', values: 2x2}
      - {series: 'lineal_leader{site="eu", node="a", partition="0"}', values: 1x2}
    alert_rule_test:
      - eval_time: 1m
        alertname: LinealPartitionWithoutLeader
        exp_alerts:
          - exp_labels: {severity: critical, site: eu}
            exp_annotations:
              summary: Site eu has 1 partitions without a leader, which refuse writes.

  - name: a differing key fires at once, and a stopped verifier after two days
    interval: 1m
    input_series:
      - {series: 'lineal_verify_differing_keys{partition="0"}', values: 0 2 2}
      - {series: 'lineal_verify_differing_keys{partition="1"}', values: 0 1 1}
      - {series: 'lineal_verify_timestamp_seconds{partition="0"}', values: 0x3000}
    alert_rule_test:
      - {eval_time: 30s, alertname: LinealReplicasDiffer}
      - eval_time: 1m
        alertname: LinealReplicasDiffer
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: The replicas of 3 keys differ.
      - {eval_time: 47h, alertname: LinealVerificationIncomplete}
      - eval_time: 49h
        alertname: LinealVerificationIncomplete
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 1 partitions have not been compared at all their replicas for over a day.

  - name: the partition with the highest lag decides
    interval: 1m
    input_series:
      - {series: 'lineal_lag_seconds{site="eu", origin="us", partition="0"}', values: 0.1x3}
      - {series: 'lineal_lag_seconds{site="eu", origin="us", partition="1"}', values: 0.1 30 90 150}
    alert_rule_test:
      - {eval_time: 1m30s, alertname: LinealReplicationLagHigh}
      - eval_time: 2m
        alertname: LinealReplicationLagHigh
        exp_alerts:
          - exp_labels: {severity: warning, site: eu, origin: us}
            exp_annotations:
              summary: Site eu is 90 s behind us.

  - name: a queue node counts as ready if any storage node reaches it
    interval: 1m
    input_series:
      - {series: 'lineal_queue_ready{site="eu", node="a", queue_node="q"}', values: 0x4}
      - {series: 'lineal_queue_ready{site="eu", node="b", queue_node="q"}', values: 1 1 0 0 0}
    alert_rule_test:
      - {eval_time: 2m30s, alertname: LinealQueueNodeNotReady}
      - eval_time: 3m
        alertname: LinealQueueNodeNotReady
        exp_alerts:
          - exp_labels: {severity: warning, site: eu, queue_node: q}
            exp_annotations:
              summary: Queue node q is down or catching up, so eu tolerates one loss fewer.

  - name: an audit log is reported once it has failed for a minute
    interval: 1m
    input_series:
      - {series: 'lineal_audit_log_failing{site="eu", node="a"}', values: 0 1x3}
    alert_rule_test:
      - {eval_time: 1m, alertname: LinealAuditLogFailing}
      - eval_time: 2m
        alertname: LinealAuditLogFailing
        exp_alerts:
          - exp_labels: {severity: warning, site: eu, node: a}
            exp_annotations:
              summary: a cannot write its audit log.

  - name: a certificate is reported 30 days before it expires
    interval: 1m
    input_series:
      - {series: 'lineal_certificate_expiry_timestamp_seconds{site="eu", node="a"}', values: 2592090x3}
    alert_rule_test:
      - {eval_time: 1m, alertname: LinealCertificateExpiring}
      - eval_time: 2m
        alertname: LinealCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, site: eu, node: a}
            exp_annotations:
              summary: The certificate of a expires within 30 days.

  - name: the indexes of a node count together against its cache size
    interval: 1m
    input_series:
      - {series: 'lineal_configured_cache_bytes{site="eu", node="a"}', values: 100x6}
      - {series: 'lineal_store_index_bytes{site="eu", node="a", partition="0"}', values: 40x6}
      - {series: 'lineal_store_index_bytes{site="eu", node="a", partition="1"}', values: 30 40x5}
    alert_rule_test:
      - {eval_time: 5m, alertname: LinealCacheTooSmall}
      - eval_time: 6m
        alertname: LinealCacheTooSmall
        exp_alerts:
          - exp_labels: {severity: warning, site: eu, node: a}
            exp_annotations:
              summary: The key indexes of a take over three quarters of storage.cache_size.
