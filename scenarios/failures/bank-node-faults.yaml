# Each of four banks loses the node that it uses, in another way. The last loses 13 of its 15 nodes silently.
network: {nodes: 60, validators: 20000, members: 4, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 15
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
  - {slot: 4, action: kill, process: node, nodes: "0", after_ms: 1000, duration_slots: 2}
  - {slot: 7, action: pause, process: node, nodes: "1", after_ms: 1000, duration_slots: 2}
  - {slot: 10, action: partition, nodes: "2", after_ms: 1000, duration_slots: 2}
  - {slot: 13, action: pause, process: node, nodes: "members:3-3,not:87%-100%", after_ms: 1000, duration_slots: 2}
expect:
  - {from_slot: 4, to_slot: 6, max_finality_maximum_seconds: 3}
  - {from_slot: 7, to_slot: 9, max_finality_maximum_seconds: 3}
  - {from_slot: 10, to_slot: 12, max_finality_maximum_seconds: 3}
  - {from_slot: 13, to_slot: 15, max_finality_maximum_seconds: 3}
