# For promtool test rules. Each series has a sample a minute, and each check lists all the alerts that fire.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: a sound site, with jobs that people have held and nodes under maintenance
    interval: 1m
    input_series:
      - { series: 'up{job="tutti", instance="s1"}', values: 1x200 }
      - { series: 'tutti_healthy{scheduler="a", replica="1"}', values: 1x200 }
      - { series: 'tutti_leading{scheduler="a", replica="1"}', values: 1x200 }
      - { series: 'tutti_leading{scheduler="a", replica="2"}', values: 0x200 }
      - { series: 'tutti_held_jobs{scheduler="a", by="owner"}', values: 5x200 }
      - { series: 'tutti_held_jobs{scheduler="a", by="admin"}', values: 5x200 }
      - { series: 'tutti_nodes{scheduler="a", state="down"}', values: 3x200 }
      - { series: 'tutti_in_maintenance{scheduler="a"}', values: 1x200 }
      - { series: 'tutti_backup_age_seconds{replica="1"}', values: 0+60x200 }
      - { series: 'tutti_backup_age_seconds{replica="2"}', values: 999999x200 }
    promql_expr_test:
      - eval_time: 3h
        expr: count by (alertname, scheduler) (ALERTS{alertstate="firing"})
        exp_samples: []
  - name: one scheduler loses its majority, and another all its replicas
    interval: 1m
    input_series:
      - { series: 'up{job="tutti", instance="s1"}', values: 1x200 }
      - { series: 'tutti_healthy{scheduler="a"}', values: 1 1 0x5 }
      - { series: 'tutti_leading{scheduler="a"}', values: 1 1 0x5 }
      - { series: 'tutti_healthy{scheduler="b"}', values: 1 1 stale }
      - { series: 'tutti_leading{scheduler="b"}', values: 1 1 stale }
    promql_expr_test:
      - eval_time: 1m
        expr: count by (alertname, scheduler) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 3m
        expr: count by (alertname, scheduler) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="TuttiHasNoLeader", scheduler="a"}', value: 1 }
          - { labels: '{alertname="TuttiHasNoLeader", scheduler="b"}', value: 1 }
  - name: the site was gone before Prometheus began
    interval: 1m
    input_series:
      - { series: 'up{job="tutti", instance="s1"}', values: 0x10 }
    promql_expr_test:
      - eval_time: 1m
        expr: count by (alertname, scheduler) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="TuttiIsUnreachable"}', value: 1 }
      - eval_time: 6m
        expr: count by (alertname, scheduler) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="TuttiIsUnreachable"}', value: 1 }
          - { labels: '{alertname="TuttiReplicaIsOut"}', value: 1 }
  - name: jobs stay held and unknown across a change of leader
    interval: 1m
    input_series:
      - { series: 'up{job="tutti", instance="s1"}', values: 1x200 }
      - { series: 'tutti_held_jobs{scheduler="a", replica="1", by="scheduler"}', values: 1x9 stale }
      - { series: 'tutti_held_jobs{scheduler="a", replica="2", by="scheduler"}', values: _x10 1x10 }
      - { series: 'tutti_held_jobs{scheduler="b", by="restore"}', values: 1x20 }
      - { series: 'tutti_unknown_jobs{scheduler="a"}', values: 2x20 }
    promql_expr_test:
      - eval_time: 14m
        expr: count by (alertname, scheduler) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 16m
        expr: count by (alertname, scheduler) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="TuttiJobsAreHeld", scheduler="a"}', value: 1 }
          - { labels: '{alertname="TuttiJobsAreHeld", scheduler="b"}', value: 1 }
          - { labels: '{alertname="TuttiJobsAreUnknown", scheduler="a"}', value: 1 }
  - name: backups have stopped
    interval: 1m
    input_series:
      - { series: 'up{job="tutti", instance="s1"}', values: 1x200 }
      - { series: 'tutti_backup_age_seconds', values: 86400+60x200 }
    promql_expr_test:
      - eval_time: 1h
        expr: count by (alertname, scheduler) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 3h
        expr: count by (alertname, scheduler) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="TuttiBackupIsOld"}', value: 1 }
  - name: everything else goes wrong
    interval: 1m
    input_series:
      - { series: 'up{job="tutti", instance="s1"}', values: 1x200 }
      - { series: 'tutti_cluster_linked{scheduler="parent", cluster="a"}', values: 0x20 }
      - { series: 'tutti_nodes{scheduler="a", state="down"}', values: 3x20 }
      - { series: 'tutti_in_maintenance{scheduler="a"}', values: 0x20 }
      - { series: 'tutti_wall_clock_offset_seconds{scheduler="a"}', values: -2x20 }
      - { series: 'tutti_credential_seconds_left', values: 86400x20 }
      - { series: 'tutti_raft_lost_members{scheduler="a", replica="1"}', values: 1x12 stale }
      - { series: 'tutti_raft_lost_members{scheduler="a", replica="2"}', values: _x13 1x7 }
      - { series: 'tutti_raft_lost_members{scheduler="parent", replica="1"}', values: 0x14 1x2 0x4 }
      - { series: 'tutti_refusals_total{scheduler="a", reason="overload"}', values: 0+5x20 }
      - { series: 'tutti_start_skew_seconds_bucket{le="1"}', values: 0x20 }
      - { series: 'tutti_start_skew_seconds_bucket{le="2"}', values: 0+1x20 }
      - { series: 'tutti_start_skew_seconds_bucket{le="+Inf"}', values: 0+1x20 }
    promql_expr_test:
      - eval_time: 16m
        expr: count by (alertname, scheduler) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="TuttiClusterIsCutOff", scheduler="parent"}', value: 1 }
          - { labels: '{alertname="TuttiNodesAreDown", scheduler="a"}', value: 1 }
          - { labels: '{alertname="TuttiClockIsWrong", scheduler="a"}', value: 1 }
          - { labels: '{alertname="TuttiCredentialExpires"}', value: 1 }
          - { labels: '{alertname="TuttiHasLostMembers", scheduler="a"}', value: 1 }
          - { labels: '{alertname="TuttiIsOverloaded", scheduler="a"}', value: 1 }
          - { labels: '{alertname="TuttiStartsAreSpread"}', value: 1 }
