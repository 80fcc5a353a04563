# F1: teal encodes one field differently from genesis on, so its nodes refuse to start. They are repaired at the end.
network: {nodes: 60, validators: 20000, members: 40, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 200
load: {rate: 333}
faults:
  - {slot: 0, action: diverge, nodes: teal, duration_slots: 201}
expect: {min_block_share: 0.99, max_finality_delay_slots: 5, min_exits: 1}
