# Half of the clocks are off by up to 0.5 s for a minute each time: ahead, behind, and in both directions.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 35
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
  - {slot: 5, action: clock_skew, nodes: "members:50%", offset_ms: 500, duration_slots: 10}
  - {slot: 15, action: clock_skew, nodes: "members:50%", offset_ms: -500, duration_slots: 10}
  - {slot: 25, action: clock_skew, nodes: 0%-15%, offset_ms: 500, duration_slots: 10}
  - {slot: 25, action: clock_skew, nodes: 15%-25%, offset_ms: 250, duration_slots: 10}
  - {slot: 25, action: clock_skew, nodes: 25%-35%, offset_ms: -250, duration_slots: 10}
  - {slot: 25, action: clock_skew, nodes: 35%-50%, offset_ms: -500, duration_slots: 10}
expect:
  - {from_slot: 5, to_slot: 14, max_finality_p99_seconds: 2}
  - {from_slot: 15, to_slot: 24, max_finality_p99_seconds: 2}
  - {from_slot: 25, to_slot: 34, max_finality_p99_seconds: 2}
  - {max_banned_links: 0, max_banned_peers: 0}
