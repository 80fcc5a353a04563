# A spike of four slots on a network without transfers that uses 80% of its cores. Finality is current eight slots later.
# Choose the cores with taskset, and if need be --nodes, so that cpu_use_share is met.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 2s, slots_per_epoch: 32}
slots: 44
faults:
  - {slot: 16, action: cpu_spike, duration_slots: 4}
expect:
  - {from_slot: 6, to_slot: 14, min_cpu_use_share: 0.75}
  - {from_slot: 28, min_block_share: 0.9, max_finality_delay_slots: 1.5}
