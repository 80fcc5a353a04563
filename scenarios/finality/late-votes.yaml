# Votes arrive more than a slot late, so each block is finalized through a later one.
network: {nodes: 12, validators: 20000, members: 4, accounts: 100000, slot_duration: 2s, slots_per_epoch: 32}
slots: 60
load: {rate: 333}
faults:
  - {slot: 8, action: delay, port: direct, delay_ms: 1500, duration_slots: 36}
expect:
  - {from_slot: 10, to_slot: 42, min_finalized_blocks: 16, max_same_slot_finality_share: 0}
  - {from_slot: 50, min_same_slot_finality_share: 1}
  - {max_banned_links: 0, max_banned_peers: 0}
