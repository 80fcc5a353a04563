# One member's nodes hang with their connections open. Meanwhile every other signer restarts from an old record,
# so each needs its nodes' round trips (SERVE-12), and finality needs all of them.
network: {nodes: 12, validators: 20000, members: 4, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32}
slots: 56
load: {rate: 333}
faults:
  - {slot: 16, action: pause, nodes: "members:3", duration_slots: 32}
  - {slot: 17, action: rollback, nodes: "members:0-2", process: signer, snapshot_slot: 8}
expect:
  - {from_slot: 22, to_slot: 30, min_finalized_blocks: 4}
