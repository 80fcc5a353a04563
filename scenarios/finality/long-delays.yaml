# Every message between nodes takes longer than a slot. Finality must continue.
network: {nodes: 12, validators: 20000, members: 4, accounts: 100000, slot_duration: 2s, slots_per_epoch: 8}
slots: 120
load: {rate: 333}
faults:
  - {slot: 8, action: delay, delay_ms: 2200, duration_slots: 96}
expect:
  - {from_slot: 10, to_slot: 102, min_finalized_blocks: 8, max_same_slot_finality_share: 0}
  - {from_slot: 112, min_same_slot_finality_share: 1}
  - {max_banned_links: 0, max_banned_peers: 0}
