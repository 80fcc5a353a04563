# F1: the whole network restarts, and heron, which now encodes one field differently, is ready first.
# The expectations start once the other clients have synced and the signers' fences have passed.
network: {nodes: 60, validators: 20000, members: 40, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 229
load: {rate: 333}
faults:
  - {slot: 12, action: diverge, nodes: heron, duration_slots: 218}
  - {slot: 12, action: restart, nodes: all, first: heron, duration_slots: 10}
expect: {from_slot: 30, min_block_share: 0.99, max_finality_delay_slots: 5}
