# The latency target with 30% of the nodes down, at the production slot length.
network: {nodes: 60, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32, slots_per_checkpoint: 32, max_transfers_per_block: 10000}
slots: 96
load: {rate: 333}
faults:
  - {slot: 1, action: kill, nodes: 30%, duration_slots: 1000}
expect: {max_finality_p99_seconds: 225}
