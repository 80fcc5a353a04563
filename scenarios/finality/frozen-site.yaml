# 30% of the members stop answering without closing a connection. Their banks fail over, and the schedule skips them.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 44
load: {rate: 333}
faults:
  - {slot: 6, action: pause, nodes: "members:30%", duration_slots: 30}
expect:
  - {from_slot: 16, to_slot: 34, min_block_share: 1, max_finality_p99_seconds: 9}
