# Each alert fires for the instance "bad" and not for "good".
rule_files: [alerts.yaml]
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
            exp_annotations: {summary: "No node has finalized for over two epochs; see the stall runbook"}
