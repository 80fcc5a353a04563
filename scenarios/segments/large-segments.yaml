# Bug 981: at 14,000 transfers/s, one pause leaves a backlog of over 65,536 transfers (SEGMENT-BULK-1).
# Slots must have several segments again afterwards, as they had before.
network: {nodes: 3, validators: 60, members: 3, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32, max_transfers_per_block: 250000}
slots: 14
load: {rate: 14000}
faults:
  - {slot: 5, action: pause, nodes: all, process: signer, duration_slots: 1}
expect:
  - {from_slot: 2, to_slot: 3, max_finality_p99_seconds: 3}
  - {from_slot: 11, to_slot: 14, min_segments_per_slot: 2}
