# Tutti's alert rules. They expect the scrape job to be named "tutti", and to list every replica.
groups:
  - name: tutti
    rules:
      - alert: TuttiHasNoLeader
        # A scheduler whose replicas are all gone has no series left, so it is known by those that it had.
        expr: group by (scheduler) (last_over_time(tutti_healthy[1d])) unless on (scheduler) tutti_leading == 1
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.scheduler }} has no leader, so it takes and starts no jobs." }
      - alert: TuttiIsUnreachable
        expr: absent(up{job="tutti"} == 1)
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "No replica of any scheduler answers Prometheus." }
      - alert: TuttiClusterIsCutOff
        expr: tutti_cluster_linked == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The parent cannot reach {{ $labels.cluster }}, so no workflow starts there." }
      - alert: TuttiReplicaIsOut
        expr: up{job="tutti"} == 0 or tutti_healthy == 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The replica at {{ $labels.instance }} is out, so one more failure may stop its scheduler." }
      - alert: TuttiHasLostMembers
        expr: max by (scheduler) (tutti_raft_lost_members) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.scheduler }} has gone on without some of its replicas. See tutti clusters." }
      - alert: TuttiNodesAreDown
        expr: max by (scheduler) (tutti_nodes{state="down"} > 0 and ignoring (state) tutti_in_maintenance == 0)
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "Nodes of {{ $labels.scheduler }} are down, outside any maintenance window." }
      - alert: TuttiJobsAreUnknown
        expr: max by (scheduler) (tutti_unknown_jobs) > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.scheduler }} cannot tell what has become of some jobs. See tutti queue." }
      - alert: TuttiJobsAreHeld
        expr: max by (scheduler) (tutti_held_jobs{by=~"scheduler|restore"}) > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.scheduler }} holds jobs until somebody releases, settles or cancels them. See tutti queue." }
      - alert: TuttiBackupIsOld
        expr: min(tutti_backup_age_seconds) > 86400
        for: 2h
        labels: { severity: warning }
        annotations: { summary: "No whole backup has been written for over a day." }
      - alert: TuttiClockIsWrong
        expr: abs(tutti_wall_clock_offset_seconds) > 1 or abs(tutti_site_clock_offset_seconds) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The clock at {{ $labels.instance }} disagrees with the site's." }
      - alert: TuttiStartsAreSpread
        expr: histogram_quantile(0.99, sum by (le) (rate(tutti_start_skew_seconds_bucket[1h]))) > 1
        labels: { severity: warning }
        annotations: { summary: "The pieces of some workflows have started over a second apart." }
      - alert: TuttiCredentialExpires
        expr: min(tutti_credential_seconds_left) < 14 * 86400
        labels: { severity: warning }
        annotations: { summary: "Prometheus's own credential expires within 14 days." }
      - alert: TuttiIsOverloaded
        expr: sum by (scheduler) (rate(tutti_refusals_total{reason="overload"}[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.scheduler }} is turning away its busiest users' requests." }
