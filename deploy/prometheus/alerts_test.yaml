# Each alert fires for the instance "bad" and not for "good".
rule_files: [alerts.yaml]
evaluation_interval: 2s
tests:
  - input_series:
      - {series: 'up{instance="bad",job="puddlewick"}', values: '0x10'}
      - {series: 'up{instance="good",job="puddlewick"}', values: '1x10'}
    interval: 1m
    alert_rule_test:
      - eval_time: 10m
        alertname: PuddlewickNodeDown
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad, job: puddlewick}
            exp_annotations: {summary: "bad does not answer"}
  - input_series:
      - {series: 'puddlewick_diverged{instance="bad"}', values: '1x10'}
      - {series: 'puddlewick_diverged{instance="good"}', values: '0x10'}
    interval: 1m
    alert_rule_test:
      - eval_time: 10m
        alertname: PuddlewickDiverged
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad}
            exp_annotations: {summary: "bad rejects a certified block; see the root mismatch runbook"}
  - input_series:
      - {series: 'puddlewick_syncing{instance="bad"}', values: '1x10'}
      - {series: 'puddlewick_syncing{instance="good"}', values: '0x7 1x2'}
    interval: 1m
    alert_rule_test:
      - eval_time: 10m
        alertname: PuddlewickSyncing
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: "bad has been syncing for 5 minutes"}
  - input_series:
      - {series: 'puddlewick_clock_slot{instance="bad"}', values: '0+10x10'}
      - {series: 'puddlewick_clock_slot{instance="good"}', values: '0+10x10'}
      - {series: 'beacon_head_slot{instance="bad"}', values: '0x10'}
      - {series: 'beacon_head_slot{instance="good"}', values: '0+10x10'}
      - {series: 'puddlewick_syncing{instance="bad"}', values: '0x10'}
      - {series: 'puddlewick_syncing{instance="good"}', values: '0x10'}
    interval: 1m
    alert_rule_test:
      - eval_time: 10m
        alertname: PuddlewickHeadBehind
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: "bad has no recent block"}
  - input_series:
      - {series: 'libp2p_peers{instance="bad"}', values: '2x10'}
      - {series: 'libp2p_peers{instance="good"}', values: '3x10'}
    interval: 1m
    alert_rule_test:
      - eval_time: 10m
        alertname: PuddlewickFewPeers
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: "bad has fewer than 3 peers"}
  - input_series:
      - {series: 'puddlewick_peer_clock_offset_seconds{instance="bad"}', values: '-1x10'}
      - {series: 'puddlewick_peer_clock_offset_seconds{instance="good"}', values: '0.1x10'}
    interval: 1m
    alert_rule_test:
      - eval_time: 10m
        alertname: PuddlewickClockOffset
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: "bad disagrees with its peers' clocks"}
  - input_series:
      - {series: 'puddlewick_signers{instance="bad"}', values: '3x2 0x7'}
      - {series: 'puddlewick_signers{instance="good"}', values: '0x10'}
    interval: 1m
    alert_rule_test:
      - eval_time: 10m
        alertname: PuddlewickSignersLost
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: "bad has lost all its signers"}
  - input_series:
      - {series: 'puddlewick_gossip_messages_total{instance="bad",result="dropped"}', values: '0+1x10'}
      - {series: 'puddlewick_gossip_messages_total{instance="good",result="accept"}', values: '0+1x10'}
    interval: 1m
    alert_rule_test:
      - eval_time: 10m
        alertname: PuddlewickGossipDropped
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: "bad drops gossip because a queue is full"}
  # One lagging node is no stall. It becomes one when the other stops finalizing too.
  - input_series:
      - {series: 'puddlewick_clock_slot{instance="bad"}', values: '0+10x30'}
      - {series: 'puddlewick_clock_slot{instance="good"}', values: '0+10x30'}
      - {series: 'puddlewick_finalized_slot{instance="bad"}', values: '0x30'}
      - {series: 'puddlewick_finalized_slot{instance="good"}', values: '0+10x10 100x19'}
    interval: 1m
    alert_rule_test:
      - {eval_time: 12m, alertname: PuddlewickFinalityStalled, exp_alerts: []}
      - eval_time: 25m
        alertname: PuddlewickFinalityStalled
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Finality has stalled; see the stall runbook", absent_members: ""}
  - input_series:
      - {series: 'up{instance="bad",job="puddlewick-signer"}', values: '0x10'}
      - {series: 'up{instance="good",job="puddlewick-signer"}', values: '1x10'}
      - {series: 'puddlewick_signer_healthy{instance="bad",group_id="7"}', values: '0x10'}
      - {series: 'puddlewick_signer_healthy{instance="good",group_id="7"}', values: '1x10'}
      - {series: 'puddlewick_signer_usable_clients{instance="bad"}', values: '2x10'}
      - {series: 'puddlewick_signer_usable_clients{instance="good"}', values: '3x10'}
      - {series: 'puddlewick_signer_required_clients{instance="bad"}', values: '2x10'}
      - {series: 'puddlewick_signer_required_clients{instance="good"}', values: '2x10'}
      - {series: 'puddlewick_signer_credential_expiry_timestamp_seconds{instance="bad"}', values: '86400x10'}
      - {series: 'puddlewick_signer_credential_expiry_timestamp_seconds{instance="good"}', values: '2600000x10'}
    interval: 1m
    alert_rule_test:
      - eval_time: 10m
        alertname: PuddlewickSignerDown
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad, job: puddlewick-signer}
            exp_annotations: {summary: "The signer bad does not answer"}
      - eval_time: 10m
        alertname: PuddlewickSignerNotVoting
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad, group_id: "7"}
            exp_annotations: {summary: "The signer bad of group 7 is not voting; its /health says why"}
      - eval_time: 10m
        alertname: PuddlewickSignerFailoverLost
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: "The signer bad stops voting if one more client fails"}
      - eval_time: 10m
        alertname: PuddlewickCredentialExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: "The credential of bad expires at 1970-01-02 00:00:00 +0000 UTC; run puddlewick credential renew"}
  - input_series:
      # 30 days and 5 minutes, so the threshold is crossed between the two evaluations.
      - {series: 'puddlewick_gateway_api_token_expiry_timestamp_seconds{instance="bad"}', values: '2592300x10'}
      - {series: 'puddlewick_gateway_api_token_expiry_timestamp_seconds{instance="good"}', values: '2600000x10'}
    interval: 1m
    alert_rule_test:
      - eval_time: 4m
        alertname: PuddlewickGatewayTokenExpiring
        exp_alerts: []
      - eval_time: 10m
        alertname: PuddlewickGatewayTokenExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: "The API token of the gateway bad expires at 1970-01-31 00:05:00 +0000 UTC; renew it"}
  - input_series:
      - {series: 'puddlewick_upgrade_version{instance="bad"}', values: '3x10'}
      - {series: 'puddlewick_upgrade_version{instance="good"}', values: '3x10'}
      - {series: 'puddlewick_highest_version{instance="bad"}', values: '2x10'}
      - {series: 'puddlewick_highest_version{instance="good"}', values: '3x10'}
      - {series: 'puddlewick_upgrade_required{instance="bad"}', values: '0x4 1x5'}
      - {series: 'puddlewick_upgrade_required{instance="good"}', values: '0x10'}
    interval: 1m
    alert_rule_test:
      - eval_time: 2m
        alertname: PuddlewickUpgradeScheduled
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations: {summary: "bad lacks the scheduled protocol version 3; see the upgrade runbook"}
      - eval_time: 10m
        alertname: PuddlewickUpgradeRequired
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad}
            exp_annotations: {summary: "bad has stopped, because it lacks the network's protocol version"}
  # One node that misses Elm is outvoted by two. Then Birch stops, leaving exactly two thirds, and then Cedar.
  - input_series:
      - {series: 'puddlewick_syncing{instance="a"}', values: '0x10'}
      - {series: 'puddlewick_diverged{instance="a"}', values: '0x10'}
      - {series: 'puddlewick_upgrade_required{instance="a"}', values: '0x10'}
      - {series: 'puddlewick_syncing{instance="b"}', values: '0x10'}
      - {series: 'puddlewick_diverged{instance="b"}', values: '0x10'}
      - {series: 'puddlewick_upgrade_required{instance="b"}', values: '0x10'}
      - {series: 'puddlewick_syncing{instance="c"}', values: '0x10'}
      - {series: 'puddlewick_diverged{instance="c"}', values: '0x10'}
      - {series: 'puddlewick_upgrade_required{instance="c"}', values: '0x10'}
      - {series: 'puddlewick_voting_stake_ratio{instance="a"}', values: '1 1 0.6666666666666666x1 0.66665x1'}
      - {series: 'puddlewick_voting_stake_ratio{instance="b"}', values: '1 1 0.6666666666666666x1 0.66665x1'}
      - {series: 'puddlewick_voting_stake_ratio{instance="c"}', values: '0.1x5'}
      - {series: 'puddlewick_absent_groups{instance="c",member="4",name="Elm"}', values: '1x5'}
      - {series: 'puddlewick_absent_groups{instance="a",member="1",name="Birch"}', values: '_ _ 2x3'}
      - {series: 'puddlewick_absent_groups{instance="b",member="1",name="Birch"}', values: '_ _ 2x3'}
      - {series: 'puddlewick_absent_groups{instance="a",member="2",name="Cedar"}', values: '_ _ _ _ 1 1'}
      - {series: 'puddlewick_absent_groups{instance="b",member="2",name="Cedar"}', values: '_ _ _ _ 1 1'}
    interval: 1m
    alert_rule_test:
      - {eval_time: 1m, alertname: PuddlewickGroupsNotVoting, exp_alerts: []}
      - {eval_time: 1m, alertname: PuddlewickMarginLow, exp_alerts: []}
      - eval_time: 3m
        alertname: PuddlewickGroupsNotVoting
        exp_alerts:
          - exp_labels: {severity: warning, member: "1", name: Birch}
            exp_annotations: {summary: "2 of the key groups of Birch are not voting"}
      - eval_time: 3m
        alertname: PuddlewickMarginLow
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Only 66.67% of the stake votes, and finality needs two thirds; postpone restarts", absent_members: Birch}
      - {eval_time: 3m, alertname: PuddlewickFinalityStalled, exp_alerts: []}
      - eval_time: 5m
        alertname: PuddlewickFinalityStalled
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Finality has stalled; see the stall runbook", absent_members: "Birch, Cedar"}
  # No block after slot 0, so no group is known to be absent.
  - input_series:
      - {series: 'puddlewick_syncing{instance="a"}', values: '0x10'}
      - {series: 'puddlewick_diverged{instance="a"}', values: '0x10'}
      - {series: 'puddlewick_upgrade_required{instance="a"}', values: '0x10'}
      - {series: 'puddlewick_protocol_version{instance="a"}', values: '2 2 1 2 2'}
      - {series: 'puddlewick_clock_slot{instance="a"}', values: '0 2 3 3 17'}
      - {series: 'puddlewick_finalized_slot{instance="a"}', values: '0x4'}
      - {series: 'beacon_head_slot{instance="a"}', values: '0x4'}
    interval: 1m
    alert_rule_test:
      - {eval_time: 1m, alertname: PuddlewickFinalityLate, exp_alerts: []}
      - {eval_time: 2m, alertname: PuddlewickFinalityLate, exp_alerts: []}
      - eval_time: 3m
        alertname: PuddlewickFinalityLate
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No block has been finalized for 3 slots", absent_members: ""}
      - eval_time: 4m
        alertname: PuddlewickFinalityStalled
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Finality has stalled; see the stall runbook", absent_members: ""}
  # "good" restarts once. "bad" exits at each first signature.
  - input_series:
      - {series: 'puddlewick_signer_healthy{instance="bad",group_id="7"}', values: '1 stale 0x7 stale 0x7 stale 0x7'}
      - {series: 'puddlewick_signer_votes_total{instance="bad",group_id="7"}', values: '9 stale 0x7 stale 0x7 stale 0x7'}
      - {series: 'puddlewick_signer_healthy{instance="good",group_id="8"}', values: '1x8 stale 0x9 1x7'}
      - {series: 'puddlewick_signer_votes_total{instance="good",group_id="8"}', values: '9x8 stale 0x9 1x7'}
    interval: 2s
    alert_rule_test:
      - eval_time: 38s
        alertname: PuddlewickSignerNotVoting
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad, group_id: "7"}
            exp_annotations: {summary: "The signer bad of group 7 is not voting; its /health says why"}
  # All of the active set votes, but no certificate follows slot 10, as when a pending set lacks two thirds.
  # The signer "stopped" has not voted since before the stall.
  - input_series:
      - {series: 'puddlewick_signer_healthy{instance="voting"}', values: '1x3'}
      - {series: 'puddlewick_signer_last_vote_slot{instance="voting"}', values: '10 26 27 29'}
      - {series: 'puddlewick_signer_lock_slot{instance="voting"}', values: '10 10 10 28'}
      - {series: 'puddlewick_signer_healthy{instance="stopped"}', values: '0x3'}
      - {series: 'puddlewick_signer_last_vote_slot{instance="stopped"}', values: '5x3'}
      - {series: 'puddlewick_signer_lock_slot{instance="stopped"}', values: '5x3'}
    interval: 1m
    alert_rule_test:
      - {eval_time: 1m, alertname: PuddlewickFinalityStalled, exp_alerts: []}
      - eval_time: 2m
        alertname: PuddlewickFinalityStalled
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Finality has stalled; see the stall runbook", absent_members: ""}
      - {eval_time: 3m, alertname: PuddlewickFinalityStalled, exp_alerts: []}
  # "busy" always has a queue, but finalizes far more. "stuck" finalizes nothing. "new" has had its queue for a moment.
  - input_series:
      - {series: 'puddlewick_gateway_queued_payments{instance="busy"}', values: '300x8'}
      - {series: 'puddlewick_gateway_finalized_payments_total{instance="busy"}', values: '0+4500x8'}
      - {series: 'puddlewick_gateway_queued_payments{instance="stuck"}', values: '0 0 2x6'}
      - {series: 'puddlewick_gateway_finalized_payments_total{instance="stuck"}', values: '7x8'}
      - {series: 'puddlewick_gateway_queued_payments{instance="new"}', values: '_x6 5x2'}
      - {series: 'puddlewick_gateway_finalized_payments_total{instance="new"}', values: '_x6 0x2'}
    interval: 15s
    alert_rule_test:
      - {eval_time: 1m, alertname: PuddlewickPaymentsQueued, exp_alerts: []}
      - eval_time: 2m
        alertname: PuddlewickPaymentsQueued
        exp_alerts:
          - exp_labels: {severity: warning, instance: stuck}
            exp_annotations: {summary: "The gateway stuck has had at least 2 payments queued for a minute, and finalized fewer; see its /v1/health"}
  # Both gateways see account 7 fall below its floor. Account 9 is another member's. "b" starts with a duplicate.
  - input_series:
      - {series: 'puddlewick_gateway_balance_minor_units{instance="a",account="7"}', values: '5000000 4999999x9'}
      - {series: 'puddlewick_gateway_balance_minor_units{instance="b",account="7"}', values: '5000000 4999999x9'}
      - {series: 'puddlewick_gateway_balance_floor_minor_units{instance="a",account="7"}', values: '5000000x10'}
      - {series: 'puddlewick_gateway_balance_floor_minor_units{instance="b",account="7"}', values: '5000000x10'}
      - {series: 'puddlewick_gateway_balance_floor_minor_units{instance="a",account="9"}', values: '1x10'}
      - {series: 'puddlewick_gateway_duplicate_payments_total{instance="a"}', values: '0x10'}
      - {series: 'puddlewick_gateway_duplicate_payments_total{instance="b"}', values: '1 1 0x8'}
    interval: 1m
    alert_rule_test:
      - {eval_time: 0m, alertname: PuddlewickBalanceLow, exp_alerts: []}
      - eval_time: 1m
        alertname: PuddlewickBalanceLow
        exp_alerts:
          - exp_labels: {severity: warning, account: "7"}
            exp_annotations: {summary: "Account 7 has 4999999 minor units, which is below its floor"}
      - eval_time: 6m
        alertname: PuddlewickBalanceUnknown
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, account: "9"}
            exp_annotations: {summary: "The gateway a has a floor but no balance for account 9; check that it is your account"}
      - eval_time: 6m
        alertname: PuddlewickDuplicatePayment
        exp_alerts:
          - exp_labels: {severity: critical, instance: b}
            exp_annotations: {summary: "Two accounts have paid one UETR; the log of the gateway b names both transfers"}
  # /var loses 6 GiB a minute. /boot is small, and holds no store.
  - input_series:
      - {series: 'node_filesystem_avail_bytes{job="puddlewick-host",instance="a",mountpoint="/var"}', values: '12884901888 6442450944 0'}
      - {series: 'node_filesystem_size_bytes{job="puddlewick-host",instance="a",mountpoint="/var"}', values: '1e12x2'}
      - {series: 'node_filesystem_readonly{job="puddlewick-host",instance="a",mountpoint="/var"}', values: '0x2'}
      - {series: 'node_filesystem_avail_bytes{job="puddlewick-host",instance="a",mountpoint="/boot"}', values: '1e8x2'}
      - {series: 'node_filesystem_size_bytes{job="puddlewick-host",instance="a",mountpoint="/boot"}', values: '1e9x2'}
      - {series: 'node_filesystem_readonly{job="puddlewick-host",instance="a",mountpoint="/boot"}', values: '0x2'}
    interval: 1m
    alert_rule_test:
      - {eval_time: 0m, alertname: PuddlewickDiskSpaceLow, exp_alerts: []}
      - {eval_time: 1m, alertname: PuddlewickDiskFull, exp_alerts: []}
      - eval_time: 1m
        alertname: PuddlewickDiskSpaceLow
        exp_alerts:
          - exp_labels: {severity: warning, job: puddlewick-host, instance: a, mountpoint: /var}
            exp_annotations: {summary: "/var of a has 6GiB free"}
      - eval_time: 2m
        alertname: PuddlewickDiskFull
        exp_alerts:
          - exp_labels: {severity: critical, job: puddlewick-host, instance: a, mountpoint: /var}
            exp_annotations: {summary: "/var of a has under 1 GiB free; a failed write stops a node, a signer or a gateway"}
  # The nodes keep 200 slots. The export a is healthy, b hangs at slot 1000, c has a gap, and d is down.
  - input_series:
      - {series: 'puddlewick_finalized_slot{instance="n"}', values: '1010+10x12'}
      - {series: 'puddlewick_archive_last_slot{instance="a"}', values: '980+10x12'}
      - {series: 'puddlewick_archive_last_slot{instance="b"}', values: '1000x12'}
      - {series: 'puddlewick_archive_earliest_node_slot{instance="a"}', values: '810+10x12'}
      - {series: 'puddlewick_archive_earliest_node_slot{instance="b"}', values: '810+10x12'}
      - {series: 'puddlewick_archive_file_slots{instance="a"}', values: '32x12'}
      - {series: 'puddlewick_archive_file_slots{instance="b"}', values: '32x12'}
      - {series: 'puddlewick_archive_gaps{instance="a"}', values: '0x12'}
      - {series: 'puddlewick_archive_gaps{instance="c"}', values: '1x12'}
      - {series: 'puddlewick_archive_damaged_files{instance="a"}', values: '0x12'}
      - {series: 'puddlewick_archive_damaged_files{instance="c"}', values: '0x12'}
      - {series: 'up{job="puddlewick-archive",instance="d"}', values: '0x12'}
    interval: 1m
    alert_rule_test:
      - {eval_time: 5m, alertname: PuddlewickArchiveLate, exp_alerts: []}
      - eval_time: 8m
        alertname: PuddlewickArchiveLate
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "The archive export b is 90 slots behind; see its log"}
      - {eval_time: 9m, alertname: PuddlewickArchiveNearPruning, exp_alerts: []}
      - eval_time: 10m
        alertname: PuddlewickArchiveNearPruning
        exp_alerts:
          - exp_labels: {severity: critical, instance: b}
            exp_annotations: {summary: "The nodes will prune blocks that the archive b lacks in 90 slots; raise retain-epochs"}
      - eval_time: 6m
        alertname: PuddlewickArchiveIncomplete
        exp_alerts:
          - exp_labels: {severity: critical, instance: c}
            exp_annotations: {summary: "The archive c has 1 gaps or damaged files; give its export another member's --archive"}
      - eval_time: 3m
        alertname: PuddlewickArchiveDown
        exp_alerts:
          - exp_labels: {severity: critical, job: puddlewick-archive, instance: d}
            exp_annotations: {summary: "The archive export d does not answer, and the nodes go on pruning"}
  # The export a reaches no node, b has no such metric, and c is healthy. After 10 minutes no node is scraped either.
  - input_series:
      - {series: 'puddlewick_finalized_slot{instance="n"}', values: '1010+10x10 stale'}
      - {series: 'puddlewick_archive_last_slot{instance="a"}', values: '1000x14'}
      - {series: 'puddlewick_archive_last_slot{instance="b"}', values: '1000x14'}
      - {series: 'puddlewick_archive_last_slot{instance="c"}', values: '980+10x14'}
      - {series: 'puddlewick_archive_earliest_node_slot{instance="a"}', values: '810 NaN NaN NaN NaN'}
      - {series: 'puddlewick_archive_earliest_node_slot{instance="c"}', values: '810+10x14'}
      - {series: 'puddlewick_archive_file_slots{instance="a"}', values: '32x14'}
      - {series: 'puddlewick_archive_file_slots{instance="b"}', values: '32x14'}
      - {series: 'puddlewick_archive_file_slots{instance="c"}', values: '32x14'}
    interval: 1m
    alert_rule_test:
      - {eval_time: 2m, alertname: PuddlewickArchiveNearPruning, exp_alerts: []}
      - eval_time: 3m
        alertname: PuddlewickArchiveNearPruning
        exp_alerts:
          - &export_a
            exp_labels: {severity: critical, instance: a, input: missing}
            exp_annotations: {summary: "The export a or Prometheus reaches no node, so the nodes may prune blocks that the archive lacks; see its log"}
          - &export_b
            exp_labels: {severity: critical, instance: b, input: missing}
            exp_annotations: {summary: "The export b or Prometheus reaches no node, so the nodes may prune blocks that the archive lacks; see its log"}
      - eval_time: 14m
        alertname: PuddlewickArchiveNearPruning
        exp_alerts:
          - *export_a
          - *export_b
          - exp_labels: {severity: critical, instance: c, input: missing}
            exp_annotations: {summary: "The export c or Prometheus reaches no node, so the nodes may prune blocks that the archive lacks; see its log"}
  # Two members omit in each of their slots, and one did so twice.
  - input_series:
      - {series: 'puddlewick_omitting_slots_total{instance="n",member="0",name="alder"}', values: '1+1x6'}
      - {series: 'puddlewick_omitting_slots_total{instance="n",member="1",name="birch"}', values: '1+1x6'}
      - {series: 'puddlewick_omitting_slots_total{instance="n",member="2",name="cedar"}', values: '1 2x5'}
    interval: 1m
    alert_rule_test:
      - {eval_time: 3m, alertname: PuddlewickTransfersOmitted, exp_alerts: []}
      - eval_time: 6m
        alertname: PuddlewickTransfersOmitted
        exp_alerts:
          - exp_labels: {severity: warning, member: 0, name: alder}
            exp_annotations: {summary: "The proposers of alder have left out waiting transfers in 7 slots of the last hour"}
          - exp_labels: {severity: warning, member: 1, name: birch}
            exp_annotations: {summary: "The proposers of birch have left out waiting transfers in 7 slots of the last hour"}
  # A node exports a member's counter only from its first omission on.
  - input_series:
      - {series: 'up{job="puddlewick",instance="n"}', values: '1x400'}
      - {series: 'puddlewick_omitting_slots_total{instance="n",member="0",name="alder"}', values: '_x370 1x4 2 3 4 5x20'}
    interval: 10s
    alert_rule_test:
      - eval_time: 65m
        alertname: PuddlewickTransfersOmitted
        exp_alerts:
          - exp_labels: {severity: warning, member: 0, name: alder}
            exp_annotations: {summary: "The proposers of alder have left out waiting transfers in 5 slots of the last hour"}
  # An overload counts against every slot for two minutes. Only alder continues.
  - input_series:
      - {series: 'puddlewick_omitting_slots_total{instance="n",member="0",name="alder"}', values: '0+3x10'}
      - {series: 'puddlewick_omitting_slots_total{instance="n",member="1",name="birch"}', values: '0 3 6x8'}
      - {series: 'puddlewick_omitting_slots_total{instance="n",member="2",name="cedar"}', values: '0 4 7x8'}
    interval: 1m
    alert_rule_test:
      - {eval_time: 4m, alertname: PuddlewickTransfersOmitted, exp_alerts: []}
      - eval_time: 10m
        alertname: PuddlewickTransfersOmitted
        exp_alerts:
          - exp_labels: {severity: warning, member: 0, name: alder}
            exp_annotations: {summary: "The proposers of alder have left out waiting transfers in 30 slots of the last hour"}
