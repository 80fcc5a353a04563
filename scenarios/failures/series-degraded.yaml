# One minute of each fault that degrades stake without removing it, with its target. The other files here have more variants.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 67
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
  # Flapping: 2 s in every 5 s.
  - {slot: 4, action: partition, nodes: 70%-100%, after_ms: 0, duration_ms: 2000}
  - {slot: 4, action: partition, nodes: 70%-100%, after_ms: 5000, duration_ms: 2000}
  - {slot: 5, action: partition, nodes: 70%-100%, after_ms: 4000, duration_ms: 2000}
  - {slot: 6, action: partition, nodes: 70%-100%, after_ms: 3000, duration_ms: 2000}
  - {slot: 7, action: partition, nodes: 70%-100%, after_ms: 2000, duration_ms: 2000}
  - {slot: 8, action: partition, nodes: 70%-100%, after_ms: 1000, duration_ms: 2000}
  - {slot: 9, action: partition, nodes: 70%-100%, after_ms: 0, duration_ms: 2000}
  - {slot: 9, action: partition, nodes: 70%-100%, after_ms: 5000, duration_ms: 2000}
  - {slot: 10, action: partition, nodes: 70%-100%, after_ms: 4000, duration_ms: 2000}
  - {slot: 11, action: partition, nodes: 70%-100%, after_ms: 3000, duration_ms: 2000}
  - {slot: 12, action: partition, nodes: 70%-100%, after_ms: 2000, duration_ms: 2000}
  - {slot: 13, action: partition, nodes: 70%-100%, after_ms: 1000, duration_ms: 2000}
  # Pauses: 1.5 s in every 4 s.
  - {slot: 15, action: pause, nodes: 30%, after_ms: 0, duration_ms: 1500}
  - {slot: 15, action: pause, nodes: 35%-65%, after_ms: 4000, duration_ms: 1500}
  - {slot: 16, action: pause, nodes: 70%-100%, after_ms: 2000, duration_ms: 1500}
  - {slot: 17, action: pause, nodes: 30%, after_ms: 0, duration_ms: 1500}
  - {slot: 17, action: pause, nodes: 35%-65%, after_ms: 4000, duration_ms: 1500}
  - {slot: 18, action: pause, nodes: 70%-100%, after_ms: 2000, duration_ms: 1500}
  - {slot: 19, action: pause, nodes: 30%, after_ms: 0, duration_ms: 1500}
  - {slot: 19, action: pause, nodes: 35%-65%, after_ms: 4000, duration_ms: 1500}
  - {slot: 20, action: pause, nodes: 70%-100%, after_ms: 2000, duration_ms: 1500}
  - {slot: 21, action: pause, nodes: 30%, after_ms: 0, duration_ms: 1500}
  - {slot: 21, action: pause, nodes: 35%-65%, after_ms: 4000, duration_ms: 1500}
  - {slot: 22, action: pause, nodes: 70%-100%, after_ms: 2000, duration_ms: 1500}
  - {slot: 23, action: pause, nodes: 30%, after_ms: 0, duration_ms: 1500}
  - {slot: 23, action: pause, nodes: 35%-65%, after_ms: 4000, duration_ms: 1500}
  - {slot: 24, action: pause, nodes: 70%-100%, after_ms: 2000, duration_ms: 1500}
  - {slot: 26, action: delay_votes, nodes: "members:33%", delay_ms: 500, duration_slots: 10}
  - {slot: 36, action: clock_skew, nodes: "members:50%", offset_ms: -500, duration_slots: 10}
  - {slot: 47, action: clock_skew, nodes: "members:50%", offset_ms: 900, duration_slots: 10}
  - {slot: 58, action: withhold_blocks, nodes: "members:33%", duration_slots: 10}
expect:
  - {from_slot: 4, to_slot: 13, max_finality_p99_seconds: 3}
  - {from_slot: 15, to_slot: 24, max_finality_p99_seconds: 3}
  - {from_slot: 26, to_slot: 35, max_finality_p99_seconds: 3}
  - {from_slot: 36, to_slot: 45, max_finality_p99_seconds: 2}
  - {from_slot: 47, to_slot: 56, max_finality_p99_seconds: 5}
  - {from_slot: 58, to_slot: 67, max_finality_p99_seconds: 4}
  - {max_banned_links: 0, max_banned_peers: 0}
