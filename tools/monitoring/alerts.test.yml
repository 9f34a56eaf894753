# For `promtool test rules`. Each series is well for half an hour, and then goes wrong.
rule_files: [alerts.yml]

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="alibi", instance="a"}', values: 1x29 0x30}
    alert_rule_test:
      - {alertname: AlibiNodeDown, eval_time: 29m}
      - alertname: AlibiNodeDown
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, job: alibi}
            exp_annotations: {summary: "a does not answer."}

  - interval: 1m
    input_series:
      - {series: 'alibi_replica_voters{job="alibi", instance="a", group="shard 0"}', values: 3x29 3x30}
      - {series: 'alibi_replica_leader{job="alibi", instance="a"}', values: 1x29 1x30}
      - {series: 'alibi_replica_quorum{job="alibi", instance="a"}', values: 1x29 0x30}
    alert_rule_test:
      - {alertname: AlibiGroupWithoutLeader, eval_time: 29m}
      - alertname: AlibiGroupWithoutLeader
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: page, group: shard 0}
            exp_annotations: {summary: "No replica leads shard 0, so it confirms nothing. Run `alibi status`."}

  - interval: 1m
    input_series:
      - {series: 'alibi_replica_caught_up{job="alibi", instance="a"}', values: 1x29 0x30}
      - {series: 'alibi_replica_quorum{job="alibi", instance="a"}', values: 1x29 1x30}
    alert_rule_test:
      - {alertname: AlibiReplicaOut, eval_time: 29m}
      - alertname: AlibiReplicaOut
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, job: alibi}
            exp_annotations: {summary: "a takes no part in its group. `alibi status` says what it waits for."}

  - interval: 1m
    input_series:
      - {series: 'alibi_replica_takes_commands{job="alibi", instance="a"}', values: 1x29 0x30}
      - {series: 'alibi_replica_reads{job="alibi", instance="a"}', values: 1x29 1x30}
    alert_rule_test:
      - {alertname: AlibiDiskFailing, eval_time: 29m}
      - alertname: AlibiDiskFailing
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: page, instance: a, job: alibi}
            exp_annotations: {summary: "The disk of a is full or failing."}

  - interval: 1m
    input_series:
      - {series: 'alibi_replica_disk_free_bytes{job="alibi", instance="a"}', values: 100000-1x29 99970-1000x30}
    alert_rule_test:
      - {alertname: AlibiDiskFilling, eval_time: 29m}
      - alertname: AlibiDiskFilling
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, job: alibi}
            exp_annotations: {summary: "The disk of a will be full within a day."}

  - interval: 1m
    input_series:
      - {series: 'alibi_replica_repaired_reads{job="alibi", instance="a"}', values: 0x29 1x30}
      - {series: 'alibi_replica_failed_reads{job="alibi", instance="a"}', values: 0x29 0x30}
    alert_rule_test:
      - {alertname: AlibiDiskCorrupting, eval_time: 29m}
      - alertname: AlibiDiskCorrupting
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, job: alibi}
            exp_annotations: {summary: "a has read damaged data. Replace its disk."}

  - interval: 1m
    input_series:
      - {series: 'alibi_replica_witnesses{job="alibi", instance="a"}', values: 1x29 0x30}
      - {series: 'alibi_replica_leader{job="alibi", instance="a"}', values: 1x29 1x30}
    alert_rule_test:
      - {alertname: AlibiWitnessesUnreached, eval_time: 29m}
      - alertname: AlibiWitnessesUnreached
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: page, instance: a, job: alibi}
            exp_annotations: {summary: "a leads, but reaches no quorum of witnesses. No session opens."}

  - interval: 1m
    input_series:
      - {series: 'alibi_witness_disk_errors_total{job="alibi", instance="a"}', values: 0+0x29 0+5x30}
    alert_rule_test:
      - {alertname: AlibiWitnessDiskFailing, eval_time: 29m}
      - alertname: AlibiWitnessDiskFailing
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, job: alibi}
            exp_annotations: {summary: "The witness a cannot use its disk."}

  - interval: 1m
    input_series:
      - {series: 'alibi_archive_stores_down{job="alibi", instance="a"}', values: 0x29 1x30}
      - {series: 'alibi_archive_lacking_copies{job="alibi", instance="a"}', values: 0x29 0x30}
    alert_rule_test:
      - {alertname: AlibiArchiveNotWhole, eval_time: 29m}
      - alertname: AlibiArchiveNotWhole
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, job: alibi}
            exp_annotations: {summary: "a finds a store of the archive down, or lacking copies."}

  - interval: 1m
    input_series:
      - {series: 'alibi_archive_lost_objects{job="alibi", instance="a"}', values: 0x29 1x30}
    alert_rule_test:
      - {alertname: AlibiArchiveLost, eval_time: 29m}
      - alertname: AlibiArchiveLost
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: page, instance: a, job: alibi}
            exp_annotations: {summary: "a finds some archived receipts in no store. Run `alibi status`."}

  - interval: 1m
    input_series:
      - {series: 'alibi_endpoint_directory_age_seconds{job="alibi", instance="a"}', values: 1x29 60x30}
    alert_rule_test:
      - {alertname: AlibiCutOffFromDirectory, eval_time: 29m}
      - alertname: AlibiCutOffFromDirectory
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, job: alibi}
            exp_annotations: {summary: "a cannot read the directory."}

  - interval: 1m
    input_series:
      - {series: 'alibi_endpoint_directory_age_seconds{job="alibi", instance="a"}', values: 1x29 60x30}
    alert_rule_test:
      - {alertname: AlibiNoLeases, eval_time: 29m}
      - alertname: AlibiNoLeases
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No endpoint can read the directory, so nothing is sent. Run `alibi status`."}

  - interval: 1m
    input_series:
      - {series: 'alibi_directory_listed{job="alibi", instance="a", kind="endpoint"}', values: 2x29 2x30}
      - {series: 'alibi_directory_listed{job="alibi", instance="a", kind="volunteer"}', values: 9x29 0x30}
    alert_rule_test:
      - {alertname: AlibiNobodyCanSend, eval_time: 29m}
      - alertname: AlibiNobodyCanSend
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The directory lists no endpoint, or no volunteer."}

  - interval: 1m
    input_series:
      - {series: 'alibi_directory_unlisted_anchors{job="alibi", instance="a"}', values: 0x29 1x30}
    alert_rule_test:
      - {alertname: AlibiAnchorUnlisted, eval_time: 29m}
      - alertname: AlibiAnchorUnlisted
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "A landmark or endpoint is not listed. `alibi status` names it."}

  - interval: 1m
    input_series:
      - {series: 'alibi_planner_too_fast_total{job="alibi", instance="a"}', values: 0x29 1x30}
    alert_rule_test:
      - {alertname: AlibiFasterThanLight, eval_time: 29m}
      - alertname: AlibiFasterThanLight
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: page, instance: a, job: alibi}
            exp_annotations: {summary: "An anchor may be misplaced. The log of a names it."}

  - interval: 1m
    input_series:
      - {series: 'alibi_receipts_total{job="alibi", instance="a", verdict="proved"}', values: 0+1000x29 30000+1000x30}
      - {series: 'alibi_receipts_total{job="alibi", instance="a", verdict="unproved"}', values: 0+10x29 300+500x30}
    alert_rule_test:
      - {alertname: AlibiManyUnproved, eval_time: 29m}
      - alertname: AlibiManyUnproved
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Over a tenth of round trips are Unproved. The dashboard shows why."}

  - interval: 1m
    input_series:
      - {series: 'alibi_endpoint_carries_payload{job="alibi", instance="a"}', values: 1x29 0x30}
    alert_rule_test:
      - {alertname: AlibiEndpointCarriesNothing, eval_time: 29m}
      - alertname: AlibiEndpointCarriesNothing
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: page, instance: a, job: alibi}
            exp_annotations: {summary: "a is unlisted, not stated steady, or unsure of its place."}

  - interval: 1m
    input_series:
      - {series: 'alibi_endpoint_saves_total{job="alibi", instance="a", outcome="ok"}', values: 0+1000x29 30000+1000x30}
      - {series: 'alibi_endpoint_saves_total{job="alibi", instance="a", outcome="unreachable"}', values: 0+1x29 30+500x30}
      - {series: 'alibi_endpoint_saves_total{job="alibi", instance="a", outcome="need_context"}', values: 0+300x29 9000+300x30}
    alert_rule_test:
      - {alertname: AlibiReceiptsNotSaved, eval_time: 29m}
      - alertname: AlibiReceiptsNotSaved
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "a fails to save over a twentieth of its receipts."}

  - interval: 1m
    input_series:
      - {series: 'alibi_endpoint_saving_seconds_bucket{job="alibi", instance="a", le="2.5"}', values: 0+1000x29 30000+500x30}
      - {series: 'alibi_endpoint_saving_seconds_bucket{job="alibi", instance="a", le="5"}', values: 0+1000x29 30000+1000x30}
      - {series: 'alibi_endpoint_saving_seconds_bucket{job="alibi", instance="a", le="+Inf"}', values: 0+1000x29 30000+1000x30}
    alert_rule_test:
      - {alertname: AlibiSavingSlow, eval_time: 29m}
      - alertname: AlibiSavingSlow
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "a takes seconds to save a receipt."}

  - interval: 1m
    input_series:
      - {series: 'alibi_endpoint_requests_total{job="alibi", instance="a", outcome="ok"}', values: 0+1000x29 30000+1000x30}
      - {series: 'alibi_endpoint_requests_total{job="alibi", instance="a", outcome="unreachable"}', values: 0+1x29 30+500x30}
      - {series: 'alibi_endpoint_requests_total{job="alibi", instance="a", outcome="unlisted"}', values: 0+300x29 9000+300x30}
    alert_rule_test:
      - {alertname: AlibiRequestsFailing, eval_time: 29m}
      - alertname: AlibiRequestsFailing
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "Over a twentieth of the requests at a get no reply from their service."}

  - interval: 1m
    input_series:
      - {series: 'alibi_endpoint_plans_total{job="alibi", instance="a", outcome="ok"}', values: 0+1000x29 30000+1000x30}
      - {series: 'alibi_endpoint_plans_total{job="alibi", instance="a", outcome="busy"}', values: 0+1x29 30+500x30}
      - {series: 'alibi_endpoint_plans_total{job="alibi", instance="a", outcome="client_inside"}', values: 0+300x29 9000+300x30}
    alert_rule_test:
      - {alertname: AlibiPlansFailing, eval_time: 29m}
      - alertname: AlibiPlansFailing
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "Reporters at a are refused for lack of planners or relays."}

  - interval: 1m
    input_series:
      - {series: 'alibi_endpoint_setups_total{job="alibi", instance="a", outcome="busy"}', values: 0+5x29 150+60000x30}
    alert_rule_test:
      - {alertname: AlibiSetUpFlood, eval_time: 29m}
      - alertname: AlibiSetUpFlood
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "a is flooded with set-ups, and may refuse new circuits."}

  - interval: 1m
    input_series:
      - {series: 'alibi_endpoint_socket_wait_seconds_bucket{job="alibi", instance="a", le="0.005"}', values: 0+1000x29 30000+500x30}
      - {series: 'alibi_endpoint_socket_wait_seconds_bucket{job="alibi", instance="a", le="0.01"}', values: 0+1000x29 30000+1000x30}
      - {series: 'alibi_endpoint_socket_wait_seconds_bucket{job="alibi", instance="a", le="+Inf"}', values: 0+1000x29 30000+1000x30}
    alert_rule_test:
      - {alertname: AlibiEndpointQueueing, eval_time: 29m}
      - alertname: AlibiEndpointQueueing
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "Cells wait at a, which costs proofs. Add cores or an instance."}

  - interval: 1m
    input_series:
      - {series: 'alibi_endpoint_ailing{job="alibi", instance="a", cause="lossy"}', values: 0x29 1x30}
    alert_rule_test:
      - {alertname: AlibiEndpointAiling, eval_time: 29m}
      - alertname: AlibiEndpointAiling
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, job: alibi, cause: lossy}
            exp_annotations: {summary: "a sends reporters to other instances (lossy)."}

  - interval: 1m
    input_series:
      - {series: 'alibi_endpoint_lost_items{job="alibi", instance="a"}', values: 0x29 1x30}
    alert_rule_test:
      - {alertname: AlibiItemsLost, eval_time: 29m}
      - alertname: AlibiItemsLost
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: page, instance: a, job: alibi}
            exp_annotations: {summary: "Items that were stored through a are in no store. Run `alibi inbox lost`."}

  - interval: 1m
    input_series:
      - {series: 'alibi_endpoint_store_faults{job="alibi", instance="a"}', values: 0x29 1x30}
    alert_rule_test:
      - {alertname: AlibiStoreNotWhole, eval_time: 29m}
      - alertname: AlibiStoreNotWhole
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, job: alibi}
            exp_annotations: {summary: "A store of the inbox behind a is down, or lacks items."}

  - interval: 1m
    input_series:
      - {series: 'alibi_inbox_failures_total{job="alibi", instance="a"}', values: 0+0x29 0+1x30}
    alert_rule_test:
      - {alertname: AlibiInboxFailing, eval_time: 29m}
      - alertname: AlibiInboxFailing
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: page, instance: a, job: alibi}
            exp_annotations: {summary: "The inbox a has failed to store an item."}

  - interval: 1m
    input_series:
      - {series: 'alibi_relay_usable{job="alibi", instance="a"}', values: 1x29 0x30}
    alert_rule_test:
      - {alertname: AlibiRelayUnusable, eval_time: 29m}
      - alertname: AlibiRelayUnusable
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, job: alibi}
            exp_annotations: {summary: "The relay a is not in use. Its log says why."}

  - interval: 1m
    input_series:
      - {series: 'alibi_relay_circuits_refused_total{job="alibi", instance="a"}', values: 0+1x29 30+500x30}
      - {series: 'alibi_relay_circuits_admitted_total{job="alibi", instance="a"}', values: 0+1000x29 30000+1000x30}
    alert_rule_test:
      - {alertname: AlibiRelayFull, eval_time: 29m}
      - alertname: AlibiRelayFull
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, job: alibi}
            exp_annotations: {summary: "The relay a turns circuits away."}
