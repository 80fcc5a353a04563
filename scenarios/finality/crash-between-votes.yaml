# Signers die after their early lock, first a third and then all. Then every process is killed in the middle
# of the two rounds, which a delay stretches to more than a second.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 2s, slots_per_epoch: 32}
slots: 60
load: {rate: 333}
faults:
  - {slot: 6, action: crash_after_lock, nodes: "members:33%", duration_slots: 10}
  - {slot: 22, action: crash_after_lock, nodes: all, duration_slots: 2}
  - {slot: 34, action: delay, port: direct, delay_ms: 250, duration_slots: 5}
  - {slot: 38, action: kill, nodes: all, after_ms: 1000, duration_slots: 2}
expect:
  - {from_slot: 22, to_slot: 24, min_exits: 4}
  - {from_slot: 52, min_block_share: 0.85, min_same_slot_finality_share: 1}
