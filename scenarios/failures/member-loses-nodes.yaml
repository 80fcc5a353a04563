# With 8 members of 15 nodes, a large bank loses all but two of its nodes, which run different clients.
# Its signers and its bank move to those. The nodes are killed, and later paused.
network: {nodes: 120, validators: 20000, members: 8, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 31
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
  - {slot: 5, action: kill, process: node, nodes: "members:0,not:87%-100%", after_ms: 2000, duration_slots: 11}
  - {slot: 20, action: pause, process: node, nodes: "members:0,not:87%-100%", after_ms: 2000, duration_slots: 11}
expect:
  - {from_slot: 5, to_slot: 14, max_finality_p99_seconds: 3}
  - {from_slot: 20, to_slot: 29, max_finality_p99_seconds: 3}
  - {max_banned_links: 0, max_banned_peers: 0}
