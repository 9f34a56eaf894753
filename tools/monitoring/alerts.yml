# A `page` stops reporters or puts data at risk. A `ticket` can wait for the morning.
groups:
  - name: alibi
    rules:
      - alert: AlibiNodeDown
        expr: up{job="alibi"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: AlibiGroupWithoutLeader
        expr: >-
          count by (group) (alibi_replica_voters)
          unless count by (group) (alibi_replica_voters and on (instance) alibi_replica_leader * alibi_replica_quorum == 1)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No replica leads {{ $labels.group }}, so it confirms nothing. Run `alibi status`."}

      - alert: AlibiReplicaOut
        expr: alibi_replica_caught_up * alibi_replica_quorum == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} takes no part in its group. `alibi status` says what it waits for."}

      - alert: AlibiDiskFailing
        expr: alibi_replica_takes_commands * alibi_replica_reads == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} is full or failing."}

      - alert: AlibiDiskFilling
        expr: predict_linear(alibi_replica_disk_free_bytes[1h], 24 * 3600) < 0
        for: 20m
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} will be full within a day."}

      - alert: AlibiDiskCorrupting
        expr: increase(alibi_replica_repaired_reads[1h]) + increase(alibi_replica_failed_reads[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has read damaged data. Replace its disk."}

      - alert: AlibiWitnessesUnreached
        expr: alibi_replica_witnesses == 0 and alibi_replica_leader == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} leads, but reaches no quorum of witnesses. No session opens."}

      - alert: AlibiWitnessDiskFailing
        expr: increase(alibi_witness_disk_errors_total[5m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The witness {{ $labels.instance }} cannot use its disk."}

      - alert: AlibiArchiveNotWhole
        expr: alibi_archive_stores_down + alibi_archive_lacking_copies > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} finds a store of the archive down, or lacking copies."}

      - alert: AlibiArchiveLost
        expr: alibi_archive_lost_objects > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} finds some archived receipts in no store. Run `alibi status`."}

      - alert: AlibiCutOffFromDirectory
        expr: >-
          alibi_endpoint_directory_age_seconds > 10
          or alibi_replica_cut_off == 1
          or alibi_planner_cut_off == 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot read the directory."}

      - alert: AlibiNoLeases
        expr: min(alibi_endpoint_directory_age_seconds) > 30
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No endpoint can read the directory, so nothing is sent. Run `alibi status`."}

      - alert: AlibiNobodyCanSend
        expr: >-
          max(alibi_directory_listed{kind="endpoint"}) == 0
          or max(alibi_directory_listed{kind="volunteer"}) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The directory lists no endpoint, or no volunteer."}

      - alert: AlibiAnchorUnlisted
        expr: min(alibi_directory_unlisted_anchors) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A landmark or endpoint is not listed. `alibi status` names it."}

      - alert: AlibiFasterThanLight
        expr: increase(alibi_planner_too_fast_total[1h]) > 0
        labels: {severity: page}
        annotations: {summary: "An anchor may be misplaced. The log of {{ $labels.instance }} names it."}

      - alert: AlibiManyUnproved
        expr: sum(rate(alibi_receipts_total{verdict="unproved"}[5m])) / sum(rate(alibi_receipts_total[5m])) > 0.1
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Over a tenth of round trips are Unproved. The dashboard shows why."}

      - alert: AlibiEndpointCarriesNothing
        expr: alibi_endpoint_carries_payload == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is unlisted, not stated steady, or unsure of its place."}

      - alert: AlibiReceiptsNotSaved
        expr: >-
          sum by (instance) (rate(alibi_endpoint_saves_total{outcome!~"ok|need_context"}[5m]))
          / sum by (instance) (rate(alibi_endpoint_saves_total[5m])) > 0.05
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} fails to save over a twentieth of its receipts."}

      - alert: AlibiSavingSlow
        expr: >-
          histogram_quantile(0.99, sum by (instance, le) (rate(alibi_endpoint_saving_seconds_bucket[5m]))) > 2.5
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} takes seconds to save a receipt."}

      - alert: AlibiRequestsFailing
        expr: >-
          sum by (instance) (rate(alibi_endpoint_requests_total{outcome!~"ok|malformed|unlisted|stream_gone"}[5m]))
          / sum by (instance) (rate(alibi_endpoint_requests_total[5m])) > 0.05
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Over a twentieth of the requests at {{ $labels.instance }} get no reply from their service."}

      - alert: AlibiPlansFailing
        expr: >-
          sum by (instance) (rate(alibi_endpoint_plans_total{outcome=~"no_planner|busy|too_few_relays"}[5m]))
          / sum by (instance) (rate(alibi_endpoint_plans_total[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Reporters at {{ $labels.instance }} are refused for lack of planners or relays."}

      - alert: AlibiSetUpFlood
        expr: sum by (instance) (rate(alibi_endpoint_setups_total{outcome!="ok"}[2m])) > 500
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is flooded with set-ups, and may refuse new circuits."}

      - alert: AlibiEndpointQueueing
        expr: >-
          histogram_quantile(0.9, sum by (instance, le) (rate(alibi_endpoint_socket_wait_seconds_bucket[5m]))) > 0.005
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Cells wait at {{ $labels.instance }}, which costs proofs. Add cores or an instance."}

      - alert: AlibiEndpointAiling
        expr: alibi_endpoint_ailing == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} sends reporters to other instances ({{ $labels.cause }})."}

      - alert: AlibiItemsLost
        expr: alibi_endpoint_lost_items > 0
        labels: {severity: page}
        annotations: {summary: "Items that were stored through {{ $labels.instance }} are in no store. Run `alibi inbox lost`."}

      - alert: AlibiStoreNotWhole
        expr: alibi_endpoint_store_faults > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A store of the inbox behind {{ $labels.instance }} is down, or lacks items."}

      - alert: AlibiInboxFailing
        expr: increase(alibi_inbox_failures_total[5m]) > 0
        labels: {severity: page}
        annotations: {summary: "The inbox {{ $labels.instance }} has failed to store an item."}

      - alert: AlibiRelayUnusable
        expr: alibi_relay_usable == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The relay {{ $labels.instance }} is not in use. Its log says why."}

      - alert: AlibiRelayFull
        expr: rate(alibi_relay_circuits_refused_total[5m]) > 0.1 * rate(alibi_relay_circuits_admitted_total[5m])
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The relay {{ $labels.instance }} turns circuits away."}
