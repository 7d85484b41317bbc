# Prometheus alerts, as docs/monitoring.md describes. Scrape each node's monitor address under the job name "tidepool".
groups:
  - name: tidepool
    rules:
      - alert: TidepoolNodeDown
        expr: up{job="tidepool"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down. Start it before another fails."}
      - alert: TidepoolNoLeader
        expr: (sum(tidepool_coordinator_leading) or vector(0)) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No coordinator leads, so jobs are paused. Each one's /readyz says what it waits for."}
      - alert: TidepoolFleetVanished
        expr: >-
          sum(tidepool_agents) < 0.2 * max_over_time(sum(tidepool_agents)[30m:1m])
          or sum(tidepool_agents) == 0 and max_over_time(sum(tidepool_agents)[24h:5m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Only {{ $value }} agents are left. Look at the gateways, their names in DNS, and the firewall. See `tidepool doctor`."}
      # The leader stops giving out work until it has caught up, so an overload comes and goes. The share is over all who have led, since a new leader has few samples.
      - alert: TidepoolOverloaded
        expr: sum(sum_over_time(tidepool_overloaded[10m])) / sum(count_over_time(tidepool_overloaded[10m])) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The fleet could answer faster than the leader can count. The limit line of `tidepool doctor` says what helps."}
      - alert: TidepoolBackupOld
        expr: min(tidepool_backup_age_seconds) > 7 * 86400
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "No backup has been saved for a week. Run `tidepool backup`."}
      - alert: TidepoolHalted
        expr: max(tidepool_halted) == 1
        labels: {severity: critical}
        annotations: {summary: "A receipt shows that the pool was rolled back. See `tidepool doctor`."}
      - alert: TidepoolStateDiffers
        expr: max(tidepool_state_differences) > 0
        labels: {severity: critical}
        annotations: {summary: "A coordinator's state differed from the others'. See `tidepool doctor`."}
      - alert: TidepoolResultDisputed
        expr: tidepool_disputed_jobs > 0
        labels: {severity: critical}
        annotations: {summary: "A recheck disagrees with a sealed result. See `tidepool doctor`."}
      - alert: TidepoolDisksFull
        expr: max(tidepool_disks_full) == 1
        labels: {severity: critical}
        annotations: {summary: "The coordinators' disks are full, so all work is paused. Make room, or have jobs cancelled and deleted."}
      - alert: TidepoolDiskNearlyFull
        expr: tidepool_disk_room_bytes < 0.05 * tidepool_disk_bytes
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }}'s disk is nearly full. Make room, or have old jobs deleted."}
      - alert: TidepoolCannotStore
        expr: tidepool_cannot_store == 1 or tidepool_lost_objects > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot write bulk data, or finds no copy of some. See `tidepool doctor`."}
      - alert: TidepoolServerOverruled
        expr: max(tidepool_overruled_servers) > 0
        labels: {severity: warning}
        annotations: {summary: "A server has got a value wrong, and may have faulty memory. See `tidepool doctor`."}
      - alert: TidepoolStalled
        expr: max(tidepool_stalled) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The pool has work and makes no progress. See `tidepool doctor`."}
      - alert: TidepoolGatewayCutOff
        expr: tidepool_gateway_has_leader == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} reaches no leader, so its agents are idle."}
      - alert: TidepoolGatewayFull
        expr: rate(tidepool_gateway_turned_away_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} turns agents away. Add a gateway, or raise its limit of open files."}
      - alert: TidepoolCertificateNotRenewed
        expr: tidepool_certificate_expiry_timestamp_seconds - time() < 75 * 86400
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not renewed its certificate for two weeks. Its log says why."}
      - alert: TidepoolSlowCommits
        expr: histogram_quantile(0.99, rate(tidepool_vote_commit_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Votes take over 500 ms to commit. Look at the coordinators' disks and network."}
      - alert: TidepoolLeaderBusy
        expr: rate(tidepool_step_seconds_sum[5m]) > 0.9
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The leader is what limits the pool. Give jobs longer shards, or the coordinators faster cores."}
      - alert: TidepoolJobsWaiting
        expr: tidepool_waiting_jobs > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Jobs lack agents that may run them. See `tidepool doctor`."}
