# Nodes and signers come back with an empty or an old disk, signers die between their write and their
# reply, and clocks step both ways. Only the first 30% of the stake ever loses a signer's record.
network: {nodes: 60, validators: 20000, members: 40, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 170
load: {rate: 333, unfunded_share: 0.01}
faults:
  - {slot: 12, action: wipe, nodes: 0%-30%, process: signer}
  - {slot: 22, action: rollback, nodes: 0%-30%, snapshot_slot: 8, process: signer}
  - {slot: 36, action: wipe, nodes: 30%-60%, process: node}
  - {slot: 46, action: rollback, nodes: 60%-90%, snapshot_slot: 20, process: node}
  - {slot: 56, action: crash_after_record, nodes: 70%-100%, duration_slots: 12}
  - {slot: 76, action: wipe, nodes: 0%-30%}
  - {slot: 88, action: clock_skew, nodes: 0%-10%, offset_ms: 3600000, duration_slots: 16}
  - {slot: 88, action: clock_skew, nodes: 10%-20%, offset_ms: -3600000, duration_slots: 16}
  - {slot: 94, action: wipe, nodes: 0%-20%, process: signer}
  - {slot: 116, action: clock_skew, nodes: 70%-80%, offset_ms: 2500, duration_slots: 12}
  - {slot: 116, action: clock_skew, nodes: 80%-100%, offset_ms: -2500, duration_slots: 12}
  - {slot: 144, action: rollback, nodes: 0%-30%, snapshot_slot: 5}
expect:
  - {max_finality_delay_slots: 12}
  - {from_slot: 56, to_slot: 68, min_exits: 3}
  - {from_slot: 154, min_block_share: 0.9}
