# A full disk, and corrupt and truncated stores: a clear error or a resync, never a wrong answer.
network: {nodes: 60, validators: 20000, members: 40, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 110
load: {rate: 333, unfunded_share: 0.01}
compare_states: true
faults:
  - {slot: 10, action: full_disk, nodes: 0%-30%, duration_slots: 8}
  - {slot: 24, action: full_disk, nodes: 30%-60%, process: signer, duration_slots: 6}
  - {slot: 40, action: corrupt_store, nodes: 60%-90%}
  - {slot: 52, action: truncate_store, nodes: 30%-60%}
  - {slot: 70, action: corrupt_store, nodes: 0%-30%, process: both}
  - {slot: 84, action: truncate_store, nodes: 0%-30%, process: both}
expect:
  - {max_finality_delay_slots: 12}
  - {from_slot: 10, to_slot: 18, min_exits: 3}
