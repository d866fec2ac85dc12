# Sample Prometheus rules for a scrape job named "qmesh".
groups:
  - name: qmesh
    rules:
      - alert: QmeshRemovalWaiting
        expr: qmesh_reported_devices > 0 or qmesh_waiting_removals > 0
        labels: {severity: critical}
        annotations: {summary: "A device is reported stolen or is being removed, and keeps its access until enough admins sign. Run qmesh pending."}

      - alert: QmeshChangeWaiting
        expr: qmesh_waiting_changes > 0
        for: 30m
        labels: {severity: info}
        annotations: {summary: "A change waits for admins. Run qmesh pending."}

      - alert: QmeshDown
        expr: up{job="qmesh"} == 0 or qmesh_running == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The daemon is down or cannot be scraped."}

      - alert: QmeshLeaseEnding
        expr: qmesh_lease_remaining_seconds < 0.75 * qmesh_lease_length_seconds and qmesh_lease_valid == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The lease has gone a quarter of its length unrenewed. Restore the uplink, or renew by file."}

      - alert: QmeshLeaseLapsed
        expr: qmesh_lease_valid == 0 and qmesh_member == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The lease has lapsed, so the device refuses all but its own vouchers."}

      - alert: QmeshNoNews
        expr: qmesh_unheard_seconds > 30
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The device is cut off from most other sites, so it may have missed a removal. Check its uplink."}

      - alert: QmeshSiteDark
        expr: qmesh_site_health{health=~"dark|lapsed"} == 1 unless on (instance) qmesh_cut_off == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.site }} is {{ $labels.health }}. Run qmesh status --sites."}

      - alert: QmeshSiteDegraded
        expr: qmesh_site_health{health="degraded"} == 1 unless on (instance) qmesh_cut_off == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.site }} is degraded. Run qmesh status --sites."}

      - alert: QmeshLogFrozen
        expr: qmesh_log_frozen == 1
        labels: {severity: critical}
        annotations: {summary: "An admin signed twice. Run qmesh pending."}

      - alert: QmeshLogForked
        expr: qmesh_log_forked == 1
        labels: {severity: critical}
        annotations: {summary: "Devices disagree about who belongs. Run qmesh status."}

      - alert: QmeshLogLag
        expr: qmesh_log_lag_entries > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A peer claims entries that this device has not got."}

      - alert: QmeshSealStalled
        expr: qmesh_log_unsealed_entries > 0 and qmesh_log_frozen == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Approved changes wait for a seal. Too few vouchers can reach each other."}

      - alert: QmeshDiskStuck
        expr: qmesh_log_unsynced_entries > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Accepted entries are not reaching the disk, which may be full."}

      - alert: QmeshWebhookFailing
        expr: qmesh_failing_webhooks > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "An admin would not hear of a theft. Run qmesh status."}

      - alert: QmeshDelegationEnding
        expr: max by (job, delegate) (qmesh_delegation_remaining_seconds) < 3 * 86400 > -86400
        labels: {severity: warning}
        annotations: {summary: "The delegation to {{ $labels.delegate }} ends within three days, or has just ended. Renew it with qmesh delegate add."}

      - alert: QmeshDelegationNearlySpent
        expr: max by (job, delegate) (qmesh_delegation_remaining_uses / qmesh_delegation_uses and qmesh_delegation_remaining_seconds > 0) < 0.1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.delegate }} has under a tenth of its uses left. Read qmesh delegate digest, and renew it with qmesh delegate add."}

      - alert: QmeshWarning
        expr: qmesh_warnings > 0
        for: 30m
        labels: {severity: info}
        annotations: {summary: "Something needs a person. Run qmesh status."}
