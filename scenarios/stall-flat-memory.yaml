# F3: memory stays flat over 6,000 unfinalized slots of 2,000 transfers.
network: {nodes: 12, validators: 20000, members: 40, accounts: 100000, slot_duration: 500ms, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 6200
load: {rate: 4000}
faults:
  - {slot: 140, action: kill, nodes: 42%, process: signer, duration_slots: 6000}
expect:
  - {from_slot: 141, to_slot: 6139, max_finalized_blocks: 0, min_unfinalized_blocks: 3000}
  - {from_slot: 140, max_memory_ratio: 1.25, max_resume_slots: 5, max_backlog_seconds: 900}
  - {from_slot: 740, to_slot: 6139, max_memory_ratio: 1.1}
  - {max_banned_peers: 0}
