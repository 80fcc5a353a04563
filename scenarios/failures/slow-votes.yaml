# 13 of 40 members vote late for a minute each time: by 100 ms, by 500 ms and by 2 s.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 35
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
  - {slot: 5, action: delay_votes, nodes: "members:33%", delay_ms: 100, duration_slots: 10}
  - {slot: 15, action: delay_votes, nodes: "members:33%", delay_ms: 500, duration_slots: 10}
  - {slot: 25, action: delay_votes, nodes: "members:33%", delay_ms: 2000, duration_slots: 10}
expect:
  - {from_slot: 5, to_slot: 14, max_finality_p99_seconds: 3}
  - {from_slot: 15, to_slot: 24, max_finality_p99_seconds: 3}
  - {from_slot: 25, to_slot: 34, max_finality_p99_seconds: 3}
  - {max_banned_links: 0, max_banned_peers: 0}
