# The standard load on 12 nodes for three epochs. A node and a signer are killed, and a new node joins.
network: {nodes: 12, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 96
load: {rate: 333}
compare_states: true
faults:
  - {slot: 24, action: kill, nodes: "3", process: node, duration_slots: 1}
  - {slot: 48, action: kill, nodes: "5", process: signer, duration_slots: 1}
  - {slot: 72, action: join, count: 1}
