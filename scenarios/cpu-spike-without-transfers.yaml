# A spike of four slots on a network without transfers that uses 80% of its cores. Finality is current eight slots later.
# A background load makes up what the network leaves of the 80%. Run it alone, on all cores.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 2s, slots_per_epoch: 32}
slots: 44
faults:
  - {slot: 3, action: cpu_load, share: 0.8, duration_slots: 11}
  - {slot: 16, action: cpu_spike, duration_slots: 4}
expect:
  - {from_slot: 6, to_slot: 14, min_cpu_use_share: 0.75}
  - {from_slot: 28, min_block_share: 0.9, max_finality_delay_slots: 1.5}
