# For a minute, one 30% of the stake after another pauses for 1.5 s in every 4 s.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 16
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
  - {slot: 5, action: pause, nodes: 30%, after_ms: 0, duration_ms: 1500}
  - {slot: 5, action: pause, nodes: 35%-65%, after_ms: 4000, duration_ms: 1500}
  - {slot: 6, action: pause, nodes: 70%-100%, after_ms: 2000, duration_ms: 1500}
  - {slot: 7, action: pause, nodes: 30%, after_ms: 0, duration_ms: 1500}
  - {slot: 7, action: pause, nodes: 35%-65%, after_ms: 4000, duration_ms: 1500}
  - {slot: 8, action: pause, nodes: 70%-100%, after_ms: 2000, duration_ms: 1500}
  - {slot: 9, action: pause, nodes: 30%, after_ms: 0, duration_ms: 1500}
  - {slot: 9, action: pause, nodes: 35%-65%, after_ms: 4000, duration_ms: 1500}
  - {slot: 10, action: pause, nodes: 70%-100%, after_ms: 2000, duration_ms: 1500}
  - {slot: 11, action: pause, nodes: 30%, after_ms: 0, duration_ms: 1500}
  - {slot: 11, action: pause, nodes: 35%-65%, after_ms: 4000, duration_ms: 1500}
  - {slot: 12, action: pause, nodes: 70%-100%, after_ms: 2000, duration_ms: 1500}
  - {slot: 13, action: pause, nodes: 30%, after_ms: 0, duration_ms: 1500}
  - {slot: 13, action: pause, nodes: 35%-65%, after_ms: 4000, duration_ms: 1500}
  - {slot: 14, action: pause, nodes: 70%-100%, after_ms: 2000, duration_ms: 1500}
expect:
  - {from_slot: 5, to_slot: 14, max_finality_p99_seconds: 3}
  - {max_banned_links: 0, max_banned_peers: 0}
