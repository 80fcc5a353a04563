# The one-hour stall in five minutes: 200 slots of 2,000 transfers, a competing branch, equivocation, restarts and joiners.
network: {nodes: 60, validators: 20000, members: 40, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 300
load: {rate: 2000}
faults:
  - {slot: 70, action: partition, nodes: 40%, duration_slots: 200}
  - {slot: 100, action: equivocate, nodes: 40%-45%, duration_slots: 10}
  - {slot: 140, action: kill, nodes: 30%-50%, duration_slots: 5}
  - {slot: 220, action: join, count: 12}
expect:
  - {from_slot: 71, to_slot: 269, max_finalized_blocks: 0, min_unfinalized_blocks: 130}
  - {from_slot: 70, max_memory_ratio: 1.25, max_join_seconds: 60, max_resume_slots: 16, max_backlog_seconds: 900}
  - {max_banned_peers: 0, max_joiner_resyncs: 0}
