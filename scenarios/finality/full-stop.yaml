# Everything stops just after a block proof, for 100 slots.
network: {nodes: 12, validators: 20000, members: 4, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32}
slots: 135
load: {rate: 333}
faults:
  - {slot: 10, action: kill, nodes: all, after_ms: 800, duration_slots: 100}
expect:
  - {max_resume_slots: 5}
  - {from_slot: 125, min_block_share: 0.9}
