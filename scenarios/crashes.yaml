# 30% of the nodes killed at the peak of a 10x burst, rolling restarts, long pauses, and every process killed at once.
network: {nodes: 60, validators: 20000, members: 40, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 170
load: {rate: 333, unfunded_share: 0.01, bursts: [{slot: 10, duration_slots: 10, factor: 10}]}
faults:
  - {slot: 15, action: kill, nodes: 30%, duration_slots: 30}
  - {slot: 55, action: kill, nodes: 0%-20%, duration_slots: 2}
  - {slot: 62, action: kill, nodes: 20%-40%, duration_slots: 2}
  - {slot: 69, action: kill, nodes: 40%-60%, duration_slots: 2}
  - {slot: 76, action: kill, nodes: 60%-80%, duration_slots: 2}
  - {slot: 83, action: kill, nodes: 80%-100%, duration_slots: 2}
  - {slot: 92, action: pause, nodes: 70%-100%, duration_slots: 40}
  - {slot: 100, action: pause, nodes: 0%-20%, process: node, duration_slots: 20}
  - {slot: 142, action: kill, nodes: all, duration_slots: 5}
expect:
  - {to_slot: 140, max_finality_delay_slots: 12}
  - {from_slot: 158, min_block_share: 0.9}
