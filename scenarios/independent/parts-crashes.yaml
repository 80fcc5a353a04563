# Blocks of more than 1,024 transfers travel in parts (spec/broadcast.md). Here the nodes that have announced
# parts are killed, paused and cut off before they serve them, and no bank resends an acknowledged transfer.
network: {nodes: 60, validators: 20000, members: 40, accounts: 100000, slot_duration: 1s, slots_per_epoch: 16, max_transfers_per_block: 10000}
slots: 140
load: {rate: 1500, seed: 518807, unfunded_share: 0.02}
resubmit: false
faults:
  # Pauses too short for a disconnect leave parts outstanding (PART-REQUEST-2).
  - {slot: 10, action: pause, nodes: 0%-30%, process: node, duration_slots: 1}
  - {slot: 13, action: pause, nodes: 30%-60%, process: node, duration_slots: 2}
  - {slot: 18, action: pause, nodes: 70%-100%, duration_slots: 7}
  - {slot: 31, action: kill, nodes: 10%-30%, duration_slots: 5}
  - {slot: 33, action: kill, nodes: 50%-60%, process: node, duration_slots: 1}
  - {slot: 46, action: partition, nodes: 80%-100%, duration_slots: 12}
  # Both halves build large blocks, and nodes restart on their own branch and during the reorg.
  - {slot: 74, action: partition, nodes: 20%-70%, duration_slots: 20}
  - {slot: 80, action: kill, nodes: 60%-80%, process: node, duration_slots: 3}
  - {slot: 95, action: kill, nodes: 10%-30%, process: node, duration_slots: 2}
expect:
  - {to_slot: 73, max_finality_delay_slots: 12}
  - {from_slot: 75, to_slot: 93, max_finalized_blocks: 0, min_unfinalized_blocks: 6, min_orphaned_blocks: 1}
  - {from_slot: 74, max_resume_slots: 16, max_backlog_seconds: 900}
  - {from_slot: 120, to_slot: 140, min_block_share: 0.9}
  - {max_banned_peers: 0, max_exits: 0}
