# history.zip is the history directory of one run of this file. To replace it:
#   puddlewick scenario run scenario.yaml --output OUT && (cd OUT/history && zip -qr - .) > history.zip
network: {nodes: 7, validators: 14, members: 3, accounts: 30, initial_balance: 100000000, slot_duration: 1s, slots_per_epoch: 4, slots_per_checkpoint: 2, max_transfers_per_block: 10000, protocol_version: 1}
slots: 48
load: {rate: 3, unfunded_share: 0.1}
compare_states: true
faults:
  - {slot: 7, action: kill, nodes: "0", duration_slots: 4}
  - {slot: 14, action: join, count: 1}
  - {slot: 16, action: wipe, nodes: "1", process: node}
  - {slot: 22, action: partition, nodes: "0-2", duration_slots: 8}
  - {slot: 38, action: equivocate, nodes: "6", duration_slots: 2}
expect:
  - {from_slot: 23, to_slot: 29, max_finalized_blocks: 0, min_unfinalized_blocks: 3}
  - {min_convicted_share: 1, min_set_changes: 1}
