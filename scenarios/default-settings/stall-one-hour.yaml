# ../stall-one-hour.yaml with blocks of up to 50,000 transfers, which drain the backlog faster and need more memory.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 700
load: {rate: 333}
faults:
  - {slot: 70, action: partition, nodes: 40%, duration_slots: 600}
  - {slot: 150, action: equivocate, nodes: 40%-45%, duration_slots: 20}
  - {slot: 250, action: kill, nodes: 30%-50%, duration_slots: 5}
  - {slot: 370, action: join, count: 50}
  - {slot: 560, action: kill, nodes: 80%-100%, duration_slots: 5}
  - {slot: 658, action: join, count: 3}
expect:
  - {from_slot: 71, to_slot: 669, max_finalized_blocks: 0, min_unfinalized_blocks: 400}
  - {from_slot: 70, to_slot: 669, max_memory_ratio: 1.25}
  - {from_slot: 70, max_peak_anonymous_mib: 160, max_join_seconds: 60, max_resume_slots: 16, max_backlog_seconds: 200}
  - {max_banned_peers: 0, max_joiner_resyncs: 0}
