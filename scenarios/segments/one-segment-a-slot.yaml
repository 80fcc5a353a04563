# With an interval of one slot, a slot has one block and one proposer: no backup continues that of a killed one.
network: {nodes: 12, validators: 20000, members: 4, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32, segment_interval: 6s}
slots: 16
load: {rate: 333}
faults:
  - {slot: 10, action: kill, nodes: "members:3", duration_slots: 4}
expect:
  - {max_segments_per_slot: 1, max_view_changes: 0, min_correct_block_share: 1, min_same_slot_finality_share: 1, max_banned_links: 0}
  - {from_slot: 2, to_slot: 8, min_block_share: 1, max_finality_p99_seconds: 7.5}
