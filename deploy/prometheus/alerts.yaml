# Alert rules for one member's nodes, signers, gateways and hosts, with the job names of prometheus.yaml.
# The thresholds assume 6-second slots and 32-slot epochs.
groups:
  - name: puddlewick-network
    # The votes show an absence after about three slots. This interval reports it within the fourth.
    interval: 1s
    rules:
      - record: instance:puddlewick_ready:bool
        expr: (puddlewick_syncing + puddlewick_diverged + puddlewick_upgrade_required == 0) + 1
      # Half of the ready nodes decide, because one that is cut off misses everyone, and one that has just started nobody.
      - record: network:puddlewick_voting_stake_ratio:median
        expr: quantile(0.5, puddlewick_voting_stake_ratio and instance:puddlewick_ready:bool)
      - record: member:puddlewick_absent_groups:max
        expr: |
          max by (member, name) (puddlewick_absent_groups and on (instance) instance:puddlewick_ready:bool)
          and count by (member, name) (puddlewick_absent_groups and on (instance) instance:puddlewick_ready:bool)
            >= scalar(count(instance:puddlewick_ready:bool)) / 2
      - alert: PuddlewickGroupsNotVoting
        expr: member:puddlewick_absent_groups:max > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} of the key groups of {{ $labels.name }} are not voting"
      - alert: PuddlewickMarginLow
        # Over half of the third that may be absent is.
        expr: network:puddlewick_voting_stake_ratio:median < 0.83333
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the stake votes, and finality needs two thirds; postpone restarts"
          absent_members: &absent_members '{{ range $index, $member := query "member:puddlewick_absent_groups:max" | sortByLabel "name" }}{{ if $index }}, {{ end }}{{ $member.Labels.name }}{{ end }}'
      - alert: PuddlewickFinalityLate
        # Version 2 finalizes each block within its slot, so one missed slot gives a distance of 2.
        expr: min((puddlewick_clock_slot - puddlewick_finalized_slot) and puddlewick_protocol_version >= 2 and instance:puddlewick_ready:bool) > 2
        labels: {severity: warning}
        annotations:
          summary: "No block has been finalized for {{ $value }} slots"
          absent_members: *absent_members
      - alert: PuddlewickFinalityStalled
        # Too few votes, no block to vote for, no certificate, or no epoch finality, whose healthy distance reaches 33 slots.
        # A vote raises its signer's lock to the slot of the chain's latest certificate.
        expr: |
          network:puddlewick_voting_stake_ratio:median < 0.66666
          or min((puddlewick_clock_slot - beacon_head_slot) and instance:puddlewick_ready:bool) > 16
          or min((puddlewick_signer_last_vote_slot - puddlewick_signer_lock_slot) and puddlewick_signer_healthy == 1) > 16
          or min(puddlewick_clock_slot - puddlewick_finalized_slot) > 72
        labels: {severity: critical}
        annotations:
          summary: "Finality has stalled; see the stall runbook"
          absent_members: *absent_members

  - name: puddlewick-proposers
    rules:
      # Each node counts only for the transfers that it holds.
      - record: member:puddlewick_omitting_slots:increase1h
        # A counter appears with its first increment, which increase() does not see.
        expr: |
          max by (member, name) (
            (round(increase(puddlewick_omitting_slots_total[1h])) + 1 unless puddlewick_omitting_slots_total offset 1h and on (instance) up offset 1h == 1)
            or round(increase(puddlewick_omitting_slots_total[1h]))
          )
      # Overload, or a node's own links, count against nearly every slot. Faulty members propose under a third of them.
      - record: network:puddlewick_omitting_slots:ratio2m
        expr: max(sum by (instance) (increase(puddlewick_omitting_slots_total[2m]))) / 20
      - alert: PuddlewickTransfersOmitted
        expr: |
          member:puddlewick_omitting_slots:increase1h >= 5
          unless (
            member:puddlewick_omitting_slots:increase1h <= 4 * scalar(quantile(0.5, member:puddlewick_omitting_slots:increase1h))
            and on () max_over_time(network:puddlewick_omitting_slots:ratio2m[1h]) > 0.75
          )
        labels: {severity: warning}
        annotations:
          summary: "The proposers of {{ $labels.name }} have left out waiting transfers in {{ $value }} slots of the last hour"

  - name: puddlewick-signers
    rules:
      - alert: PuddlewickSignerDown
        expr: up{job="puddlewick-signer"} == 0
        for: 10s # systemd restarts a signer in 2 s.
        labels: {severity: critical}
        annotations:
          summary: "The signer {{ $labels.instance }} does not answer"
      - alert: PuddlewickSignerNotVoting
        # A signer is unhealthy until its first vote. The range allows for one restart's fence, and spans repeated restarts.
        expr: (puddlewick_signer_healthy == 0 unless puddlewick_signer_votes_total == 0) or max_over_time(puddlewick_signer_healthy[24s]) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "The signer {{ $labels.instance }} of group {{ $labels.group_id }} is not voting; its /health says why"
      - alert: PuddlewickSignerFailoverLost
        expr: puddlewick_signer_usable_clients == puddlewick_signer_required_clients > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The signer {{ $labels.instance }} stops voting if one more client fails"

  - name: puddlewick-gateways
    rules:
      - alert: PuddlewickGatewayDown
        expr: up{job="puddlewick-gateway"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The gateway {{ $labels.instance }} does not answer, or refuses the token of Prometheus"
      - alert: PuddlewickGatewayBehind
        expr: puddlewick_gateway_finality_lag_slots > 8
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The gateway {{ $labels.instance }} has read no finalized block for {{ $value }} slots"
      - alert: PuddlewickPaymentsQueued
        # A busy gateway's queue is never empty. This one has stayed longer than what a minute has finalized.
        expr: |
          min_over_time(puddlewick_gateway_queued_payments[1m]) > increase(puddlewick_gateway_finalized_payments_total[1m])
          and puddlewick_gateway_queued_payments offset 1m
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} has had at least {{ $value }} payments queued for a minute, and finalized fewer; see its /v1/health"
      - alert: PuddlewickDuplicatePayment
        # The counter starts at zero with each process, which may find a duplicate before its first scrape.
        expr: max_over_time(puddlewick_gateway_duplicate_payments_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Two accounts have paid one UETR; the log of the gateway {{ $labels.instance }} names both transfers"
      - alert: PuddlewickBalanceLow
        expr: max by (account) (puddlewick_gateway_balance_minor_units < puddlewick_gateway_balance_floor_minor_units)
        labels: {severity: warning}
        annotations:
          summary: "Account {{ $labels.account }} has {{ $value | printf \"%.0f\" }} minor units, which is below its floor"
      - alert: PuddlewickBalanceUnknown
        expr: puddlewick_gateway_balance_floor_minor_units unless puddlewick_gateway_balance_minor_units
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} has a floor but no balance for account {{ $labels.account }}; check that it is your account"
      - alert: PuddlewickPolicyInvalid
        expr: puddlewick_gateway_policy_valid == 0
        for: 5s # A file is empty for a moment while an editor saves it.
        labels: {severity: critical}
        annotations:
          summary: "The gateway {{ $labels.instance }} refuses new payments, because its policy file is invalid; its log says why"
      - alert: PuddlewickGatewayTokenExpiring
        expr: puddlewick_gateway_api_token_expiry_timestamp_seconds < time() + 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The API token of the gateway {{ $labels.instance }} expires at {{ $value | humanizeTimestamp }}; renew it"

  - name: puddlewick-hosts
    rules:
      # The thresholds are those of `puddlewick doctor`. A file system below 20 GiB, such as /boot, is taken to hold no store.
      - record: mountpoint:puddlewick_disk_free:bytes
        expr: |
          node_filesystem_avail_bytes{job="puddlewick-host", fstype!~"tmpfs|ramfs"}
          and node_filesystem_size_bytes >= 20 * 2^30 and node_filesystem_readonly == 0
      - alert: PuddlewickDiskSpaceLow
        expr: mountpoint:puddlewick_disk_free:bytes < 10 * 2^30
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.mountpoint }} of {{ $labels.instance }} has {{ $value | humanize1024 }}B free"
      - alert: PuddlewickDiskFull
        expr: mountpoint:puddlewick_disk_free:bytes < 2^30
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.mountpoint }} of {{ $labels.instance }} has under 1 GiB free; a failed write stops a node, a signer or a gateway"
      - alert: PuddlewickDiskUnmonitored
        expr: up{job="puddlewick-host"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node exporter {{ $labels.instance }} does not answer, so no alert covers its disks"

  - name: puddlewick
    rules:
      - alert: PuddlewickNodeDown
        expr: up{job="puddlewick"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: PuddlewickDiverged
        expr: puddlewick_diverged == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} rejects a certified block; see the root mismatch runbook"
      - alert: PuddlewickUpgradeRequired
        expr: puddlewick_upgrade_required == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped, because it lacks the network's protocol version"
      - alert: PuddlewickUpgradeScheduled
        expr: puddlewick_upgrade_version > puddlewick_highest_version and puddlewick_upgrade_required == 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks the scheduled protocol version {{ $value }}; see the upgrade runbook"
      - alert: PuddlewickCredentialExpiring
        expr: |
          (puddlewick_credential_expiry_timestamp_seconds or puddlewick_signer_credential_expiry_timestamp_seconds
            or puddlewick_gateway_peer_credential_expiry_timestamp_seconds) < time() + 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The credential of {{ $labels.instance }} expires at {{ $value | humanizeTimestamp }}; run puddlewick credential renew"
      - alert: PuddlewickSyncing
        expr: puddlewick_syncing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been syncing for 5 minutes"
      - alert: PuddlewickHeadBehind
        expr: puddlewick_clock_slot - beacon_head_slot > 8 and puddlewick_syncing == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no recent block"
      - alert: PuddlewickFewPeers
        expr: libp2p_peers < 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has fewer than 3 peers"
      - alert: PuddlewickClockOffset
        # Peers drop blocks that are more than 0.5 s early.
        expr: abs(puddlewick_peer_clock_offset_seconds) > 0.4
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} disagrees with its peers' clocks"
      - alert: PuddlewickSignersLost
        expr: puddlewick_signers == 0 and max_over_time(puddlewick_signers[1h]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lost all its signers"
      - alert: PuddlewickGossipDropped
        expr: sum by (instance) (increase(puddlewick_gossip_messages_total{result="dropped"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops gossip because a queue is full"
  - name: puddlewick-archive
    rules:
      - alert: PuddlewickArchiveDown
        expr: up{job="puddlewick-archive"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The archive export {{ $labels.instance }} does not answer, and the nodes go on pruning"
      - alert: PuddlewickArchiveLate
        # A healthy export is up to one file behind. After a stall it has several to write.
        expr: scalar(max(puddlewick_finalized_slot)) - puddlewick_archive_last_slot > 2 * puddlewick_archive_file_slots
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The archive export {{ $labels.instance }} is {{ $value }} slots behind; see its log"
      - alert: PuddlewickArchiveNearPruning
        # The export is behind by over half of what the nodes keep.
        expr: |
          (puddlewick_archive_last_slot - puddlewick_archive_earliest_node_slot < scalar(max(puddlewick_finalized_slot)) - puddlewick_archive_last_slot)
          and puddlewick_archive_earliest_node_slot > 1
        labels: {severity: critical}
        annotations:
          summary: "The nodes will prune blocks that the archive {{ $labels.instance }} lacks in {{ $value }} slots; raise retain-epochs"
      - record: network:puddlewick_finalized_slot:max2m
        expr: max(max_over_time(puddlewick_finalized_slot[2m]))
      - alert: PuddlewickArchiveNearPruning
        # The rules above are silent without their inputs. This one is silent only with them, or while no file is due.
        expr: |
          puddlewick_archive_last_slot
          unless (puddlewick_archive_earliest_node_slot >= 0 and on () network:puddlewick_finalized_slot:max2m)
          unless scalar(network:puddlewick_finalized_slot:max2m) - puddlewick_archive_last_slot <= puddlewick_archive_file_slots
        labels: {severity: critical, input: missing}
        annotations:
          summary: "The export {{ $labels.instance }} or Prometheus reaches no node, so the nodes may prune blocks that the archive lacks; see its log"
      - alert: PuddlewickArchiveIncomplete
        expr: puddlewick_archive_gaps + puddlewick_archive_damaged_files > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The archive {{ $labels.instance }} has {{ $value }} gaps or damaged files; give its export another member's --archive"
