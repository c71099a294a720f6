# Every API server reports the whole cluster, so each rule aggregates over the instances of the job `runctl`.
groups:
  - name: runctl
    rules:
      - alert: RunctlSupernovaDump
        expr: max(max_over_time(runctl_supernova_dump_in_progress[15m])) == 1
        labels: {severity: critical}
        annotations:
          summary: A supernova alert has started a dump.
          remedy: "Do no maintenance until it has ended. `runctl get dumps` shows its progress."
      - alert: RunctlDegraded
        expr: min by (partition) (runctl_partition_health) == 2
        labels: {severity: critical}
        annotations:
          summary: Partition {{ $labels.partition }} is degraded, and new runs are refused.
          remedy: "`runctl status` names the cause and the remedy."
      - alert: RunctlDataLost
        # A run that drops a few milliseconds is only a notice.
        expr: >-
          max by (kind, reason) (increase(runctl_lost_slot_seconds_total{kind="dump"}[15m])) > 0
          or max by (kind, reason) (increase(runctl_lost_slot_seconds_total{kind="run"}[15m])) > 1
        labels: {severity: critical}
        annotations:
          summary: A {{ $labels.kind }} lost data in the last 15 minutes ({{ $labels.reason }}).
          remedy: "`runctl get alarms` names it, and `runctl get gaps` lists the ranges."
      - alert: RunctlAtRisk
        expr: min by (partition) (runctl_partition_health) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Partition {{ $labels.partition }} would not survive another failure.
          remedy: "`runctl status` names the cause and the remedy."
      - alert: RunctlNoController
        expr: max(runctl_controller_available) == 0
        labels: {severity: critical}
        annotations:
          summary: No controller is active, so standbys cover the loss of only one rack.
          remedy: Restore the controller and etcd servers.
      - alert: RunctlNoQuorum
        expr: max(runctl_store_available) == 0
        labels: {severity: critical}
        annotations:
          summary: etcd has no quorum, so no run can start and standbys cover the loss of only one rack.
          remedy: Restore the etcd servers.
      - alert: RunctlApiDown
        expr: absent(up{job="runctl"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No API server answers, so a supernova alert cannot be delivered.
          remedy: Check the API servers, and the token and certificate that Prometheus uses.
      - alert: RunctlSupernovaBlind
        # An operator has chosen an exclusion, and `runctl status` shows it.
        expr: min by (cause) (runctl_supernova_blind{cause!="slots_excluded"}) == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: A supernova would not be seen or not be completely dumped ({{ $labels.cause }}).
          remedy: "`runctl report uptime --since 10m` names the slots or the process, and `runctl status` the remedy."
      - alert: RunctlSupernovaLiveTimeLow
        # 1% of a day.
        expr: min(sum without (cause) (runctl_supernova_dead_seconds{cause!="slots_excluded"})) > 864
        labels: {severity: warning}
        annotations:
          summary: The last 24 hours had {{ $value | humanizeDuration }} of supernova dead time.
          remedy: "`runctl report uptime --since 1d` lists the causes."
      - alert: RunctlFollowerBehind
        expr: min by (process) (max without (replica) (runctl_follower_lag_seconds)) > scalar(max(runctl_follower_lag_limit_seconds))
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: Process {{ $labels.process }} is {{ $value | humanizeDuration }} behind the data that it follows.
          remedy: Read its output with `runctl logs`; if it is too slow, add replicas.
      - alert: RunctlRequiredProcessDown
        expr: >-
          min by (process) (sum without (state) (runctl_replicas{state!="running"})) > 0
          and on (process) runctl_process_required == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: The required process {{ $labels.process }} lacks {{ $value }} of its replicas.
          remedy: "`runctl get processes` gives the state and the last error."
      - alert: RunctlProcessFailing
        expr: >-
          min by (process) (sum without (state) (runctl_replicas{state=~"backoff|unplaced"})) > 0
          or min by (kind) (runctl_daemons{state="backoff"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }}{{ $labels.kind }} keeps failing, or has no server."
          remedy: "`runctl get processes` gives the state and the last error."
      - alert: RunctlFeedSilent
        expr: min by (process) (runctl_silent_feed_replicas) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} of the replicas of listener {{ $labels.process }} would miss a notice."
          remedy: "`runctl get alarms` names the topic and the cause."
      - alert: RunctlFeedLost
        expr: >-
          min by (process) (runctl_silent_feed_replicas) > 0
          and min by (process) (runctl_silent_feed_replicas) >= max by (process) (runctl_replicas{state="running"})
        labels: {severity: critical}
        annotations:
          summary: No running replica of listener {{ $labels.process }} would receive a notice.
          remedy: "`runctl get alarms` names the topic and the cause."
      - alert: RunctlRingHeadroomLow
        expr: min(runctl_min_ring_headroom_seconds) < 2
        labels: {severity: critical}
        annotations:
          summary: A slot loses data in {{ $value }} s unless it catches up.
          remedy: Find the slot with `runctl get slots`, and check its server and its storage.
      - alert: RunctlDumpReserveInUse
        expr: min by (server) (runctl_disk_free_bytes - runctl_disk_dump_reserve_bytes) < 0
        labels: {severity: critical}
        annotations:
          summary: Server {{ $labels.server }} no longer has room for two dumps.
          remedy: Restore archiving or add disk space; see `runctl get storage`.
      - alert: RunctlDiskFilling
        expr: min by (server, kind) (predict_linear(runctl_disk_free_bytes[1h], 6 * 3600) - runctl_disk_dump_reserve_bytes) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.kind }} disk of server {{ $labels.server }} fills within six hours.
          remedy: Restore archiving, or release archived files; see `runctl get storage`.
