# One client computes wrong roots, an old disk comes back, and every process is killed at once.
network: {nodes: 6, validators: 24, members: 4, accounts: 4, initial_balance: 1000, slot_duration: 1s, slots_per_epoch: 4, slots_per_checkpoint: 1, max_transfers_per_block: 10000}
slots: 40
trace: trace.csv
faults:
  - {slot: 6, action: diverge, nodes: coot, duration_slots: 14}
  - {slot: 23, action: rollback, nodes: "3", snapshot_slot: 4}
  - {slot: 29, action: kill, nodes: all, duration_slots: 1}
expect: {from_slot: 7, to_slot: 19, min_finalized_blocks: 1}
