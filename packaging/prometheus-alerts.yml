# Alert rules for Cedarline. docs/replica.md and docs/operations.md say what to do about each.
# Scrape and evaluate at least every 15 s.
groups:
  - name: cedarline-directory
    rules:
      - alert: DirectoryUnavailable
        expr: max(cedarline_directory_serving) == 0 or absent(cedarline_directory_serving)
        for: 15s
        labels: {severity: critical}
        annotations: {summary: No replica serves. Sign-ins fail. New calls need witnesses.}
      - alert: DirectoryBlocked
        expr: >-
          max by (cause, command, loss_condition) (cedarline_directory_blocked) == 1
          and on () max(cedarline_directory_serving) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cause }}"
          description: >-
            {{ if $labels.command }}If that cannot be repaired, make sure that
            unreachable replicas are stopped, and run `{{ $labels.command }}` in a running replica's
            directory. {{ $labels.loss_condition }}{{ else }}The directory resumes when they
            return.{{ end }}
      - alert: NoSupernodes
        # A replica that does not serve exports the pool and the count that it saw last.
        expr: max(cedarline_directory_supernodes and cedarline_directory_serving == 1) == 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: No supernode serves. New calls fail.}
      - alert: ReplicaNotServing
        expr: >-
          sum(cedarline_directory_serving)
          < max(cedarline_directory_replicas and cedarline_directory_serving == 1)
          or sum(cedarline_directory_serving)
          < max(cedarline_directory_target_replicas and cedarline_directory_serving == 1)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: A replica has not returned or joined. Another failure may stop the directory.}
      - alert: ReplicaUnstable
        # A dead process exports nothing, and a quick restart can fall between two scrapes.
        expr: >-
          changes(cedarline_directory_serving[10m]) > 6
          or on (instance) (changes(up[10m]) > 6 and on (instance) count_over_time(cedarline_directory_serving[10m]))
          or on (instance) resets(cedarline_directory_applied_entries_total[10m]) > 3
        labels: {severity: warning}
        annotations: {summary: A replica keeps losing its service.}
      - alert: ReplicaLinkDown
        # Unless all replicas run, ReplicaNotServing fires instead.
        expr: >-
          cedarline_directory_reachable_replicas < cedarline_directory_replicas
          and on () count(cedarline_directory_serving) == max(cedarline_directory_replicas)
          or cedarline_directory_silent_raft_links > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: A replica gets no answer from another that runs.}
      - alert: ReplicaNeedsFiles
        expr: cedarline_directory_needs_files == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: A replica needs the newest key file and network.toml.}
      - alert: ReplicaDiskLow
        expr: cedarline_directory_free_disk_bytes < 10 * 2^30
        for: 5m
        labels: {severity: warning}
        annotations: {summary: Less than 10 GiB is free in data_dir.}
      - alert: LogNotTrimmed
        expr: cedarline_directory_log_bytes > 2.5 * 2^30
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No majority of stores is checkpointing. Writes stop at 4 GiB.}
      - alert: DiskDamageFound
        # The second term covers damage that a replica found before its first scrape.
        expr: >-
          increase(cedarline_directory_damaged_logs_total[1h])
          + increase(cedarline_directory_damaged_stores_total[1h]) > 0
          or cedarline_directory_damaged_logs_total + cedarline_directory_damaged_stores_total > 0
          and cedarline_directory_store_scrubs_total == 0
        labels: {severity: warning}
        annotations: {summary: A replica found damage in data_dir. It repairs itself.}
      - alert: ScrubNotCompleting
        expr: >-
          increase(cedarline_directory_store_scrubs_total[1d]) == 0
          or increase(cedarline_directory_log_scrubs_total[1d]) == 0
        for: 1d
        labels: {severity: warning}
        annotations: {summary: A replica has not passed a scrub for over a day.}
      - alert: ReplicasDisagree
        expr: increase(cedarline_directory_digest_mismatches_total[2m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: The stores of the replicas differ. No digest has a certificate.}
      - alert: SignInBacklog
        expr: cedarline_directory_backlog_seconds > 10
        for: 2m
        labels: {severity: warning}
        annotations: {summary: Clients wait more than 10 s for a sign-in slot.}
      - alert: SupernodePoolFull
        expr: >-
          cedarline_directory_free_slots < 0.05 * cedarline_directory_primary_clients
          and cedarline_directory_serving == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: Supernodes have less than 5% spare capacity.}
      - alert: WitnessCoverageLow
        # A roster needs 31 eligible peers. A pool of twice that should always have one.
        expr: >-
          max(cedarline_directory_witness_coverage) < 0.99
          and max(cedarline_directory_supernodes + cedarline_directory_candidates) >= 62
        for: 10m
        labels: {severity: warning}
        annotations: {summary: Over 1% of the users could not call without the directory.}
      - alert: WitnessLeaseEnding
        # The second term continues the last scraped value while no replica answers. A provisional
        # roster's leases of 420 s are exempt while they are renewed.
        expr: >-
          max(cedarline_directory_witness_lease_seconds
              and cedarline_directory_witness_coverage > 0) < 3600
          unless (max(max_over_time(cedarline_directory_witness_lease_seconds[10m])) <= 420
                  and max(cedarline_directory_witness_lease_seconds) > 240)
          or (max(max_over_time(cedarline:witness_lease_end:time[4h])) - time() < 3600
              unless on () cedarline_directory_witness_coverage)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: The witnesses' leases end within an hour. New calls then need the directory.}
      - record: cedarline:witness_lease_end:time
        expr: >-
          time() + max(cedarline_directory_witness_lease_seconds
                       and cedarline_directory_witness_coverage > 0)
      - alert: TakeoversBlocked
        expr: min(cedarline_directory_blocked_takeover_share and cedarline_directory_serving == 1) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: Password sign-ins wait for absent witnesses.}
  - name: cedarline-calls
    rules:
      - alert: CallsFailing
        expr: >-
          sum(rate(cedarline_client_calls_total{result="failure"}[1m]))
          / sum(rate(cedarline_client_calls_total{result!="unanswered"}[1m])) > 0.05
          and sum(increase(cedarline_client_calls_total{result="failure"}[1m])) >= 3
        for: 15s
        labels: {severity: critical}
        annotations: {summary: Clients report that over 5% of calls fail.}
      - record: cedarline:failed_calls:increase10m
        # Includes as many unanswered calls as the clients' time without a supernode explains.
        expr: >-
          sum(increase(cedarline_client_calls_total{result="failure"}[10m])) + (clamp_max(
            sum(increase(cedarline_client_calls_total{result="success"}[10m]))
            / (sum(rate(cedarline_client_signed_in_seconds_total[10m]))
               / sum(rate(cedarline_client_unattached_seconds_total[10m])) - 1) >= 0,
            scalar(sum(increase(cedarline_client_calls_total{result="unanswered"}[10m])))
          ) or vector(0))
      - alert: CallFailureRateHigh
        expr: >-
          cedarline:failed_calls:increase10m / (cedarline:failed_calls:increase10m
          + sum(increase(cedarline_client_calls_total{result="success"}[10m]))) > 0.01
          and cedarline:failed_calls:increase10m >= 10
        for: 10m
        labels: {severity: warning}
        annotations: {summary: Clients report that over 1% of calls fail.}
      - alert: ClientsUnattached
        expr: >-
          sum(rate(cedarline_client_unattached_seconds_total[1m]))
          / sum(rate(cedarline_client_signed_in_seconds_total[1m])) > 0.1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: Over 10% of clients reach the directory but no supernode.}
      - alert: ClientReportsMissing
        expr: >-
          sum(rate(cedarline_client_reports_total[2m])) == 0
          and max(cedarline_directory_primary_clients and cedarline_directory_serving == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: No client report is accepted. The call alerts cannot fire.}
      - alert: ProbeCallsFailing
        expr: >-
          sum by (instance) (rate(cedarline_probe_calls_total{outcome!="success"}[1m]))
          / sum by (instance) (rate(cedarline_probe_calls_total[1m])) > 0.25
        for: 15s
        labels: {severity: critical}
        annotations: {summary: Over 25% of a probe's calls fail.}
