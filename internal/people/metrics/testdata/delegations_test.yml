rule_files: [../../../../packaging/alerts.yml]
evaluation_interval: 1h
tests:
  - interval: 1h
    input_series:
      # The helpdesk's delegation ends on day 5. A second device has missed the renewal of the other.
      - {series: 'qmesh_delegation_remaining_seconds{instance="a",delegate="helpdesk"}', values: 432000-3600x200}
      - {series: 'qmesh_delegation_remaining_uses{instance="a",delegate="helpdesk"}', values: 600x95 59x105}
      - {series: 'qmesh_delegation_uses{instance="a",delegate="helpdesk"}', values: 600x200}
      - {series: 'qmesh_delegation_remaining_seconds{instance="a",delegate="renewed"}', values: 2592000-3600x200}
      - {series: 'qmesh_delegation_remaining_seconds{instance="b",delegate="renewed"}', values: 432000-3600x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 47h, exp_samples: []}
      - expr: count by (alertname, delegate) (ALERTS{alertstate="firing"})
        eval_time: 49h
        exp_samples: [{labels: '{alertname="QmeshDelegationEnding",delegate="helpdesk"}', value: 1}]
      - {expr: 'count(ALERTS{alertname="QmeshDelegationNearlySpent"})', eval_time: 100h, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: ALERTS, eval_time: 150h, exp_samples: []}
