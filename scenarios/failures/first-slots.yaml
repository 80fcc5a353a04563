# The first slots of a new network are as fast as later ones.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 10
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
expect:
  - {from_slot: 1, to_slot: 3, max_finality_p99_seconds: 1.1}
  - {from_slot: 4, to_slot: 10, max_finality_p99_seconds: 1.1}
