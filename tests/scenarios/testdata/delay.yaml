# A delay that is longer than the fault, so that no vote reaches another node in time.
network: {nodes: 4, validators: 16, members: 4, accounts: 200, slot_duration: 1s, slots_per_epoch: 4}
slots: 12
load: {rate: 20}
faults:
  - {slot: 1, action: delay, delay_ms: 10000, duration_slots: 8}
expect:
  - {from_slot: 4, to_slot: 7, max_finalized_blocks: 0}
