# The proposer and its node are killed in the middle of a slot, three times. Each expectation covers the next minute.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 36
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
  - {slot: 5, action: kill, nodes: proposer, after_ms: 1000, duration_slots: 5}
  - {slot: 15, action: kill, nodes: proposer, after_ms: 3000, duration_slots: 5}
  - {slot: 25, action: kill, nodes: proposer, after_ms: 5000, duration_slots: 5}
expect:
  - {from_slot: 5, to_slot: 14, max_finality_p99_seconds: 3}
  - {from_slot: 15, to_slot: 24, max_finality_p99_seconds: 3}
  - {from_slot: 25, to_slot: 34, max_finality_p99_seconds: 3}
  - {min_view_changes: 1, min_filled_slot_share: 0.99, max_banned_links: 0}
