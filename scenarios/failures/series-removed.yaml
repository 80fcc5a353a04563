# One minute of each fault that removes processes, with its target. The other files here have more variants.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 75
load:
  rate: 333
  bursts: [{slot: 65, duration_slots: 5, factor: 10}]
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
  - {slot: 4, action: kill, nodes: proposer, after_ms: 4000, duration_slots: 5}
  - {slot: 14, action: pause, nodes: proposer, after_ms: 1000, duration_slots: 5}
  # Every node and its signer restart, a twentieth in each slot.
  - {slot: 24, action: kill, nodes: 0%-5%, after_ms: 0, duration_ms: 500}
  - {slot: 25, action: kill, nodes: 5%-10%, after_ms: 1300, duration_ms: 500}
  - {slot: 26, action: kill, nodes: 10%-15%, after_ms: 2600, duration_ms: 500}
  - {slot: 27, action: kill, nodes: 15%-20%, after_ms: 3900, duration_ms: 500}
  - {slot: 28, action: kill, nodes: 20%-25%, after_ms: 5200, duration_ms: 500}
  - {slot: 29, action: kill, nodes: 25%-30%, after_ms: 500, duration_ms: 500}
  - {slot: 30, action: kill, nodes: 30%-35%, after_ms: 1800, duration_ms: 500}
  - {slot: 31, action: kill, nodes: 35%-40%, after_ms: 3100, duration_ms: 500}
  - {slot: 32, action: kill, nodes: 40%-45%, after_ms: 4400, duration_ms: 500}
  - {slot: 33, action: kill, nodes: 45%-50%, after_ms: 5700, duration_ms: 500}
  - {slot: 34, action: kill, nodes: 50%-55%, after_ms: 1000, duration_ms: 500}
  - {slot: 35, action: kill, nodes: 55%-60%, after_ms: 2300, duration_ms: 500}
  - {slot: 36, action: kill, nodes: 60%-65%, after_ms: 3600, duration_ms: 500}
  - {slot: 37, action: kill, nodes: 65%-70%, after_ms: 4900, duration_ms: 500}
  - {slot: 38, action: kill, nodes: 70%-75%, after_ms: 200, duration_ms: 500}
  - {slot: 39, action: kill, nodes: 75%-80%, after_ms: 1500, duration_ms: 500}
  - {slot: 40, action: kill, nodes: 80%-85%, after_ms: 2800, duration_ms: 500}
  - {slot: 41, action: kill, nodes: 85%-90%, after_ms: 4100, duration_ms: 500}
  - {slot: 42, action: kill, nodes: 90%-95%, after_ms: 5400, duration_ms: 500}
  - {slot: 43, action: kill, nodes: 95%-100%, after_ms: 700, duration_ms: 500}
  - {slot: 49, action: pause, nodes: 70%-100%, after_ms: 3000, duration_slots: 10}
  - {slot: 66, action: pause, nodes: 70%-100%, after_ms: 3000, duration_slots: 10}
expect:
  - {from_slot: 4, to_slot: 13, max_finality_p99_seconds: 3}
  - {from_slot: 14, to_slot: 23, max_finality_p99_seconds: 3}
  - {from_slot: 24, to_slot: 33, max_finality_p99_seconds: 2}
  - {from_slot: 34, to_slot: 43, max_finality_p99_seconds: 2}
  - {from_slot: 49, to_slot: 58, max_finality_p99_seconds: 3}
  - {from_slot: 66, to_slot: 75, max_finality_p99_seconds: 4}
  - {max_banned_links: 0, max_banned_peers: 0}
