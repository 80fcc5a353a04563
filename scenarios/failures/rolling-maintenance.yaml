# Every node and then every signer is told to stop and is started again, a twentieth at a time and one twentieth in each slot.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 45
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
  - {slot: 5, action: restart, process: node, nodes: 0%-5%, after_ms: 0}
  - {slot: 6, action: restart, process: node, nodes: 5%-10%, after_ms: 1300}
  - {slot: 7, action: restart, process: node, nodes: 10%-15%, after_ms: 2600}
  - {slot: 8, action: restart, process: node, nodes: 15%-20%, after_ms: 3900}
  - {slot: 9, action: restart, process: node, nodes: 20%-25%, after_ms: 5200}
  - {slot: 10, action: restart, process: node, nodes: 25%-30%, after_ms: 500}
  - {slot: 11, action: restart, process: node, nodes: 30%-35%, after_ms: 1800}
  - {slot: 12, action: restart, process: node, nodes: 35%-40%, after_ms: 3100}
  - {slot: 13, action: restart, process: node, nodes: 40%-45%, after_ms: 4400}
  - {slot: 14, action: restart, process: node, nodes: 45%-50%, after_ms: 5700}
  - {slot: 15, action: restart, process: node, nodes: 50%-55%, after_ms: 1000}
  - {slot: 16, action: restart, process: node, nodes: 55%-60%, after_ms: 2300}
  - {slot: 17, action: restart, process: node, nodes: 60%-65%, after_ms: 3600}
  - {slot: 18, action: restart, process: node, nodes: 65%-70%, after_ms: 4900}
  - {slot: 19, action: restart, process: node, nodes: 70%-75%, after_ms: 200}
  - {slot: 20, action: restart, process: node, nodes: 75%-80%, after_ms: 1500}
  - {slot: 21, action: restart, process: node, nodes: 80%-85%, after_ms: 2800}
  - {slot: 22, action: restart, process: node, nodes: 85%-90%, after_ms: 4100}
  - {slot: 23, action: restart, process: node, nodes: 90%-95%, after_ms: 5400}
  - {slot: 24, action: restart, process: node, nodes: 95%-100%, after_ms: 700}
  - {slot: 25, action: restart, process: signer, nodes: 0%-5%, after_ms: 0}
  - {slot: 26, action: restart, process: signer, nodes: 5%-10%, after_ms: 1300}
  - {slot: 27, action: restart, process: signer, nodes: 10%-15%, after_ms: 2600}
  - {slot: 28, action: restart, process: signer, nodes: 15%-20%, after_ms: 3900}
  - {slot: 29, action: restart, process: signer, nodes: 20%-25%, after_ms: 5200}
  - {slot: 30, action: restart, process: signer, nodes: 25%-30%, after_ms: 500}
  - {slot: 31, action: restart, process: signer, nodes: 30%-35%, after_ms: 1800}
  - {slot: 32, action: restart, process: signer, nodes: 35%-40%, after_ms: 3100}
  - {slot: 33, action: restart, process: signer, nodes: 40%-45%, after_ms: 4400}
  - {slot: 34, action: restart, process: signer, nodes: 45%-50%, after_ms: 5700}
  - {slot: 35, action: restart, process: signer, nodes: 50%-55%, after_ms: 1000}
  - {slot: 36, action: restart, process: signer, nodes: 55%-60%, after_ms: 2300}
  - {slot: 37, action: restart, process: signer, nodes: 60%-65%, after_ms: 3600}
  - {slot: 38, action: restart, process: signer, nodes: 65%-70%, after_ms: 4900}
  - {slot: 39, action: restart, process: signer, nodes: 70%-75%, after_ms: 200}
  - {slot: 40, action: restart, process: signer, nodes: 75%-80%, after_ms: 1500}
  - {slot: 41, action: restart, process: signer, nodes: 80%-85%, after_ms: 2800}
  - {slot: 42, action: restart, process: signer, nodes: 85%-90%, after_ms: 4100}
  - {slot: 43, action: restart, process: signer, nodes: 90%-95%, after_ms: 5400}
  - {slot: 44, action: restart, process: signer, nodes: 95%-100%, after_ms: 700}
expect:
  - {from_slot: 5, to_slot: 14, max_finality_p99_seconds: 2}
  - {from_slot: 15, to_slot: 24, max_finality_p99_seconds: 2}
  - {from_slot: 25, to_slot: 34, max_finality_p99_seconds: 2}
  - {from_slot: 35, to_slot: 44, max_finality_p99_seconds: 2}
  - {max_banned_links: 0, max_banned_peers: 0}
