# 30% of the stake loses its connections for 2 s in every 5 s, for a minute.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 16
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
  - {slot: 5, action: partition, nodes: 70%-100%, after_ms: 0, duration_ms: 2000}
  - {slot: 5, action: partition, nodes: 70%-100%, after_ms: 5000, duration_ms: 2000}
  - {slot: 6, action: partition, nodes: 70%-100%, after_ms: 4000, duration_ms: 2000}
  - {slot: 7, action: partition, nodes: 70%-100%, after_ms: 3000, duration_ms: 2000}
  - {slot: 8, action: partition, nodes: 70%-100%, after_ms: 2000, duration_ms: 2000}
  - {slot: 9, action: partition, nodes: 70%-100%, after_ms: 1000, duration_ms: 2000}
  - {slot: 10, action: partition, nodes: 70%-100%, after_ms: 0, duration_ms: 2000}
  - {slot: 10, action: partition, nodes: 70%-100%, after_ms: 5000, duration_ms: 2000}
  - {slot: 11, action: partition, nodes: 70%-100%, after_ms: 4000, duration_ms: 2000}
  - {slot: 12, action: partition, nodes: 70%-100%, after_ms: 3000, duration_ms: 2000}
  - {slot: 13, action: partition, nodes: 70%-100%, after_ms: 2000, duration_ms: 2000}
  - {slot: 14, action: partition, nodes: 70%-100%, after_ms: 1000, duration_ms: 2000}
expect:
  - {from_slot: 5, to_slot: 14, max_finality_p99_seconds: 3}
  - {max_banned_links: 0, max_banned_peers: 0}
