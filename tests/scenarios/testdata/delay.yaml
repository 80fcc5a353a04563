# No node hears another during the fault. Signers dial all four directly, so blocks are
# still finalized until the nodes lose their peers and return to syncing, by slot 5.
network: {nodes: 4, validators: 16, members: 4, accounts: 200, slot_duration: 2s, slots_per_epoch: 4}
slots: 12
load: {rate: 20}
faults:
  - {slot: 1, action: delay, delay_ms: 20000, duration_slots: 8}
expect:
  - {from_slot: 6, to_slot: 9, max_finalized_blocks: 0}
