# P1 to P5 on the operator's network under the standard load, with a fault across each of three epoch checkpoints.
# At most 30 nodes restart in one slot, so that the run fits one machine. Only the first 10% of the stake is ever faulty.
network: {nodes: 600, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32, retain_epochs: 2, max_transfers_per_block: 10000}
slots: 122
load: {rate: 333, seed: 740213, unfunded_share: 0.02, bulk_rows: 4000, bulk_slot: 20}
faults:
  - {slot: 8, action: kill, nodes: 45%-50%, duration_slots: 4}
  - {slot: 10, action: kill, nodes: 50%-55%, process: node, duration_slots: 6}
  # Checkpoint 32: 28% of the stake equivocates, is paused or crashes, and finality must go on.
  - {slot: 24, action: equivocate, nodes: 0%-5%, duration_slots: 12}
  - {slot: 28, action: pause, nodes: 20%-30%, duration_slots: 8}
  - {slot: 29, action: pause, nodes: 30%-40%, process: signer, duration_slots: 9}
  - {slot: 30, action: crash_after_record, nodes: 40%-43%, duration_slots: 4}
  # Empty, old and damaged disks.
  - {slot: 41, action: wipe, nodes: 5%-7%}
  - {slot: 44, action: rollback, nodes: 7%-10%, snapshot_slot: 5}
  - {slot: 47, action: corrupt_store, nodes: 18%-20%}
  # Checkpoint 64: 40% of the stake is unreachable, a competing branch grows, and nodes join and restart.
  - {slot: 56, action: partition, nodes: 90%-100%, duration_slots: 14}
  - {slot: 56, action: pause, nodes: 60%-90%, process: signer, duration_slots: 14}
  - {slot: 60, action: kill, nodes: 55%-60%, process: node, duration_slots: 2}
  - {slot: 65, action: join, count: 2}
  # Checkpoint 96: dishonest proposers and aggregators, wrong clocks, and a crash while the checkpoint becomes final.
  - {slot: 88, action: withhold_blocks, nodes: 10%-20%, duration_slots: 12}
  - {slot: 88, action: censor, nodes: 20%-40%, member: 1, duration_slots: 16}
  - {slot: 90, action: dishonest_aggregator, nodes: 40%-70%, duration_slots: 12}
  - {slot: 91, action: clock_skew, nodes: 77%-80%, offset_ms: 45000, duration_slots: 12}
  - {slot: 97, action: kill, nodes: 85%-90%, duration_slots: 3}
  - {slot: 108, action: wipe, nodes: 28%-30%, process: node}
expect:
  - {to_slot: 55, max_finality_delay_slots: 8}
  - {from_slot: 57, to_slot: 69, max_finalized_blocks: 0, min_unfinalized_blocks: 3}
  - {from_slot: 56, max_resume_slots: 16, max_backlog_seconds: 900, max_join_seconds: 60}
  - {from_slot: 88, max_finality_delay_slots: 8}
  - {from_slot: 112, to_slot: 122, min_block_share: 0.9}
  - {min_convicted_share: 1}
