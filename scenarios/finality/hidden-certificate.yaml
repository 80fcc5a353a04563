# Two of four members send no sums, so only they get a certificate. Their signers lock on it, and their nodes
# fail for longer than a certificate's age limit. Finality resumes only if they bring it back.
network: {nodes: 12, validators: 20000, members: 4, accounts: 100000, slot_duration: 2s, slots_per_epoch: 32}
slots: 80
load: {rate: 333}
faults:
  - {slot: 10, action: silent_aggregator, nodes: "members:50%", duration_slots: 2}
  - {slot: 11, action: kill, nodes: "members:50%", process: node, after_ms: 900, duration_slots: 44}
expect:
  - {from_slot: 12, to_slot: 54, max_finalized_blocks: 0, min_unfinalized_blocks: 8}
  - {from_slot: 68, min_block_share: 0.9, min_same_slot_finality_share: 1}
