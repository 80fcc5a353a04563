# Alert rules for Puddlewick nodes, scraped under job="puddlewick".
# The thresholds assume 6-second slots and 32-slot epochs.
groups:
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
      - alert: PuddlewickFinalityStalled
        # A healthy distance reaches 33 slots. The best node of the fleet decides.
        expr: min(puddlewick_clock_slot - puddlewick_finalized_slot) > 72
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node has finalized for over two epochs; see the stall runbook"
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
