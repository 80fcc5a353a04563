# Blocks of more than 1,024 transfers travel in parts (spec/broadcast.md). Here manifests arrive three slots
# late or two for one slot, also while other nodes are paused, killed or cut off.
network: {nodes: 60, validators: 20000, members: 40, accounts: 100000, slot_duration: 1s, slots_per_epoch: 16, slots_per_checkpoint: 4, max_transfers_per_block: 10000}
slots: 130
load: {rate: 1500, seed: 962441, unfunded_share: 0.02, bulk_rows: 6000, bulk_slot: 14}
compare_states: true
faults:
  - {slot: 10, action: withhold_blocks, nodes: 70%-100%, duration_slots: 24}
  - {slot: 22, action: pause, nodes: 30%-50%, process: node, duration_slots: 2}
  - {slot: 28, action: kill, nodes: 80%-90%, process: node, duration_slots: 3}
  - {slot: 44, action: equivocate, nodes: 0%-10%, duration_slots: 24}
  - {slot: 48, action: withhold_blocks, nodes: 60%-70%, duration_slots: 16}
  - {slot: 54, action: wipe, nodes: 40%-50%, process: node}
  - {slot: 76, action: equivocate, nodes: 10%-20%, duration_slots: 24}
  - {slot: 80, action: partition, nodes: 90%-100%, duration_slots: 10}
  - {slot: 86, action: join, count: 2}
expect:
  - {max_finality_delay_slots: 16, min_convicted_share: 1, min_set_changes: 1}
  - {from_slot: 110, to_slot: 130, min_block_share: 0.8}
  - {max_banned_peers: 0, max_exits: 0, max_join_seconds: 12}
