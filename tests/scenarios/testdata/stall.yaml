# A crash, a join, lost disks, a stall with a competing branch, and a conviction.
network: {nodes: 7, validators: 28, members: 4, accounts: 200, slot_duration: 1s, slots_per_epoch: 4, slots_per_checkpoint: 2, max_transfers_per_block: 10000}
slots: 52
load: {rate: 20, unfunded_share: 0.05}
compare_states: true
faults:
  - {slot: 8, action: kill, nodes: "0", duration_slots: 4}
  - {slot: 15, action: join, count: 1}
  - {slot: 16, action: wipe, nodes: "1"}
  - {slot: 24, action: partition, nodes: "0-2", duration_slots: 8}
  - {slot: 40, action: equivocate, nodes: "6", duration_slots: 6}
expect:
  - {from_slot: 26, to_slot: 31, max_finalized_blocks: 0, min_unfinalized_blocks: 1}
  - {min_convicted_share: 1}
