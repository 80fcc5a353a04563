# The standard load with 40 ms on every link, in each direction. A transfer is final within about a second.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 24
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 400}
expect:
  - {from_slot: 8, max_finality_p99_seconds: 1.1}
