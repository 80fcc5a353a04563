# Two nodes that are 140 slots behind reach only each other, and must stay syncing. Then everything
# restarts with 60% away: the rest is over a third of the stake, so it makes blocks again. After a
# second restart with 70% away, the rest cannot rule out a quorum elsewhere, and must stay syncing.
network: {nodes: 10, validators: 20000, members: 10, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32}
slots: 296
load: {rate: 333}
faults:
  - {slot: 6, action: kill, nodes: "0,1", duration_slots: 140}
  - {slot: 140, action: partition, nodes: "0,1", duration_slots: 26}
  - {slot: 184, action: kill, nodes: all, duration_slots: 8}
  - {slot: 184, action: kill, nodes: 60%, duration_slots: 40}
  - {slot: 240, action: kill, nodes: all, duration_slots: 8}
  - {slot: 240, action: kill, nodes: 70%, duration_slots: 40}
expect:
  - {from_slot: 147, to_slot: 164, max_ready_share: 0.8}
  - {from_slot: 193, to_slot: 223, max_finalized_blocks: 0, min_unfinalized_blocks: 1}
  - {from_slot: 249, to_slot: 279, max_finalized_blocks: 0, max_ready_share: 0}
  - {max_resume_slots: 5}
