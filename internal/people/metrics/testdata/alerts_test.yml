rule_files: [../../../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      # Healthy for ten minutes, then everything goes wrong on one device or another.
      - {series: 'up{job="qmesh",instance="down"}', values: 1x10 0x60}
      - {series: 'qmesh_lease_length_seconds{instance="ending"}', values: 172800x70}
      - {series: 'qmesh_lease_remaining_seconds{instance="ending"}', values: 168000x10 120000-60x60}
      - {series: 'qmesh_lease_valid{instance="ending"}', values: 1x70}
      - {series: 'qmesh_member{instance="lapsed"}', values: 1x70}
      - {series: 'qmesh_lease_valid{instance="lapsed"}', values: 1x10 0x60}
      - {series: 'qmesh_member{instance="not-admitted"}', values: 0x70}
      - {series: 'qmesh_lease_valid{instance="not-admitted"}', values: 0x70}
      - {series: 'qmesh_log_frozen{instance="frozen"}', values: 0x10 1x60}
      - {series: 'qmesh_log_forked{instance="forked"}', values: 0x10 1x60}
      - {series: 'qmesh_log_unsealed_entries{instance="frozen"}', values: 0x10 1x60}
      - {series: 'qmesh_log_frozen{instance="stalled"}', values: 0x70}
      - {series: 'qmesh_log_unsealed_entries{instance="stalled"}', values: 0x10 2x60}
      - {series: 'qmesh_log_lag_entries{instance="behind"}', values: 0x5 3 0x4 3x60}
      - {series: 'qmesh_log_unsynced_entries{instance="full"}', values: 0x10 1x60}
      - {series: 'qmesh_warnings{instance="warned"}', values: 0x10 1x60}
      - {series: 'qmesh_reported_devices{instance="reported"}', values: 0x10 1x60}
      - {series: 'qmesh_waiting_removals{instance="removing"}', values: 0x10 1x60}
      - {series: 'qmesh_waiting_changes{instance="waiting"}', values: 0x10 1x60}
      - {series: 'qmesh_site_health{instance="watching",site="clinic-b",health="dark"}', values: _x11 1x59}
      - {series: 'qmesh_site_health{instance="watching",site="clinic-c",health="degraded"}', values: 1x70}
      - {series: 'qmesh_site_health{instance="cut-off",site="clinic-b",health="dark"}', values: _x11 1x59}
      - {series: 'qmesh_cut_off{instance="cut-off"}', values: 0x10 1x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 10m, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="QmeshDown",instance="down"}', value: 1}
          - {labels: '{alertname="QmeshLeaseEnding",instance="ending"}', value: 1}
          - {labels: '{alertname="QmeshLeaseLapsed",instance="lapsed"}', value: 1}
          - {labels: '{alertname="QmeshSiteDark",instance="watching"}', value: 1}
          - {labels: '{alertname="QmeshSiteDegraded",instance="watching"}', value: 1}
          - {labels: '{alertname="QmeshLogFrozen",instance="frozen"}', value: 1}
          - {labels: '{alertname="QmeshLogForked",instance="forked"}', value: 1}
          - {labels: '{alertname="QmeshSealStalled",instance="stalled"}', value: 1}
          - {labels: '{alertname="QmeshLogLag",instance="behind"}', value: 1}
          - {labels: '{alertname="QmeshDiskStuck",instance="full"}', value: 1}
          - {labels: '{alertname="QmeshWarning",instance="warned"}', value: 1}
          - {labels: '{alertname="QmeshRemovalWaiting",instance="reported"}', value: 1}
          - {labels: '{alertname="QmeshRemovalWaiting",instance="removing"}', value: 1}
          - {labels: '{alertname="QmeshChangeWaiting",instance="waiting"}', value: 1}
