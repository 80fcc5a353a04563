# Three clients agree on every state root and on every checkpoint's bytes for five epochs,
# through a conviction for double signing, the addition of a group and the removal of another.
network: {nodes: 60, validators: 20000, members: 40, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 160
load: {rate: 333, unfunded_share: 0.01}
compare_states: true
faults:
  - {slot: 8, action: equivocate, nodes: "1", duration_slots: 4}
  - {slot: 36, action: change_set, count: 1}
  - {slot: 70, action: change_set, nodes: "2"}
expect: {min_compared_state_share: 1, min_convicted_share: 1, min_set_changes: 3, min_block_share: 0.95, max_finality_delay_slots: 5}
