# Every node and then every signer is killed and restarted, a twentieth at a time and one twentieth in each slot.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 45
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
  - {slot: 5, action: kill, process: node, nodes: 0%-5%, after_ms: 0, duration_ms: 500}
  - {slot: 6, action: kill, process: node, nodes: 5%-10%, after_ms: 1300, duration_ms: 500}
  - {slot: 7, action: kill, process: node, nodes: 10%-15%, after_ms: 2600, duration_ms: 500}
  - {slot: 8, action: kill, process: node, nodes: 15%-20%, after_ms: 3900, duration_ms: 500}
  - {slot: 9, action: kill, process: node, nodes: 20%-25%, after_ms: 5200, duration_ms: 500}
  - {slot: 10, action: kill, process: node, nodes: 25%-30%, after_ms: 500, duration_ms: 500}
  - {slot: 11, action: kill, process: node, nodes: 30%-35%, after_ms: 1800, duration_ms: 500}
  - {slot: 12, action: kill, process: node, nodes: 35%-40%, after_ms: 3100, duration_ms: 500}
  - {slot: 13, action: kill, process: node, nodes: 40%-45%, after_ms: 4400, duration_ms: 500}
  - {slot: 14, action: kill, process: node, nodes: 45%-50%, after_ms: 5700, duration_ms: 500}
  - {slot: 15, action: kill, process: node, nodes: 50%-55%, after_ms: 1000, duration_ms: 500}
  - {slot: 16, action: kill, process: node, nodes: 55%-60%, after_ms: 2300, duration_ms: 500}
  - {slot: 17, action: kill, process: node, nodes: 60%-65%, after_ms: 3600, duration_ms: 500}
  - {slot: 18, action: kill, process: node, nodes: 65%-70%, after_ms: 4900, duration_ms: 500}
  - {slot: 19, action: kill, process: node, nodes: 70%-75%, after_ms: 200, duration_ms: 500}
  - {slot: 20, action: kill, process: node, nodes: 75%-80%, after_ms: 1500, duration_ms: 500}
  - {slot: 21, action: kill, process: node, nodes: 80%-85%, after_ms: 2800, duration_ms: 500}
  - {slot: 22, action: kill, process: node, nodes: 85%-90%, after_ms: 4100, duration_ms: 500}
  - {slot: 23, action: kill, process: node, nodes: 90%-95%, after_ms: 5400, duration_ms: 500}
  - {slot: 24, action: kill, process: node, nodes: 95%-100%, after_ms: 700, duration_ms: 500}
  - {slot: 25, action: kill, process: signer, nodes: 0%-5%, after_ms: 0, duration_ms: 500}
  - {slot: 26, action: kill, process: signer, nodes: 5%-10%, after_ms: 1300, duration_ms: 500}
  - {slot: 27, action: kill, process: signer, nodes: 10%-15%, after_ms: 2600, duration_ms: 500}
  - {slot: 28, action: kill, process: signer, nodes: 15%-20%, after_ms: 3900, duration_ms: 500}
  - {slot: 29, action: kill, process: signer, nodes: 20%-25%, after_ms: 5200, duration_ms: 500}
  - {slot: 30, action: kill, process: signer, nodes: 25%-30%, after_ms: 500, duration_ms: 500}
  - {slot: 31, action: kill, process: signer, nodes: 30%-35%, after_ms: 1800, duration_ms: 500}
  - {slot: 32, action: kill, process: signer, nodes: 35%-40%, after_ms: 3100, duration_ms: 500}
  - {slot: 33, action: kill, process: signer, nodes: 40%-45%, after_ms: 4400, duration_ms: 500}
  - {slot: 34, action: kill, process: signer, nodes: 45%-50%, after_ms: 5700, duration_ms: 500}
  - {slot: 35, action: kill, process: signer, nodes: 50%-55%, after_ms: 1000, duration_ms: 500}
  - {slot: 36, action: kill, process: signer, nodes: 55%-60%, after_ms: 2300, duration_ms: 500}
  - {slot: 37, action: kill, process: signer, nodes: 60%-65%, after_ms: 3600, duration_ms: 500}
  - {slot: 38, action: kill, process: signer, nodes: 65%-70%, after_ms: 4900, duration_ms: 500}
  - {slot: 39, action: kill, process: signer, nodes: 70%-75%, after_ms: 200, duration_ms: 500}
  - {slot: 40, action: kill, process: signer, nodes: 75%-80%, after_ms: 1500, duration_ms: 500}
  - {slot: 41, action: kill, process: signer, nodes: 80%-85%, after_ms: 2800, duration_ms: 500}
  - {slot: 42, action: kill, process: signer, nodes: 85%-90%, after_ms: 4100, duration_ms: 500}
  - {slot: 43, action: kill, process: signer, nodes: 90%-95%, after_ms: 5400, duration_ms: 500}
  - {slot: 44, action: kill, process: signer, nodes: 95%-100%, after_ms: 700, duration_ms: 500}
expect:
  - {from_slot: 5, to_slot: 14, max_finality_p99_seconds: 2}
  - {from_slot: 15, to_slot: 24, max_finality_p99_seconds: 2}
  - {from_slot: 25, to_slot: 34, max_finality_p99_seconds: 2}
  - {from_slot: 35, to_slot: 44, max_finality_p99_seconds: 2}
  - {max_banned_links: 0, max_banned_peers: 0}
