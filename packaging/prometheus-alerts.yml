# Alert rules for the directory replicas. docs/replica.md says what to do about each.
groups:
  - name: cedarline-directory
    rules:
      - alert: DirectoryUnavailable
        expr: max(cedarline_directory_serving) == 0 or absent(cedarline_directory_serving)
        for: 15s
        labels: {severity: critical}
        annotations: {summary: No replica serves. Sign-ins and new calls fail.}
      - alert: DirectoryBlocked
        expr: >-
          max by (cause, command, loss_condition) (cedarline_directory_blocked) == 1
          and on () max(cedarline_directory_serving) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cause }}"
          description: >-
            If that cannot be repaired, make sure that unreachable replicas are stopped, and run
            `{{ $labels.command }}` in a running replica's directory. {{ $labels.loss_condition }}
      - alert: NoSupernodes
        expr: max(cedarline_directory_supernodes) == 0 and max(cedarline_directory_serving) == 1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: No supernode serves. New calls fail.}
      - alert: ReplicaNotServing
        expr: sum(cedarline_directory_serving) < max(cedarline_directory_replicas)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: A replica has not returned. Another failure may stop the directory.}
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
      - alert: SignInBacklog
        expr: cedarline_directory_backlog_seconds > 10
        for: 2m
        labels: {severity: warning}
        annotations: {summary: Clients wait more than 10 s for a sign-in slot.}
      - alert: SupernodePoolFull
        expr: cedarline_directory_free_slots < 0.05 * cedarline_directory_primary_clients
        for: 2m
        labels: {severity: warning}
        annotations: {summary: Supernodes have less than 5% spare capacity.}
