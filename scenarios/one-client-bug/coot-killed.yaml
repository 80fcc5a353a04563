# F1: every node of coot is killed, and the signers stay up.
network: {nodes: 60, validators: 20000, members: 40, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 211
load: {rate: 333}
faults:
  - {slot: 12, action: kill, nodes: coot, process: node, duration_slots: 200}
expect: {from_slot: 12, min_block_share: 0.99, max_finality_delay_slots: 5}
