# Example Prometheus alerts. They expect every node's /metrics to be scraped in a job named `berth`.
groups:
  - name: berth
    rules:
      - alert: BerthNodeDown
        expr: up{job="berth"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: BerthSeveralWorkersDown
        expr: max(berth_workers_down) > 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} workers are down. If they are in different zones, some buckets take no commits."
      - alert: BerthCertificateExpiresSoon
        expr: (berth_certificate_expiry_seconds > 0) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. `berth credentials` renews it."
      - alert: BerthCatalogHasNoLeader
        expr: max(etcd_server_has_leader{job="berth"}) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: etcd has no quorum, so no query can pin a version.
      - alert: BerthCatalogLeaderReplaced
        expr: increase(berth_catalog_leaders_challenged_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} stood against a leader of etcd whose disk or network is bad ({{ $labels.fault }}). Its log names that member."
      - alert: BerthCatalogDiskSlow
        expr: rate(etcd_disk_wal_fsync_duration_seconds_sum{job="berth"}[5m]) / rate(etcd_disk_wal_fsync_duration_seconds_count{job="berth"}[5m]) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A sync takes {{ $value | humanizeDuration }} on {{ $labels.instance }}. If another member fails, every commit waits for that."
      - alert: BerthCoordinatorCutOff
        expr: berth_catalog_out_of_reach > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} hears no quorum of etcd, and sends new clients away."
      - alert: BerthQueriesSlow
        expr: histogram_quantile(0.95, sum by (le) (rate(berth_query_seconds_bucket[5m]))) > 3
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The 95th percentile of queries is {{ $value | humanizeDuration }}."
      - alert: BerthQueriesFailing
        # Busy, out of memory, out of reach, or a bug: not the mistakes of users.
        expr: sum(rate(berth_queries_total{sqlstate=~"53...|58000|XX000"}[5m])) / sum(rate(berth_queries_total[5m])) > 0.001
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of queries fail. system.queries says why."
      - alert: BerthQueueNeverEmpty
        expr: sum by (group) (berth_group_queries_waiting) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Queries of resource group {{ $labels.group }} keep waiting for admission. It needs more workers, or a larger share."
      - alert: BerthGroupRefused
        expr: sum by (group) (rate(berth_group_queries_refused_total[5m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Queries of resource group {{ $labels.group }} are refused as busy. system.queries names their roles."
      - alert: BerthReplicasLagging
        expr: max(berth_replicas_lagging) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} replicas have not caught up. system.replicas names them."
      - alert: BerthTooFewZones
        expr: max(berth_buckets_short_of_zones) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} buckets have most of their replicas in one zone. The cluster needs workers in three."
      - alert: BerthDiskDamagesData
        expr: increase(berth_segments_damaged_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Checksums fail on {{ $labels.instance }}. Its replicas repair themselves, but its disk may be dying."
      - alert: BerthDeletedRowsNotFound
        expr: berth_stray_tombstones_total > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot find rows that were deleted, so replicas may differ. Its log names the table."
      - alert: BerthDiskFailed
        expr: berth_disk_failed > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} fails or hangs. Its /healthz says how."
      - alert: BerthDiskFillsUp
        expr: (berth_disk_free_bytes - berth_disk_reserve_bytes) / (berth_disk_free_bytes + berth_disk_bytes) < 0.15
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left for new rows. Add workers, or drop data."
      - alert: BerthDiskFull
        expr: (berth_disk_free_bytes - berth_disk_reserve_bytes) / (berth_disk_free_bytes + berth_disk_bytes) < 0.02
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is about to refuse new rows, or does already."
      - alert: BerthUnreadableDataKept
        expr: berth_set_aside_bytes > 0
        for: 30m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot read part of its disk, and still lacks replicas. Do not empty it."
      - alert: BerthWorkerSlow
        expr: berth_slowdown > 3
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanize }} times slower than it should be."
      - alert: BerthTableStale
        # Of tables that were fed steadily. One that is loaded every night needs a rule of its own, by its oid.
        expr: >
          time() - max by (oid) (berth_table_last_commit_seconds) > 15 * 60
          and max by (oid) (changes(berth_table_last_commit_seconds[6h])) >= 60
        labels: {severity: ticket}
        annotations:
          summary: "A table that was fed steadily has had no commit for {{ $value | humanizeDuration }}. SELECT {{ $labels.oid }}::regclass names it."
      - alert: BerthCommitsFailing
        expr: sum(increase(berth_failed_commits_total[5m])) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Commits keep failing for a fault of the cluster. berth_commits_total has their SQLSTATEs."
      - alert: BerthBackupOld
        # A coordinator forgets its backups when it restarts, so Prometheus remembers them.
        expr: time() - max(max_over_time(berth_last_backup_seconds[2d])) > 26 * 3600
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: No whole backup that began in the last 26 hours has succeeded.
