# 13 of 40 members release their blocks three slots late. Each expectation covers a minute.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 35
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
  - {slot: 5, action: withhold_blocks, nodes: "members:33%", duration_slots: 30}
expect:
  - {from_slot: 5, to_slot: 14, max_finality_p99_seconds: 4}
  - {from_slot: 15, to_slot: 24, max_finality_p99_seconds: 4}
  - {from_slot: 25, to_slot: 34, max_finality_p99_seconds: 4}
  - {min_view_changes: 1}
