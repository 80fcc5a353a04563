# An acknowledged transfer survives a crash although no bank ever sends it again.
network: {nodes: 60, validators: 20000, members: 40, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 70
load: {rate: 333}
resubmit: false
faults:
  - {slot: 10, action: kill, nodes: 30%, duration_slots: 8}
  - {slot: 28, action: kill, nodes: all, process: signer, duration_slots: 8}   # Transfers pile up in the nodes.
  - {slot: 33, action: kill, nodes: all, process: node, duration_slots: 3}
  - {slot: 54, action: kill, nodes: all, duration_slots: 2}
