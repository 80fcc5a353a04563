# F1: heron starts to encode one field differently in the middle of a run, and is repaired at the end.
network: {nodes: 60, validators: 20000, members: 40, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 211
load: {rate: 333}
faults:
  - {slot: 12, action: diverge, nodes: heron, duration_slots: 200}
expect: {from_slot: 12, min_block_share: 0.99, max_finality_delay_slots: 5, max_divergence_report_slots: 2}
