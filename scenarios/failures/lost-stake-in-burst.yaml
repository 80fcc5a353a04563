# 30% of the stake is lost silently in the third slot of a tenfold burst, three times. The target is for the median loss.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 47
load:
  rate: 333
  bursts:
    - {slot: 3, duration_slots: 5, factor: 10}
    - {slot: 18, duration_slots: 5, factor: 10}
    - {slot: 33, duration_slots: 5, factor: 10}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
  - {slot: 5, action: pause, nodes: 70%-100%, after_ms: 1000, duration_slots: 11}
  - {slot: 20, action: pause, nodes: 70%-100%, after_ms: 3000, duration_slots: 11}
  - {slot: 35, action: pause, nodes: 70%-100%, after_ms: 5000, duration_slots: 11}
expect:
  - {from_slot: 5, to_slot: 14, max_finality_p99_seconds: 4}
  - {from_slot: 20, to_slot: 29, max_finality_p99_seconds: 4}
  - {from_slot: 35, to_slot: 44, max_finality_p99_seconds: 4}
  - {max_banned_links: 0, max_banned_peers: 0}
