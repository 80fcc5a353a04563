# Bug 309: every message starts to take 2.3 slots. Transfers should be final within three blocks, and are not.
network: {nodes: 12, clients: [heron], validators: 120, members: 12, accounts: 500, slot_duration: 1s, slots_per_epoch: 8}
slots: 80
load: {rate: 2}
faults:
  - {slot: 8, action: delay, delay_ms: 2300, duration_slots: 62}
expect: {max_finality_delay_slots: 16, max_finality_p99_seconds: 32}
