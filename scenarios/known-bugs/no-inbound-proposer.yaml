# Bug 985: no node of one member can be dialled. Transfers should be final within a slot, and are not.
network: {nodes: 12, validators: 20000, members: 4, accounts: 100000, slot_duration: 2s, slots_per_epoch: 32}
slots: 50
load: {rate: 333}
faults:
  - {slot: 0, action: refuse_inbound, nodes: "members:1,2", duration_slots: 52}
expect: {max_finality_p99_seconds: 2}
