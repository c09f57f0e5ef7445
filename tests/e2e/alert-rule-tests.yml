# For `promtool test rules`. Each outage shows in the metrics from 10m on.
rule_files: [../../packaging/prometheus-alerts.yml]
evaluation_interval: 15s
tests:
  - name: every supernode is dead
    interval: 15s
    input_series:
      - series: 'cedarline_directory_serving'
        values: 1x99
      - series: 'cedarline_client_calls_total{result="success"}'
        values: 0+20x40 800x20
      - series: 'cedarline_client_calls_total{result="failure"}'
        values: 0x40 20+20x20
      - series: 'cedarline_client_calls_total{result="unanswered"}'
        values: 0+5x60
      - series: 'cedarline_client_signed_in_seconds_total'
        values: 0+15000x99
      - series: 'cedarline_client_unattached_seconds_total'
        values: 0x40 14000+14000x20
      - series: 'cedarline_directory_supernodes'
        values: 5x40 0x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="CallsFailing"}', value: 1}
          - {labels: '{alertname="ClientsUnattached"}', value: 1}
          - {labels: '{alertname="NoSupernodes"}', value: 1}
  - name: no client reaches a supernode, and only the probe dials
    interval: 15s
    input_series:
      - series: 'cedarline_directory_serving'
        values: 1x99
      - series: 'cedarline_client_calls_total{result="success"}'
        values: 0x60
      - series: 'cedarline_client_calls_total{result="failure"}'
        values: 0x60
      - series: 'cedarline_client_calls_total{result="unanswered"}'
        values: 0x60
      - series: 'cedarline_client_signed_in_seconds_total'
        values: 0+15000x99
      - series: 'cedarline_client_unattached_seconds_total'
        values: 0x40 14000+14000x20
      - series: 'cedarline_directory_supernodes'
        values: 5x60
      - series: 'cedarline_probe_calls_total{outcome="success"}'
        values: 0+3x40 120x20
      - series: 'cedarline_probe_calls_total{outcome="no_ring"}'
        values: 0x40 3+3x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="ClientsUnattached"}', value: 1}
          - {labels: '{alertname="ProbeCallsFailing"}', value: 1}
  - name: offline callees, one failure and a restart of the replica
    interval: 15s
    input_series:
      - series: 'cedarline_directory_serving'
        values: 1x99
      - series: 'cedarline_client_calls_total{result="success"}'
        values: 0+1x40 0+1x20
      - series: 'cedarline_client_calls_total{result="failure"}'
        values: 0x38 1 1 0x20
      - series: 'cedarline_client_calls_total{result="unanswered"}'
        values: 0+50x40 0+50x20
      - series: 'cedarline_client_signed_in_seconds_total'
        values: 0+15000x99
      - series: 'cedarline_client_unattached_seconds_total'
        values: 0+100x60
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m15s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples: []
  - name: 2% of calls fail
    interval: 15s
    input_series:
      - series: 'cedarline_directory_serving'
        values: 1x99
      - series: 'cedarline_client_calls_total{result="success"}'
        values: 0+98x99
      - series: 'cedarline_client_calls_total{result="failure"}'
        values: 0+2x99
      - series: 'cedarline_client_calls_total{result="unanswered"}'
        values: 0x99
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="CallFailureRateHigh"}', value: 1}
  - name: reports stop
    interval: 15s
    input_series:
      - series: 'cedarline_directory_serving'
        values: 1x99
      - series: 'cedarline_client_reports_total'
        values: 0+100x40 4000x40
      - series: 'cedarline_directory_primary_clients'
        values: 1000x80
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="ClientReportsMissing"}', value: 1}
  - name: a replica that is cut off exports its last pool, and a removed one its last count
    interval: 15s
    input_series:
      - series: 'cedarline_directory_serving{instance="serving"}'
        values: 1x99
      - series: 'cedarline_directory_replicas{instance="serving"}'
        values: 1x99
      - series: 'cedarline_directory_supernodes{instance="serving"}'
        values: 2x40 0x59
      - series: 'cedarline_directory_primary_clients{instance="serving"}'
        values: 0x99
      - series: 'cedarline_directory_serving{instance="removed"}'
        values: 0x99
      - series: 'cedarline_directory_replicas{instance="removed"}'
        values: 3x99
      - series: 'cedarline_directory_supernodes{instance="removed"}'
        values: 2x99
      - series: 'cedarline_directory_primary_clients{instance="removed"}'
        values: 400x99
      - series: 'cedarline_directory_free_slots{instance="removed"}'
        values: 0x99
      - series: 'cedarline_client_reports_total'
        values: 0x99
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="NoSupernodes"}', value: 1}
  - name: one replica gets a signed configuration a minute late, and another never
    interval: 15s
    input_series:
      - series: 'cedarline_directory_serving'
        values: 1x99
      - series: 'cedarline_directory_needs_files{instance="late"}'
        values: 0x40 1x4 0x54
      - series: 'cedarline_directory_needs_files{instance="outdated"}'
        values: 0x40 1x59
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="ReplicaNeedsFiles"}', value: 1}
  - name: an addition stays pending
    interval: 15s
    input_series:
      - series: 'cedarline_directory_serving'
        values: 1x99
      - series: 'cedarline_directory_replicas'
        values: 1x99
      - series: 'cedarline_directory_target_replicas'
        values: 3x99
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="ReplicaNotServing"}', value: 1}
  - name: one replica serves only now and then
    interval: 15s
    input_series:
      - series: 'cedarline_directory_serving{instance="restarted twice"}'
        values: 1x10 0 1x10 0 1x77
      - series: 'cedarline_directory_serving{instance="evicted"}'
        values: 1x15 0x4 1 0x4 1 0x4 1 0x4 1x60
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="ReplicaUnstable", instance="evicted"}', value: 1}
  - name: one replica restarts between scrapes, and another has no Raft link
    interval: 15s
    input_series:
      - series: 'cedarline_directory_serving{instance="0"}'
        values: 1x99
      - series: 'cedarline_directory_applied_entries_total{instance="0"}'
        values: 0+9x10 0+9x7 0+9x7 0+9x7 0+9x60
      - series: 'cedarline_directory_silent_raft_links{instance="1"}'
        values: 1x99
      - series: 'up{instance="another service"}'
        values: 1x10 0 1 0 1 0 1 0 1x60
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="ReplicaUnstable", instance="0"}', value: 1}
          - {labels: '{alertname="ReplicaLinkDown", instance="1"}', value: 1}
  - name: all replicas serve, but one link between them is cut
    interval: 15s
    input_series:
      - series: 'cedarline_directory_serving{instance="0"}'
        values: 1x99
      - series: 'cedarline_directory_serving{instance="1"}'
        values: 1x99
      - series: 'cedarline_directory_serving{instance="2"}'
        values: 1x99
      - series: 'cedarline_directory_replicas{instance="0"}'
        values: 3x99
      - series: 'cedarline_directory_replicas{instance="1"}'
        values: 3x99
      - series: 'cedarline_directory_reachable_replicas{instance="0"}'
        values: 3x99
      - series: 'cedarline_directory_reachable_replicas{instance="1"}'
        values: 2x99
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="ReplicaLinkDown", instance="1"}', value: 1}
  - name: 5% of the clients have no supernode, and calls to them are unanswered
    interval: 15s
    input_series:
      - series: 'cedarline_directory_serving'
        values: 1x99
      - series: 'cedarline_client_calls_total{result="success"}'
        values: 0+95x99
      - series: 'cedarline_client_calls_total{result="failure"}'
        values: 0x99
      - series: 'cedarline_client_calls_total{result="unanswered"}'
        values: 0+50x99
      - series: 'cedarline_client_signed_in_seconds_total'
        values: 0+15000x99
      - series: 'cedarline_client_unattached_seconds_total'
        values: 0+750x99
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="CallFailureRateHigh"}', value: 1}
  - name: a command is advised only when waiting cannot help
    interval: 15s
    input_series:
      - series: 'cedarline_directory_serving'
        values: 0x20
      - series: 'cedarline_directory_blocked{cause="It waits."}'
        values: 1x4 0x15
      - series: 'cedarline_directory_blocked{cause="Damage.",command="C",loss_condition="L."}'
        values: 0x4 1x15
    alert_rule_test:
      - alertname: DirectoryBlocked
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, cause: It waits.}
            exp_annotations:
              summary: It waits.
              description: The directory resumes when they return.
      - alertname: DirectoryBlocked
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, cause: Damage., command: C, loss_condition: L.}
            exp_annotations:
              summary: Damage.
              description: >-
                If that cannot be repaired, make sure that unreachable
                replicas are stopped, and run `C` in a running replica's directory. L.
  - name: no quorum for three hours, and the replicas answer
    interval: 1m
    input_series:
      - series: 'cedarline_directory_witness_coverage'
        values: 1x200
      - series: 'cedarline_directory_witness_lease_seconds'
        values: 12600x10 12540-60x190
    promql_expr_test: &lease_ends_after_150m
      - expr: count(ALERTS{alertstate="firing", alertname=~"Witness.*"})
        eval_time: 159m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"Witness.*"})
        eval_time: 168m
        exp_samples:
          - {labels: '{alertname="WitnessLeaseEnding"}', value: 1}
  - name: every replica is down for three hours
    interval: 1m
    input_series:
      - series: 'cedarline_directory_witness_coverage'
        values: 1x10 stale
      - series: 'cedarline_directory_witness_lease_seconds'
        values: 12600x10 stale
    promql_expr_test: *lease_ends_after_150m
  - name: a provisional roster is renewed for 20 minutes
    interval: 1m
    input_series:
      - series: 'cedarline_directory_witness_coverage'
        values: 1x25
      - series: 'cedarline_directory_witness_lease_seconds'
        values: 360x20 300-60x4
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname=~"Witness.*"})
        eval_time: 20m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"Witness.*"})
        eval_time: 24m
        exp_samples:
          - {labels: '{alertname="WitnessLeaseEnding"}', value: 1}
  - name: a roster loses most of its members
    interval: 1m
    input_series:
      - series: 'cedarline_directory_serving'
        values: 1x30
      - series: 'cedarline_directory_supernodes'
        values: 50x30
      - series: 'cedarline_directory_candidates'
        values: 50x30
      - series: 'cedarline_directory_witness_coverage'
        values: 1x9 0x20
      - series: 'cedarline_directory_witness_lease_seconds'
        values: 12600x9 0x20
      - series: 'cedarline_directory_blocked_takeover_share'
        values: 0x9 1x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 21m
        exp_samples:
          - {labels: '{alertname="TakeoversBlocked"}', value: 1}
          - {labels: '{alertname="WitnessCoverageLow"}', value: 1}
  - name: a pool that is too small for witnesses
    interval: 1m
    input_series:
      - series: 'cedarline_directory_serving'
        values: 1x30
      - series: 'cedarline_directory_supernodes'
        values: 4x30
      - series: 'cedarline_directory_candidates'
        values: 0x30
      - series: 'cedarline_directory_witness_coverage'
        values: 0x30
      - series: 'cedarline_directory_witness_lease_seconds'
        values: 0x30
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []
