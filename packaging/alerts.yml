# Prometheus alert rules. docs/runbooks.md has a runbook for each.
groups:
  - name: leasefs
    rules:
      - alert: LeasefsNodeDown
        expr: up{job="leasefs"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: LeasefsOfficeCannotSave
        expr: max by (office) (leasefs_edge_writable) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No filer of {{ $labels.office }} has its partner or the hub, so saves fail."}
      - alert: LeasefsOfficeCutOff
        expr: max by (office) (leasefs_edge_connected) == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.office }} cannot reach every shard of the hub."}
      - alert: LeasefsLeasesExpired
        expr: max by (office) (leasefs_edge_lease_remaining_seconds) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.office }} refuses new edits, and its open files save to conflict copies."}
      - alert: LeasefsPairDegraded
        expr: max by (office) (leasefs_edge_paired) == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.office }} has no standby in sync, so it cannot save through a link outage."}
      - alert: LeasefsBacklogOld
        expr: leasefs_edge_oldest_uncommitted_age_seconds > 1800
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.office }} has a save that has been uncommitted for {{ $value | humanizeDuration }}."}
      - alert: LeasefsSlowOpens
        expr: histogram_quantile(0.95, sum by (office, le) (rate(leasefs_edge_write_open_duration_seconds_bucket[10m]))) > 2
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "One in 20 opens for writing in {{ $labels.office }} takes over {{ $value | humanizeDuration }}."}
      - alert: LeasefsSlowSaves
        expr: histogram_quantile(0.95, sum by (office, le) (rate(leasefs_edge_save_duration_seconds_bucket[10m]))) > 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "One in 20 saves in {{ $labels.office }} takes over {{ $value | humanizeDuration }}."}
      - alert: LeasefsCacheMisses
        expr: sum by (office) (rate(leasefs_edge_cache_miss_bytes_total[1h])) > 0.5 * (sum by (office) (rate(leasefs_edge_read_bytes_total[1h])) > 1e6)
        for: 1h
        labels: {severity: info}
        annotations: {summary: "Most reads in {{ $labels.office }} wait for the link."}
      - alert: LeasefsPrefetchWaste
        expr: sum by (office) (rate(leasefs_edge_prefetch_read_bytes_total[6h])) < 0.1 * (sum by (office) (rate(leasefs_edge_prefetch_guessed_bytes_total[6h])) > 1e5)
        for: 1h
        labels: {severity: info}
        annotations: {summary: "{{ $labels.office }} reads under a tenth of what it prefetches for its projects."}
      - alert: LeasefsDiskNearlyFull
        expr: leasefs_edge_cache_free_bytes / leasefs_edge_cache_limit_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has little space left for saves."}
      - alert: LeasefsHubNotReady
        expr: leasefs_hub_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} is catching up or lacks a leader for some shard."}
      - alert: LeasefsArchiveFailing
        expr: leasefs_hub_archive_failing == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} cannot copy its metadata to the object store, or restore it."}
      - alert: LeasefsConflictCopies
        expr: sum(increase(leasefs_hub_rejected_commits_total[15m])) > 0
        labels: {severity: info}
        annotations: {summary: "Saves became conflict copies; see `leasefs conflicts list`."}
      - alert: LeasefsPermissionChangeRejected
        expr: sum(increase(leasefs_hub_rejected_permission_changes_total[15m])) > 0
        labels: {severity: warning}
        annotations: {summary: "A change of permissions has not taken effect. Find it with `leasefs conflicts list --all`, and repeat it."}
      - alert: LeasefsRewriteBurst
        expr: time() - max(leasefs_hub_last_rewrite_burst_timestamp_seconds) < 3600
        labels: {severity: critical}
        annotations: {summary: "A user rewrites or renames files at an unusual rate, as ransomware does; see `leasefs user list`."}
      - alert: LeasefsCertificateExpiring
        expr: leasefs_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has failed to renew its certificate."}
