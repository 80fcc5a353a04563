# Proposers fail before and within their slots. One slot with two segments, and one view change, meet the expectations.
network: {nodes: 7, validators: 28, members: 7, accounts: 200, slot_duration: 4s, slots_per_epoch: 4}
slots: 12
load: {rate: 20}
faults:
  - {slot: 2, action: restart, nodes: "backup:1", after_ms: 200, duration_ms: 500}
  - {slot: 4, action: pause, nodes: proposer, after_ms: 700, duration_ms: 3500}
  - {slot: 6, action: kill, nodes: proposer, process: signer, after_ms: 300, duration_slots: 1}
  - {slot: 8, action: partition, nodes: proposer, after_ms: 500, duration_ms: 3500}
  - {slot: 11, action: kill, nodes: proposer, duration_slots: 1}
expect: {min_segments_per_slot: 1.01, min_view_changes: 1, max_exits: 0}
