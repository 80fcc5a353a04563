# F1, F2 and F3 at the operator's size: one client with a wrong encoding, fifty joiners, and a stall of 100 slots.
# Short epochs and retention let 650 stores fit one disk.
network: {nodes: 600, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 16, slots_per_checkpoint: 1, retain_epochs: 2, max_transfers_per_block: 10000}
slots: 170
load: {rate: 333}
faults:
  - {slot: 10, action: diverge, nodes: coot, duration_slots: 20}
  - {slot: 45, action: join, count: 50}
  - {slot: 55, action: kill, nodes: 40%, process: signer, duration_slots: 100}
expect:
  - {from_slot: 10, to_slot: 54, min_block_share: 0.99, max_finality_delay_slots: 5, max_divergence_report_slots: 2}
  - {from_slot: 45, to_slot: 54, max_join_seconds: 12}
  - {from_slot: 56, to_slot: 154, max_finalized_blocks: 0, min_unfinalized_blocks: 45}
  - {from_slot: 55, max_memory_ratio: 1.25, max_resume_slots: 5, max_backlog_seconds: 900}
  - {max_banned_peers: 0, max_joiner_resyncs: 0}
