# Example Prometheus alerts. Only intakes export larkspur_intakes, which tells the roles apart.
# A node that is down exports nothing, so add your usual alert for that. This one spares servers that were drained:
#   up == 0 unless on (instance) last_over_time(larkspur_draining[7d]) == 1
groups:
  - name: larkspur
    rules:
      - alert: LarkspurNoIntakeAccepting
        expr: max(larkspur_ready and larkspur_intakes) == 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "No intake accepts purges; an intake's page says what readers get"
          runbook: docs/operators/alerts.md#intakes
      - alert: LarkspurMajorityAtRisk
        expr: max(larkspur_voting_intakes_up) <= floor(max(larkspur_intakes) / 2) + 1 < max(larkspur_intakes)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "One more intake failure would stop purges and caching"
          runbook: docs/operators/alerts.md#intakes
      - alert: LarkspurIntakeNotAccepting
        expr: larkspur_ready == 0 and larkspur_intakes
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses purges; `larkspur status` says why"
          runbook: docs/operators/alerts.md#intakes
      - alert: LarkspurIntakeDown
        expr: max by (city) (larkspur_intake_up) == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "No intake counts the one in {{ $labels.city }} as up"
          runbook: docs/operators/alerts.md#intakes
      - alert: LarkspurFalseFrames
        expr: sum(increase(larkspur_false_frames_total[5m])) > 0
        labels: { severity: page }
        annotations:
          summary: "Some node that has the packet key is forging frames"
          runbook: docs/operators/alerts.md#keys-and-clocks
      - alert: LarkspurDiskFailed
        expr: max by (city) (larkspur_intake_disk_failed) == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "The disk of the intake in {{ $labels.city }} has failed or is full"
          runbook: docs/operators/alerts.md#intakes
      - alert: LarkspurPublishersFrozen
        expr: max(larkspur_publishers_frozen) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No purge or change is taken until the missing intakes return, or `larkspur intakes give-up` is run"
          runbook: docs/operators/alerts.md#publishers
      - alert: LarkspurCacheUnguarded
        expr: max by (city) (larkspur_city_cache_unguarded_servers) > 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "A cache in {{ $labels.city }} ignores purges, so no receipt is done; an intake's page names it"
          runbook: docs/operators/alerts.md#servers
      - alert: LarkspurCacheDown
        expr: max by (city) (larkspur_city_cache_down_servers + larkspur_city_cache_unseen_servers) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "A cache is down in {{ $labels.city }}; an intake's page names it"
          runbook: docs/operators/alerts.md#servers
      - alert: LarkspurBoundMissed
        expr: max by (city) (larkspur_city_bound_missed_servers) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "A publisher's own bound is being missed in {{ $labels.city }}, so its reads go to the origin"
          runbook: docs/operators/alerts.md#speed
      - alert: LarkspurGateShort
        expr: max by (city) (larkspur_city_gate_short_servers) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A gate in {{ $labels.city }} is short of memory, so old copies are fetched again; raise `ledger_mib`, or a built-in edge's `memory_mib`"
          runbook: docs/operators/alerts.md#servers
      - alert: LarkspurEdgeDiskFailing
        expr: increase(larkspur_disk_errors_total[10m]) > 0 or (larkspur_disk_errors_total > 0 and larkspur_disk_writes_total == 0)
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, slow or damaged, so copies are fetched again"
          runbook: docs/operators/alerts.md#servers
      - alert: LarkspurHeavyLoss
        expr: max by (city) (larkspur_city_heavy_loss) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.city }} loses over a quarter of its datagrams, so purges are late there"
          runbook: docs/operators/alerts.md#speed
      - alert: LarkspurEdgeUnconfirmed
        expr: larkspur_ready == 0 and larkspur_cache_down + larkspur_cache_unseen + larkspur_cache_unguarded + larkspur_draining == 0
        for: 30s
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is not confirmed; `larkspur status` there says what its readers get"
          runbook: docs/operators/alerts.md#servers
      # Dead autoscaled servers count only if their whole city is silent.
      - alert: LarkspurCityBarred
        expr: min by (city) (larkspur_city_barred_servers / larkspur_city_servers) > 0.25
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Over a quarter of the servers in {{ $labels.city }} cannot serve from cache"
          runbook: docs/operators/alerts.md#servers
      # Such servers have left the figures above.
      - alert: LarkspurServersMissing
        expr: min by (city) (larkspur_city_missing_servers) > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Servers in {{ $labels.city }} have been silent for over ten minutes"
          runbook: docs/operators/alerts.md#servers
      # These two wait for longer than their window, so the backlog that a region applies after a split raises neither.
      - alert: LarkspurPurgesSlow
        expr: |
          sum(rate(larkspur_purge_applied_seconds_bucket{le="0.15"}[5m]) and on (instance) larkspur_draining == 0)
            / sum(rate(larkspur_purge_applied_seconds_count[5m]) and on (instance) larkspur_draining == 0) < 0.95
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "Fewer than 95% of purges are applied within 150 ms"
          runbook: docs/operators/alerts.md#speed
      - alert: LarkspurPurgesVerySlow
        expr: |
          sum(rate(larkspur_purge_applied_seconds_bucket{le="1.0"}[5m]) and on (instance) larkspur_draining == 0)
            / sum(rate(larkspur_purge_applied_seconds_count[5m]) and on (instance) larkspur_draining == 0) < 0.999
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "Fewer than 99.9% of purges are applied within 1 s"
          runbook: docs/operators/alerts.md#speed
      - alert: LarkspurReceiptsSlow
        expr: sum(rate(larkspur_intake_receipt_seconds_bucket{le="2.0"}[5m])) / sum(rate(larkspur_intake_receipt_seconds_count[5m])) < 0.5
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Most receipts take over 2 s; `larkspur status --servers` shows who lags"
          runbook: docs/operators/alerts.md#speed
      - alert: LarkspurCityLagging
        expr: min by (city) (larkspur_city_lag_seconds) > 3
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Purges take seconds to be reported applied in {{ $labels.city }}"
          runbook: docs/operators/alerts.md#speed
      - alert: LarkspurCityLossy
        expr: min by (city) (larkspur_city_loss_ratio) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.city }} loses more datagrams than the latency promise allows for"
          runbook: docs/operators/alerts.md#speed
      - alert: LarkspurCacheInvalidated
        expr: increase(larkspur_last_resorts_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} could not catch up, and invalidated every copy"
          runbook: docs/operators/alerts.md#servers
      - alert: LarkspurLogDamaged
        expr: larkspur_intake_log_damage > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} found damage in its log; check the disk"
          runbook: docs/operators/alerts.md#intakes
      - alert: LarkspurRetentionShort
        expr: larkspur_intake_log_reach_seconds and larkspur_intake_log_short > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} lacks room for its log, which reaches back only {{ $value | humanizeDuration }}"
          runbook: docs/operators/alerts.md#intakes
      - alert: LarkspurHistoryShort
        expr: larkspur_intake_history_reach_seconds and larkspur_intake_history_short > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} lacks room for the history, which for some publishers reaches back only {{ $value | humanizeDuration }}"
          runbook: docs/operators/alerts.md#intakes
      - alert: LarkspurFileNotReloaded
        expr: larkspur_broken_files > 0 and larkspur_draining == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses an edit of its publishers or secrets, so a token that it took out may work; `larkspur status` says why"
          runbook: docs/operators/alerts.md#publishers
      - alert: LarkspurPublishersAwaitApproval
        expr: larkspur_publishers_await_approval > 0
        labels: { severity: page }
        annotations:
          summary: "No purge is taken after a restore; repeat the revocations, and run `larkspur publisher approve`"
          runbook: docs/operators/alerts.md#publishers
      - alert: LarkspurPublishersChangesLost
        expr: larkspur_publishers_changes_lost > 0
        labels: { severity: page }
        annotations:
          summary: "Changes to the publishers may be lost, so revoked tokens may work; see `larkspur status`"
          runbook: docs/operators/alerts.md#publishers
      - alert: LarkspurPublishersBehind
        expr: larkspur_publishers_version < scalar(max(larkspur_publishers_version offset 1m))
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} lacks a change to the publishers"
          runbook: docs/operators/alerts.md#publishers
      - alert: LarkspurClocksDisagree
        expr: increase(larkspur_clock_disagreements_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "The clock of {{ $labels.instance }} or of a peer runs wrong; `larkspur status` names the peers"
          runbook: docs/operators/alerts.md#keys-and-clocks
      - alert: LarkspurDatagramsRejected
        expr: rate(larkspur_datagrams_rejected_total[5m]) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} hears a node with other keys or intakes, or a stranger"
          runbook: docs/operators/alerts.md#keys-and-clocks
      - alert: LarkspurReceiveBufferFull
        expr: rate(larkspur_receive_drops_total[5m]) > 10
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} drops datagrams; check net.core.rmem_max and its CPU"
          runbook: docs/operators/alerts.md#speed
      - alert: LarkspurProtocolBusy
        expr: rate(larkspur_protocol_cpu_seconds_total[5m]) > 0.8
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The protocol thread of {{ $labels.instance }} is near a whole core"
          runbook: docs/operators/alerts.md#speed
