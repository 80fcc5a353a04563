# Two nodes that are 140 slots behind reach only each other, and must stay syncing. Then everything
# restarts with 70% away: the rest is over a quarter of the stake, so it makes blocks again.
network: {nodes: 10, validators: 20000, members: 10, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32}
slots: 240
load: {rate: 333}
faults:
  - {slot: 6, action: kill, nodes: "0,1", duration_slots: 140}
  - {slot: 140, action: partition, nodes: "0,1", duration_slots: 26}
  - {slot: 184, action: kill, nodes: all, duration_slots: 8}
  - {slot: 184, action: kill, nodes: 70%, duration_slots: 40}
expect:
  - {from_slot: 147, to_slot: 164, max_ready_share: 0.8}
  - {from_slot: 193, to_slot: 223, max_finalized_blocks: 0, min_unfinalized_blocks: 1}
  - {max_resume_slots: 5}
