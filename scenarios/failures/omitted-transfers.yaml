# 13 of 40 members stream segments without the transfers of a large bank. This has no latency target:
# such a proposer keeps its slot.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 35
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
  - {slot: 5, action: censor, nodes: "members:68%-100%", member: 0, duration_slots: 30}
expect:
  - {min_block_share: 0.99}
