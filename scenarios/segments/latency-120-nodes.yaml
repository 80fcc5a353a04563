# The standard load with default settings, and a one-way delay of 40 ms on every link between nodes.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 32
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
expect:
  - {max_finality_p99_seconds: 1.1, min_block_share: 0.99, max_banned_peers: 0, max_banned_links: 0}
