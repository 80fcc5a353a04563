# 40% of the stake down, then 40% cut off, then an even split. Finality stops, blocks go on
# unfinalized, and the transfers of orphaned blocks settle exactly once afterwards.
network: {nodes: 60, validators: 20000, members: 40, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 200
load: {rate: 333, unfunded_share: 0.01}
faults:
  - {slot: 36, action: kill, nodes: 40%, duration_slots: 34}
  - {slot: 84, action: partition, nodes: 60%-100%, duration_slots: 34}
  - {slot: 142, action: partition, nodes: 50%, duration_slots: 36}
expect:
  - {from_slot: 37, to_slot: 69, max_finalized_blocks: 0, min_unfinalized_blocks: 10}
  - {from_slot: 85, to_slot: 117, max_finalized_blocks: 0, min_unfinalized_blocks: 10, min_orphaned_blocks: 1}
  - {from_slot: 143, to_slot: 177, max_finalized_blocks: 0, min_unfinalized_blocks: 10, min_orphaned_blocks: 1}
  - {to_slot: 80, max_resume_slots: 5}
  - {from_slot: 84, max_resume_slots: 16, max_backlog_seconds: 900}
